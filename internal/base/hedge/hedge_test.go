package hedge

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestACallIsLateByTheRecentTimesOfItsSize(t *testing.T) {
	var times Times
	if late := times.Late(0, time.Millisecond, time.Hour); late != time.Hour {
		t.Errorf("with nothing timed it is late after %v", late)
	}
	for _, usual := range []time.Duration{time.Second, 10 * time.Millisecond} {
		for i := range latest {
			took := usual
			if i%20 == 0 {
				took = time.Minute
			}
			times.Note(overhead, took)
		}
		if late := times.Late(3*overhead, 0, 0); late.Round(time.Millisecond) != 2*lateFactor*usual {
			t.Errorf("where half the size takes %v, it is late after %v", usual, late)
		}
	}
}

func TestSlowCallsEarnTheirHedgesAndLeaveTheBurstForASilentNode(t *testing.T) {
	synctest.Test(t, func(*testing.T) {
		var b Budget
		for range 100 * CallsPerHedge {
			b.Earn()
			b.Take(false)
		}
		for range 2 * Burst {
			b.Take(true)
		}
		time.Sleep(3 * time.Second)
		for range Burst {
			b.Take(false)
			b.Take(true)
		}
		if want := (Spent{100 * CallsPerHedge, 100, Burst + 3}); b.Spent() != want {
			t.Errorf("got %+v, want %+v", b.Spent(), want)
		}
	})
}
