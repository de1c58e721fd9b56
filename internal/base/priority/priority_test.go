package priority

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestOneRequestHoldsOthersUntilItEndsOrIsOld(t *testing.T) {
	var h hold
	now := time.Unix(1e9, 0)
	h.begin(now)
	wait, idle := h.left(now)
	if wait != longest {
		t.Fatalf("a new request holds others for %v", wait)
	}
	if wait, _ := h.left(now.Add(longest)); wait > 0 {
		t.Fatalf("a stalled request holds others for %v more", wait)
	}
	h.end(now)
	select {
	case <-idle:
	default:
		t.Fatal("those who wait were not woken")
	}
	if wait, _ := h.left(now); wait > 0 {
		t.Fatalf("an ended request holds others for %v", wait)
	}
}

func TestEndlessRequestsLeaveHalfOfTheTime(t *testing.T) {
	const step, steps = 100 * time.Microsecond, 100_000
	for _, stepsApart := range []int{2, 10, 100, 300} {
		var h hold
		random, now, held := rand.New(rand.NewPCG(1, 2)), time.Unix(1e9, 0), time.Duration(0)
		for range steps {
			if random.IntN(stepsApart) == 0 {
				if h.begin(now); h.inHand > 3 {
					h.end(now)
				}
			}
			if wait, _ := h.left(now); wait > 0 {
				held += min(wait, step)
			}
			now = now.Add(step)
		}
		if half := steps * step / 2; held > half+burst || held < half*9/10 {
			t.Errorf("requests %d steps apart held others for %v of %v", stepsApart, held, steps*step)
		}
	}
}
