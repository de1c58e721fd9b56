package detect

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// framePlan is what all tasks share about transforming frames.
type framePlan struct {
	columns *fft.Columns
	// places says where in a cell each output stream is. A cell goes product by
	// product, each in the transform's scrambled order.
	places []int
}

func newFramePlan(frame, products int) *framePlan {
	plan := &framePlan{columns: fft.NewColumns(frame)}
	for channel := range frame {
		for product := range products {
			plan.places = append(plan.places, product*frame+plan.columns.Pos((channel+frame/2)%frame))
		}
	}
	return plan
}

// spectra detects frames of more than one sample. It collects a frame for each
// lane, whatever cells they go to, and transforms them together.
type spectra struct {
	columns         *fft.Columns
	frame, products int

	samples [][]complex64 // for each polarisation, the frames that are waiting
	// Panels have at least Lanes rows. The second stays zero if there is one
	// polarisation.
	panels  [2][]fft.Vec
	squares *[fft.FrameScratch]fft.Vec
	energy  float64

	// Lanes up to ends[i], from the end before, are waiting to go to cells[i].
	cells [][]float64
	ends  []int
	lanes int
}

func frameScratchBytes(frame int) int {
	if frame == 1 {
		return 0
	}
	return (fft.FrameScratch + 4*max(frame, fft.Lanes)) * fft.VecBytes
}

func newSpectra(d *Detector, env flow.Env) *spectra {
	s := &spectra{columns: d.frames().columns, frame: d.Frame, products: d.Products}
	scratch := env.Scratch(frameScratchBytes(d.Frame))
	clear(scratch)
	s.squares = (*[fft.FrameScratch]fft.Vec)(fft.Vecs(scratch))
	parts := slices.Collect(slices.Chunk(scratch[fft.FrameScratch*fft.VecBytes:], max(d.Frame, fft.Lanes)*fft.VecBytes))
	s.panels = [2][]fft.Vec{fft.Vecs(parts[0]), fft.Vecs(parts[1])}
	for _, part := range parts[2:][:d.recipe.Input.NPol] {
		s.samples = append(s.samples, signal.As[complex64](part))
	}
	return s
}

// add adds the power of whole frames to a cell, now or by the time of finish.
func (s *spectra) add(cell []float64, p, q []complex64) {
	for len(p) > 0 {
		pols := [][]complex64{p, q}[:len(s.samples)]
		at := s.lanes * s.frame
		n := min(len(p), fft.Lanes*s.frame-at)
		s.lanes += n / s.frame
		s.cells, s.ends = append(s.cells, cell), append(s.ends, s.lanes)
		if at == 0 && len(p) >= len(s.samples[0]) {
			s.flush(pols)
		} else {
			for pol, samples := range pols {
				copy(s.samples[pol][at:], samples[:n])
			}
			if s.lanes == fft.Lanes {
				s.flush(s.samples)
			}
		}
		p, q = p[n:], q[min(n, len(q)):]
	}
}

// finish completes every add, and returns the energy of all their samples.
func (s *spectra) finish() float64 {
	for _, samples := range s.samples {
		clear(samples[s.lanes*s.frame:])
	}
	s.flush(s.samples)
	return s.energy
}

// flush detects the frames at the start of each polarisation.
func (s *spectra) flush(pols [][]complex64) {
	for pol, samples := range pols {
		panel := s.panels[pol][:s.frame]
		fft.LoadFrames(panel, samples, s.squares)
		s.energy += fft.Energy(panel)
		s.columns.Forward(panel)
	}
	fft.Detect(s.panels[0][:s.frame], s.panels[1], s.products == 4)

	sums, rows := (*[fft.Lanes]fft.Vec)(s.squares[:]), min(s.frame, fft.Lanes)
	for product := 0; product < s.products; product += 2 { // a panel holds two
		for row := 0; row < s.frame; row += rows {
			fft.SumLanes(sums, (*[fft.Lanes]fft.Vec)(s.panels[product/2][row:]), s.ends)
			for i, cell := range s.cells {
				addTo(cell[product*s.frame+row:], sums[i].Re[:rows])
				if s.products > 1 {
					addTo(cell[(product+1)*s.frame+row:], sums[i].Im[:rows])
				}
			}
		}
	}
	s.cells, s.ends, s.lanes = s.cells[:0], s.ends[:0], 0
}

// addTo adds values to the first sums.
func addTo(sums []float64, values []float32) {
	sums = sums[:len(values)]
	for i, v := range values {
		sums[i] += float64(v)
	}
}
