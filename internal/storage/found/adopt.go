package found

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

const (
	// writersAtOnce is how many owners' files one question to the nodes asks for, and adoptWidth how many are adopted at a time.
	writersAtOnce, adoptWidth = 64, 8
	// copyWidth is how many files of one holding are given a second copy at once.
	copyWidth = 2
	// foundFiles is the most files in one holding of lost+found, and so in one try that may be wasted.
	foundFiles = 4 * version.Chunk
)

// adopter is the janitor's part in bringing unclaimed files into lost+found. It takes every sound file, whether or not a page lists it.
// From then on they are repaired as any holding's files are.
type adopter struct {
	*LostAndFound
	waited int // ticks, for nodes that are silent
	// linked has the top pages and notes whose shared files have been preserved in this adoption.
	linked map[segment.Name]bool
	// waiting is what the last pass over the stripes returned, and passedFor is what the search had shown then.
	waiting   map[segment.Name]bool
	passedFor string
}

func (a *adopter) step(ctx context.Context) error {
	state, err := a.Adoption(ctx)
	if err != nil || !state.Pending() {
		*a = adopter{LostAndFound: a.LostAndFound}
		return err
	}
	s, roster := a.searchUnclaimed(ctx, unclaimedQuery{Restore: state.restore}), a.files.Roster()
	// Nodes start one by one, and the files of one that is only late would be copied for nothing.
	late := slices.ContainsFunc(s.silent, func(node int) bool { return !a.files.Lost(roster, node) })
	if a.waited++; s.Busy || late && a.waited < upkeep.RetryPaces || a.mayHideStripes(s.silent) {
		return nil
	}
	//guard:linked-sees-all !s.seesAll()
	if !s.seesAll() {
		a.linked = nil // the pages that seemed to be gone may be on those nodes
	} else if more, err := a.linkShared(ctx, s.out); err != nil || more { // the next search shows what that has added
		a.passedFor = ""
		return err
	} else if catalog.LastRestore(state.linked) != state.restore {
		if err := a.versions.Commit(ctx, nil, catalog.PutJSON(version.LinkedKey, state.restore)); err != nil {
			return err
		}
	}
	switch {
	case len(s.Writers) > 0:
		if now := fmt.Sprint(s.Writers, s.out, a.waited/upkeep.RetryPaces); now != a.passedFor {
			if a.waiting, err = a.adoptStripes(ctx, len(s.out) > 0); err != nil {
				a.passedFor = ""
				return err
			}
			a.passedFor = now
		}
		return a.adoptAll(ctx, state.restore, s)
	case len(s.Damaged) > 0 && len(s.out) == 0:
		ruined, err := a.mendUnclaimed(ctx, s.Damaged)
		upkeep.AskAll[struct{}](ctx, a.env, claimPath, claim{Ruined: ruined})
		return err
	case len(s.Damaged) > 0 || !s.seesAll():
		return errs.Unavailable.Errorf("nodes %v may have the only sound copies of files that belong in lost+found: bring them back, replace their failed disks, or remove them", s.out)
	}
	//guard:adoption-end state.adopted.Same()
	return a.versions.Commit(ctx, []catalog.Cond{state.adopted.Same()}, catalog.PutJSON(adoptedKey, state.restore))
}

// hidesPages reports whether some nodes may have every copy of a sealed recording's page. Without that page, the files of its stripes would be taken for plain copies.
func hidesPages(roster *replica.Roster, nodes []int) bool {
	return len(roster.Nodes) >= placement.LeastNodes && len(nodes) >= replica.Copies+placement.FurtherHomes
}

// mayHideStripes reports whether the nodes that are silent, but not yet lost, may have every copy of such a page.
func (lf *LostAndFound) mayHideStripes(silent []int) bool {
	roster := lf.files.Roster()
	return hidesPages(roster, slices.DeleteFunc(slices.Clone(silent), func(node int) bool { return lf.files.Lost(roster, node) }))
}

// linkShared keeps for lost+found the files that forgotten appends share with versions in the catalog. out is the nodes that can't be searched.
// It reports whether it met any top page or note for the first time.
func (a *adopter) linkShared(ctx context.Context, out []int) (some bool, _ error) {
	// One node may miss a call, since another has each of its files, and adoption makes a second copy from the first.
	enough := func(silent []int) error {
		//guard:linked-enough len(missed) > replica.LeastMargin
		if missed := upkeep.Union(silent, out); len(missed) > replica.LeastMargin {
			return errs.Unavailable.Errorf("nodes %v may have files that lost+found needs: start or remove them", missed)
		}
		return nil
	}
	tops, _, silent, err := a.searchLost(ctx, nil)
	if err := cmp.Or(err, enough(silent)); err != nil {
		return false, err
	}
	linked := map[segment.Name]bool{}
	maps.Copy(linked, a.linked)
	entered := map[segment.Name]bool{}
	for name, top := range tops {
		if linked[name] {
			continue
		}
		linked[name], some = true, true
		for shared, err := range a.sharedBy(ctx, top, entered) {
			if len(shared) > 0 {
				_, silent := upkeep.AskAll[struct{}](ctx, a.env, claimPath, claim{Preserve: shared})
				err = enough(silent)
			}
			if MayYetBeRead(err) { // a page that is torn or gone leaves no whole version to keep
				return false, err
			}
		}
	}
	if ctx.Err() == nil {
		a.linked = linked
	}
	return some, ctx.Err()
}

// sharedBy yields the names of other owners' files that a top page or a note lists. It skips the pages in entered, and adds those that it reads.
func (lf *LostAndFound) sharedBy(ctx context.Context, top replica.Piece, entered map[segment.Name]bool) iter.Seq2[[]segment.Name, error] {
	owner := top.Copies[0].File.First().Owner
	enter := func(c *manifest.Child) bool {
		name := c.File.Copies[0].File
		first := !entered[name]
		entered[name] = !first || name.Owner != owner // the files of its own pages are passed over here, and another may share them
		return first
	}
	return func(yield func([]segment.Name, error) bool) {
		src, err := lf.readFound(ctx, top)
		if err != nil || src.Ingest == nil || !src.Open && lf.hasWhole(ctx, src) {
			yield(nil, err)
			return
		}
		for pieces, err := range manifest.Chunks(src.Page.Files(lf.OpenAnywhere(ctx, src.Groups), enter), version.Chunk) {
			var shared []segment.Name
			for _, p := range pieces {
				for _, c := range p.Copies {
					if c.File.Owner != owner {
						shared = append(shared, c.File)
					}
				}
			}
			if !yield(slices.Compact(shared), err) {
				return
			}
		}
	}
}

// filesByName merges pieces that have one copy each into one piece for each name.
func filesByName(copies []replica.Piece) (files []replica.Piece) {
	at := map[segment.Name]int{}
	for _, p := range copies {
		if i, seen := at[p.Copies[0].File]; seen {
			files[i].Copies = append(slices.Clip(files[i].Copies), p.Copies...)
		} else {
			at[p.Copies[0].File], files = len(files), append(files, p)
		}
	}
	return files
}

// adoptAll adopts the sound files of the writers that a search has shown. One that fails holds up no other.
func (a *adopter) adoptAll(ctx context.Context, restore int64, seen search) error {
	var adopting errgroup.Group
	adopting.SetLimit(adoptWidth)
	for some := range slices.Chunk(seen.Writers, writersAtOnce) {
		s := a.searchUnclaimed(ctx, unclaimedQuery{restore, some})
		if len(upkeep.Without(seen.out, s.out...)) > 0 { // the files of the node that has returned may be in stripes
			break
		}
		byWriter := map[uint64][]replica.Piece{}
		for _, file := range filesByName(s.Files) {
			if name := file.Copies[0].File.First(); !a.waiting[name] {
				byWriter[name.Owner] = append(byWriter[name.Owner], file)
			}
		}
		for writer, all := range byWriter {
			for files := range slices.Chunk(all, foundFiles) {
				adopting.Go(func() error {
					if roster := a.files.Roster(); hidesPages(roster, seen.out) && len(roster.Tight) > 0 { // a second copy of what may be stripes is not worth the last room
						files = slices.DeleteFunc(files, func(p replica.Piece) bool { return len(p.Copies) == 1 })
					}
					return a.adopt(ctx, writer, files)
				})
			}
		}
	}
	return adopting.Wait()
}

// adopt gives a new holding those of a writer's files that lost+found lacks, and then has their unclaimed links deleted.
// A file that can't be given a second copy stays as it is.
func (lf *LostAndFound) adopt(ctx context.Context, writer uint64, files []replica.Piece) error {
	kept, err := lf.adoptedAlready(ctx, writer, files)
	if err != nil {
		return err
	}
	if files = slices.DeleteFunc(files, func(p replica.Piece) bool { return kept[p.Copies[0].File.First()] }); len(files) > 0 {
		err = lf.versions.AsMover(ctx, version.ToAdopt(placement.Code{}), func(w *version.Mover) error {
			linked, unlinked := lf.linkAs(ctx, w.Owner, files)
			if len(linked) == 0 {
				return unlinked
			} else if err := w.AddWhereTheyLie(linked); err != nil {
				return err
			} else if err := w.PublishFound(ctx, writer); err != nil {
				return err
			}
			for _, p := range linked {
				kept[p.Copies[0].File.First()] = true
			}
			return unlinked
		})
	}
	upkeep.AskAll[struct{}](ctx, lf.env, claimPath, claim{Delete: slices.Collect(maps.Keys(kept))}) // a node that misses this reports the files again
	return err
}

// adoptedAlready returns the first names of those of a writer's files of which lost+found has two copies, as shown by reading them back.
// It leaves out a file if the unclaimed copies would add a further one, as when a node starts late. It adds lost+found's own copies to files.
func (lf *LostAndFound) adoptedAlready(ctx context.Context, writer uint64, files []replica.Piece) (map[segment.Name]bool, error) {
	asked, kept := map[segment.Name]*replica.Piece{}, map[segment.Name]bool{}
	for i, p := range files {
		asked[p.Copies[0].File.First()] = &files[i]
	}
	roster := lf.files.Roster()
	holdings, err := lf.versions.FoundHoldings(ctx, writer)
	for _, h := range slices.DeleteFunc(holdings, func(h version.FoundHolding) bool { return h.Writer != writer }) {
		v, err := lf.versions.LoadKept(ctx, h.Ref())
		if err != nil {
			return nil, err
		}
		var listed []replica.Piece
		for p, unread := range lf.env.FilesInReach(ctx, v) {
			// An unclaimed file with other bytes may be the right one, so it is adopted too.
			if file := asked[p.Copies[0].File.First()]; unread == nil && file != nil && (p.Stripe != nil || file.Sum == p.Sum) {
				listed = append(listed, p)
			}
		}
		for i, p := range listed {
			if p.Stripe == nil {
				listed[i] = version.AsVouchedFor(h.Ref(), p)
			}
		}
		located, found, err := lf.versions.SurveyHomes(ctx, v.Groups, listed, replica.ByReread)
		if err != nil {
			return nil, err
		}
		for i, p := range listed {
			//guard:adopted-twice located[i].Margin(found[i]) >= replica.LeastMargin => len(found[i]) > 0
			if located[i].Margin(found[i]) >= replica.LeastMargin {
				name, has := p.Copies[0].File.First(), located[i].Copies
				if len(p.Further) > 0 { // or its group's further homes are only for other files
					has = slices.Concat(has, v.Groups.FurtherCopies(p))
				}
				asked[name].Copies = slices.Concat(asked[name].Copies, has)
				kept[name] = kept[name] || len(WorthKeeping(roster, asked[name].Copies)) == len(WorthKeeping(roster, has))
			}
		}
	}
	maps.DeleteFunc(kept, func(_ segment.Name, whole bool) bool { return !whole })
	return kept, err
}

// linkAs gives an owner hard links to some files, on two nodes each and on any that have further copies. It copies a file that is on only one node.
// It returns the files for which it succeeded, and the first error.
func (lf *LostAndFound) linkAs(ctx context.Context, owner uint64, files []replica.Piece) ([]replica.Piece, error) {
	var chosen []replica.Copy
	var fileOf []int
	for i, p := range files {
		for _, c := range WorthKeeping(lf.files.Roster(), p.Copies) {
			chosen, fileOf = append(chosen, c), append(fileOf, i)
		}
	}
	links := make([][]replica.Copy, len(files))
	for i, err := range lf.files.Link(ctx, chosen, owner) {
		if err == nil {
			links[fileOf[i]] = append(links[fileOf[i]], replica.Copy{Site: chosen[i].Site, File: chosen[i].File.As(owner)})
		}
	}
	linked := make([]replica.Piece, len(files))
	var copying errgroup.Group
	copying.SetLimit(copyWidth)
	for i, p := range files {
		var to replica.Target
		if kept := links[i]; len(kept) >= replica.Copies {
			p.Copies, p.Further = kept[:replica.Copies], placement.SitesOf(kept[replica.Copies:]).Sites()
			linked[i] = p
			continue
		} else if len(kept) > 0 {
			to.Kept[0] = &kept[0]
		}
		// Unlike a move's, the new copy keeps the file's first name, which is all that the pages in lost+found know it by.
		copying.Go(func() error {
			return lf.files.WithCopyBuffer(ctx, p.Size, func(data []byte) error {
				err := lf.files.FetchRows(ctx, segment.Background, p, p, data)
				if err == nil {
					linked[i], err = lf.files.Write(ctx, segment.Background, p.Copies[0].File.As(owner), p, data, to)
				}
				return err
			})
		})
	}
	err := copying.Wait()
	return slices.DeleteFunc(linked, func(p replica.Piece) bool { return p.Copies == nil }), err
}

// WorthKeeping picks among the copies of a file: one on each node, and no more than a page ever has. The first two are in different racks, if any are.
func WorthKeeping(roster *replica.Roster, copies []replica.Copy) []replica.Copy {
	copies = slices.SortedFunc(slices.Values(copies), func(a, b replica.Copy) int { return cmp.Or(a.Node-b.Node, a.Segment-b.Segment) })
	copies = slices.CompactFunc(copies, func(a, b replica.Copy) bool { return a.Node == b.Node })
	if apart := slices.IndexFunc(copies, func(c replica.Copy) bool { return roster.Apart(c.Node, copies[0].Node) }); apart > 1 {
		copies[1], copies[apart] = copies[apart], copies[1]
	}
	return copies[:min(len(copies), replica.Copies+placement.RoomInUse(roster).Best().FurtherHomes())]
}

// IsBeyondMending reports whether a holding has a file that is lost for good, and none that is merely out of reach.
// Such a holding of lost+found would stay marked as degraded until a purge, so it is dissolved, and its other files are adopted again.
func (lf *LostAndFound) IsBeyondMending(ctx context.Context, v *version.Version) (lost bool) {
	err := lf.env.Survey(ctx, v.Groups, lf.env.FilesInReach(ctx, v), replica.ByName, func(chunk upkeep.Surveyed) error {
		for i, p := range chunk.Listed {
			if replica.ReadableCopies(chunk.Found[i]) > 0 {
				continue
			}
			if lost = lf.env.IsLostForGood(ctx, v.Groups, p); !lost {
				return upkeep.ErrEnough
			}
		}
		return nil
	})
	return lost && err == nil
}

// FinishDissolving has the live nodes set aside the files of a dissolved holding, to be adopted again.
// The holding stays marked as degraded until they have, since nothing else shows that those files are still wanted.
func (lf *LostAndFound) FinishDissolving(ctx context.Context, held *version.Holding) error {
	_, silent := upkeep.AskAll[struct{}](ctx, lf.env, claimPath, claim{Dissolved: []uint64{held.ID.Owner}})
	if slices.ContainsFunc(silent, lf.files.Roster().IsLive) {
		return errs.Unavailable.Errorf("nodes %v have yet to set aside files that are to be adopted again", upkeep.Union(silent))
	}
	return nil
}

// IsDissolving reports whether a holding is dissolved, and some node may have yet to set its files aside.
func (lf *LostAndFound) IsDissolving(ctx context.Context, held *version.Holding) (bool, error) {
	if held == nil || !held.Dissolved {
		return false, nil
	}
	mark, err := lf.versions.Catalog.Get(ctx, version.RefKey(version.DegradedPrefix, held.Ref))
	return mark.Rev != 0, err
}
