package collect

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// decidedAtOnce is how many owners on each segment have their needs decided at one tick.
const decidedAtOnce = 200

// setLabels labels some files of a segment.
func (col *Collector) setLabels(seg *segment.Segment, labels map[segment.Name]segment.Label) {
	seg.SetLabels(labels)
	for name, l := range labels {
		col.OnLabel(upkeep.File{Entry: segment.Entry{Name: name, Label: l}, Seg: seg})
	}
}

// decider completes the labels that don't say whether their files need further copies, or lack their checksums: those that were
// written while a holding was open, or by an earlier release. It changes no file's group, and deletes nothing.
type decider struct {
	*Collector
	rest int // ticks, since what is left is open or can't be read
}

func (d *decider) step(ctx context.Context) error {
	if d.rest--; d.rest > 0 {
		return nil
	}
	some, left, err := d.decideNeeds(ctx, d.askJanitor)
	if !some && left {
		d.rest = upkeep.RetryPaces
	}
	return err
}

// decideNeeds completes the labels of some owners' files. It reports whether it completed any, and whether there were any to complete.
func (col *Collector) decideNeeds(ctx context.Context, ask inquirer) (some, left bool, failure error) {
	var all []uint64
	for _, seg := range col.files.Local() {
		all = upkeep.Union(all, seg.Undecided(decidedAtOnce))
	}
	for ids := range slices.Chunk(all, upkeep.OwnersAtOnce) {
		findings, err := ask(ctx, inquiry{Owners: ids})
		failure = cmp.Or(failure, err)
		for _, found := range findings {
			if found.Open() {
				continue
			}
			decided, err := col.decideOwner(ctx, found.Owner)
			some, failure = some || decided, cmp.Or(failure, err)
		}
	}
	return some, len(all) > 0, failure
}

func (col *Collector) decideOwner(ctx context.Context, o *version.Owner) (some bool, unread error) {
	stored, labels := map[*segment.Segment]map[segment.Name]segment.Label{}, map[segment.Name]segment.Label{}
	for _, seg := range col.files.Local() {
		stored[seg] = map[segment.Name]segment.Label{}
		for _, e := range seg.Entries(o.ID) {
			stored[seg][e.Name] = e.Label
		}
		maps.Copy(labels, stored[seg])
	}
	unread = col.findLabels(ctx, o, labels)
	for seg, was := range stored {
		changes := maps.Clone(labels)
		maps.DeleteFunc(changes, func(name segment.Name, l segment.Label) bool {
			return l == was[name] || !was[name].IsIncomplete() || l.Identity() != was[name].Identity()
		})
		if len(changes) > 0 {
			col.setLabels(seg, changes)
			some = true
		}
	}
	return some, unread
}

// DecideNeeds does one round of the decider's work now.
func (col *Collector) DecideNeeds(ctx context.Context) error {
	_, _, err := col.decideNeeds(ctx, col.askCatalog)
	return err
}

// CompleteLabels does the decider's work now for some owners, even those that are open. A label stays as it is if its page can't be read.
func (col *Collector) CompleteLabels(ctx context.Context, ids []uint64) error {
	owners, err := col.versions.Owners(ctx, ids, true)
	for _, o := range owners {
		_, _ = col.decideOwner(ctx, o) // the decider reports why
	}
	return err
}
