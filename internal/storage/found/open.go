package found

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"strconv"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// fullestOf returns the tries at an ingest that never closed, given its full notes, which are those that have its record. It goes by the note whose pages
// reach furthest, since the notes of the batches in those pages may be gone. If those pages lack rows, it goes by an earlier note.
func (lf *LostAndFound) fullestOf(ctx context.Context, notes map[segment.Name]*Source) (best []*Source, unsearched []int, _ error) {
	for _, note := range furthestFirst(notes) {
		tries, silent, err := lf.gatherBatches(ctx, note, notes[note], false)
		switch unsearched = upkeep.Union(unsearched, silent); {
		case errors.Is(err, errs.NotFound), err == nil && best != nil && tries[0].allLeftOut():
		case err != nil || lf.MissingRows(ctx, tries[0]) == 0:
			return tries, unsearched, err
		case best == nil:
			best = tries
		}
	}
	return best, unsearched, nil
}

// furthestFirst orders some full notes by how far their pages reach. It keeps one of those that begin with the same page and end at the same sample.
func furthestFirst(notes map[segment.Name]*Source) []segment.Name {
	names := slices.SortedFunc(maps.Keys(notes), func(a, b segment.Name) int {
		return cmp.Or(cmp.Compare(notes[b].PagedTo(), notes[a].PagedTo()), notes[a].firstPage().Compare(notes[b].firstPage()), cmp.Compare(b.Serial, a.Serial))
	})
	return slices.CompactFunc(names, func(a, b segment.Name) bool {
		return notes[a].PagedTo() == notes[b].PagedTo() && notes[a].firstPage() == notes[b].firstPage()
	})
}

// gatherBatches returns the tries at an ingest which never closed, given one of its full notes. There is one, unless some batch was sent again with other samples.
// Each has every batch that lies whole in lost+found. Unless summed is set, their sums may be missing. It also returns the nodes that may have more.
func (lf *LostAndFound) gatherBatches(ctx context.Context, note segment.Name, opening *Source, summed bool) (tries []*Source, unsearched []int, _ error) {
	files, unsearched, err := lf.lostEverywhere(ctx, &opening.Ingest.Writer)
	if err != nil {
		return nil, nil, err
	}
	batches, err := lf.batchesAfter(ctx, opening, files, summed)
	if err != nil {
		return nil, unsearched, err
	}
	count := 1
	for _, rivals := range batches {
		count = max(count, len(rivals))
	}
	for try := range count {
		var tail []version.Batch
		for _, index := range slices.Sorted(maps.Keys(batches)) {
			if rivals := batches[index]; len(rivals) > 0 {
				tail = append(tail, version.Batch{Index: index, Pieces: rivals[min(try, len(rivals)-1)]})
			}
		}
		src, err := joinBatches(opening, tail)
		if err != nil {
			return nil, unsearched, err
		}
		if src.listedAs = note.String(); count > 1 {
			src.listedAs += tryMark + strconv.Itoa(try+1)
		}
		tries = append(tries, src)
	}
	return tries, unsearched, nil
}

// batchesAfter returns, by index, the batches among some files that lie beyond a full note's pages, as distinctTries leaves them.
func (lf *LostAndFound) batchesAfter(ctx context.Context, opening *Source, files map[segment.Name]replica.Piece, summed bool) (map[int64][][]replica.Piece, error) {
	in, paged := opening.Ingest, opening.PagedTo()
	tries := map[int64][][]replica.Piece{} // by index; a batch that was sent again may have been written again
	for name, file := range files {
		pieces, err := lf.batchesIn(ctx, &opening.Record, name, file)
		if err != nil {
			return nil, err
		}
		batches := map[int64][]replica.Piece{}
		for _, p := range pieces {
			if index := (p.Box.From - in.Base) / in.BatchSamples; p.Box.From >= paged {
				batches[index] = append(batches[index], p)
			}
		}
		for index, batch := range batches {
			if !slices.ContainsFunc(tries[index], func(try []replica.Piece) bool { return slices.EqualFunc(try, batch, sameFiles) }) {
				tries[index] = append(tries[index], batch)
			}
		}
	}
	for index, all := range tries {
		var err error
		if tries[index], err = lf.distinctTries(ctx, opening, all, summed); err != nil {
			return nil, err
		}
	}
	return tries, nil
}

// joinBatches returns a Source with the pages of a full note, followed by some batches.
func joinBatches(opening *Source, tail []version.Batch) (*Source, error) {
	in := opening.Ingest
	folded := (opening.PagedTo() - in.Base + in.BatchSamples - 1) / in.BatchSamples
	v := &version.Version{Record: opening.Record, Groups: opening.Groups, Held: &version.Holding{Tree: opening.Page.Children}, Tail: tail}
	// As for a close, far more gaps than batches mean that the last have wrong numbers.
	var leftOut []replica.Piece
	for n := len(v.Tail); n > 0 && v.Tail[n-1].Index+1-folded-int64(n) > int64(version.MostHoles(n)); n-- {
		v.Tail, leftOut = v.Tail[:n-1], append(leftOut, v.Tail[n-1].Pieces...)
	}
	var src *Source
	var err error
	switch {
	case folded > 0 || len(v.Tail) > 0:
		src, err = Unfinished(v)
	case len(leftOut) > 0:
		src = &Source{Record: v.Record, Page: v.All(), Groups: v.Groups}
		src.Samples = in.Base
	default:
		err = errs.NotFound.Errorf("lost+found has no batch of %s", v.Ref())
	}
	if err == nil {
		version.Count(&src.Signal, src.Page.Totals())
		src.leftOut = leftOut
		src.Checksum = "" // it has none until it is closed
	}
	return src, err
}

// hasBatches reports whether some pieces have the very samples of every batch of an open ingest. Counting rows would not show that:
// a close fills each missing batch with a gap, and a resumed ingest may have saved other batches, or other bytes in one.
func (lf *LostAndFound) hasBatches(ctx context.Context, pieces iter.Seq2[replica.Piece, error], open *Source) bool {
	found, listed := newBatchTotals(open), newBatchTotals(open)
	unsummed := map[segment.Name]replica.Piece{} // a plain batch has no note to give its sum
	all := manifest.Page{Children: open.Page.Children, Pieces: slices.Concat(open.Page.Pieces, open.leftOut)}
	for p, err := range all.All(lf.OpenAnywhere(ctx, open.Groups)) {
		if err != nil {
			return false
		} else if found.add(p); p.Sum == 0 {
			unsummed[p.Copies[0].File.First()] = p
		}
	}
	for p, err := range pieces {
		if err != nil {
			return false
		}
		listed.add(p)
		if name := p.Copies[0].File.First(); unsummed[name].Box == p.Box { // it is the same file, and so need not be read
			found.sums[found.batchAt(p.Box.From)] += p.Sum
			delete(unsummed, name)
		}
	}
	for index, samples := range found.samples {
		if samples > listed.samples[index] {
			return false
		}
	}
	for _, p := range unsummed {
		sum, err := lf.sumUp(ctx, open, []replica.Piece{p})
		if err != nil {
			return false
		}
		found.sums[found.batchAt(p.Box.From)] += sum
	}
	for index, samples := range found.samples {
		if samples > 0 && found.sums[index] != listed.sums[index] {
			return false
		}
	}
	return true
}

// batchTotals adds up pieces by the batch of an ingest that they lie in.
type batchTotals struct {
	base, step int64
	samples    map[int64]int64 // but for gaps
	sums       map[int64]uint64
}

func newBatchTotals(open *Source) batchTotals {
	return batchTotals{open.Ingest.Base, open.Ingest.BatchSamples, map[int64]int64{}, map[int64]uint64{}}
}

func (t batchTotals) batchAt(sample int64) int64 { return (sample - t.base) / t.step }

func (t batchTotals) add(p replica.Piece) {
	if p.Box.From >= t.base {
		t.sums[t.batchAt(p.Box.From)] += p.Sum
	}
	for index, part := range t.parts(p.Box) {
		t.samples[index] += int64(part.Streams) * part.Len()
	}
	gaps := map[int64][]signal.Gap{}
	for _, g := range signal.ClipGaps(nil, p.Gaps, p.Box) {
		for index, part := range t.parts(g.Box()) {
			if g.From, g.To = part.From, part.To; !g.Inherited {
				gaps[index] = append(gaps[index], g)
			}
		}
	}
	for index, some := range gaps {
		t.samples[index] -= signal.Covered(some)
	}
}

// parts yields those of a box that lie in each batch, by its index.
func (t batchTotals) parts(box signal.Box) iter.Seq2[int64, signal.Box] {
	return func(yield func(int64, signal.Box) bool) {
		for from := max(box.From, t.base); from < box.To; {
			index := t.batchAt(from)
			to := min(box.To, t.base+(index+1)*t.step)
			if !yield(index, signal.Box{Stream: box.Stream, Streams: box.Streams, From: from, To: to}) {
				return
			}
			from = to
		}
	}
}

func sameFiles(a, b replica.Piece) bool { return slices.Equal(a.Copies, b.Copies) }

// batchesIn returns the pieces of the batches that a file is or describes, if any.
func (lf *LostAndFound) batchesIn(ctx context.Context, r *version.Record, name segment.Name, file replica.Piece) ([]replica.Piece, error) {
	if p, ok := r.PlainBatch(name, file.Size); ok {
		p.Copies = []replica.Copy{file.Copies[0], file.Copies[len(file.Copies)-1]}
		return []replica.Piece{p}, nil
	}
	if !version.IsNote(name) || file.Size == 0 {
		return nil, nil
	}
	data, err := lf.readWhole(ctx, file)
	if errors.Is(err, replica.ErrEveryCopyBad) { // a crash tore it, before its batch was acknowledged
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	note, err := manifest.Decode(data)
	if err != nil {
		return nil, err
	}
	return note.Pieces, nil
}

// sumUp fills in any checksums that a batch's pieces lack, and returns their total. The error is replica.ErrEveryCopyBad if a piece is gone.
func (lf *LostAndFound) sumUp(ctx context.Context, src *Source, pieces []replica.Piece) (total uint64, _ error) {
	located := slices.Clone(pieces)
	if err := lf.Locate(ctx, src.Groups, located); err != nil {
		return 0, err
	}
	for i, p := range located {
		if p.Sum == 0 || len(p.Copies) == 0 {
			err := lf.files.WithCopyBuffer(ctx, p.Size, func(data []byte) error {
				err := lf.files.FetchRows(ctx, segment.Job, p, p, data)
				pieces[i].Sum = cmp.Or(p.Sum, p.SumOf(data))
				return err
			})
			if err != nil {
				return 0, err
			}
		}
		total += pieces[i].Sum
	}
	return total, nil
}
