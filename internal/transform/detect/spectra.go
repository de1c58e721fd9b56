package detect

import (
	"github.com/kestrel-ridge/chirpdb/internal/fft"
	"github.com/kestrel-ridge/chirpdb/internal/flow"
	"github.com/kestrel-ridge/chirpdb/internal/signal"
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
	columns *fft.Columns
	frame   int
	cross   bool

	samples [][]complex64 // for each polarisation, the frames that are waiting
	panels  [2][]fft.Vec  // the second stays zero if there is one polarisation
	squares *[fft.FrameScratch]fft.Vec
	waiting []laneRun
	lanes   int // that are waiting
	energy  float64
}

// laneRun is consecutive lanes that go to one cell.
type laneRun struct {
	cell     []float64
	from, to int
}

func frameScratchBytes(frame int) int {
	if frame == 1 {
		return 0
	}
	return (fft.FrameScratch + 4*frame + 2) * fft.VecBytes
}

func newSpectra(d *Detector, env flow.Env) *spectra {
	s := &spectra{columns: d.frames().columns, frame: d.Frame, cross: d.Products == 4}
	scratch := env.Scratch(frameScratchBytes(d.Frame))
	clear(scratch)
	take := func(vecs int) []byte {
		b := scratch[:vecs*fft.VecBytes]
		scratch = scratch[len(b):]
		return b
	}
	s.squares = (*[fft.FrameScratch]fft.Vec)(fft.Vecs(take(fft.FrameScratch)))
	s.panels = [2][]fft.Vec{fft.Vecs(take(d.Frame)), fft.Vecs(take(d.Frame))}
	for range d.recipe.Input.NPol {
		s.samples = append(s.samples, signal.As[complex64](take(d.Frame+1)))
	}
	return s
}

// add adds the power of whole frames to a cell, now or by the time of finish.
func (s *spectra) add(cell []float64, p, q []complex64) {
	for len(p) > 0 {
		at := s.lanes * s.frame
		n := copy(s.samples[0][at:fft.Lanes*s.frame], p)
		if p = p[n:]; len(q) > 0 {
			q = q[copy(s.samples[1][at:], q[:n]):]
		}
		run := laneRun{cell, s.lanes, s.lanes + n/s.frame}
		if s.waiting, s.lanes = append(s.waiting, run), run.to; s.lanes == fft.Lanes {
			s.flush()
		}
	}
}

// finish completes every add, and returns the energy of all their samples.
func (s *spectra) finish() float64 {
	for _, samples := range s.samples {
		clear(samples[s.lanes*s.frame:])
	}
	s.flush()
	return s.energy
}

func (s *spectra) flush() {
	for pol, samples := range s.samples {
		fft.LoadFrames(s.panels[pol], samples, s.squares)
		s.energy += fft.Energy(s.panels[pol])
		s.columns.Forward(s.panels[pol])
	}
	fft.Detect(s.panels[0], s.panels[1], s.cross)
	for _, run := range s.waiting {
		for product := range len(run.cell) / s.frame {
			addLanes(run.cell[product*s.frame:], s.panels[product/2], product%2 == 1, run.from, run.to)
		}
	}
	s.waiting, s.lanes = s.waiting[:0], 0
}

// addLanes adds to each sum lanes [from, to) of the real or imaginary part of a row.
func addLanes(sums []float64, panel []fft.Vec, imaginary bool, from, to int) {
	sums = sums[:len(panel)]
	for i := range panel {
		v := &panel[i].Re
		if imaginary {
			v = &panel[i].Im
		}
		var sum float32
		if to-from == fft.Lanes {
			sum = (v[0] + v[1] + (v[2] + v[3]) + (v[4] + v[5] + (v[6] + v[7]))) +
				(v[8] + v[9] + (v[10] + v[11]) + (v[12] + v[13] + (v[14] + v[15])))
		} else {
			for _, x := range v[from:to] {
				sum += x
			}
		}
		sums[i] += float64(sum)
	}
}
