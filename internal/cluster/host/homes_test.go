package host

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAHungHomeIsLeftAloneUntilItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, answer, calls := &home{dir: "disk"}, make(chan struct{}), 0
		use := func() error { calls++; <-answer; return nil }
		for range 2 {
			if err := h.do(time.Second, use); err == nil {
				t.Fatal("a hung disk answered")
			}
		}
		close(answer)
		synctest.Wait()
		if err := h.do(time.Second, use); err != nil || calls != 2 {
			t.Errorf("after %d calls: %v", calls, err)
		}
	})
}
