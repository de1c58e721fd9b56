package subbands

import (
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// window is the times [from, to) of some streams of the repeating input.
type window struct {
	stream, streams int
	from, to        int64
}

// storedBoxes returns the stored samples that a window shows.
func (j *job) storedBoxes(w window) []signal.Box {
	all := signal.Box{Stream: w.stream, Streams: w.streams, To: j.Input.Samples}
	if w.to-w.from >= j.Length {
		return []signal.Box{all}
	}
	period := floorTo(w.from, j.Length)
	from, to := j.recorded*(w.from-period), j.recorded*(w.to-period)
	return slices.DeleteFunc([]signal.Box{all.Clip(from, to), all.Clip(0, to-j.recorded*j.Length)}, func(b signal.Box) bool { return b.Len() == 0 })
}

// input is a window that has been read.
type input struct {
	*job
	boxes  []signal.Box
	rows   [][]byte // for each box
	env    flow.Env
	padded []byte // for samples that are not all in one box
}

func (j *job) read(ctx context.Context, env flow.Env, w window) (*input, error) {
	in := &input{job: j, boxes: j.storedBoxes(w), env: env}
	for _, box := range in.boxes {
		rows := env.Scratch(int(j.coding.BoxBytes(box)))
		if err := env.Read(ctx, flow.Read{Box: box}, rows); err != nil {
			return nil, err
		}
		in.rows = append(in.rows, rows)
	}
	return in, nil
}

// samples returns n times of a stream from start on, and is good until the next
// call. All calls must have the same n. What was not read is zero: it is padding,
// or too far off to matter.
func (in *input) samples(stream int, start, n int64) []byte {
	size := in.coding.Bytes(1)
	start, n = in.recorded*(start-floorTo(start, in.Length)), in.recorded*n
	row := func(i int) []byte { return in.rows[i][int64(stream-in.boxes[i].Stream)*in.boxes[i].Len()*size:] }
	for i, box := range in.boxes {
		if box.From <= start && start+n <= box.To {
			return row(i)[(start-box.From)*size:][:n*size]
		}
	}
	if in.padded == nil {
		in.padded = in.env.Scratch(int(n * size))
	}
	clear(in.padded)
	for ; start+n > 0; start -= in.recorded * in.Length {
		for i, box := range in.boxes {
			if part := box.Clip(start, start+n); part.Len() > 0 {
				copy(in.padded[(part.From-start)*size:], row(i)[(part.From-box.From)*size:][:part.Len()*size])
			}
		}
	}
	return in.padded
}

func scratch(env flow.Env, samples int64) []complex64 {
	return signal.As[complex64](env.Scratch(8 * int(samples)))
}

func scratchVecs(env flow.Env, vecs int) []fft.Vec { return fft.Vecs(env.Scratch(vecs * fft.VecBytes)) }
