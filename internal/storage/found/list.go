package found

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

const lostPath = "/node/maintain/lost"

// lostManifests is one node's answer to a lostQuery.
type lostManifests struct {
	Files []replica.Piece `json:"files"` // each with its one copy
	// Partial is set if a segment has failed, or has files that have yet to be sorted or adopted.
	Partial bool `json:"partial"`
}

// lostQuery asks for the top pages and notes in lost+found, or for all of one owner's files there.
type lostQuery struct {
	Restore int64                  `json:"restore"`
	Owner   *uint64                `json:"owner,omitempty"`
	Found   []version.FoundHolding `json:"found,omitempty"`
}

func (lf *LostAndFound) lostHere(ctx context.Context, q lostQuery) (lost lostManifests, _ error) {
	u, err := lf.unclaimedHere(ctx, unclaimedQuery{Restore: q.Restore})
	lost.Partial = u.Failed || !u.settled()
	for id, seg := range lf.files.Local() {
		for _, h := range append(q.Found, version.FoundHolding{Owner: segment.Unclaimed}) {
			for _, e := range seg.Entries(h.Owner) {
				if name := e.Name; q.Owner == nil && name.Serial&version.TopBit != 0 || q.Owner != nil && name.Origin == *q.Owner {
					file := replica.Blob(e.Size)
					file.Copies = []replica.Copy{{Site: lf.env.Site(id), File: name}}
					lost.Files = append(lost.Files, file)
				}
			}
		}
		lost.Partial = lost.Partial || seg.Status().Failure != nil
	}
	return lost, err
}

// withFound runs a search over the holdings in lost+found that have some writers' files, or over all.
// It repeats the search if files have been adopted meanwhile, since adoption renames them.
func (lf *LostAndFound) withFound(ctx context.Context, writers []uint64, search func(restore int64, found []version.FoundHolding)) error {
	return version.UntilSettled(ctx, func() error {
		restored, err1 := lf.versions.Catalog.Get(ctx, catalog.RestoredKey)
		found, err2 := lf.versions.FoundHoldings(ctx, writers...)
		if err := cmp.Or(err1, err2); err != nil {
			return err
		}
		search(catalog.LastRestore(restored), found)
		if now, err := lf.versions.FoundHoldings(ctx, writers...); err != nil || !slices.Equal(now, found) {
			return cmp.Or(err, version.ErrRaced)
		}
		return nil
	})
}

// lostEverywhere puts a lostQuery to every node. It returns the files by their first names, with their copies
// paired, and the nodes that may have more.
func (lf *LostAndFound) lostEverywhere(ctx context.Context, owner *uint64) (files map[segment.Name]replica.Piece, partial []int, err error) {
	files, partial, silent, err := lf.searchLost(ctx, owner)
	return files, upkeep.Union(partial, silent), err
}

// searchLost is like lostEverywhere, but returns the nodes that did not answer apart from those whose answer was partial.
func (lf *LostAndFound) searchLost(ctx context.Context, owner *uint64) (files map[segment.Name]replica.Piece, partial, silent []int, err error) {
	var writers []uint64
	if owner != nil {
		writers = append(writers, *owner)
	}
	var replies map[int]lostManifests
	err = lf.withFound(ctx, writers, func(restore int64, found []version.FoundHolding) {
		replies, silent = upkeep.AskAll[lostManifests](ctx, lf.env, lostPath, lostQuery{restore, owner, found})
	})
	if err != nil {
		return nil, nil, nil, err
	}
	bySize := map[segment.Name][]replica.Piece{}
	for _, node := range slices.Sorted(maps.Keys(replies)) {
		if replies[node].Partial {
			partial = append(partial, node)
		}
		for _, file := range replies[node].Files {
			name := file.Copies[0].File.First()
			if i := slices.IndexFunc(bySize[name], func(other replica.Piece) bool { return other.Size == file.Size }); i >= 0 {
				bySize[name][i].Copies = append(bySize[name][i].Copies, file.Copies...)
			} else if file.Size > 0 {
				bySize[name] = append(bySize[name], file)
			}
		}
	}
	files = make(map[segment.Name]replica.Piece, len(bySize))
	for name, rivals := range bySize {
		var unread []int
		files[name], unread = lf.trueSize(ctx, rivals)
		partial = append(partial, unread...)
	}
	return files, partial, silent, ctx.Err()
}

// trueSize picks among copies of a file that differ in size. A crash makes a copy shorter, and rot in its footers may make it seem longer,
// but its checksums hold only at the true size. If none can be read, it also returns the nodes whose copies may be sound.
func (lf *LostAndFound) trueSize(ctx context.Context, rivals []replica.Piece) (_ replica.Piece, unread []int) {
	if len(rivals) == 1 {
		return rivals[0], nil
	}
	for _, file := range rivals {
		first := make([]byte, min(file.Size, segment.PageSize))
		err := lf.files.FetchSpan(ctx, segment.Background, file, segment.Span{To: int64(len(first))}, first)
		if err == nil {
			return file, nil
		} else if !errors.Is(err, replica.ErrEveryCopyBad) {
			unread = append(unread, file.Copies[0].Node)
		}
	}
	return slices.MaxFunc(rivals, func(a, b replica.Piece) int { return cmp.Compare(a.Size, b.Size) }), unread
}

// readFound reads a top page in lost+found, or the note that has an open ingest's record.
func (lf *LostAndFound) readFound(ctx context.Context, file replica.Piece) (*Source, error) {
	data, err := lf.readWhole(ctx, file)
	if name := file.Copies[0].File; err != nil && name.Owner == segment.Unclaimed { // adoption may have renamed it since it was listed
		files, _, unsearched := lf.lostEverywhere(ctx, new(name.First().Owner))
		if now, ok := files[name.First()]; ok && unsearched == nil {
			data, err = lf.readWhole(ctx, now)
		}
	}
	if err != nil {
		return nil, err
	}
	record, top, err := lf.decodeTop(data)
	if err != nil {
		return nil, err
	}
	if record.Open && !version.IsNote(file.Copies[0].File.First()) {
		return nil, errs.NotFound.Errorf("it lists only a part of an earlier release's ingest")
	}
	groups, err := lf.versions.Groups(ctx)
	return &Source{Record: *record, Page: top, Groups: groups, IsFound: true}, err
}

// Found lists the versions in lost+found. Files can't show whether a version was ever
// committed, or was dropped later, so several may have the same name and number.
func (lf *LostAndFound) Found(ctx context.Context) (api.Found, error) {
	files, partial, err := lf.lostEverywhere(ctx, nil)
	if err != nil {
		return api.Found{}, err
	}
	type identity struct {
		signal.Ref
		created time.Time
	}
	// An ingest that a restore has opened again may have closed twice, with different samples.
	type contents struct {
		identity
		checksum string
	}
	best, closed := map[contents]api.FoundVersion{}, map[identity][]segment.Name{}
	members := &memberSearch{versions: lf.versions, env: lf.env}
	// A version has had a top page for each placement of its rows. The fullest stands for all.
	offer := func(src *Source) (listedWhole bool) {
		if lf.hasWhole(ctx, src) && !lf.isPlacedOtherwise(ctx, src) {
			return false // this is a leftover copy of its manifest, or one from before a repair
		}
		id, v := identity{src.Ref(), src.Created}, api.FoundVersion{ID: src.listedAs, Signal: src.Signal, MissingRows: lf.MissingRows(ctx, src)}
		leftOut := (&manifest.Page{Pieces: src.leftOut}).Totals().Rows
		v.Signal.Rows, v.MissingRows = v.Signal.Rows+leftOut, v.MissingRows+leftOut
		if src.IsJoin() {
			v.Signal.CountMembers()
			v.MissingRows = members.missingRows(ctx, src.Record)
		}
		key := contents{id, src.Checksum}
		if src.Open {
			key.checksum = src.listedAs // it has none, and its tries all differ
		}
		if other, ok := best[key]; !ok || cmp.Or(cmp.Compare(v.MissingRows, other.MissingRows), cmp.Compare(v.ID, other.ID)) < 0 {
			best[key] = v
		}
		return v.MissingRows == 0
	}
	openings := map[identity]map[segment.Name]*Source{}
	for name, file := range files {
		src, err := lf.readFound(ctx, file)
		if errors.Is(err, errs.Invalid) || ctx.Err() != nil {
			return api.Found{}, cmp.Or(ctx.Err(), err)
		} else if errors.Is(err, replica.ErrNoCopy) && !errors.Is(err, replica.ErrEveryCopyBad) { // its holders have gone since they listed it
			for _, c := range file.Copies {
				partial = upkeep.Union(partial, []int{c.Node})
			}
			continue
		} else if err != nil {
			continue // a crash tore it, or it is a batch's note
		}
		if id := (identity{src.Ref(), src.Created}); !src.Open {
			if src.listedAs = name.String(); offer(src) {
				closed[id] = append(closed[id], name)
			}
		} else if src.Page.Pieces = nil; openings[id] == nil { // its batches are read again if they are needed
			openings[id] = map[segment.Name]*Source{name: src}
		} else {
			openings[id][name] = src
		}
	}
	for id, notes := range openings {
		tries, unsearched, err := lf.triesAt(ctx, notes)
		if err != nil {
			return api.Found{}, err
		}
		partial = upkeep.Union(partial, unsearched)
		for _, src := range tries {
			standsIn := func(top segment.Name) bool {
				whole, err := lf.readFound(ctx, files[top])
				return err == nil && lf.hasBatches(ctx, whole.Page.All(lf.OpenAnywhere(ctx, whole.Groups)), src)
			}
			if !slices.ContainsFunc(closed[id], standsIn) {
				offer(src)
			}
		}
	}
	versions := slices.AppendSeq([]api.FoundVersion{}, maps.Values(best))
	slices.SortFunc(versions, func(a, b api.FoundVersion) int {
		return cmp.Or(cmp.Compare(a.Signal.Name, b.Signal.Name), cmp.Compare(a.Signal.Version, b.Signal.Version), a.Signal.Created.Compare(b.Signal.Created), cmp.Compare(a.ID, b.ID))
	})
	roster := lf.files.Roster()
	for node := range roster.Nodes { // one that has gone meanwhile may have the rows that seem to be missing
		if !roster.Is(node, member.Removed) && !lf.files.Reachable(roster, node) {
			partial = upkeep.Union(partial, []int{node})
		}
	}
	return api.Found{Versions: versions, Unsearched: partial}, ctx.Err()
}

// LookUp returns the whole version that has an ID in the list of lost+found, with its former owner.
func (lf *LostAndFound) LookUp(ctx context.Context, id string) (*Source, error) {
	files, partial, err := lf.lostEverywhere(ctx, nil)
	if err != nil {
		return nil, err
	}
	var name segment.Name
	file, _, isTry := strings.Cut(id, tryMark)
	unknown := errs.NotFound.Errorf("lost+found has no %.60q: `chirpdb catalog found` lists what it has", id)
	if name.UnmarshalText([]byte(file)) != nil || files[name].Size == 0 || isTry && !version.IsNote(name) {
		return nil, unknown
	}
	m, err := lf.readFound(ctx, files[name])
	if err != nil {
		return nil, err
	}
	if m.Open {
		tries, unsearched, err := lf.gatherBatches(ctx, name, m, true)
		asked := slices.IndexFunc(tries, func(try *Source) bool { return try.listedAs == id })
		if unsearched = upkeep.Union(partial, unsearched); len(unsearched) > 0 {
			return nil, errs.Conflict.Errorf("%s never closed, and nodes %v may hold more of it: start or remove any that are down, and try again once the others have sorted their files", id, unsearched)
		} else if err != nil {
			return nil, err
		} else if asked < 0 {
			return nil, unknown
		} else if m = tries[asked]; m.allLeftOut() {
			return nil, errs.Invalid.Errorf("too many batches of %s are missing before its first to be stored as gaps: ingest it again from its source", id)
		}
		if m, err = lf.closedFormOf(ctx, m, files); err != nil {
			return nil, err
		}
	}
	missing := lf.MissingRows(ctx, m)
	if missing > 0 { // damaged copies may have every page between them, though they were once given up
		_, _ = lf.mendUnclaimed(ctx, lf.searchUnclaimed(ctx, unclaimedQuery{}).Ruined) // the count shows a failure
		missing = lf.MissingRows(ctx, m)
	}
	if missing > 0 {
		return nil, errs.NotFound.Errorf("%s is not whole, lacking %d of its %d rows: start any node that is down", id, missing, m.Rows)
	}
	m.Owner, err = lf.versions.FoundOwner(ctx, &m.Record)
	return m, err
}

// closedFormOf returns the closed version that has all of an open ingest's batches, if lost+found has that whole, or else the ingest itself.
// A list that was made without some nodes may have shown only the ingest, which is shorter if its close had begun to delete its notes.
func (lf *LostAndFound) closedFormOf(ctx context.Context, open *Source, files map[segment.Name]replica.Piece) (*Source, error) {
	for _, name := range slices.SortedFunc(maps.Keys(files), func(a, b segment.Name) int { return cmp.Compare(a.Serial, b.Serial) }) {
		if name.Owner != open.Ingest.Writer || version.IsNote(name) {
			continue
		}
		whole, err := lf.readFound(ctx, files[name])
		if errors.Is(err, replica.ErrNoCopy) && !errors.Is(err, replica.ErrEveryCopyBad) {
			return nil, err
		}
		if err == nil && whole.Ref() == open.Ref() && whole.Created.Equal(open.Created) && lf.MissingRows(ctx, whole) == 0 &&
			lf.hasBatches(ctx, whole.Page.All(lf.OpenAnywhere(ctx, whole.Groups)), open) {
			return whole, nil
		}
	}
	return open, ctx.Err()
}

// hasWhole reports whether the catalog already has this very version, or every batch of this open ingest, with all its rows within reach.
func (lf *LostAndFound) hasWhole(ctx context.Context, src *Source) bool {
	v, err := lf.versions.Load(ctx, src.Ref())
	if err != nil || !v.Created.Equal(src.Created) {
		return false
	}
	if live, err := lf.versions.IsLive(ctx, &v.Record); err != nil || !live {
		return false
	}
	listed := v.All().All(lf.versions.Opener(ctx, segment.Background, v.Groups))
	if src.Open && !lf.hasBatches(ctx, listed, src) || !src.Open && (v.Open || v.Checksum != src.Checksum) {
		return false
	}
	return lf.env.IsInReach(ctx, v)
}

// isPlacedOtherwise reports whether a source is whole, and has another distribution than the catalog gives its version.
// It stays in the list even once the version has taken up its rows, since nothing else shows the forgotten command, or who then owned the signal.
func (lf *LostAndFound) isPlacedOtherwise(ctx context.Context, src *Source) bool {
	v, err := lf.versions.Load(ctx, src.Ref())
	return err == nil && !src.Open && !reflect.DeepEqual(v.Distribution, src.Distribution) && lf.MissingRows(ctx, src) == 0
}

// rowsOf identifies the rows of a version, wherever they are stored.
type rowsOf struct{ name, checksum string }

// ListedInLost returns a version's pieces as some manifest in lost+found lists them, or nil if none does. Those of an open append are its base's.
// Any that are sealed are given as copies that have gone, so that the version goes on to take up their stripes.
func (lf *LostAndFound) ListedInLost(ctx context.Context, r *version.Record) ([]replica.Piece, error) {
	forms := []version.Record{*r}
	if r.Open { // it has the checksum of its base
		forms = append(forms, *r)
		forms[0].Open = false
	}
	for _, form := range forms {
		for src, err := range lf.FormsOf(ctx, &form) {
			if err != nil {
				return nil, err
			}
			var pieces []replica.Piece
			for p, unread := range src.Page.Search(lf.OpenAnywhere(ctx, src.Groups), func(t manifest.Totals) bool { return !r.Open || t.From < r.Samples }) {
				pieces, err = append(pieces, lf.asUnsealed(p)), errors.Join(err, unread)
			}
			if err == nil {
				return pieces, nil
			}
		}
	}
	return nil, ctx.Err()
}

// asUnsealed describes a sealed piece as if it had two copies. It puts them on homes of its stripe, and if possible on ones that can be read.
func (lf *LostAndFound) asUnsealed(p replica.Piece) replica.Piece {
	if p.Stripe == nil {
		return p
	}
	name, sites := p.Copies[0].File.First(), slices.Concat([]replica.Site{p.Copies[0].Site}, p.Stripe.Sites())
	serving := slices.DeleteFunc(slices.Clone(sites), func(site replica.Site) bool { return !lf.files.Serves(replica.Copy{Site: site}) })
	p.Stripe, p.Role, p.Spare, p.Copies = nil, 0, nil, nil
	for _, site := range append(serving, sites...) {
		if len(p.Copies) < replica.Copies && !replica.OnNode(p.Copies, site.Node) {
			p.Copies = append(p.Copies, replica.Copy{Site: site, File: name})
		}
	}
	return p
}
