package sql

import (
	"math"
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/server/scan"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/query"
	"github.com/kestrel-ridge/chirpdb/internal/storage/read"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

var signalArg = pg.Column{Name: "signal", Type: pg.Text}

// extent is the samples [from, to) of a version.
type extent struct {
	*timed
	from, to int64
	// hold is the request's Hold.
	hold func(bytes int64) (release func(), err error)
}

// rangeFunction makes NAME(signal, args..., [start], [count]). A range may reach
// past the end of the signal. read is not called for an empty one.
func rangeFunction[T any](name string, args []pg.Column, cs columns[T], read func(r *reader, e extent, args []any, each func(T) bool) error) *view {
	t := query.Table{Name: name, Args: append([]pg.Column{signalArg}, args...), Required: 1 + len(args), Defaults: map[string]int64{"start": 0}}
	t.Args = append(t.Args, pg.Column{Name: "start", Type: pg.Int8}, pg.Column{Name: "count", Type: pg.Int8})
	return newView(t, cs, func(r *reader, request query.Request, each func(T) bool) error {
		snap, err := r.timed(request.Args[0].(string))
		if err != nil {
			return err
		}
		if snap.Kind == signal.Pulses {
			return errs.Invalid.Errorf("%s is a table of pulses, and has no samples: use pulses()", snap.Ref())
		}
		start := request.Args[t.Required].(int64)
		count, counted := request.Args[t.Required+1].(int64)
		if start < 0 || count < 0 {
			return errs.Invalid.Errorf("the start and the count of %s must not be negative", t.Signature())
		}
		if left := snap.Samples - start; !counted || count > left {
			count = left
		}
		if count <= 0 {
			return nil
		}
		return read(r, extent{snap, start, start + count, request.Hold}, request.Args[1:], each)
	})
}

// streamColumns say which stream of which signal a row is about.
func streamColumns[T any](stream func(T) (*read.Snapshot, int)) columns[T] {
	return columns[T]{
		integer("channel", func(item T) int { snap, s := stream(item); return s / snap.NPol }),
		integer("pol", func(item T) int { snap, s := stream(item); return s % snap.NPol }),
	}
}

func rowsFunction() *view {
	type row struct {
		snap   *read.Snapshot
		piece  *replica.Piece
		stream int
	}
	alone := func(r row) bool { return len(r.piece.Copies) == 1 } // it is sealed, and has no spare
	return newView(query.Table{Name: "signal_rows", Args: []pg.Column{signalArg}, Required: 1}, columns[row]{
		integer("segment_id", func(r row) int { return r.piece.Copies[0].Segment }),
		integer("node_id", func(r row) int { return r.piece.Copies[0].Node }),
		integer("mirror_segment_id", func(r row) int { return r.piece.Copies[1].Segment }).unless(alone),
		integer("mirror_node_id", func(r row) int { return r.piece.Copies[1].Node }).unless(alone),
		integer("version", func(r row) int64 { return r.snap.Version }),
	}.and(streamColumns(func(r row) (*read.Snapshot, int) { return r.snap, r.stream }).
		unless(func(r row) bool { return r.stream >= r.snap.Streams() })...).and(
		integer("first_sample", func(r row) int64 { return r.piece.Box.Sample(0) }),
		integer("samples", func(r row) int64 { return r.piece.Box.Len() }),
		integer("run", func(r row) int64 { return r.piece.Box.Run }).unless(func(r row) bool { return r.piece.Box.Stride == 0 }),
		integer("stride", func(r row) int64 { return r.piece.Box.Stride }).unless(func(r row) bool { return r.piece.Box.Stride == 0 }),
		integer("bytes", func(r row) int64 { return r.piece.Size / int64(r.piece.Box.Streams) }),
	), func(r *reader, request query.Request, each func(row) bool) error {
		snap, err := r.snapshot(request.Args[0].(string))
		if err != nil {
			return err
		}
		for piece, err := range snap.Pieces(r.live, 0, snap.Samples) {
			if err != nil {
				return err
			}
			for s := range piece.Box.Streams {
				if piece.Size > 0 && !each(row{snap, &piece, piece.Box.Stream + s}) {
					return nil
				}
			}
		}
		return nil
	})
}

// How many samples, over all streams, are fetched together: few at first, since a LIMIT may
// want no more, and then enough that each of many streams' rows is not read again and again.
const firstSamples, mostSamples = 1 << 16, 1 << 21

func samplesFunction() *view {
	type sample struct {
		snap   *timed
		index  int64
		stream int
		re, im float64
		weight float32
	}
	isBin := func(s sample) bool { return s.snap.Kind == signal.Spectrum }
	return rangeFunction("samples", nil, columns[sample]{
		integer("sample", func(s sample) int64 { return s.index }),
		float("time", func(s sample) float64 { return float64(s.index) / s.snap.Rate }).unless(isBin),
	}.and(streamColumns(func(s sample) (*read.Snapshot, int) { return s.snap.Snapshot, s.stream })...).and(
		float("re", func(s sample) float64 { return s.re }),
		float("im", func(s sample) float64 { return s.im }),
		float("power", func(s sample) float64 { return scan.Power(s.snap.Meta, s.re, s.im) }).unless(func(s sample) bool { return !scan.Valid(s.weight) }),
		float("freq_mhz", func(s sample) float64 { return s.snap.SkyMHz(s.stream/s.snap.NPol, s.index) }).unless(func(s sample) bool { return s.snap.FreqMHz == 0 }),
		float("freq_hz", func(s sample) float64 { return s.snap.BinHz(s.index) }).unless(func(s sample) bool { return !isBin(s) }),
		float("weight", func(s sample) float64 { return float64(s.weight) }),
	).and(clockColumns("", func(s sample) (*timed, float64) { return s.snap.at(s.index) })...), func(r *reader, e extent, _ []any, each func(sample) bool) error {
		e.NoteUse()
		per := e.Coding.Values()
		most := min(e.to-e.from, max(8, mostSamples/int64(e.Streams()))) * int64(e.Streams())
		release, err := e.hold(e.Coding.Bytes(most) + 4*most*(per+1))
		defer release()
		if err != nil {
			return err
		}
		for from, together := e.from, int64(firstSamples); from < e.to; together = min(4*together, mostSamples) {
			box := e.Range(from, min(from+max(8, together/int64(e.Streams())), e.to))
			from = box.To
			data, values := make([]byte, e.BoxBytes(box)), make([]float32, box.Len()*int64(box.Streams)*per)
			if err := priority.InTurn(r.live, priority.Read, int64(len(data)), func() error { return e.Read(r.live, box, data) }); err != nil {
				return err
			}
			weights := make([]float32, box.Len()*int64(box.Streams))
			if err := e.ReadWeights(r.live, box, weights); err != nil {
				return err
			}
			e.Coding.Plain().Decode(values, data, 0)
			for i := range box.Len() {
				for stream := range box.Streams {
					at := (int64(stream)*box.Len() + i) * per
					s := sample{e.timed, box.From + i, stream, float64(values[at]), 0, weights[at/per]}
					if e.Coding.Complex {
						s.im = float64(values[at+1])
					}
					if !each(s) {
						return nil
					}
				}
			}
		}
		return nil
	})
}

func statsFunction() *view {
	type stats struct {
		snap   *timed
		stream int
		scan.Stats
	}
	return rangeFunction("stats", nil, streamColumns(func(s stats) (*read.Snapshot, int) { return s.snap.Snapshot, s.stream }).and(
		float("freq_mhz", func(s stats) float64 { return s.snap.ChannelFreq(s.stream / s.snap.NPol) }),
		integer("samples", func(s stats) int64 { return s.Samples }),
	).and(columns[stats]{
		float("mean_re", func(s stats) float64 { return s.MeanRe }),
		float("mean_im", func(s stats) float64 { return s.MeanIm }),
		float("stddev", func(s stats) float64 { return s.Stddev }),
		float("min", func(s stats) float64 { return s.Min }),
		float("max", func(s stats) float64 { return s.Max }),
		float("power", func(s stats) float64 { return s.MeanPower }),
		float("peak_power", func(s stats) float64 { return s.PeakPower }),
		integer("peak_sample", func(s stats) int64 { return s.PeakSample }),
	}.unless(func(s stats) bool { return s.Samples == 0 })...).and(
		float("weight", func(s stats) float64 { return s.Weight }),
	).and(clockColumns("peak_", func(s stats) (*timed, float64) { return s.snap.at(s.PeakSample) }).unless(func(s stats) bool { return s.Samples == 0 })...), func(r *reader, e extent, _ []any, each func(stats) bool) error {
		e.NoteUse()
		release, err := e.hold(int64(e.Streams()) * int64(unsafe.Sizeof(scan.Stats{})))
		defer release()
		if err != nil {
			return err
		}
		all, err := r.Scanner.Stats(r.live, e.Snapshot, e.from, e.to)
		if err != nil {
			return err
		}
		for stream, s := range all {
			each(stats{e.timed, stream, s})
		}
		return nil
	})
}

func powerFunction() *view {
	type cell struct {
		snap         *timed
		bin, channel int
		*scan.Bin
	}
	return rangeFunction("power", []pg.Column{{Name: "seconds", Type: pg.Float8}}, columns[cell]{
		integer("bin", func(c cell) int { return c.bin }),
		float("time", func(c cell) float64 { return float64(c.From) / c.snap.Rate }),
		integer("sample", func(c cell) int64 { return c.From }),
		integer("samples", func(c cell) int64 { return c.To - c.From }),
		integer("channel", func(c cell) int { return c.channel }),
		float("freq_mhz", func(c cell) float64 { return c.snap.ChannelFreq(c.channel) }),
		float("power", func(c cell) float64 { return c.Power[c.channel] }).unless(func(c cell) bool { return c.Weight[c.channel] == 0 }),
		float("weight", func(c cell) float64 { return c.Weight[c.channel] }),
	}.and(clockColumns("", func(c cell) (*timed, float64) { return c.snap.at(c.From) })...), func(r *reader, e extent, args []any, each func(cell) bool) error {
		e.NoteUse()
		seconds := args[0].(float64)
		width := math.Round(seconds * e.Rate)
		if e.Kind == signal.Spectrum {
			return errs.Invalid.Errorf("%s is a spectrum, which has no times: use samples() or stats()", e.Ref())
		} else if !(width >= 1) {
			return errs.Invalid.Errorf("a bin of %g s holds no sample of %s: give at least %g", seconds, e.Ref(), 1/e.Rate)
		}
		c := cell{snap: e.timed, Bin: new(scan.Bin)}
		for bin, err := range r.Scanner.Bins(r.live, e.Snapshot, e.from, e.to, int64(min(width, float64(e.to-e.from)))) {
			if err != nil {
				return err
			}
			for *c.Bin, c.channel = bin, 0; c.channel < e.NChan; c.channel++ {
				if !each(c) {
					return nil
				}
			}
			c.bin++
		}
		return nil
	})
}
