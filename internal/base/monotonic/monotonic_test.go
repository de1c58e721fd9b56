package monotonic

import (
	"testing"
	"time"
)

func TestATimeTakenWhileTheClockIsFarAheadAgesOnceItIsRight(t *testing.T) {
	for _, year := range []int{2158, 2165, 2330} {
		before := time.Now()
		taken := mend(time.Date(year, 1, 1, 0, 0, 0, 0, time.Local))
		if age := time.Since(taken); age < 0 || taken.Before(before) || taken.After(time.Now()) {
			t.Errorf("in %d: it is %v old, and %v after an earlier time", year, age, taken.Sub(before))
		}
	}
}
