package fine

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// A grid is placed by a few probes. This asks every channel.
func TestTheGridHoldsEveryChannelsFrames(t *testing.T) {
	random, tried := rand.New(rand.NewPCG(1, 2)), 0
	for range 1500 {
		nchan := pick(random, 1, 5, 16)
		m := signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: 1 << 22, NChan: nchan, NPol: 1, FreqMHz: pick(random, 40.0, 327), BWMHz: pick(random, 16.0, -16), Rate: 16e6 / float64(nchan)}
		low, high := m.FreqMHz-8, m.FreqMHz+8
		dm := func() float64 { // it sweeps the band by up to twice the signal's length
			return (2.5*random.Float64() - 0.5) * m.Seconds() / recipe.DispersionConstant / (1/(low*low) - 1/(high*high))
		}
		args := profile(nchan*pick(random, 2, 16), 2, 1, 0.01, dm())
		args.Edges, args.Reference = pick(random, recipe.Trim, recipe.Trim, recipe.Pad, recipe.Wrap), pick(random, "", recipe.Channel, fmt.Sprint(high+5))
		if random.IntN(2) == 0 {
			args.From, args.Duration = fmt.Sprint(random.Float64()*m.Seconds()), random.Float64()*m.Seconds()
		}
		if random.IntN(3) == 0 {
			m.Dedispersed = &signal.Dedispersion{DM: dm(), ReferenceMHz: pick(random, 0, m.FreqMHz), Constant: recipe.DispersionConstant}
		}
		r, err := recipe.Resolve(args, m, nil)
		if err != nil {
			continue
		}
		tried++
		for _, bands := range []int{1, leastBands} { // the second joins series
			g := newGrid(r, layout{channels: args.Channels / nchan, bands: bands}, reach{}, probes(r))
			least, most := g.offsets(0)
			for output := range args.Channels {
				channel, fine := output/g.channels, output%g.channels
				offset, _ := g.place(0, channel, fine, r.Results[0].ChirpOf(channel, fine))
				if from, to := r.Results[0].Frames(channel, fine); from < to && (from < offset || to > offset+g.span || offset < least || offset > most) {
					t.Errorf("%+v of %+v: channel %d has frames %d to %d, and the grid %d from %d, which is to be from %d to %d", args, m.Dedispersed, output, from, to, g.span, offset, least, most)
					break
				}
			}
		}
	}
	if tried < 1000 {
		t.Errorf("only %d jobs were valid", tried)
	}
}
