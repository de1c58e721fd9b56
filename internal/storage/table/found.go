package table

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

const lostPath = "/node/table/lost"

// lostManifests is one node's part of lost+found.
type lostManifests struct {
	Files []Piece `json:"files"` // each with its one copy
	// Partial is set if a segment has failed, or has not been sorted since the restore.
	Partial bool `json:"partial"`
}

func (s *Store) lostHere(_ context.Context, restore int64) (lost lostManifests, _ error) {
	for id, seg := range s.segments {
		sorted := seg.Sorted(restore)
		files, err := seg.Lost()
		lost.Partial = lost.Partial || !sorted || err != nil
		for name, size := range files {
			if name.Serial&manifestBit != 0 {
				file := blob(size)
				file.Copies = []Copy{{Site{id, s.self}, name}}
				lost.Files = append(lost.Files, file)
			}
		}
	}
	return lost, nil
}

// lostEverywhere returns the manifests in every node's lost+found, with their copies
// paired, and the nodes that may have more.
func (s *Store) lostEverywhere(ctx context.Context) (files map[segment.Name]Piece, partial []int, err error) {
	restored, err := s.catalog.Get(ctx, catalog.RestoredKey)
	if err != nil || restored.Rev == 0 {
		return nil, nil, err
	}
	files = map[segment.Name]Piece{}
	roster := s.roster()
	for node := range roster.nodes {
		if roster.is(node, member.Removed) {
			continue
		}
		var lost lostManifests
		if !s.reachable(roster, node) || s.peers.Call(ctx, node, lostPath, catalog.LastRestore(restored), &lost) != nil || lost.Partial {
			partial = append(partial, node)
		}
		for _, file := range lost.Files {
			name := file.Copies[0].File
			if other := files[name]; other.Size < file.Size { // the shorter was torn
				files[name] = file
			} else if other.Size == file.Size && file.Size > 0 {
				other.Copies = append(other.Copies, file.Copies...)
				files[name] = other
			}
		}
	}
	return files, partial, ctx.Err()
}

// examine reads a manifest in lost+found, and counts the rows that can't be had.
func (s *Store) examine(ctx context.Context, file Piece) (api.FoundVersion, *manifest, error) {
	m, err := s.readManifest(ctx, segment.Background, file)
	if err != nil {
		return api.FoundVersion{}, nil, err
	}
	copies, err := s.survey(ctx, m.Pieces, byName, everyNode)
	missing := assess(m.Version.Ref(), m.Pieces, copies).UnavailableRows
	return api.FoundVersion{ID: file.Copies[0].File.String(), Signal: m.Version.Signal, MissingRows: missing}, m, err
}

// Found lists the versions in lost+found. Files can't show whether a version was ever
// committed, or was dropped later, so several may have the same name and number.
func (s *Store) Found(ctx context.Context) (api.Found, error) {
	files, partial, err := s.lostEverywhere(ctx)
	if err != nil {
		return api.Found{}, err
	}
	// A version has had a manifest for each placement of its rows. The fullest stands for all.
	type identity struct {
		signal.Ref
		created time.Time
	}
	best := map[identity]api.FoundVersion{}
	for _, file := range files {
		v, m, err := s.examine(ctx, file)
		if errors.Is(err, errs.Invalid) || ctx.Err() != nil {
			return api.Found{}, cmp.Or(ctx.Err(), err)
		} else if err != nil || m.Version.Open {
			continue // a crash tore it, or its ingest had not ended
		}
		if s.hasWhole(ctx, v.Signal) {
			continue // this is a spare copy of its manifest, or one from before a repair
		}
		id := identity{v.Signal.Ref(), v.Signal.Created}
		if other, ok := best[id]; !ok || cmp.Or(cmp.Compare(v.MissingRows, other.MissingRows), cmp.Compare(v.ID, other.ID)) < 0 {
			best[id] = v
		}
	}
	versions := slices.AppendSeq([]api.FoundVersion{}, maps.Values(best))
	slices.SortFunc(versions, func(a, b api.FoundVersion) int {
		return cmp.Or(cmp.Compare(a.Signal.Name, b.Signal.Name), cmp.Compare(a.Signal.Version, b.Signal.Version), a.Signal.Created.Compare(b.Signal.Created))
	})
	return api.Found{Versions: versions, Unsearched: partial}, nil
}

// hasWhole reports whether the catalog lists this very version, and all its rows are within reach.
func (s *Store) hasWhole(ctx context.Context, sig api.Signal) bool {
	l, err := s.load(ctx, segment.Background, sig.Ref())
	if err != nil || l.Dropped || l.Open || !l.Created.Equal(sig.Created) || l.Checksum != sig.Checksum {
		return false
	}
	copies, err := s.survey(ctx, l.listed, byName, everyNode)
	return err == nil && assess(l.Ref(), l.listed, copies).UnavailableRows == 0
}

// BringBack copies a version in lost+found to a name that is free, for its former owner.
// A repeat of the request returns the same version.
func (s *Store) BringBack(ctx context.Context, _ api.Caller, r api.BringBackRequest) (api.Signal, error) {
	if err := signal.CheckName(r.Into); err != nil {
		return api.Signal{}, err
	}
	files, _, err := s.lostEverywhere(ctx)
	if err != nil {
		return api.Signal{}, err
	}
	var name segment.Name
	if name.UnmarshalText([]byte(r.ID)) != nil || files[name].Size == 0 {
		return api.Signal{}, errs.NotFound.Errorf("lost+found has no %.60q: `chirpdb catalog found` lists what it has", r.ID)
	}
	found, m, err := s.examine(ctx, files[name])
	if err != nil {
		return api.Signal{}, err
	}
	if found.MissingRows > 0 || m.Version.Open {
		return api.Signal{}, errs.NotFound.Errorf("%s is not whole, lacking %d of its %d rows: start any node that is down", r.ID, found.MissingRows, found.Signal.Rows)
	}
	var made api.Signal
	err = untilSettled(ctx, func() error {
		return s.asMover(ctx, func(w *mover) (err error) {
			made, err = w.copyAs(ctx, m, r.Into)
			return err
		})
	})
	return made, err
}

// copyAs gives a manifest's rows new files, and commits them as the only version of a name.
func (w *mover) copyAs(ctx context.Context, m *manifest, name string) (api.Signal, error) {
	s := w.store
	entries, err := s.catalog.GetMany(ctx, headPrefix+name, catalog.RestoredKey)
	if err != nil {
		return api.Signal{}, err
	}
	var h head
	if err := entries[0].Decode(&h); err != nil {
		return api.Signal{}, err
	}
	if h.Latest != 0 {
		held, err := s.record(ctx, signal.Ref{Name: name, Version: h.Latest})
		if err == nil && held.Version > m.Version.Version && held.Created.Equal(m.Version.Created) && held.Checksum == m.Version.Checksum {
			return held.Signal, nil
		}
		return api.Signal{}, cmp.Or(err, errs.Exists.Errorf("signal %s exists: choose another name", name))
	}
	if h, err = h.after(entries[1]).next(api.Caller{Name: m.Version.Owner}, name); err != nil {
		return api.Signal{}, err
	}
	orders := make([]recopy, len(m.Pieces))
	for i, p := range m.Pieces {
		orders[i] = recopy{From: p, Part: p, Class: segment.Job}
	}
	pieces, failures := w.recopy(ctx, orders)
	if err := cmp.Or(failures...); err != nil {
		return api.Signal{}, err
	}
	l := &layout{version: m.Version, listed: pieces}
	l.Name, l.Version, l.Expires = name, h.Latest, time.Time{}
	l.Dropped, l.InTrash = false, false // as a manifest says that was rewritten in the trash
	l.Distribution = api.Distribution{Key: api.ByBlock, Mirrors: api.Scattered}
	if err := s.writeManifest(ctx, w.owner, &l.version, pieces); err != nil {
		return api.Signal{}, err
	}
	live := w.live()
	// An audit that began meanwhile has not seen these files, so the janitor is asked to look.
	ops := append(saveOps(l, nil), catalog.PutJSON(entries[0].Key, h).IfRoom(), catalog.Delete(live.Key), catalog.Put(refKey(hurtPrefix, l.Ref()), nil))
	return l.Signal, s.commit(ctx, []catalog.Cond{live, entries[0].Same()}, ops...)
}
