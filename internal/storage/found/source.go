package found

import (
	"context"
	"iter"
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Source is a version's record and manifest, from lost+found or the trash, whose rows are to be copied or taken up.
type Source struct {
	version.Record
	Page     *manifest.Page
	Groups   *placement.Groups
	listedAs string // in the list of lost+found

	// IsFound says that it is in lost+found, and not in the trash.
	IsFound bool
	// leftOut has the pieces in lost+found, of an ingest that never closed, that are too far beyond the rest to be joined to them.
	leftOut []replica.Piece
}

// allLeftOut reports whether none of an open ingest's batches can be brought back, though it has some.
func (src *Source) allLeftOut() bool { return len(src.leftOut) > 0 && src.Samples == src.Ingest.Base }

// firstPage returns the name of the first page that a full note lists, if any.
func (src *Source) firstPage() (name segment.Name) {
	if len(src.Page.Children) > 0 {
		name = src.Page.Children[0].File.Copies[0].File
	}
	return name
}

// PagedTo returns the sample at which the pages that a full note lists end.
func (src *Source) PagedTo() int64 {
	return max(src.Ingest.Base, (&manifest.Page{Children: src.Page.Children}).Totals().To)
}

// Unfinished returns an open ingest as a Source, with every saved batch, as closing it would keep them.
func Unfinished(v *version.Version) (*Source, error) {
	src, in := &Source{Record: v.Record, Page: v.All(), Groups: v.Groups}, *v.Ingest
	totals := src.Page.Totals()
	if totals.Pieces == 0 {
		return nil, errs.Invalid.Errorf("%s has no samples to bring back", v.Ref())
	}
	unbroken, end := v.Unbroken()
	in.Missing = max(0, totals.To-end)
	for _, b := range v.Tail[len(unbroken):] {
		in.Missing -= b.Pieces[0].Box.Len()
	}
	if in.Missing/in.BatchSamples > int64(version.MostHoles(len(v.Tail))) {
		return nil, errs.Invalid.Errorf("too many batches of %s are missing to be stored as gaps: free its name, undrop it, and run the same ingest again", v.Ref())
	}
	src.Samples, src.Ingest = totals.To, &in
	return src, nil
}

// PagesOf returns a version in the catalog as a Source. It counts no rows for any batches that the version lacks.
func PagesOf(v *version.Version) *Source {
	src := &Source{Record: v.Record, Page: v.All(), Groups: v.Groups}
	src.Rows = src.Page.Totals().Rows
	return src
}

// CodeAt returns the erasure code of a source's rows at some sample. Any sealed rows come first, and all have one code.
func (lf *LostAndFound) CodeAt(ctx context.Context, src *Source, sample int64) (placement.Code, error) {
	for p, err := range src.Page.During(lf.OpenAnywhere(ctx, src.Groups), sample, math.MaxInt64) {
		return placement.FirstGroup(p).Code(), err
	}
	return placement.Code{}, nil
}

// FormsOf yields the manifests in lost+found that list a version's rows, as after a seal or a move that the catalog has forgotten.
// For an open ingest, they are those of the version that it closed as.
func (lf *LostAndFound) FormsOf(ctx context.Context, r *version.Record) iter.Seq2[*Source, error] {
	return func(yield func(*Source, error) bool) {
		files, _, err := lf.lostEverywhere(ctx, nil)
		if err != nil {
			yield(nil, err)
			return
		}
		wanted := func(rows rowsOf) bool { return rows.name == r.Name && (r.Open || rows.checksum == r.Checksum) }
		for name, file := range files {
			if known, ok := lf.lostTops.Get(name); ok && !wanted(known) || version.IsNote(name) {
				continue
			}
			src, err := lf.readFound(ctx, file)
			if err != nil {
				continue
			}
			rows := rowsOf{src.Name, src.Checksum}
			if src.IsJoin() { // an amendment has the name and checksum of its recording, and lists nothing
				rows = rowsOf{}
			}
			another := r.Open && (src.Ref() != r.Ref() || !src.Created.Equal(r.Created))
			if lf.lostTops.Add(name, rows); wanted(rows) && !another && !yield(src, nil) {
				return
			}
		}
	}
}

// NotedFormsOf yields the full notes in lost+found of an open ingest, with their pages alone. One that a forgotten rebase wrote
// lists the rows that the ingest continues, where no version does.
func (lf *LostAndFound) NotedFormsOf(ctx context.Context, r *version.Record) iter.Seq2[*Source, error] {
	return func(yield func(*Source, error) bool) {
		files, _, err := lf.lostEverywhere(ctx, &r.Ingest.Writer)
		if err != nil {
			yield(nil, err)
			return
		}
		for name, file := range files {
			if !version.IsNote(name) {
				continue
			}
			src, err := lf.readFound(ctx, file)
			if err != nil || src.Ref() != r.Ref() || !src.Created.Equal(r.Created) {
				continue
			}
			src.Page = &manifest.Page{Children: src.Page.Children}
			if !yield(src, nil) {
				return
			}
		}
	}
}

// PiecesOf yields a source's pieces, each with the copies of it that can be read.
func (lf *LostAndFound) PiecesOf(ctx context.Context, src *Source) iter.Seq2[replica.Piece, error] {
	return func(yield func(replica.Piece, error) bool) {
		for pieces, err := range manifest.Chunks(src.Page.All(lf.OpenAnywhere(ctx, src.Groups)), version.Chunk) {
			if err == nil {
				err = lf.Locate(ctx, src.Groups, pieces)
			}
			if err != nil {
				yield(replica.Piece{}, err)
				return
			}
			for _, p := range pieces {
				if !yield(p, nil) {
					return
				}
			}
		}
	}
}

// MissingRows counts a source's rows of which no copy can be found, including those under a missing page.
func (lf *LostAndFound) MissingRows(ctx context.Context, src *Source) int64 {
	missing := src.Rows
	for p, err := range lf.PiecesOf(ctx, src) {
		if err != nil {
			break
		} else if len(p.Copies) > 0 {
			missing -= int64(p.Box.Streams)
		}
	}
	return missing
}
