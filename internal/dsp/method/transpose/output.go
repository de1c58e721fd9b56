package transpose

import (
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/packed"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
)

// A sink takes one result's panel of each stream of the current unit, row by row.
// It ignores samples past the end of the result, and changes nothing.
type sink func(result int, panels [][]complex64) error

// output says where the panels of a step go.
type output struct {
	columns split
	// settledLater is set if the ledger will be shown the panels after they are stored.
	settledLater bool
}

// newOutput returns an output that stores, keeps or detects these stripes.
func (p *program) newOutput(columns split) *output {
	p.stripes = columns
	return &output{columns: columns}
}

// addInverse appends the step that receives the results.
// If polish is not nil, it turns each panel that is received into the result.
func (p *program) addInverse(x *exchange, polish func(t *task, panel []complex64)) {
	out := p.newOutput(p.panels)
	out.settledLater = polish == nil && !p.whole
	p.add("inverse", p.panels, func(t *task) func() error { return t.finishResults(x, out, polish) })
}

func (t *task) finishResults(x *exchange, out *output, polish func(*task, []complex64)) func() error {
	receive, put := t.receivePanels(x, t.width), t.deliver(out)
	panels := make([][]complex64, t.width)
	return func() (err error) {
		for result := range t.recipe.Results {
			for i := range panels {
				if panels[i], err = receive.get(result*t.width+i, i); err != nil {
					return err
				}
				if polish != nil {
					receive.settle(result*t.width+i, panels[i])
					polish(t, panels[i])
				}
			}
			if err := put(result, panels); err != nil {
				return err
			}
			for i := 0; i < len(panels) && polish == nil; i++ {
				receive.settle(result*t.width+i, panels[i])
			}
		}
		return nil
	}
}

// deliver declares a task's output.
func (t *task) deliver(out *output) sink {
	switch {
	case t.channelled():
		return t.keepResults()
	case t.recipe.Results[0].Detection != nil:
		return t.detectResults(out.columns)
	}
	boxes := make([]signal.Box, len(t.recipe.Results))
	for i, r := range t.recipe.Results {
		boxes[i] = out.columns.stripe(t.part, r.Samples)
		t.bill.StoreBytes += t.recipe.Args.Form().StoredBytes(r.Meta, boxes[i]) * int64(t.units*t.width)
	}
	switch {
	case packed.Suits(t.recipe.Results[0].Meta):
		return t.streamVoltages(boxes, out.settledLater)
	case t.units > 1:
		return t.storeGroup(boxes)
	}
	var parts []complex64 // room for real parts, if only they are stored
	if t.storesReal() {
		parts = t.numbers(int(boxes[0].Len()+1) / 2)
	}
	store := func(result int, box signal.Box, data []byte) error {
		if t.storesReal() {
			data = realParts(parts, signal.As[complex64](data))
		} else if out.settledLater {
			return t.env.Store(t.ctx, result, box, data)
		}
		return proof.Store(t.ctx, t.env, result, box, data)
	}
	return func(result int, panels [][]complex64) error {
		box := boxes[result]
		for i := 0; i < len(panels) && box.Len() > 0; i++ {
			box.Stream = t.stream(i)
			if err := store(result, box, signal.As[byte](panels[i][:box.Len()])); err != nil {
				return err
			}
		}
		return nil
	}
}

// streamVoltages makes one file a result, which is written and sent while the task goes on.
func (t *task) streamVoltages(boxes []signal.Box, settledLater bool) sink {
	for i := range boxes {
		boxes[i].Stream, boxes[i].Streams = t.stream(0), t.units*t.width
		t.bill.Memory += flow.WriterBytes + int64(boxes[i].Streams)*t.recipe.Args.Form().MostRowBytes(boxes[i].Len())
	}
	if t.env == nil {
		return nil
	}
	streams := flow.NewStreams(t.ctx, t.env, 0, boxes, t.recipe.Args.Form())
	t.last = func() (flow.Proof, error) { return nil, streams.Close() }
	return func(result int, panels [][]complex64) (err error) {
		for i := 0; i < len(panels) && err == nil; i++ {
			row := panels[i][:boxes[result].Len()]
			if write := func() error { return streams.Write(result, row) }; settledLater {
				err = write()
			} else {
				err = proof.Unchanged(signal.As[byte](row), write)
			}
		}
		return err
	}
}

// storesReal reports whether only real parts are kept, of the job's one result.
func (t *task) storesReal() bool { return !t.recipe.Results[0].Meta.Coding.Complex }

// realParts packs the real parts of src into room, which may be src itself.
func realParts(room, src []complex64) []byte {
	parts := signal.As[float32](room)[:len(src)]
	for i, v := range src {
		parts[i] = real(v)
	}
	return signal.As[byte](parts)
}

// storeGroup saves up the whole streams of a group, to make one file a result.
func (t *task) storeGroup(boxes []signal.Box) sink {
	rows := make([][]complex64, len(boxes))
	for i := range boxes {
		boxes[i].Stream, boxes[i].Streams = t.stream(0), t.units*t.width
		rows[i] = t.numbers(boxes[i].Streams * int(boxes[i].Len()))
		t.spend(t.width*int(boxes[i].Len()), 8*copySeconds)
	}
	t.last = func() (flow.Proof, error) {
		for i, box := range boxes {
			data := signal.As[byte](rows[i])
			if t.storesReal() {
				data = realParts(rows[i], rows[i])
			}
			if err := proof.Store(t.ctx, t.env, i, box, data); err != nil {
				return nil, err
			}
		}
		return nil, nil
	}
	return func(result int, panels [][]complex64) error {
		for i, panel := range panels {
			copy(nth(rows[result], t.stream(i)-boxes[result].Stream, int(boxes[result].Len())), panel)
		}
		return nil
	}
}
