// Package sleep has waits that end early: with a context, or with a result.
package sleep

import (
	"context"
	"time"
)

// For waits for d or until ctx ends, and reports whether ctx is still live.
func For(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Await receives from a channel, unless the time that is left runs out first. It takes its wait from that in short steps,
// so a pause of this process, in which the sender stood still too, costs only one.
func Await[T any](result <-chan T, left *time.Duration) (value T, ok bool) {
	for {
		step := min(max(*left, time.Millisecond), 250*time.Millisecond)
		select {
		case value = <-result:
			return value, true
		case <-time.After(step):
		}
		if *left -= step; *left <= 0 {
			return value, false
		}
	}
}
