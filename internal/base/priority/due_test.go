package priority

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAWriteWaitsOnlyWhileEarlierOnesFillTheLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l link
		early, late := time.Unix(1, 0), time.Unix(2, 0)
		wait := func(due time.Time) time.Duration {
			began := time.Now()
			l.enter(due)
			l.leave(due)
			return time.Since(began)
		}
		for range filling {
			l.enter(late)
			l.enter(early)
		}
		if got := wait(early); got != 0 {
			t.Errorf("a write waited %v for its own job and a later one", got)
		}
		if got := wait(late); got != longest {
			t.Errorf("behind stalled writes, one waited %v", got)
		}
		time.AfterFunc(time.Millisecond, func() { l.leave(early) })
		if got := wait(late); got != time.Millisecond {
			t.Errorf("it waited %v for a link that had room after 1 ms", got)
		}
	})
}
