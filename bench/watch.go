package bench

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

const (
	commitEvery = 200 * time.Millisecond
	nodesEvery  = 500 * time.Millisecond
	// notableGap is the time without a commit that gets a line in the log.
	notableGap = time.Second
)

// Watched is what somebody else's faults did to a cluster.
type Watched struct {
	// Changes is the time of each change that succeeded, and LongestGap the most seconds without one.
	Changes    Latency `json:"changes"`
	LongestGap float64 `json:"longest_gap"`
	Down       []int   `json:"nodes_seen_down"`
}

// Watch keeps making a small change to the catalog, by lifting a user's quota, and asking which nodes are up.
// It logs each long gap and each change of a node, until ctx ends.
func Watch(ctx context.Context, admin *client.Client, user string, log io.Writer) (w Watched) {
	var mu sync.Mutex
	note := func(format string, args ...any) {
		mu.Lock()
		defer mu.Unlock()
		fmt.Fprintf(log, "%s: %s\n", time.Now().Format(time.TimeOnly+".0"), fmt.Sprintf(format, args...))
	}
	var both sync.WaitGroup
	both.Go(func() { w.Changes, w.LongestGap = watchCommits(ctx, admin, user, note) })
	both.Go(func() { w.Down = watchNodes(ctx, admin, note) })
	both.Wait()
	return w
}

func watchCommits(ctx context.Context, admin *client.Client, user string, note func(string, ...any)) (_ Latency, longestGap float64) {
	var changes waits
	last := time.Now()
	for sleep.For(ctx, commitEvery) {
		began := time.Now()
		if _, err := admin.SetQuota(ctx, user, nil); err != nil {
			if ctx.Err() == nil {
				note("%v", err)
			}
			continue
		}
		changes.add(time.Since(began).Seconds())
		gap := time.Since(last)
		if gap > notableGap {
			note("no commit for %.1f s", gap.Seconds())
		}
		last, longestGap = time.Now(), max(longestGap, gap.Seconds())
	}
	return changes.summary(), max(longestGap, time.Since(last).Seconds())
}

func watchNodes(ctx context.Context, admin *client.Client, note func(string, ...any)) (seenDown []int) {
	down := map[int]bool{} // false for one that has returned
	for sleep.For(ctx, nodesEvery) {
		nodes, _ := admin.Nodes(ctx) // the commits report an outage
		var gone, back []int
		for _, n := range nodes {
			if isDown(n) && !down[n.ID] {
				gone, down[n.ID] = append(gone, n.ID), true
			} else if n.Up && down[n.ID] {
				back, down[n.ID] = append(back, n.ID), false
			}
		}
		if gone != nil || back != nil {
			note("down %v, up again %v", gone, back)
		}
	}
	return slices.Sorted(maps.Keys(down))
}

func isDown(n client.Node) bool { return !n.Up && n.State != "removed" }
