package member

import (
	"math/rand/v2"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/health"
)

func TestWhoBidsForADuty(t *testing.T) {
	const nodes = 12
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		standings := make([]health.Standing, nodes)
		for id := range standings {
			if standings[id].Live = true; random.IntN(4) == 0 {
				standings[id].Verdicts = []health.Verdict{{Part: health.OfLink, State: health.Slow}}
			}
		}
		c := contest{
			self: random.IntN(nodes), home: random.IntN(nodes+1) - 1, holder: random.IntN(nodes), nodes: nodes,
			health: health.NewPicture(standings), isDuty: true, failedLately: random.IntN(4) == 0,
		}
		fit := c.health.Sound(c.self) && !c.failedLately
		wait, bids := c.bid()
		if want := c.holder == c.self || fit && (c.home == c.self || !c.health.Sound(c.holder)); bids != want || (wait < cutOffLimit) != fit {
			t.Fatalf("%+v bids: %v, after %v", c, bids, wait)
		}
	}
}
