package found

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/migration"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// This file is each node's part in bringing files into lost+found, and adopt.go is the janitor's.
//
// A committed file that the catalog does not know is first given to segment.Unclaimed, which waits for no other node.
// Its holder reads it, since no manifest says what it should be. The janitor then links it into a holding.
//
// Invariant: an unclaimed link is deleted only once a holding has two sound copies of its file, or by a purge.

const (
	unclaimedPath = "/node/maintain/unclaimed"
	claimPath     = "/node/maintain/claim"
	// adoptedKey holds the last restore after which every unknown file has been adopted, or notAdopted if more have appeared since.
	adoptedKey = "table/adopted"
	notAdopted = -1
)

// Adoption is what the catalog says of how far the adoption of unclaimed files has come.
type Adoption struct {
	restore         int64
	linked, adopted catalog.Entry
}

// EverBegun reports whether there has been a restore with loss, or any file that the catalog did not know.
func (a Adoption) EverBegun() bool { return a.restore != 0 || a.adopted.Rev != 0 }

// Pending reports whether some files may have yet to be adopted.
func (a Adoption) Pending() bool { return catalog.LastRestore(a.adopted) != a.restore }

// Adoption reads that from the catalog.
func (lf *LostAndFound) Adoption(ctx context.Context) (Adoption, error) {
	entries, err := lf.versions.Catalog.GetMany(ctx, catalog.RestoredKey, version.LinkedKey, adoptedKey)
	if err != nil {
		return Adoption{}, err
	}
	return Adoption{catalog.LastRestore(entries[0]), entries[1], entries[2]}, nil
}

// unclaimedFiles yields the unclaimed files on this node.
func (lf *LostAndFound) unclaimedFiles(yield func(upkeep.File) bool) {
	for _, seg := range lf.files.Local() {
		for _, e := range seg.Entries(segment.Unclaimed) {
			if !yield(upkeep.File{Entry: e, Seg: seg}) {
				return
			}
		}
	}
}

func (lf *LostAndFound) copyOf(f upkeep.File) replica.Copy {
	return replica.Copy{Site: lf.env.Site(f.Seg.ID), File: f.Name}
}

// examineUnclaimed asks for the adoption of this node's unclaimed files, and reads those that are new.
func (lf *LostAndFound) examineUnclaimed(ctx context.Context) error {
	files := slices.DeleteFunc(slices.Collect(lf.unclaimedFiles), func(f upkeep.File) bool { return f.Seg.IsRuined(f.Name) })
	if len(files) == 0 {
		return nil
	}
	state, err := lf.Adoption(ctx)
	if err == nil && !state.Pending() {
		err = lf.versions.Commit(ctx, nil, catalog.PutJSON(adoptedKey, notAdopted))
	}
	var reading errgroup.Group
	reading.SetLimit(2 * len(lf.files.Local()))
	for _, i := range rand.Perm(len(files)) { // so that all the disks work at once
		f := files[i]
		if _, done := lf.examined.Load(lf.copyOf(f)); !done && !f.Seg.IsRotten(f.Name) {
			reading.Go(func() error { return lf.examine(ctx, f) })
		}
	}
	return cmp.Or(reading.Wait(), err)
}

// examine reads a file to find its size and checksum. If the read fails on damage, the segment marks the file as rotten.
func (lf *LostAndFound) examine(ctx context.Context, f upkeep.File) (err error) {
	size, _ := f.Seg.Size(f.Name) // the read reports why there is none
	file := replica.Blob(max(1, size))
	file.Copies = []replica.Copy{lf.copyOf(f)}
	if file.Sum, err = replica.SumOnDevice(ctx, f.Seg, segment.Background, f.Name, file); err == nil {
		lf.examined.Store(file.Copies[0], file)
	}
	return err
}

// unclaimedQuery asks a node about its unclaimed files, and for the sound ones that some owners wrote.
type unclaimedQuery struct {
	Restore int64    `json:"restore"`
	Writers []uint64 `json:"writers,omitempty"`
}

// unclaimed is the answer to an unclaimedQuery, of one node or of several together.
type unclaimed struct {
	// Busy says that files have yet to be sorted or examined, and Failed that a segment can't be searched.
	Busy   bool `json:"busy,omitempty"`
	Failed bool `json:"failed,omitempty"`
	// Unsorted says that the node has yet to go through its files once. Any that are left after that are of owners which the catalog knows.
	Unsorted bool `json:"unsorted,omitempty"`
	// Writers is the owners that wrote the sound files.
	Writers []uint64 `json:"writers,omitempty"`
	// Files has those that were asked for, each with its one copy.
	Files []replica.Piece `json:"files,omitempty"`
	// Damaged files may have a sound copy on another node, and Ruined ones have none.
	Damaged []segment.Name `json:"damaged,omitempty"`
	Ruined  []segment.Name `json:"ruined,omitempty"`
}

// settled reports whether nothing on the working segments is left to adopt.
func (u unclaimed) settled() bool { return !u.Busy && len(u.Writers)+len(u.Damaged) == 0 }

func (lf *LostAndFound) unclaimedHere(_ context.Context, q unclaimedQuery) (u unclaimed, _ error) {
	u.Unsorted = !lf.sortedOnce.Load()
	unsorted := map[int]bool{} // before the files are listed, since sorting adds to them
	for id, seg := range lf.files.Local() {
		unsorted[id] = q.Restore != 0 && !seg.Sorted(q.Restore) || !seg.Migrated(migration.Holdings)
	}
	for f := range lf.unclaimedFiles {
		file, examined := lf.examined.Load(lf.copyOf(f))
		switch writer := f.Name.First().Owner; {
		case f.Seg.IsRuined(f.Name):
			u.Ruined = append(u.Ruined, f.Name)
		case f.Seg.IsRotten(f.Name):
			u.Damaged = append(u.Damaged, f.Name)
		case !examined:
			u.Busy = true
		case slices.Contains(q.Writers, writer):
			u.Files = append(u.Files, file.(replica.Piece))
		case q.Writers == nil:
			u.Writers = append(u.Writers, writer)
		}
	}
	slices.Sort(u.Writers)
	u.Writers = slices.Compact(u.Writers)
	for id, seg := range lf.files.Local() { // afterwards, since a disk that has just failed lists nothing
		failed := seg.Status().Failure != nil
		u.Failed, u.Busy = u.Failed || failed, u.Busy || unsorted[id] && !failed
	}
	return u, nil
}

// search is every node's answer to an unclaimedQuery.
type search struct {
	unclaimed
	byNode map[int]unclaimed
	// silent is the nodes that gave none, and out is those and the nodes with a failed segment.
	silent, out []int
}

func (lf *LostAndFound) searchUnclaimed(ctx context.Context, q unclaimedQuery) (s search) {
	s.byNode, s.silent = upkeep.AskAll[unclaimed](ctx, lf.env, unclaimedPath, q)
	s.out = upkeep.Union(s.silent)
	for node, u := range s.byNode {
		if u.Failed {
			s.out = upkeep.Union(s.out, []int{node})
		}
		s.Busy, s.Writers = s.Busy || u.Busy, append(s.Writers, u.Writers...)
		s.Files = append(s.Files, u.Files...)
		s.Damaged, s.Ruined = append(s.Damaged, u.Damaged...), append(s.Ruined, u.Ruined...)
	}
	slices.Sort(s.Writers)
	s.Writers = slices.Compact(s.Writers)
	return s
}

// seesAll reports whether a copy of every unknown file has been seen. If two nodes are out they may have both copies of one, and nothing else would tell of it.
func (s search) seesAll() bool { return !s.Busy && len(s.out) <= replica.LeastMargin }

// claim tells a node what to do with some files, under whichever of their names it has.
type claim struct {
	// Preserve has files of listed versions that lost+found needs too.
	Preserve []segment.Name `json:"preserve,omitempty"`
	// Ruined has unclaimed files that no node has a sound copy of, and Delete those that are no longer needed.
	Ruined []segment.Name `json:"ruined,omitempty"`
	Delete []segment.Name `json:"delete,omitempty"`
	// Dissolved has the owners of such holdings, whose files are to be set aside now.
	Dissolved []uint64 `json:"dissolved,omitempty"`
}

func (lf *LostAndFound) claimHere(ctx context.Context, c claim) (none struct{}, err error) {
	if _, err := lf.collector.Settle(ctx, c.Dissolved, false); err != nil {
		return none, err
	}
	if len(c.Delete) > 0 { // a label keeps the holding's links even if the catalog forgets it
		if _, err := lf.collector.LabelAll(ctx); err != nil {
			return none, err
		}
	}
	for id, seg := range lf.files.Local() {
		if seg.Status().Failure != nil {
			continue
		}
		err = cmp.Or(err, seg.Preserve(ctx, c.Preserve...))
		for _, name := range c.Ruined {
			seg.SetRuined(name, true)
		}
		for _, name := range c.Delete {
			name = name.As(segment.Unclaimed)
			if _, absent := seg.Size(name); absent == nil {
				err = cmp.Or(err, seg.Remove(ctx, name))
				lf.examined.Delete(replica.Copy{Site: lf.env.Site(id), File: name})
			}
		}
	}
	return none, err
}

// UnclaimedOn reports whether a node may have unknown files that no holding keeps yet. It returns a Conflict if waiting will not change that.
func (lf *LostAndFound) UnclaimedOn(ctx context.Context, node int) (bool, error) {
	state, err := lf.Adoption(ctx)
	if err != nil {
		return true, err
	}
	s := lf.searchUnclaimed(ctx, unclaimedQuery{Restore: state.restore})
	s.out = slices.DeleteFunc(s.out, func(out int) bool { return lf.files.Roster().Nodes[out].Relisted })
	unsearched := (state.Pending() || !s.settled()) && slices.Contains(s.out, node)
	if unsearched && len(s.out) > replica.LeastMargin {
		return true, errs.Conflict.Errorf("nodes %v are down or have failed disks, and may have the only copies of files in lost+found: bring them back, or replace the disks. "+
			"If one will never return, or had been removed and a restore listed it again, give it up with `chirpdb cluster remove N --accept-loss`", s.out)
	}
	return unsearched || !s.byNode[node].settled(), nil
}

// StripesMayBeHidden reports whether stripes in lost+found may not show yet, because nodes have yet to start or to sort their files.
func (lf *LostAndFound) StripesMayBeHidden(ctx context.Context) (bool, error) {
	restored, err := lf.env.RestoredEntry(ctx)
	if err != nil || len(lf.files.Roster().Nodes) < placement.LeastNodes {
		return false, err
	}
	s := lf.searchUnclaimed(ctx, unclaimedQuery{Restore: catalog.LastRestore(restored)})
	for node, u := range s.byNode {
		if u.Unsorted {
			s.silent = append(s.silent, node)
		}
	}
	return lf.mayHideStripes(s.silent), nil
}

// AllDisksAnswer returns errs.Conflict if the catalog has been restored with loss, and some disk can't be searched.
// That catalog may not know of a move or a repair, so any disk may have any rows.
func (lf *LostAndFound) AllDisksAnswer(ctx context.Context) error {
	restored, err := lf.env.RestoredEntry(ctx)
	//guard:salvage-awaits-all restored.Rev == 0 => true
	if err != nil || restored.Rev == 0 {
		return err
	}
	switch s := lf.searchUnclaimed(ctx, unclaimedQuery{Restore: catalog.LastRestore(restored)}); {
	case len(s.out) > 0:
		return errs.Conflict.Errorf("nodes %v are down or have failed disks. They may have rows that seem to be lost, since a restored catalog does not know where all rows went: bring them back. "+
			"If one is gone for good, replace its disk or the node, or retire it with `chirpdb cluster remove N --accept-loss`", s.out)
	case s.Busy:
		return errs.Conflict.Errorf("the nodes are still searching their disks after the restore, and may find rows that seem to be lost: try again when `chirpdb catalog found` names no node as unsearched")
	}
	return nil
}
