package maintain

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
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

const lostPath = "/node/maintain/lost"

// lostManifests is one node's part of lost+found.
type lostManifests struct {
	Files []replica.Piece `json:"files"` // each with its one copy
	// Partial is set if a segment has failed, or has not been sorted since the restore.
	Partial bool `json:"partial"`
}

// lostQuery asks for the top pages and notes in lost+found, or for all of one owner's files there.
type lostQuery struct {
	Restore int64   `json:"restore"`
	Owner   *uint64 `json:"owner,omitempty"`
}

func (k *Keeper) lostHere(_ context.Context, q lostQuery) (lost lostManifests, _ error) {
	for id, seg := range k.files.Local() {
		sorted := seg.Sorted(q.Restore)
		files, err := seg.Lost()
		lost.Partial = lost.Partial || !sorted && (q.Restore != 0 || len(files) > 0) || err != nil
		for name, size := range files {
			if q.Owner == nil && name.Serial&version.TopBit != 0 || q.Owner != nil && name.Owner == *q.Owner {
				file := replica.Blob(size)
				file.Copies = []replica.Copy{{Site: k.site(id), File: name}}
				lost.Files = append(lost.Files, file)
			}
		}
	}
	return lost, nil
}

// lostEverywhere puts a lostQuery to every node. It returns the files, with their copies
// paired, and the nodes that may have more.
func (k *Keeper) lostEverywhere(ctx context.Context, owner *uint64) (files map[segment.Name]replica.Piece, partial []int, err error) {
	restored, err := k.versions.Catalog.Get(ctx, catalog.RestoredKey)
	if err != nil {
		return nil, nil, err
	}
	files = map[segment.Name]replica.Piece{}
	roster := k.files.Roster()
	for node := range roster.Nodes {
		if roster.Is(node, member.Removed) {
			continue
		}
		var lost lostManifests
		if !k.files.Reachable(roster, node) || k.peers.Call(ctx, node, lostPath, lostQuery{catalog.LastRestore(restored), owner}, &lost) != nil || lost.Partial {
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

// readFound reads a top page in lost+found, or the note that has an open ingest's record.
func (k *Keeper) readFound(ctx context.Context, file replica.Piece) (*source, error) {
	data, err := k.readWhole(ctx, file)
	if err != nil {
		return nil, err
	}
	record, top, err := k.decodeTop(data)
	if err != nil {
		return nil, err
	}
	if record.Open && !version.IsNote(file.Copies[0].File) {
		return nil, errs.NotFound.Errorf("it lists only a part of an earlier release's ingest")
	}
	groups, err := k.versions.Groups(ctx)
	return &source{*record, top, groups}, err
}

func (k *Keeper) decodeTop(data []byte) (*version.Record, *manifest.Page, error) {
	if !manifest.IsPage(data) {
		return k.decodeOld(data)
	}
	top, err := manifest.Decode(data)
	if err != nil {
		return nil, nil, err
	} else if len(top.Note) == 0 {
		return nil, nil, errs.NotFound.Errorf("it describes no version")
	}
	record, err := version.RecordIn(top)
	return record, top, err
}

// missingRows counts the rows of which no copy can be found, those under a missing page included.
func (k *Keeper) missingRows(ctx context.Context, src *source) int64 {
	missing := src.Rows
	for p, err := range k.piecesOf(ctx, src) {
		if err != nil {
			break
		} else if len(p.Copies) > 0 {
			missing -= int64(p.Box.Streams)
		}
	}
	return missing
}

// Found lists the versions in lost+found. Files can't show whether a version was ever
// committed, or was dropped later, so several may have the same name and number.
func (k *Keeper) Found(ctx context.Context) (api.Found, error) {
	files, partial, err := k.lostEverywhere(ctx, nil)
	if err != nil {
		return api.Found{}, err
	}
	type identity struct {
		signal.Ref
		created time.Time
	}
	best := map[identity]api.FoundVersion{}
	// A version has had a top page for each placement of its rows. The fullest stands for all.
	offer := func(name segment.Name, src *source) {
		if k.hasWhole(ctx, src.Signal) {
			return // this is a spare copy of its manifest, or one from before a repair
		}
		id, v := identity{src.Ref(), src.Created}, api.FoundVersion{ID: name.String(), Signal: src.Signal, MissingRows: k.missingRows(ctx, src)}
		if other, ok := best[id]; !ok || cmp.Or(cmp.Compare(v.MissingRows, other.MissingRows), cmp.Compare(v.ID, other.ID)) < 0 {
			best[id] = v
		}
	}
	openings := map[identity]map[segment.Name]*source{}
	for name, file := range files {
		src, err := k.readFound(ctx, file)
		if errors.Is(err, errs.Invalid) || ctx.Err() != nil {
			return api.Found{}, cmp.Or(ctx.Err(), err)
		} else if err != nil {
			continue // a crash tore it, or it is a batch's note
		}
		if id := (identity{src.Ref(), src.Created}); !src.Open {
			offer(name, src)
		} else if src.page.Pieces = nil; openings[id] == nil { // its batches are read again if they are needed
			openings[id] = map[segment.Name]*source{name: src}
		} else {
			openings[id][name] = src
		}
	}
	for id, notes := range openings {
		if closed, ok := best[id]; ok && closed.MissingRows == 0 {
			continue
		}
		if name, src, err := k.fullestOf(ctx, notes); err != nil {
			return api.Found{}, err
		} else if src != nil {
			offer(name, src)
		}
	}
	versions := slices.AppendSeq([]api.FoundVersion{}, maps.Values(best))
	slices.SortFunc(versions, func(a, b api.FoundVersion) int {
		return cmp.Or(cmp.Compare(a.Signal.Name, b.Signal.Name), cmp.Compare(a.Signal.Version, b.Signal.Version), a.Signal.Created.Compare(b.Signal.Created))
	})
	return api.Found{Versions: versions, Unsearched: partial}, ctx.Err()
}

// BringBack copies a version in lost+found to a name that is free, for its former owner.
// A repeat of the request returns the same version.
func (k *Keeper) BringBack(ctx context.Context, _ api.Caller, r api.BringBackRequest) (api.Signal, error) {
	if err := signal.CheckName(r.Into); err != nil {
		return api.Signal{}, err
	}
	files, unsearched, err := k.lostEverywhere(ctx, nil)
	if err != nil {
		return api.Signal{}, err
	}
	var name segment.Name
	if name.UnmarshalText([]byte(r.ID)) != nil || files[name].Size == 0 {
		return api.Signal{}, errs.NotFound.Errorf("lost+found has no %.60q: `chirpdb catalog found` lists what it has", r.ID)
	}
	m, err := k.readFound(ctx, files[name])
	if err != nil {
		return api.Signal{}, err
	}
	if m.Open {
		if len(unsearched) > 0 {
			return api.Signal{}, errs.Conflict.Errorf("%s never closed, and nodes %v may hold more of it: start or remove them first", r.ID, unsearched)
		}
		if m, err = k.gatherBatches(ctx, m, true); err != nil {
			return api.Signal{}, err
		}
	}
	if missing := k.missingRows(ctx, m); missing > 0 {
		return api.Signal{}, errs.NotFound.Errorf("%s is not whole, lacking %d of its %d rows: start any node that is down", r.ID, missing, m.Rows)
	}
	if err := k.versions.Withhold(ctx, &m.Record); err != nil {
		return api.Signal{}, err
	}
	return k.copyAs(ctx, m, r.Into, "lost+found")
}

// hasWhole reports whether the catalog lists this very version, or as much of this open ingest, and all its rows are within reach.
func (k *Keeper) hasWhole(ctx context.Context, sig api.Signal) bool {
	v, err := k.versions.Load(ctx, sig.Ref())
	if err != nil || v.Dropped || !v.Created.Equal(sig.Created) {
		return false
	}
	if sig.Open && v.All().Totals().Rows < sig.Rows || !sig.Open && (v.Open || v.Checksum != sig.Checksum) {
		return false
	}
	for pieces, err := range manifest.Chunks(v.All().All(k.versions.Opener(ctx, segment.Background, v.Groups)), version.Chunk) {
		found, unasked := k.files.Survey(ctx, v.Groups.LocateAll(pieces), replica.ByName, replica.EveryNode)
		if err != nil || unasked != nil || slices.ContainsFunc(found, func(copies []replica.Condition) bool { return replica.ReadableCopies(copies) == 0 }) {
			return false
		}
	}
	return true
}
