package blocks

import (
	"cmp"
	"context"
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// witnesses is the number of random frequencies at which a piece and its series
// can be compared. Damage to the series shows at nearly every frequency. Rounding
// can pass the tolerance only at the few where a strong tone gathers it, because
// its total is bounded. So the check passes if any witness agrees, and almost
// always the first does.
const witnesses = 4

// sliver filters the edge of the band out of stored samples.
type sliver struct {
	factor int64
	filter *fft.Decimator
	// Each witness is a frequency in the sliver: as a step from one sample of
	// the input to the next, and the filter's gain there.
	steps [witnesses]fft.Turn
	gains [witnesses]float64
	tones [witnesses]*fft.Tone
}

func newSliver(factor int64, seed uint64) *sliver {
	s := &sliver{factor: factor}
	s.filter = fft.NewDecimator(int(factor), func(i, tap int) float64 {
		// Alternating signs move the edge of the band to zero frequency.
		return float64(1-i%2*2) * window(float64(i)/float64(factor)+early-float64(tap))
	})
	for w := range witnesses {
		const parts = 1 << 30
		f := proof.Rand(seed, decimateStage, w).Int64N(parts/4) - parts/8
		s.steps[w], s.gains[w] = fft.Ratio(1, 2)-fft.Ratio(f, parts*factor), windowGain(float64(f)/parts)
		s.tones[w] = fft.NewTone(s.steps[w])
	}
	return s
}

// decimate gives what the samples from time at on add to the series. Filters are
// linear, so pieces need no halo: their series overlap and are added.
func (s *sliver) decimate(dst []complex64, src []byte, c signal.Coding, at int64) error {
	skip := at % s.factor
	s.filter.Decimate(dst, src, c, int(skip))
	for w, step := range s.steps {
		samples, energy := s.tones[w].Sum(src, c)
		if err := proof.Finite(energy); err != nil {
			return err
		}
		var series complex128
		weight, turn := step.Times(-skip-early*s.factor).Phasor()/complex(s.gains[w], 0), step.Times(s.factor).Phasor()
		for _, x := range dst {
			series += complex128(x) * weight
			weight *= turn
		}
		if proof.Agree(samples, series, math.Sqrt(energy)) {
			return nil
		}
	}
	return proof.Failed("samples and their edge series disagree")
}

// runDecimate keeps one tile for each band, with a row for each of its streams.
func (p *program) runDecimate(ctx context.Context, task int, env flow.Env) error {
	piece := p.pieces[task]
	rowBytes, n := int(piece.Len()*p.sampleBytes), int(p.decimated(piece))
	rows := env.Scratch(piece.Streams * rowBytes)
	if err := env.Read(ctx, flow.Read{Box: piece}, rows); err != nil {
		return err
	}
	sizes := make([]int, p.bands())
	for band := range sizes {
		from, to := piece.SharedStreams(p.bandStreams(band))
		sizes[band] = proof.SealBytes + 8*n*(to-from)
	}
	for band, tile := range env.Keep(sizes) {
		from, to := piece.SharedStreams(p.bandStreams(band))
		series := signal.As[complex64](tile[proof.SealBytes:])
		for stream := from; stream < to; stream++ {
			row := rows[(stream-piece.Stream)*rowBytes:][:rowBytes]
			if err := p.sliver().decimate(series[(stream-from)*n:][:n], row, p.Input.Coding.Plain(), piece.From); err != nil {
				return err
			}
		}
		proof.Seal(tile, decimateStage, task, band)
	}
	return nil
}

// seriesTables serve the transform of a whole edge series.
type seriesTables struct {
	row   *proof.Row
	gains []float32 // by distance in bins from the edge: the taper, over the window's gain
	// Each witness is a random bin, as a step from one sample to the next. Its tones
	// are for a joined series, and for a piece, whose signs don't yet alternate.
	bins  [witnesses]int64
	steps [witnesses]fft.Turn
	tones [witnesses]struct{ joined, piece *fft.Tone }
}

func newSeriesTables(n int, seed uint64) *seriesTables {
	t := &seriesTables{row: proof.NewRow(n, seed), gains: make([]float32, n/2+1)}
	for w := range witnesses {
		t.bins[w] = proof.Rand(seed, edgeStage, w).Int64N(int64(n))
		t.steps[w] = fft.Ratio(t.bins[w], int64(n)) + fft.Ratio(1, 2)
		t.tones[w].joined, t.tones[w].piece = fft.NewTone(fft.Ratio(t.bins[w], int64(n))), fft.NewTone(t.steps[w])
	}
	for i := range n/4 + 1 {
		f := float64(i) / float64(n)
		t.gains[i] = float32(edgeTaper(f) / windowGain(f))
	}
	return t
}

// filter applies H E, in place, to a series whose middle bin is the edge of the band.
func (t *seriesTables) filter(series []complex64, work []fft.Vec, c recipe.Chirp, length int64) error {
	n := t.row.Len()
	chirp := unshifted(c, length)
	chirp.First = (length - int64(n)) / 2
	c.Shift = 0
	product := t.row.NewProduct(int(t.bins[0]), c.At(chirp.First+t.bins[0], length)/complex(float64(length), 0))
	err := t.row.Filter(series, signal.As[byte](series), signal.Complex64, work, func(piece fft.Piece) {
		product.Do(piece, piece.Data, func() { piece.Chirp(piece.Data, chirp) })
		piece.Each(0, n, func(bin int, v *fft.Vec, lane int) {
			gain := t.gains[max(bin-n/2, n/2-bin)]
			v.Re[lane] *= gain
			v.Im[lane] *= gain
		})
	})
	return cmp.Or(err, product.Err())
}

// unshifted returns a chirp without its Shift, scaled for a transform of a length.
func unshifted(c recipe.Chirp, length int64) *fft.Chirp {
	return &fft.Chirp{A: c.A, B: c.B, Phase: c.Phase, Delay: c.Delay, Length: length, Stride: 1, Gain: float32(1 / float64(length))}
}

// runEdge keeps one tile for each block task of its band. That holds the
// filtered series at the task's times, stream by stream.
func (p *program) runEdge(ctx context.Context, t flow.Task, env flow.Env) error {
	band, chirps := t.Index/len(p.Results), p.Results[t.Index%len(p.Results)].Chirps
	slivers, err := flow.FetchTiles(ctx, env, p.Needs(t)[0])
	if err != nil {
		return err
	}
	rows := make([][]complex64, len(slivers))
	for task, tile := range slivers {
		data, err := proof.Open(tile, decimateStage, task, band)
		if err != nil {
			return err
		}
		rows[task] = signal.As[complex64](data)
	}
	first := band * p.groupsPerBand * p.segments
	parts := make([]part, min(p.groupsPerBand*p.segments, p.stages[p.blockStage].Tasks-first))
	sizes := make([]int, len(parts))
	for i := range parts {
		parts[i] = p.part(first + i)
		sizes[i] = int(p.seriesTile(int64(parts[i].streams), parts[i].to-parts[i].from))
	}
	tiles, tables, streams := env.Keep(sizes), p.seriesTables(), p.bandStreams(band)
	series, work := scratch(env, tables.row.Len()), spectrum(env, tables.row)
	for stream := streams.Stream; stream < streams.Stream+streams.Streams; stream++ {
		if err := ctx.Err(); err != nil {
			return err
		}
		terms := p.terms(rows, stream)
		join(series, terms)
		if err := tables.checkJoin(series, terms); err != nil {
			return err
		}
		if err := tables.filter(series, work, chirps[stream/p.Input.NPol], p.Length); err != nil {
			return err
		}
		group := (stream - streams.Stream) / int(p.streams())
		for i := group * p.segments; i < (group+1)*p.segments; i++ {
			dst := p.seriesRow(tiles[i][proof.SealBytes:], parts[i], stream)
			for at := (parts[i].from - floorTo(parts[i].from, p.Length)) / p.factor; len(dst) > 0; at = 0 {
				dst = dst[copy(dst, series[at:]):]
			}
		}
	}
	for i, tile := range tiles {
		proof.Seal(tile, edgeStage, t.Index, first+i)
	}
	return nil
}

// term is one piece's share of a stream's series, from a sample on, which may be negative.
type term struct {
	at      int64
	samples []complex64
}

// terms takes the next row off each piece that has the stream.
func (p *program) terms(rows [][]complex64, stream int) (terms []term) {
	for task, piece := range p.pieces {
		if piece.Stream <= stream && stream < piece.Stream+piece.Streams {
			n := p.decimated(piece)
			terms, rows[task] = append(terms, term{piece.From/p.factor - early, rows[task][:n]}), rows[task][n:]
		}
	}
	return terms
}

// join adds up a series. Alternating signs move zero frequency to the middle bin.
func join(series []complex64, terms []term) {
	clear(series)
	for _, t := range terms {
		at := (int(t.at) + len(series)) % len(series)
		for _, x := range t.samples {
			if at%2 == 1 {
				x = -x
			}
			series[at] += x
			if at++; at == len(series) {
				at = 0
			}
		}
	}
}

// checkJoin compares a series with its terms at a random bin. As in decimate, any witness will do.
func (t *seriesTables) checkJoin(series []complex64, terms []term) error {
	for w, tones := range t.tones {
		var want complex128
		var energy float64
		for _, term := range terms {
			part, e := tones.piece.Sum(signal.As[byte](term.samples), signal.Complex64)
			want, energy = want+part*t.steps[w].Times(term.at).Phasor(), energy+e
		}
		if got, _ := tones.joined.Sum(signal.As[byte](series), signal.Complex64); proof.Agree(got, want, math.Sqrt(energy)) {
			return nil
		}
	}
	return proof.Failed("an edge series and its pieces disagree")
}

// seriesRow finds one stream in a block task's part of the series.
func (p *program) seriesRow(tile []byte, part part, stream int) []complex64 {
	n := int((part.to - part.from) / p.factor)
	return signal.As[complex64](tile)[(stream-part.stream)*n:][:n]
}
