package maintain

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// censusKey holds when the last census began.
const censusKey = "table/census"

// census marks as hurt the versions with a file that has no copy within reach. No node can know of a file that both its
// homes lack, so this is the one walk of all versions. It is made when two nodes may have lost files together, to settle
// a stamp, and once a week.
func (j *janitor) census(ctx context.Context) error {
	s := j.versions
	d, err := j.recordedDoubts(ctx, j.files.Roster(), nil)
	if err != nil {
		return err
	}
	last, err := s.Catalog.Get(ctx, censusKey)
	if err != nil {
		return err
	}
	bereft := map[int]string{}
	for _, node := range d.out() {
		if failed := d.roster.Nodes[node].Failed; len(failed) > 0 || j.files.Lost(d.roster, node) {
			bereft[node] = fmt.Sprint(failed, s.Members.DownSince(node))
		}
	}
	// While a node's audit lasts, its stamp stays, since another node may yet lose what this one is to be given.
	audited := func(stamps []catalog.Entry) []catalog.Entry {
		return slices.DeleteFunc(slices.Clone(stamps), func(e catalog.Entry) bool { return slices.Contains(d.auditing, version.NumberIn(e.Key)) })
	}
	// Whoever was out usually returns and compares, as when all nodes start, and that settles such a stamp for less.
	overdue := func(e catalog.Entry) bool { return len(bereft) > 0 || len(d.out()) > 0 && j.olderThan(e, retryPaces) }
	due := len(audited(d.empty)) > 0 || slices.ContainsFunc(audited(d.uncompared), overdue) || j.olderThan(last, censusPaces)
	for _, e := range d.empty {
		bereft[version.NumberIn(e.Key)] += fmt.Sprint(e.Rev)
	}
	troubles, began := fmt.Sprint(bereft), s.Clock.Now()
	if !due && (len(bereft) < replica.Copies || troubles == j.counted) {
		return nil
	}
	if err := j.markLosses(ctx); err != nil {
		return err
	}
	j.counted = troubles
	for _, e := range audited(slices.Concat(d.empty, d.uncompared)) {
		if err := s.Commit(ctx, []catalog.Cond{e.Same()}, catalog.Delete(e.Key)); err != nil && !errors.Is(err, version.ErrRaced) {
			return err
		}
	}
	return s.Commit(ctx, nil, catalog.PutJSON(censusKey, began))
}

// olderThan reports whether the time in a key is more than some ticks ago, or is missing or can't be right.
func (j *janitor) olderThan(e catalog.Entry, paces int) bool {
	var at time.Time
	return e.Decode(&at) != nil || j.versions.Clock.Now().Sub(at).Abs() > time.Duration(paces)*j.versions.Pace
}

func (j *janitor) markLosses(ctx context.Context) error {
	var surveys errgroup.Group
	surveys.SetLimit(4)
	for r, err := range j.versions.Records(ctx, "") {
		if err != nil {
			return errors.Join(err, surveys.Wait())
		}
		if r.Format != version.Format {
			continue // its conversion looks at every file
		}
		surveys.Go(func() error {
			risk, _, err := j.riskOf(ctx, r.Ref(), math.MaxInt)
			if err != nil || risk.UnavailableRows == 0 {
				return err
			}
			return j.versions.Commit(ctx, nil, version.MarkHurt(r.Ref()))
		})
	}
	return surveys.Wait()
}
