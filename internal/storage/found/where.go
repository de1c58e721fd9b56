package found

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
)

// The pages in lost+found list files by the names and places that they had before the restore. Such a file may
// now be on any node, under that name or as a link of another owner. So every node is asked for it, under any name.

const wherePath = "/node/maintain/where"

// sought is a file to look for on every node.
type sought struct {
	Name segment.Name `json:"name"`
	Size int64        `json:"size"`
	// Damaged asks for its damaged copies, in place of the whole ones.
	Damaged bool `json:"damaged,omitempty"`
}

// sighting is a copy of one of the files sought.
type sighting struct {
	replica.Copy
	Sought  int       `json:"sought"`           // its place in the question
	Written time.Time `json:"written,omitzero"` // if the disk can tell
}

func (lf *LostAndFound) whereHere(_ context.Context, files []sought) (seen []sighting, _ error) {
	for i, f := range files {
		for id, seg := range lf.files.Local() {
			namesOf := seg.NamesOf
			if f.Damaged {
				namesOf = seg.DamagedNamesOf
			}
			for _, name := range namesOf(f.Name, f.Size) {
				written, _ := seg.Written(name)
				seen = append(seen, sighting{replica.Copy{Site: lf.env.Site(id), File: name}, i, written})
			}
		}
	}
	return seen, nil
}

// where returns the copies of each of some files that are within reach. It fails if one seems to have none, but a live node has not answered.
func (lf *LostAndFound) where(ctx context.Context, files []sought) ([][]sighting, error) {
	if len(files) == 0 {
		return nil, nil
	}
	seen := make([][]sighting, len(files))
	replies, silent := upkeep.AskAll[[]sighting](ctx, lf.env, wherePath, files)
	for _, reply := range replies {
		for _, s := range reply {
			seen[s.Sought] = append(seen[s.Sought], s)
		}
	}
	for i := range seen {
		seen[i] = apartFirst(seen[i])
	}
	unseen := slices.ContainsFunc(seen, func(copies []sighting) bool { return len(copies) == 0 })
	if unseen && slices.ContainsFunc(silent, lf.files.Roster().IsLive) {
		return seen, errs.Unavailable.Errorf("nodes %v may have files of lost+found, and do not answer: try again", upkeep.Union(silent))
	}
	return seen, ctx.Err()
}

// CopiesAnywhere returns the whole copies, or else the damaged ones, that any node has of each piece's own files and spare, under any name.
// It returns what it can even after an error.
func (lf *LostAndFound) CopiesAnywhere(ctx context.Context, pieces []replica.Piece, damaged bool) ([][]replica.Copy, error) {
	var files []sought
	var pieceOf []int
	for i, p := range pieces {
		first := len(files)
		for _, c := range slices.Concat(p.Copies, p.Spare) {
			if f := (sought{c.File.First(), p.Size, damaged}); !slices.Contains(files[first:], f) {
				files, pieceOf = append(files, f), append(pieceOf, i)
			}
		}
	}
	copies := make([][]replica.Copy, len(pieces))
	sightings, err := lf.where(ctx, files)
	for i, seen := range sightings {
		for _, s := range seen {
			copies[pieceOf[i]] = append(copies[pieceOf[i]], s.Copy)
		}
	}
	return copies, err
}

// MayBeDamaged reports whether any node has a damaged file of a piece, its stripe or its spare, under any name. It is true after a failure.
func (lf *LostAndFound) MayBeDamaged(ctx context.Context, p replica.Piece) bool {
	seen, err := lf.CopiesAnywhere(ctx, append(upkeep.SiblingsOf(p), p), true)
	return err != nil || len(slices.Concat(seen...)) > 0
}

// apartFirst orders the sightings of a file by segment, but with one from each node before any other.
func apartFirst(seen []sighting) (apart []sighting) {
	var others []sighting
	slices.SortStableFunc(seen, func(a, b sighting) int { return cmp.Compare(a.Segment, b.Segment) })
	for _, s := range seen {
		if slices.ContainsFunc(apart, func(a sighting) bool { return a.Node == s.Node }) {
			others = append(others, s)
		} else {
			apart = append(apart, s)
		}
	}
	return append(apart, others...)
}

// LostLinks returns, for each piece of a survey that has no copy left, the hard links to its files that any node has under other names.
// A restored catalog may list files that an earlier restore set aside, or that a forgotten move or conversion renamed.
// For a sealed piece it also returns the copies in any spare, wherever they have been moved to.
func (lf *LostAndFound) LostLinks(ctx context.Context, chunk upkeep.Surveyed) ([][]replica.Copy, error) {
	var files []sought
	var pieceOf []int
	anySpare := false
	for i, p := range chunk.Pieces {
		if !replica.AllGone(chunk.Found[i]) {
			continue
		}
		for _, c := range p.Copies {
			files, pieceOf = append(files, sought{Name: c.File, Size: p.Size}), append(pieceOf, i)
		}
		for _, c := range p.Spare {
			files, pieceOf, anySpare = append(files, sought{Name: c.File, Size: p.Size}), append(pieceOf, i), true
		}
	}
	links := make([][]replica.Copy, len(chunk.Pieces))
	if len(files) == 0 {
		return links, nil
	}
	if ever, err := lf.versions.Catalog.GetMany(ctx, catalog.RestoredKey, adoptedKey); err != nil || ever[0].Rev+ever[1].Rev == 0 && !anySpare {
		return links, err
	}
	sightings, err := lf.where(ctx, files)
	for i, seen := range sightings {
		for _, s := range seen {
			if at := pieceOf[i]; !slices.Contains(links[at], s.Copy) {
				links[at] = append(links[at], s.Copy)
			}
		}
	}
	return links, err
}

// Locate replaces each piece's copies with those that can be read, which may be none. It looks on the groups' homes first, and then on every node.
// A sealed piece that can only be decoded keeps the copy that it lacks.
func (lf *LostAndFound) Locate(ctx context.Context, groups *placement.Groups, pieces []replica.Piece) error {
	files, at := make([]replica.Piece, len(pieces)), map[segment.Name]int{} // of the stripes' files
	for i, p := range pieces {
		pieces[i] = groups.Anywhere(p)
		files[i], at[p.Copies[0].File] = pieces[i], i
		files[i].Stripe = nil
	}
	for _, p := range pieces {
		for _, file := range upkeep.SiblingsOf(p) {
			if _, listed := at[file.Copies[0].File]; !listed {
				at[file.Copies[0].File], files = len(files), append(files, file)
			}
		}
	}
	err := lf.locateFiles(ctx, files)
	for i, p := range pieces {
		if pieces[i].Copies = files[i].Copies; p.Stripe == nil {
			continue
		}
		stripe, known := p.Stripe.At(p.Stripe.Sites()), 0
		for role, m := range stripe.Members {
			if copies := files[at[m.File]].Copies; len(copies) > 0 {
				stripe.Members[role].Copy, stripe.Elsewhere, known = copies[0], append(stripe.Elsewhere, copies[1:]...), known+1
			} else if role < stripe.K && !m.Rows {
				known++ // a filler
			}
		}
		if pieces[i].Stripe = stripe; len(pieces[i].Copies) == 0 && known >= stripe.K {
			pieces[i].Copies = p.Copies[:1]
		}
	}
	return err
}

// locateFiles replaces each file's copies with those of them that can be read, or failing that with any that some node has.
func (lf *LostAndFound) locateFiles(ctx context.Context, pieces []replica.Piece) error {
	found, err := lf.files.Survey(ctx, pieces, replica.ByName, replica.EveryNode)
	if err != nil {
		return err
	}
	var files []sought
	var of []*replica.Piece
	for i, p := range pieces {
		pieces[i].Copies = nil
		for j, c := range p.Copies {
			if f := (sought{Name: c.File, Size: p.Size}); found[i][j].Readable() {
				pieces[i].Copies = append(pieces[i].Copies, c)
			} else if replica.ReadableCopies(found[i]) == 0 && !slices.Contains(files[max(0, len(files)-len(p.Copies)):], f) {
				files, of = append(files, f), append(of, &pieces[i])
			}
		}
	}
	sightings, err := lf.where(ctx, files)
	for i, seen := range sightings {
		for _, s := range seen {
			of[i].Copies = append(of[i].Copies, s.Copy)
		}
	}
	return cmp.Or(err, ctx.Err())
}

// OpenAnywhere returns a reader of pages that looks for them on every node.
func (lf *LostAndFound) OpenAnywhere(ctx context.Context, groups *placement.Groups) manifest.Opener {
	return func(file replica.Piece) (*manifest.Page, error) {
		located := []replica.Piece{file}
		if err := lf.Locate(ctx, groups, located); err != nil {
			return nil, err
		}
		data, err := lf.readWhole(ctx, located[0])
		if err != nil {
			return nil, err
		}
		return manifest.Decode(data)
	}
}

func (lf *LostAndFound) readWhole(ctx context.Context, file replica.Piece) ([]byte, error) {
	data := make([]byte, file.Size)
	return data, lf.files.FetchRows(ctx, segment.Background, file, file, data)
}

// SurveyFound is an upkeep.Surveyor for the pieces of a manifest in lost+found, which may be on any node.
func (lf *LostAndFound) SurveyFound(ctx context.Context, groups *placement.Groups, listed []replica.Piece, d replica.Depth) ([]replica.Piece, [][]replica.Condition, error) {
	pieces := slices.Clone(listed)
	if err := lf.Locate(ctx, groups, pieces); err != nil {
		return nil, nil, err
	}
	for i, p := range pieces {
		if len(p.Copies) == 0 {
			pieces[i].Copies = groups.Locate(listed[i]).Copies
		}
	}
	found, err := lf.files.Survey(ctx, pieces, d, replica.EveryNode)
	return pieces, found, err
}
