// Package collect labels each file on this node once it is committed, and deletes the files that nothing needs.
//
// It deletes a labelled file only if the catalog says that the file's holding has been freed, which is never undone. A file that
// the catalog merely does not know is set aside for lost+found. Package version states the invariants that keep this from racing with a commit.
package collect

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/storage/label"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Collector labels this node's committed files, and deletes those that nothing needs.
type Collector struct {
	versions *version.Store
	files    *replica.Store
	peers    *rpc.Peers
	env      *upkeep.Env

	// OnLabel is told of each file that is given a label. Set it before any use.
	OnLabel func(upkeep.File)

	recheck   upkeep.Inbox[uint64] // owners that may have files to delete here
	inquiries inquiryPool
}

// New returns a node's Collector.
func New(versions *version.Store, peers *rpc.Peers, env *upkeep.Env) *Collector {
	return &Collector{versions: versions, files: versions.Files, peers: peers, env: env, OnLabel: func(upkeep.File) {}}
}

// Routes adds the call that other nodes make while this one is the janitor.
func (col *Collector) Routes(mux *http.ServeMux) {
	mux.Handle("POST "+inquiryPath, rpc.JSON(col.inquireHere))
}

// Duties returns the background work of every node.
func (col *Collector) Duties() []upkeep.Duty {
	return []upkeep.Duty{
		{What: "collecting files", Every: col.env.SlowPace(), Step: (&rounds{Collector: col, mounts: map[int]int64{}}).step},
		{What: "finding the files that need further copies", Every: col.env.SlowPace(), Step: (&decider{Collector: col}).step},
	}
}

// rounds is what the collector remembers from one tick to the next.
type rounds struct {
	*Collector
	seen   int64 // the last notice's revision
	ticks  int
	failed map[uint64]bool // owners whose pages could not be read, and which wait for a later tick
	mounts map[int]int64   // by segment, as of the last round
}

// recheckReturned looks again at every owner on a disk that has come back. It listed no files while it was away, so it has missed that time's notices.
func (c *rounds) recheckReturned() {
	for id, seg := range c.files.Local() {
		mounts := seg.Mounts()
		if mounts > max(1, c.mounts[id]) && !seg.Status().Indexing {
			c.mounts[id] = mounts
			for _, owner := range seg.Owners() {
				c.recheck.Add(owner)
			}
		}
	}
}

func (c *rounds) step(ctx context.Context) error {
	notices, err := c.versions.Catalog.FollowShared(ctx, version.SweepPrefix)
	if err != nil {
		return err
	}
	seen := c.seen
	for _, e := range notices.Entries() {
		var owners []uint64
		if e.Rev > seen && e.Decode(&owners) == nil {
			c.seen = max(c.seen, e.Rev)
			c.files.Evict(owners)
			for _, owner := range owners {
				c.recheck.Add(owner)
			}
		}
	}
	c.recheckReturned()
	if c.ticks++; c.ticks%upkeep.RetryPaces == 0 {
		for owner := range c.failed {
			c.recheck.Add(owner)
		}
		c.failed = nil
	}
	waiting := slices.DeleteFunc(c.Unlabelled(), func(owner uint64) bool { return c.failed[owner] })
	failed, err := c.settleBy(ctx, c.askJanitor, append(waiting, c.recheck.Take(4*upkeep.OwnersAtOnce)...), c.ticks%upkeep.LabelPaces == 0)
	for _, owner := range failed {
		if c.failed == nil {
			c.failed = map[uint64]bool{}
		}
		c.failed[owner] = true
	}
	return err
}

// Unlabelled returns the owners of the files here that have no label yet.
func (col *Collector) Unlabelled() (owners []uint64) {
	for _, seg := range col.files.Local() {
		owners = append(owners, seg.Unlabelled()...)
	}
	return owners
}

// LabelAll labels every committed file on this node, even those of open ingests.
// It returns the holdings whose files it could not label, as when a page of their manifest is out of reach.
func (col *Collector) LabelAll(ctx context.Context) (ungrouped []*version.Holding, _ error) {
	failed, _ := col.Settle(ctx, col.Unlabelled(), true) // the collector reports why
	for ids := range slices.Chunk(failed, upkeep.OwnersAtOnce) {
		owners, err := col.versions.Owners(ctx, ids, false)
		if err != nil {
			return nil, err
		}
		for _, o := range owners {
			ungrouped = slices.AppendSeq(ungrouped, maps.Values(o.Holdings))
		}
	}
	return ungrouped, nil
}

// LabelOrMark is LabelAll for a caller that is about to copy groups. Unlabelled files would miss that copying,
// so it marks their versions as degraded. It reports whether every file has a label.
func (col *Collector) LabelOrMark(ctx context.Context) (all bool, _ error) {
	ungrouped, err := col.LabelAll(ctx)
	return err == nil && len(ungrouped) == 0, cmp.Or(err, col.env.MarkDegraded(ctx, ungrouped))
}

// Collect looks at every file on this node now, as the background work does in its own time.
func (col *Collector) Collect(ctx context.Context) error {
	var owners []uint64
	for _, seg := range col.files.Local() {
		owners = append(owners, seg.Owners()...)
	}
	_, err := col.Settle(ctx, owners, true)
	return err
}

// Settle labels the files of some owners that a holding keeps, and deletes the rest. It returns the owners for which it failed.
// Unless open is set, it leaves alone the holdings that are still being added to.
func (col *Collector) Settle(ctx context.Context, owners []uint64, open bool) (failed []uint64, failure error) {
	return col.settleBy(ctx, col.askCatalog, owners, open)
}

func (col *Collector) settleBy(ctx context.Context, ask inquirer, owners []uint64, open bool) (failed []uint64, failure error) {
	//guard:collect-unclaimed owner == segment.Unclaimed
	owners = slices.DeleteFunc(owners, func(owner uint64) bool { return owner == segment.Unclaimed })
	slices.Sort(owners)
	var mu sync.Mutex
	fail := func(err error, owners ...uint64) {
		mu.Lock()
		defer mu.Unlock()
		failed, failure = append(failed, owners...), cmp.Or(failure, err)
	}
	for ids := range slices.Chunk(slices.Compact(owners), upkeep.OwnersAtOnce) {
		files := map[uint64][]upkeep.File{} // listed before the owner is seen to be dead
		for _, id := range ids {
			for _, seg := range col.files.Local() {
				for _, e := range seg.Entries(id) {
					files[id] = append(files[id], upkeep.File{Entry: e, Seg: seg})
				}
			}
		}
		if len(files) == 0 {
			continue
		}
		findings, err := ask(ctx, inquiryAbout(files))
		if err != nil {
			fail(err, ids...)
			continue
		}
		var group errgroup.Group
		group.SetLimit(8)
		for id, found := range findings {
			o, own := found.Owner, files[id]
			//guard:collect-skips-live o.Live
			if o.Live && (!open || !o.Open()) || len(own) == 0 {
				continue
			}
			group.Go(func() error {
				if err := col.settleOwner(ctx, o, own, found.Freed); err != nil {
					fail(err, o.ID)
				}
				return nil
			})
		}
		_ = group.Wait() // fail has the errors
	}
	return failed, failure
}

// isOrphan reports whether a file was once committed, as its label or its being a note shows, to a holding that the catalog lacks.
func isOrphan(f upkeep.File, o *version.Owner) bool {
	l, labelled := label.Parse(f.Label)
	return labelled && o.Holdings[l.Holding()] == nil || version.IsNote(f.Name) && len(o.Holdings) == 0
}

// inquiryAbout returns the question for the catalog about some files, which are given by owner.
func inquiryAbout(files map[uint64][]upkeep.File) (q inquiry) {
	for id, own := range files {
		q.Owners = append(q.Owners, id)
		if slices.ContainsFunc(own, func(f upkeep.File) bool { return isOrphan(f, &version.Owner{}) }) { // if no holding were left
			q.Committed = append(q.Committed, id)
		}
	}
	return q
}

// settleOwner labels or deletes one owner's files. freed says that the catalog remembers freeing a holding of that owner.
// Without that, an orphan shows that the catalog has forgotten a commit, so the files go to lost+found instead.
func (col *Collector) settleOwner(ctx context.Context, o *version.Owner, files []upkeep.File, freed bool) error {
	forgotten := !freed && slices.ContainsFunc(files, func(f upkeep.File) bool { return isOrphan(f, o) })
	if own := o.Holdings[version.HoldingID{Owner: o.ID}]; own != nil {
		//guard:collect-dissolved own.Dissolved
		forgotten = forgotten || own.Dissolved
	}
	if o.Open() {
		again, err := col.versions.Owners(ctx, []uint64{o.ID}, true)
		if err != nil {
			return err
		}
		o = again[0]
	}
	var garbage, unknown []upkeep.File
	labels := map[segment.Name]segment.Label{}
	for _, f := range files {
		l, labelled := label.Parse(f.Label)
		switch holding := o.Holdings[l.Holding()]; {
		//guard:collect-held !version.Keeps(holding, f.Name) => true
		case labelled && !version.Keeps(holding, f.Name):
			garbage = append(garbage, f)
		case !labelled || holding.Trimmed:
			unknown = append(unknown, f)
			labels[f.Name] = segment.Label{}
		}
	}
	var unread error
	if len(unknown) > 0 {
		unread = col.findLabels(ctx, o, labels)
	}
	changes := map[*segment.Segment]map[segment.Name]segment.Label{}
	for _, f := range unknown {
		l := labels[f.Name]
		//guard:collect-old o.Old
		if o.Old {
			l = label.Old
		}
		//guard:collect-unread unread != nil
		if l == (segment.Label{}) && unread != nil {
			continue // the page that could not be read may list it
		}
		//guard:collect-notes version.IsNote(f.Name)
		if l == (segment.Label{}) && o.Open() && version.IsNote(f.Name) {
			continue // even one that was never listed may be all that describes some batches
		}
		//guard:collect-live !o.Live => true
		if l == (segment.Label{}) && !o.Live {
			garbage = append(garbage, f)
		} else if l != f.Label {
			if changes[f.Seg] == nil {
				changes[f.Seg] = map[segment.Name]segment.Label{}
			}
			changes[f.Seg][f.Name] = l
		}
	}
	for seg, labels := range changes {
		col.setLabels(seg, labels)
	}
	//guard:collect-forgotten forgotten
	if forgotten && len(garbage) > 0 {
		return errors.Join(unread, setAside(ctx, garbage, o))
	}
	//guard:collect-linked o.Unlinked
	if len(garbage) > 0 && o.Unlinked {
		col.recheck.Add(o.ID)
		return unread
	}
	return errors.Join(unread, col.Discard(ctx, garbage, o.Restore))
}

func setAside(ctx context.Context, files []upkeep.File, o *version.Owner) (err error) {
	if !files[0].Seg.AwaitsSorting(o.ID, o.Restore) {
		slog.Warn("the catalog has no record of some committed files, or of their drop, so they go to lost+found: see `chirpdb catalog found`", "files", len(files), "first", files[0].Name)
	}
	for _, f := range files {
		err = cmp.Or(err, f.Seg.SetAside(ctx, f.Name))
	}
	return err
}

// findLabels fills in the labels of those of an owner's files that its holdings list.
func (col *Collector) findLabels(ctx context.Context, o *version.Owner, labels map[segment.Name]segment.Label) (unread error) {
	return col.EachFile(ctx, o, func(p replica.Piece, id version.HoldingID, need segment.Need) {
		files := p.Copies
		for role := 0; p.Stripe != nil && role < len(p.Stripe.Members); role++ {
			if m := p.Stripe.Members[role]; !m.Rows { // a Partial stripe may lack the piece that has these as its companions
				files = append(slices.Clip(files), m.Copy)
			}
		}
		for _, c := range files {
			if _, here := labels[c.File]; here {
				labels[c.File] = label.Of(p, id).In(placement.FirstGroup(p)).With(need)
			}
		}
	})
}

// EachFile visits the pieces and pages that an owner's holdings keep. It goes on past a page that can't be read, and returns the first such error.
func (col *Collector) EachFile(ctx context.Context, o *version.Owner, visit func(replica.Piece, version.HoldingID, segment.Need)) (unread error) {
	groups, err := col.versions.GroupsSince(ctx, 0) // a page that has moved since is looked for again
	if err != nil {
		return err
	}
	open := col.versions.Opener(ctx, segment.Background, groups)
	for _, h := range o.Holdings {
		rows := segment.NoFurther // the need of those that were named no further home
		if h.Open {
			rows = segment.Undecided
		}
		openOrSkip := func(file replica.Piece) (*manifest.Page, error) {
			page, err := open(file)
			if err != nil && h.Appended && h.Tree[0].Level == manifest.Top && file.Copies[0] == h.Tree[0].File.Copies[0] {
				if page = col.versions.TopFromAppends(ctx, h, open); page != nil {
					return page, nil
				}
			}
			if err != nil {
				page, unread = &manifest.Page{}, cmp.Or(unread, fmt.Errorf("%s: %w", h.Ref, err))
			} else if r, err := version.RecordIn(page); err == nil && placement.ByHand(&r.Signal) { // only a top page has one
				rows = segment.FurtherIfRoom
			}
			return page, nil
		}
		for p, isPage := range o.Kept(openOrSkip, h) {
			need := rows
			if isPage {
				need = segment.FurtherAlways
			} else if len(p.Further) > 0 {
				need = segment.FurtherIfRoom
			}
			p = version.AsVouchedFor(h.Ref, p)
			//guard:label-of-result h.Keeper(p) => h.ID
			visit(p, h.Keeper(p), need)
		}
	}
	return unread
}

// Discard deletes files, or sets them aside for lost+found if their segment has not been sorted since a restore.
func (col *Collector) Discard(ctx context.Context, files []upkeep.File, restore int64) error {
	var removals errgroup.Group
	removals.SetLimit(2 * len(col.files.Local()))
	for _, f := range files {
		removals.Go(func() error { return f.Seg.Discard(ctx, f.Name, restore) })
	}
	return removals.Wait()
}

// Recheck has the next round look at an owner's files, some of which may be garbage.
func (col *Collector) Recheck(owner uint64) { col.recheck.Add(owner) }
