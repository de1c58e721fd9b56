package host

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// lonelyAfter is how long a node hears nothing from the catalog before it asks around for a newer roster.
const lonelyAfter = time.Second

// askAround finds a catalog that moved while this node was away. On a large cluster it
// asks seldom, and one seat at a time, since a silent catalog is likelier to be swamped.
func (h *Host) askAround(ctx context.Context) {
	slack := catalog.Slack(len(h.cfg.Nodes))
	lonely := lonelyAfter * time.Duration(slack*slack)
	for wait := h.joinDelay() + lonely; sleep.For(ctx, wait); wait = lonely {
		if time.Since(h.catalog.Heard()) > lonely {
			seats := h.Roster().Nodes()
			if slack > 1 {
				seats = []int{seats[rand.IntN(len(seats))]}
			}
			h.greetAll(ctx, seats)
		}
	}
}

// greeting is what two nodes tell each other, so that both end with the newer roster.
type greeting struct {
	Roster Roster `json:"roster"`
	// Era is synced before the reply is sent.
	Era catalog.Mark `json:"era"`
	// Witnessed is in the reply only.
	Witnessed catalog.Mark `json:"witnessed"`
}

func (h *Host) greet(ctx context.Context, node int) (reply greeting, err error) {
	if err = h.peers.Call(ctx, node, greetPath, greeting{Roster: h.Roster(), Era: h.era()}, &reply); err == nil {
		h.adopt(reply.Roster)
	} else if errors.Is(err, errs.Denied) {
		select {
		case h.refused <- err:
		default: // one is enough
		}
	}
	return reply, err
}

func (h *Host) greetAll(ctx context.Context, nodes []int) {
	var wg sync.WaitGroup
	for _, node := range nodes {
		wg.Go(func() { _, _ = h.greet(ctx, node) }) // those that are down are tried again
	}
	wg.Wait()
}

func (h *Host) serveGreeting(_ context.Context, in greeting) (greeting, error) {
	h.adopt(in.Roster)
	err := h.noteEra(in.Era) // before the ledger is read: see serveWitness
	return greeting{Roster: h.Roster(), Era: h.era(), Witnessed: h.ledger.last()}, err
}
