package host_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

var (
	faultRounds = flag.Int("faults.rounds", 3, "how many faults TestRandomFaults injects")
	faultSeed   = flag.Uint64("faults.seed", 1, "the seed of TestRandomFaults")
)

// count raises a counter of its own until ctx ends. Nobody else writes it, so any other value
// than the last acknowledged, or one more after an unknown outcome, is a commit lost or repeated.
func (c *cluster) count(ctx context.Context, key string, commits *atomic.Int64) {
	acknowledged, unsure := 0, false
	for ctx.Err() == nil {
		e, err := c.Catalog().Get(ctx, key)
		n := 0
		if err != nil {
			continue
		}
		if check(e.Decode(&n)); n != acknowledged && (!unsure || n != acknowledged+1) {
			c.t.Errorf("%s is %d, but %d was acknowledged", key, n, acknowledged)
			return
		}
		if n > acknowledged {
			_, err = c.Catalog().Commit(ctx, []catalog.Cond{e.Same()}) // only a commit makes what was read safe
		} else if _, err = c.Catalog().Commit(ctx, []catalog.Cond{e.Same()}, catalog.PutJSON(key, n+1)); errors.Is(err, errs.Conflict) && !unsure {
			c.t.Errorf("a commit to %s conflicted with itself", key)
		}
		if unsure = err != nil; !unsure {
			acknowledged++
			commits.Add(1)
		}
	}
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	c, random := newCluster(t, 4), rand.New(rand.NewPCG(*faultSeed, 0))
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	var commits atomic.Int64
	for i := range 2 {
		writers.Go(func() { c.count(ctx, fmt.Sprint("counter/", i), &commits) })
	}
	progress := func() {
		from := commits.Load()
		c.await("commits", func() bool { return commits.Load() > from+10 || t.Failed() })
	}
	for round := range *faultRounds {
		order := random.Perm(3)
		victim, lagger, third := order[0], order[1], order[2]
		forget, how := func() {}, random.IntN(3)
		switch how {
		case 1:
			forget = c.copyDisk(victim)
		case 2:
			forget = func() { c.wipe(victim) }
		}
		outage := random.IntN(4)
		t.Logf("round %d: node %d keeps %s, outage %d", round, victim, []string{"its disk", "an old disk", "no disk"}[how], outage)
		progress()
		switch outage {
		case 0: // alone
			c.kill(victim)
			progress()
			forget()
			c.start(victim)
		case 1: // with every other member
			c.kill(order...)
			forget()
			c.start(order...)
		case 2, 3: // beside a lagging peer that was stopped, or only paused
			c.signal(lagger, syscall.SIGSTOP)
			progress()
			c.kill(victim, third)
			forget()
			if c.signal(lagger, syscall.SIGCONT); outage == 2 {
				c.kill(lagger)
				c.start(lagger)
			}
			c.start(victim)
			time.Sleep(time.Duration(random.IntN(2000)) * time.Millisecond)
			c.start(third)
		}
		progress()
		c.awaitWhole()
	}
	t.Logf("%d commits", commits.Load())
}
