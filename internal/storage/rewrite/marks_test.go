package rewrite

import (
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
)

func TestAFailedTryHoldsOffTheNext(t *testing.T) {
	const pace = time.Minute
	for name, c := range map[string]struct {
		err   error
		ticks time.Duration
		rev   int64
		want  bool
	}{
		"a fresh failure":                 {errOpen, 1, 2, true},
		"an old failure":                  {errOpen, upkeep.RetryPaces + 1, 1, false},
		"an unasked seal":                 {errUnasked, upkeep.RetryPaces + 1, 1, true},
		"an unasked seal with a new mark": {errUnasked, 1, 2, false},
	} {
		last := failedTry{at: monotonic.Now().Add(-c.ticks * pace), rev: 1, err: c.err}
		if got := last.holdsOff(catalog.Entry{Rev: c.rev}, pace); got != c.want {
			t.Errorf("%s holds it off: %v", name, got)
		}
	}
}
