package plot

import (
	"context"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"golang.org/x/sync/errgroup"
	"gonum.org/v1/gonum/dsp/fourier"
	"gonum.org/v1/gonum/floats"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fill"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
)

const (
	// fetchValues bounds the samples, over all streams, behind one panel.
	fetchValues = 1 << 26
	// readValues is about how many are fetched at a time.
	readValues = 1 << 22

	imageRows, imageColumns = 256, 512
)

// Signal is a stored signal, and the samples [From, To) of it to draw.
type Signal struct {
	signal.Meta
	Name     string
	From, To int64
	// Unzoomed asks for a profile's whole turn, or the whole sweep around a dedispersed pulse.
	Unzoomed bool
	// Read fills dst with a box in the plain coding. It is called concurrently.
	Read func(ctx context.Context, box signal.Box, dst []byte) error
	// Weights and Gaps are nil if the signal has none.
	Weights weight.Reader
	Gaps    signal.GapReader
}

// allowance returns how many samples of each stream one panel may fetch.
func (s Signal) allowance() int64 { return max(fetchValues/int64(s.Streams()), 1) }

func titleOf(name string, m signal.Meta) string {
	if source := m.Header["SOURCE"]; source != "" {
		return source + " (" + name + ")"
	}
	return name
}

func (s Signal) title() string {
	title := titleOf(s.Name, s.Meta)
	if s.Dedispersed != nil {
		title += fmt.Sprintf(", DM %g pc/cm³", s.Dedispersed.DM)
	}
	return title
}

// grid divides samples into columns of equal width. Of each, the middle taken
// samples are used.
type grid struct {
	from, width, taken int64
	columns            int
	// fine is how many channels a transform makes of each recorded one.
	fine int
	// rows is how many bands the channels are averaged into.
	rows int
}

// frame returns how many samples a transform into fine channels takes.
func (s Signal) frame(fine int) int64 {
	if fine > 1 && (!s.Coding.Complex || s.Mirrored()) {
		return 2 * int64(fine)
	}
	return int64(fine)
}

// newGrid covers s's range, but for a remainder, with at most some columns, and
// keeps within the allowance.
func (s Signal) newGrid(columns, fine, rows int) grid {
	frame := s.frame(fine)
	frames, affordable := (s.To-s.From)/frame, max(s.allowance()/frame, 1)
	most := min(int64(columns), affordable)
	width := (frames + most - 1) / most
	count := frames / width
	rows = min(rows, s.NChan*max(1, int(float64(fine)/max(1, s.oversampling()))))
	return grid{from: s.From, width: width * frame, taken: min(width, affordable/count) * frame, columns: int(count), fine: fine, rows: rows}
}

// oversampling returns the width that a channel's samples cover, over the channel's own.
func (s Signal) oversampling() float64 {
	if s.FreqMHz == 0 || s.BWMHz == 0 || s.FromDetected() {
		return 1
	}
	ratio := s.Rate / 1e6 / math.Abs(s.ChannelBW()) * 2 / float64(s.frame(2))
	if math.Abs(ratio-1) < 1e-6 {
		return 1
	}
	return ratio
}

// rowOf returns the row of bin k of a channel's transform. The bins of
// an oversampled channel that lie beyond its edges have none.
func (s Signal) rowOf(g grid, channel, k int, oversampling float64) (row int, inside bool) {
	if g.fine == 1 || oversampling == 1 {
		return (channel*g.fine + k) * g.rows / (s.NChan * g.fine), true
	}
	const nudge = 1e-9                                    // so that a bin on a row's edge is in that row
	at := float64(k)/float64(g.fine)*oversampling + nudge // in channels, from the edge
	if s.frame(g.fine) == int64(g.fine) {
		at -= (oversampling - 1) / 2
	}
	row = int((float64(channel) + at) * float64(g.rows) / float64(s.NChan))
	return min(row, g.rows-1), at >= 0 && at < 1
}

func (g grid) to() int64 { return g.from + int64(g.columns)*g.width }

// coverage admits to any samples skipped.
func (g grid) coverage() string {
	if g.taken == g.width {
		return ""
	}
	return fmt.Sprintf("; from %.2g%% of the samples, evenly spread", 100*float64(g.taken)/float64(g.width))
}

// fineChannels returns the power of two by which to split voltages' channels, to
// get up to some rows from frames of at most some samples.
func (s Signal) fineChannels(rows int, longest float64) int {
	if s.Kind != signal.Voltage {
		return 1
	}
	most := min(float64(rows/s.NChan), longest*2/float64(s.frame(2)))
	return 1 << (bits.Len(uint(max(most, 1))) - 1)
}

// band returns the range and label of a frequency axis for g's rows.
func (s Signal) band(g grid) (span, string) {
	low, high, label := s.FreqMHz-math.Abs(s.BWMHz)/2, s.FreqMHz+math.Abs(s.BWMHz)/2, "Frequency (MHz)"
	switch {
	case s.FreqMHz != 0:
	case s.NChan > 1:
		return span{0, float64(s.NChan)}, "Channel"
	case s.Coding.Complex:
		low, high, label = -s.Rate/2, s.Rate/2, "Frequency (Hz)"
	default:
		low, high, label = 0, s.Rate/2, "Frequency (Hz)"
	}
	if g.fine == 1 || s.oversampling() != 1 {
		return span{low, high}, label
	}
	// A transform's first bin is centred on the edge of its channel.
	shift := math.Copysign((high-low)/float64(2*s.NChan*g.fine), s.BWMHz)
	return span{low - shift, high - shift}, label
}

// power returns the mean total power of the valid samples on a grid, with the
// lowest frequency first.
func (s Signal) power(ctx context.Context, g grid) ([][]float64, error) {
	sums, err := s.sums(ctx, g)
	return sums.means(), err
}

func (s Signal) sums(ctx context.Context, g grid) (cells, error) {
	oversampling := s.oversampling()
	sums, err := s.sumsOf(ctx, g, s.Range(g.from, g.to()), g.rows, func(stream, k int) (int, bool) { return s.rowOf(g, stream/s.NPol, k, oversampling) })
	if s.BWMHz < 0 {
		slices.Reverse(sums.power)
		slices.Reverse(sums.weights)
	}
	return sums, err
}

// rowFunc returns the row, if any, to which bin k of a stream's transform is added.
type rowFunc func(stream, k int) (row int, inside bool)

// sumsOf adds up some streams, whose box covers the grid's time, into rows.
func (s Signal) sumsOf(ctx context.Context, g grid, box signal.Box, rows int, rowOf rowFunc) (cells, error) {
	sums := newCells(rows, g.columns)
	var gaps weight.Gaps
	if !s.Kind.Detected() {
		var err error
		if gaps, err = weight.GapsOf(ctx, s.Meta, s.Gaps, box); err != nil {
			return cells{}, err
		}
	}
	together := 1 // columns in one read
	if g.taken == g.width {
		together = int(max(readValues/(g.width*int64(box.Streams)), 1))
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(8)
	for first := 0; first < g.columns; first += together {
		group.Go(func() error {
			return s.addColumns(ctx, sums, gaps, g, box, rowOf, first, min(together, g.columns-first))
		})
	}
	if err := group.Wait(); err != nil {
		return cells{}, err
	}
	if total := floats.Sum(slices.Concat(sums.power...)); math.IsNaN(total - total) {
		return cells{}, errs.Invalid.Errorf("%s has values too large to draw; scale it down", s.Name)
	}
	return sums, nil
}

// addColumns fetches some neighbouring columns and adds up their power and weights.
// Detected values have weights of their own, and voltages lose theirs to the gaps.
func (s Signal) addColumns(ctx context.Context, total cells, gaps weight.Gaps, g grid, box signal.Box, rowOf rowFunc, first, count int) error {
	from, n := g.from+int64(first)*g.width+(g.width-g.taken)/2, int64(count)*g.taken
	box.From, box.To = from, from+n
	gaps = gaps.Near(box) // which every stream goes through
	coding := s.Coding.Plain()
	data := make([]byte, coding.Bytes(n)*int64(box.Streams))
	if err := s.Read(ctx, box, data); err != nil {
		return err
	}
	gaps = gaps.With(fill.Zeros(s.Meta, box, data))
	var weights []float32
	if s.Kind.Detected() && s.Weights != nil {
		weights = make([]float32, n*int64(box.Streams))
		if err := s.Weights(ctx, box, weights); err != nil {
			return err
		}
	}
	values, dims := make([]float32, g.taken*coding.Values()), int(coding.Values())
	frame, sums := make([]complex128, s.frame(g.fine)), make([]float64, g.fine)
	fft := fourier.NewCmplxFFT(len(frame))
	// Products add up in the same way once they have been transformed.
	products := signal.Meta{Kind: signal.Filterbank, NPol: s.NPol, Header: s.Header}.PowerPols()
	for stream := box.Stream; stream < box.Stream+box.Streams; stream++ {
		if stream%s.NPol >= products {
			continue // cross terms, and their transforms, are no part of total power
		}
		lost, at := lostShares(gaps, g, stream, from, count), int64(stream-box.Stream)*n
		for c := range count {
			coding.Decode(values, data, (at+int64(c)*g.taken)*coding.Values())
			clear(sums)
			frames := float64(g.taken / s.frame(g.fine))
			switch {
			case weights != nil:
				frames = 0
				for i, w := range weights[at+int64(c)*g.taken:][:g.taken] {
					sums[0], frames = sums[0]+float64(w)*float64(values[i]), frames+float64(w)
				}
			case s.Kind.Detected():
				for _, v := range values {
					sums[0] += float64(v)
				}
			case g.fine == 1:
				for _, v := range values {
					sums[0] += float64(v) * float64(v)
				}
			default:
				for samples := range slices.Chunk(values, dims*len(frame)) {
					addSpectrum(sums, samples, frame, fft)
				}
			}
			for k, sum := range sums {
				row, inside := rowOf(stream, k)
				if share := 1 - lost[c*g.fine+k]; inside && share >= recipe.MinWeight {
					total.power[row][first+c] += sum
					total.weights[row][first+c] += share * frames / float64(products)
				}
			}
		}
	}
	return nil
}

// addSpectrum adds the power of one frame's bins, from the band's edge on. Real
// and mirrored samples make half as many bins as complex ones.
func addSpectrum(sums []float64, values []float32, frame []complex128, fft *fourier.CmplxFFT) {
	edge := 0
	if len(frame) == len(sums) {
		edge = len(frame) / 2
	}
	if len(values) > len(frame) {
		for i, v := range signal.As[complex64](values) {
			frame[i] = complex128(v)
		}
	} else {
		for i, v := range values {
			frame[i] = complex(float64(v), 0)
		}
	}
	fft.Coefficients(frame, frame)
	for k := range sums {
		bin := frame[(edge+k)&(len(frame)-1)]
		sums[k] += (real(bin)*real(bin) + imag(bin)*imag(bin)) / float64(len(frame))
	}
}
