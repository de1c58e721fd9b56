package scan

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
)

func TestAScanWaitsForItsOwnUsersFloodAndForNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shares priority.Shares
		ann, eve := shares.Visit(t.Context(), "ann"), shares.Visit(t.Context(), "eve")
		for range 100 {
			go func() { _ = priority.InTurn(eve, priority.Scan, 0, func() error { <-eve.Done(); return nil }) }()
		}
		synctest.Wait()
		timedOut := errors.New("statement timeout")
		for user, want := range map[context.Context]error{ann: nil, eve: timedOut} {
			ctx, cancel := context.WithTimeoutCause(user, time.Millisecond, timedOut)
			if err := new(Scanner).run(ctx, nil, nil, nil); !errors.Is(err, want) {
				t.Errorf("%s's scan gave %v, want %v", priority.User(user), err, want)
			}
			cancel()
		}
	})
}
