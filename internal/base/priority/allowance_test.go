package priority

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyLargeRequestsTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		spends := func(a *Allowance, n int) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return a.Spend(ctx, n) == nil
		}
		room := NewRoom(1)
		first, second := room.Allow(10), room.Allow(10)
		if !spends(first, 11) || !spends(first, 1000) || !spends(second, 10) {
			t.Error("a request waited in its own turn, or within its allowance")
		}
		if spends(second, 1) {
			t.Error("two large requests went on at once")
		}
		if first.End(); !spends(second, 1) {
			t.Error("the turn was not passed on")
		}
	})
}
