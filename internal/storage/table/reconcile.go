package table

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strconv"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

const manifestsPath = "/node/table/manifests"

// errReconciling holds back new versions. One could take the name and number of
// a version that is yet to be recovered, whose files would then be collected.
var errReconciling = errs.Unavailable.Errorf("the restored catalog is still being compared with the segments: start or remove every node that is down")

// historyIn returns the value of historyKey, which rises with each restore.
func historyIn(e catalog.Entry) uint64 {
	n, _ := strconv.ParseUint(string(e.Value), 10, 64) // it is absent until the first
	return n
}

// manifestsHere lists this node's manifests, each with its one copy.
func (s *Store) manifestsHere(context.Context, struct{}) (files []Piece, _ error) {
	for id, seg := range s.segments {
		for _, owner := range seg.Owners() {
			for name, size := range seg.Files(owner) {
				if name.Serial&manifestBit != 0 {
					file := blob(size)
					file.Copies = []Copy{{Site{id, s.self}, name}}
					files = append(files, file)
				}
			}
		}
	}
	return files, nil
}

// reconcile brings a restored catalog up to date from the manifests on the
// segments: versions made since the backup come back, and those that have moved
// are found. Only then may files be collected again.
func (s *Store) reconcile(ctx context.Context, restored catalog.Entry) error {
	found, err := s.unknownManifests(ctx)
	if err != nil {
		return err
	}
	// Lowest number first, so that all below a name's last is settled even if this is broken off.
	// Of several tries to publish under one number, only the last can have succeeded.
	slices.SortFunc(found, func(a, b version) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Version, b.Version), cmp.Compare(b.Placement, a.Placement), b.Created.Compare(a.Created))
	})
	// A job that lost a race for a number left a manifest under it, and then published under a higher one.
	// One that an earlier restore ran again has a result in each history.
	type result struct {
		job, name string
		history   uint64
	}
	numbered := map[result]int64{}
	for _, v := range found {
		if v.Made != nil {
			numbered[result{v.Made.Job, v.Name, v.History}] = v.Version
		}
	}
	for i, v := range found {
		if v.Made == nil || numbered[result{v.Made.Job, v.Name, v.History}] == v.Version {
			err = untilSettled(ctx, func() error { return s.adopt(ctx, v) })
		}
		if err == nil && (i+1 == len(found) || found[i+1].Name != v.Name) {
			err = untilSettled(ctx, func() error { return s.spendNumbers(ctx, v.Ref()) })
		}
		if err != nil {
			return err
		}
	}
	ops := []catalog.Op{catalog.Delete(restored.Key), catalog.Put(historyKey, restored.Value)}
	for node := range s.roster().nodes {
		ops = append(ops, askAudit(node))
	}
	return s.commit(ctx, []catalog.Cond{restored.Same()}, ops...)
}

// manifestsEverywhere asks every node for its manifests, and pairs their copies.
func (s *Store) manifestsEverywhere(ctx context.Context, roster *roster) (map[segment.Name]Piece, error) {
	files := map[segment.Name]Piece{}
	for node := range roster.nodes {
		// A removal starts as a drain, which can't finish until this has.
		if roster.is(node, member.Removed) || roster.is(node, member.Draining) && s.lost(roster, node) {
			continue
		}
		var held []Piece
		if err := s.peers.Call(ctx, node, manifestsPath, struct{}{}, &held); err != nil {
			return nil, errs.Unavailable.Errorf("the restored catalog must be compared with every node, so start or remove node %d: %w", node, err)
		}
		for _, file := range held {
			name := file.Copies[0].File
			other, ok := files[name]
			switch {
			case !ok || other.Size < file.Size: // the shorter was torn
				files[name] = file
			case other.Size == file.Size && len(other.Copies) < copies && !onNode(other.Copies, node):
				other.Copies = append(other.Copies, file.Copies...)
				files[name] = other
			}
		}
	}
	return files, nil
}

// unknownManifests returns the records in the manifests that no version points to.
func (s *Store) unknownManifests(ctx context.Context) ([]version, error) {
	roster := s.roster()
	files, err := s.manifestsEverywhere(ctx, roster)
	if err != nil {
		return nil, err
	}
	// A node registers those that it knows of before it answers.
	if count, err := s.members.Count(ctx); err != nil || count > len(roster.nodes) {
		return nil, cmp.Or(err, errReconciling)
	}
	for v, err := range s.versions(ctx) {
		if err != nil {
			return nil, err
		}
		for _, c := range v.Manifest.Copies {
			delete(files, c.File)
		}
	}
	var found []version
	for name, file := range files {
		m, err := s.readManifest(ctx, segment.Background, file)
		if err != nil {
			// A torn file is no loss, but one that is merely out of reach may be.
			seen, _ := s.survey(ctx, []Piece{file}, byName, everyNode)
			if ctx.Err() != nil || file.Size > 0 && readableCopies(seen[0]) > 0 || slices.Contains(seen[0], away) {
				return nil, err
			}
			slog.Warn("ignoring an unreadable manifest", "file", name, "error", err)
			continue
		}
		if err := roster.knows(m); err != nil {
			return nil, err
		}
		if v := m.Version; !v.Open && !v.Dropped {
			v.Manifest, v.Manifest.Sum = file, m.sum
			found = append(found, v)
		}
	}
	return found, nil
}

// knows refuses a manifest with rows on a node that the restored catalog has never
// heard of. Its version would be taken for lost, and the rest of its files collected.
func (r *roster) knows(m *manifest) error {
	for _, p := range m.Pieces {
		for _, c := range p.Copies {
			if c.Node >= len(r.nodes) {
				return errs.Unavailable.Errorf("%s has rows on node %d, which the restored catalog lacks: start that node", m.Version.Ref(), c.Node)
			}
		}
	}
	return nil
}

// adopt makes v its version's record, if it is newer and all its rows exist.
func (s *Store) adopt(ctx context.Context, v version) error {
	h, sameHead, err := s.head(ctx, v.Name)
	if err != nil {
		return err
	}
	old, err := s.record(ctx, v.Ref())
	if errors.Is(err, errs.NotFound) {
		if v.Version <= h.Last {
			// It was dropped, unless a restore that this catalog never saw gave its number out again.
			if known, err := s.catalog.Get(ctx, historyKey); err != nil || v.History <= historyIn(known) {
				return err
			}
		}
		old = &layout{same: catalog.Cond{Key: refKey(versionPrefix, v.Ref())}}
	} else if err != nil {
		return err
	} else if old.Dropped || !old.Created.Equal(v.Created) || !old.Open && old.Placement >= v.Placement {
		return nil
	}
	m, err := s.readManifest(ctx, segment.Background, v.Manifest)
	if err != nil {
		return err
	}
	found, err := s.survey(ctx, m.Pieces, byName, everyNode)
	if err != nil {
		return err
	}
	for _, c := range found {
		if readableCopies(c) == 0 && slices.Contains(c, away) {
			return errs.Unavailable.Errorf("nodes with rows of %s are out of reach", v.Ref())
		}
	}
	if assess(v.Ref(), m.Pieces, found).UnavailableRows > 0 { // dropped or moved, and partly collected
		return nil
	}
	h.Last = max(h.Last, v.Version)
	ops := append(saveOps(&layout{version: v, listed: m.Pieces}, old.Owners), catalog.DeletePrefix(batchesOf(v.Ref())))
	if v.Version >= h.Latest {
		h.Latest, h.Owner, h.Open = v.Version, v.Owner, false
	}
	if old.Open {
		ops = append(ops, catalog.Delete(liveKey(old.Ingest.Writer)))
	}
	if !v.Expires.IsZero() {
		ops = append(ops, catalog.Put(expiryKey(&v), nil))
	}
	slog.Info("recovered a version from the segments", "signal", v.Ref())
	return s.commit(ctx, []catalog.Cond{sameHead, old.same}, append(ops, catalog.PutJSON(sameHead.Key, h))...)
}

// spendNumbers keeps a name's numbers up to last from being given again, though their versions were not recovered.
func (s *Store) spendNumbers(ctx context.Context, last signal.Ref) error {
	h, sameHead, err := s.head(ctx, last.Name)
	if err != nil || h.Last >= last.Version {
		return err
	}
	h.Last = last.Version
	return s.commit(ctx, []catalog.Cond{sameHead}, catalog.PutJSON(sameHead.Key, h))
}
