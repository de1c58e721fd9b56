package safety

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// censusKey holds a censusRecord.
const censusKey = "table/census"

// censusPaces is the longest between censuses: a week at the usual pace.
const censusPaces = 302_400

// censusRecord is what the last census found, besides its marks.
type censusRecord struct {
	Began time.Time `json:"began"`
	// Restore is catalog.LastRestore.
	Restore int64 `json:"restore,omitempty"`
	// Rebuilt has, by node, the losses of disks after which no file is short of a copy, but in versions that are marked as degraded.
	Rebuilt map[int]loss `json:"rebuilt,omitempty"`
}

// loss is a node that is lost, or the segments of a node that have failed.
type loss struct {
	Lost   bool  `json:"lost,omitempty"`
	Failed []int `json:"failed,omitempty"`
	// Start is the revision of the node's last start.
	Start int64 `json:"start"`
}

func censusIn(e catalog.Entry) (r censusRecord) {
	_ = e.Decode(&r) // one that can't be read only brings on the next census
	return r
}

// census is what the janitor remembers between censuses.
type census struct {
	*Checker
	counted string // the nodes that were in trouble at the last one
	rebuilt string // the losses whose rebuild was last seen to have ended
	ticks   int
}

// step takes a census if one is due. A census marks as degraded the versions with a file that has no copy within reach.
// No node can know of a file that both its homes lack, so this is the one walk of all versions.
// It is due when two nodes may have lost files together, when a node has a stamp to be removed, when a rebuild has ended, and once a week.
func (c *census) step(ctx context.Context) error {
	s := c.versions
	d, err := c.recordedDoubts(ctx, c.files.Roster(), nil)
	if err != nil {
		return err
	}
	for node, l := range d.census.Rebuilt {
		if l.Lost && d.roster.IsLive(node) { // it may be given files again
			delete(d.census.Rebuilt, node)
			return s.Commit(ctx, nil, catalog.PutJSON(censusKey, d.census))
		}
	}
	losses, bereft := map[int]loss{}, map[int]string{}
	for _, node := range d.out() {
		// A janitor that has just started takes no node for lost.
		lost := c.files.Lost(d.roster, node) || d.census.Rebuilt[node].Lost && d.isRebuilt(node)
		if l := (loss{lost, d.roster.Nodes[node].Failed, d.starts[node]}); l.Lost || len(l.Failed) > 0 {
			if losses[node] = l; !d.isRebuilt(node) {
				bereft[node] = fmt.Sprint(l.Failed, c.files.DownSince(d.roster, node))
			}
		}
	}
	// While a node's audit lasts, its stamp stays, since another node may yet lose what this one is to be given.
	// So does that of a node which is down, and can't show what it has.
	audited := func(stamps []catalog.Entry) []catalog.Entry {
		return slices.DeleteFunc(slices.Clone(stamps), func(e catalog.Entry) bool {
			return slices.Contains(d.auditing, version.NumberIn(e.Key)) || slices.Contains(d.down, version.NumberIn(e.Key))
		})
	}
	// Whoever was out usually returns and compares, as when all nodes start, and that settles such a stamp for less.
	overdue := func(e catalog.Entry) bool {
		var at time.Time
		return len(losses) > 0 || len(d.out()) > 0 && (e.Decode(&at) != nil || c.olderThan(at, upkeep.RetryPaces))
	}
	due := len(audited(d.empty)) > 0 || slices.ContainsFunc(audited(d.uncompared), overdue) || c.olderThan(d.census.Began, censusPaces) ||
		c.rebuildHasEnded(ctx, d, bereft)
	for _, e := range d.empty {
		if node := version.NumberIn(e.Key); !d.isRebuilt(node) {
			bereft[node] += fmt.Sprint(e.Rev)
		}
	}
	troubles, began := fmt.Sprint(bereft), s.Clock.Now()
	if !due && (len(bereft) <= replica.LeastMargin || troubles == c.counted) {
		return nil
	}
	restored, err := s.Catalog.Get(ctx, catalog.RestoredKey)
	if err != nil {
		return err
	}
	stamps := audited(slices.Concat(d.empty, d.uncompared))
	if err := c.markLosses(ctx, losses, nodesIn(stamps)); err != nil {
		return err
	}
	if err := s.Commit(ctx, nil, catalog.PutJSON(censusKey, censusRecord{began, catalog.LastRestore(restored), losses})); err != nil {
		return err
	}
	c.counted = troubles
	for _, e := range stamps {
		//guard:census-node-live !roster.IsLive(node)
		if node, roster := version.NumberIn(e.Key), c.files.Roster(); !roster.IsLive(node) && !roster.Is(node, member.Removed) {
			continue // it went down meanwhile
		}
		//guard:census-stamp e.Same()
		if err := s.Commit(ctx, []catalog.Cond{e.Same()}, catalog.Delete(e.Key)); err != nil && !errors.Is(err, version.ErrRaced) {
			return err
		}
	}
	return nil
}

// rebuildHasEnded reports, once for each loss, that no node has a file left whose other home is lost or has failed.
func (c *census) rebuildHasEnded(ctx context.Context, d *doubts, bereft map[int]string) bool {
	troubles := fmt.Sprint(bereft, d.starts)
	if c.ticks++; len(bereft) == 0 || c.ticks%upkeep.CheckPaces != 0 || troubles == c.rebuilt {
		return false
	}
	lost := slices.DeleteFunc(slices.Clone(d.down), func(node int) bool { return !c.files.Lost(d.roster, node) })
	if left := c.exposedAnywhere(ctx, d, exposure{Nodes: lost, Segments: d.failed}); len(left.Holdings) > 0 || len(upkeep.Without(d.down, lost...)) > 0 {
		return false
	}
	c.rebuilt = troubles
	return true
}

// olderThan reports whether a time is more than some ticks ago, or can't be right.
func (c *census) olderThan(at time.Time, paces int) bool {
	return c.versions.Clock.Now().Sub(at).Abs() > time.Duration(paces)*c.versions.Pace
}

// markLosses walks all versions, and marks those with rows out of reach. It also marks those of which a stamped node lacks a file, since that stamp is about to go.
// It deletes from losses each node without which an unmarked version is short of a copy.
func (c *census) markLosses(ctx context.Context, losses map[int]loss, stamped []int) error {
	var mu sync.Mutex
	var surveys errgroup.Group
	surveys.SetLimit(4)
	for ref, err := range c.versions.AllKept(ctx) {
		if err != nil {
			return errors.Join(err, surveys.Wait())
		}
		surveys.Go(func() error {
			risk, _, err := c.riskOf(ctx, ref, math.MaxInt, c.versions.SurveyHomes)
			if err == nil && (risk.UnavailableRows > 0 || risk.unnoted || risk.pageless || len(upkeep.Without(risk.lacking, stamped...)) < len(risk.lacking)) {
				return c.versions.Commit(ctx, nil, version.MarkDegraded(ref))
			}
			mu.Lock()
			defer mu.Unlock()
			maps.DeleteFunc(losses, func(node int, _ loss) bool { return slices.Contains(risk.Nodes, node) })
			return err
		})
	}
	return surveys.Wait()
}
