package history

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// Summary counts a record's Ops by kind, so that a pass shows what it rests on.
// "Gave up" counts calls that ended with advice to try again.
func Summary(ops []Op) string {
	type tally struct {
		good, absent, gaveUp int
		longest              time.Duration
	}
	tallies, worst, redone := map[string]tally{}, 0.0, 0
	for _, op := range ops {
		name := strings.TrimSpace(fmt.Sprint(op.Kind, " ", op.State, " ", op.Method))
		t := tallies[name]
		switch {
		case op.Error == nil:
			t.good++
			t.longest = max(t.longest, op.Return-op.Call)
		case op.failed(errs.NotFound):
			t.absent++
		default:
			t.gaveUp++
		}
		tallies[name] = t
		if op.Redone > 0 {
			redone++
		}
		if op.Against != nil {
			worst = max(worst, op.Against.RelL2/op.Against.Tolerance)
		}
	}
	text := fmt.Sprintf("%-34s %9s %9s %9s %9s\n", "", "answered", "not found", "gave up", "longest")
	for _, name := range slices.Sorted(maps.Keys(tallies)) {
		t := tallies[name]
		text += fmt.Sprintf("%-34s %9d %9d %9d %7.1f s\n", name, t.good, t.absent, t.gaveUp, t.longest.Seconds())
	}
	done, refused := rebalances(ops)
	text += fmt.Sprintf("%d forced rebalances were done, and %d refused.\n", done, refused)
	return text + fmt.Sprintf("%d jobs redid tasks. The worst result used %.0f%% of its tolerance.", redone, 100*worst)
}

// rebalances counts the jobs that forced a rebalance and made their results, and those that were denied.
func rebalances(ops []Op) (done, refused int) {
	denied := map[string]bool{} // for the key of each forced rebalance
	for _, op := range ops {
		switch _, forced := denied[op.Key]; {
		case op.forcesRebalance():
			if op.failed(errs.Denied) && !denied[op.Key] {
				refused++
			}
			denied[op.Key] = denied[op.Key] || op.failed(errs.Denied)
		case forced && op.Kind == Job && len(op.Results) > 0:
			done++
		}
	}
	return done, refused
}
