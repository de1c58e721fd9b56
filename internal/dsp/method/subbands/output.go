package subbands

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/detect"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// output stores or detects a task's voltages as they are made.
type output struct {
	pols    int
	streams *flow.Streams       // nil if detected
	power   *detect.Accumulator // nil unless detected

	// The first of two polarisations waits here for the second.
	first     []complex64
	firstFrom int64
}

func (p *program) newOutput(ctx context.Context, task int, part part, env flow.Env) *output {
	if p.detected() {
		return &output{pols: p.together(), power: p.detector.Begin(task, env), first: scratch(env, p.waiting())[:0]}
	}
	return &output{streams: flow.NewStreams(ctx, env, part.Result, part.Boxes, p.Args.Form())}
}

// add takes the next samples of a stream, from sample at of a result on. If polarisations
// go together, a stretch of the first is followed by the same stretch of the second.
func (o *output) add(result, channel, pol int, at int64, y []complex64) error {
	switch {
	case o.power == nil:
		return o.streams.Write(result, y)
	case o.pols == 1:
		o.power.Add(result, channel, at, y, nil)
	case pol == 0:
		if len(o.first) == 0 {
			o.firstFrom = at
		}
		o.first = append(o.first, y...)
	default:
		end := int(at-o.firstFrom) + len(y)
		o.power.Add(result, channel, at, o.first[end-len(y):end], y)
		if end == len(o.first) {
			o.first = o.first[:0]
		}
	}
	return nil
}

func (o *output) finish(ctx context.Context) (flow.Proof, error) {
	if o.power != nil {
		return o.power.Finish(ctx)
	}
	return nil, o.streams.Close()
}
