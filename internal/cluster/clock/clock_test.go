package clock

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

const fortyDays = 40 * 24 * time.Hour

// machines are node 0 and its neighbours.
type machines struct {
	skew   [5]time.Duration
	silent [5]bool
}

func (m *machines) clock() *Clock {
	return &Clock{
		wall:   func() time.Time { return time.Now().Add(m.skew[0]) },
		others: func() []int { return []int{1, 2, 3, 4} },
		ask: func(ctx context.Context, node int) (time.Time, error) {
			if m.silent[node] {
				<-ctx.Done()
				return time.Time{}, ctx.Err()
			}
			return time.Now().Add(m.skew[node]).UTC(), nil
		},
	}
}

func TestOneWrongClockNeitherEndsALifeEarlyNorMovesTheMedian(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		synctest.Test(t, func(t *testing.T) {
			var m machines
			m.skew[random.IntN(5)] = time.Duration(random.Int64N(int64(2*fortyDays))) - fortyDays
			answering := 0
			for node := 1; node < 5; node++ {
				if m.silent[node] = random.IntN(2) == 0; !m.silent[node] {
					answering++
				}
			}
			c := m.clock()
			earliest, latest, err := c.Bounds(t.Context())
			now := time.Now()
			switch {
			case answering == 0:
				if !errors.Is(err, errs.Unavailable) {
					t.Errorf("%+v: a lone node got %v", m, err)
				}
			case err != nil || earliest.After(now) || latest.Before(now) || c.Now().Before(now):
				t.Errorf("%+v: at %v the bounds are %v and %v, and Now is %v: %v", m, now, earliest, latest, c.Now(), err)
			case answering > 1 && (!earliest.Equal(latest) || !c.Now().Equal(now)):
				t.Errorf("%+v: three clocks gave %v at %v", m, c.Now(), now)
			}
		})
	}
}

func TestAnAgreementOutlastsASetClockAndLostNeighbours(t *testing.T) {
	for _, skew := range []time.Duration{fortyDays, -fortyDays} {
		synctest.Test(t, func(t *testing.T) {
			var m machines
			c := m.clock()
			for _, change := range []func(){
				func() {},
				func() { m.skew[0] = skew },
				func() { m.silent = [5]bool{2: true, 3: true, 4: true} },
				func() { m.silent[1] = true },
			} {
				change()
				before := c.Since(time.Now())
				_, _, _ = c.Bounds(t.Context()) // fails once all are silent
				time.Sleep(time.Hour)
				if after := c.Since(time.Now()); before != 0 || after != 0 || time.Until(c.Local(c.Now())) != 0 {
					t.Errorf("%+v: out by %v, and then by %v", m, before, after)
				}
			}
		})
	}
}

func TestAClockThatIsCenturiesOutIsOutvoted(t *testing.T) {
	for _, years := range []int{-400, 138, 400} {
		synctest.Test(t, func(t *testing.T) {
			c := new(machines).clock()
			c.wall = func() time.Time { return time.Now().AddDate(years, 0, 0) }
			if earliest, latest, err := c.Bounds(t.Context()); err != nil || !earliest.Equal(time.Now()) || !latest.Equal(earliest) || !c.Now().Equal(latest) {
				t.Errorf("%d years out: the bounds are %v and %v, and Now is %v: %v", years, earliest, latest, c.Now(), err)
			}
		})
	}
}

func TestARunOfWrongClocksIsOutvotedOnEveryNode(t *testing.T) {
	for nodes := 3; nodes <= 40; nodes++ {
		synctest.Test(t, func(t *testing.T) {
			ring := make([]int, nodes)
			for node := range ring {
				ring[node] = node
			}
			wall := func(node int) time.Time {
				if node < nodes*2/5 {
					return time.Now().Add(fortyDays)
				}
				return time.Now()
			}
			for self := range nodes {
				c := &Clock{
					wall:   func() time.Time { return wall(self) },
					others: func() []int { return spread(ring, self) },
					ask: func(_ context.Context, node int) (time.Time, error) {
						time.Sleep(time.Duration(node) * time.Millisecond) // so the wrong ones answer first
						return wall(node), nil
					},
				}
				if earliest, _, err := c.Bounds(t.Context()); err != nil || time.Until(earliest).Abs() > tolerance {
					t.Errorf("node %d of %d took %v for %v: %v", self, nodes, earliest, time.Now(), err)
				}
			}
			time.Sleep(time.Second) // for the answers that were not awaited
		})
	}
}

func TestADateHasNotComeOnceWrongClocksArePutRight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := machines{skew: [5]time.Duration{fortyDays, fortyDays, fortyDays, fortyDays, fortyDays}}
		c, date := m.clock(), time.Now().Add(fortyDays/2)
		if reached, err := c.Reached(t.Context(), date); !reached || err != nil {
			t.Fatalf("every clock has passed the date, and Reached gave %t, %v", reached, err)
		}
		m.skew = [5]time.Duration{}
		time.Sleep(syncEvery)
		if reached, err := c.Reached(t.Context(), date); reached || err != nil {
			t.Errorf("the clocks are right, and Reached gave %t, %v", reached, err)
		}
	})
}

func TestALossChangesOnlyThePanelsThatHadThatNode(t *testing.T) {
	const lost = 123
	ring, changed := make([]int, 1000), 0
	for node := range ring {
		ring[node] = node
	}
	for _, self := range slices.Delete(slices.Clone(ring), lost, lost+1) {
		after := panelIn(ring, self, func(node int) bool { return node == lost })[:asked]
		if slices.Contains(after, lost) {
			t.Errorf("node %d asks %v", self, after)
		} else if !slices.Equal(after, spread(ring, self)) {
			changed++
		}
	}
	if changed != asked {
		t.Errorf("%d panels changed", changed)
	}
}
