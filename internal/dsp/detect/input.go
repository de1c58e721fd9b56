package detect

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
)

// Input returns an Env that reads the signal as a job defines it: 2-bit samples
// have levels that follow their power, and for detection a gap in one polarisation is
// blank in both. A method gives it to every task, so its self-check sees the same
// samples. For a job that needs neither, it returns env itself.
func Input(r *recipe.Recipe, env flow.Env) flow.Env {
	if r.FollowsPower() {
		env = FollowingPower(env, r.Input)
	}
	if r.Weighted() && r.Gaps != nil {
		env = blankingEnv{env, r}
	}
	return env
}

type blankingEnv struct {
	flow.Env
	recipe *recipe.Recipe
}

func (e blankingEnv) Read(ctx context.Context, read flow.Read, dst []byte) error {
	if err := e.Env.Read(ctx, read, dst); err != nil || read.Input != 0 {
		return err
	}
	box, in := read.Box, e.recipe.Input
	channels := weight.Blanked(signal.Gap{Stream: box.Stream, Streams: box.Streams, From: box.From, To: box.To}, in.NPol)
	gaps, err := e.recipe.Gaps(ctx, channels.Box())
	for _, g := range gaps {
		if !g.Swept {
			weight.Blanked(g, in.NPol).Clear(dst, box, in.Coding.Plain().Bytes(1))
		}
	}
	return err
}
