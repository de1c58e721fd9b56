package bench

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTrafficOnASlowLinkEndsSoonAfterItsPhase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const most, each = 80, 4 * scanEvery
		link, until, skipped := make(chan bool, 1), time.Now().Add(200*time.Second), 0
		err := arrivals(t.Context(), until, scanEvery, most, func() error {
			link <- true
			time.Sleep(each)
			<-link
			return nil
		}, func() { skipped++ })
		if late := time.Since(until); err != nil || late > most*each || skipped == 0 {
			t.Errorf("it ended %v late, having skipped %d calls: %v", late, skipped, err)
		}
	})
}
