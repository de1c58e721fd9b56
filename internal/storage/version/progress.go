package version

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/holding"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// A job's checkpoints are kept by one nameless holding, which goes when the job ends. Its tree lists every saved file.
// But a file whose label names a holding that has gone is garbage, so the rows of each result are labelled from the start with
// the holding that the result will have. Until the job commits, that one is open and lists nothing.

func progressOf(owner uint64) HoldingID { return HoldingID{Owner: owner, Index: holding.ProgressIndex} }

// Progress is what a section of a job adds to its saved files.
type Progress struct {
	Job, Owner string
	Results    int
	Pieces     []replica.Piece
	// ResultOf gives the result that a piece has rows of, or -1 if the piece goes when the job ends.
	ResultOf func(piece int) int
	// Describe returns the contents of the checkpoint's own file, given the pieces as they are now listed.
	Describe func([]replica.Piece) ([]byte, error)
	// Commit makes a transaction with the job's own changes, given that file. It returns errs.Conflict if any condition fails.
	Commit func(file replica.Piece, conds []catalog.Cond, ops []catalog.Op) error
}

// SaveProgress commits a checkpoint. It returns errs.Conflict if the job's own conditions fail, or its owner has been released.
func (s *Store) SaveProgress(ctx context.Context, p Progress) error {
	owner := replica.OwnerID(p.Owner)
	return s.UntilCommitted(ctx, func() error {
		groups, err := s.Groups(ctx)
		if err != nil {
			return err
		}
		if p.Pieces, err = s.Files.Secure(ctx, segment.Job, owner, p.Pieces, true); err != nil {
			return err
		}
		if err = s.commitProgress(ctx, p, owner, groups); errors.Is(err, errs.Conflict) {
			if now, unread := s.Groups(ctx); unread != nil || now.Epoch != groups.Epoch {
				return cmp.Or(unread, ErrRaced)
			}
		}
		return err
	})
}

// commitProgress is one try of SaveProgress, with pieces that are known to be sound in the epoch of groups.
func (s *Store) commitProgress(ctx context.Context, p Progress, owner uint64, groups *placement.Groups) error {
	groups.Enter(p.Pieces)
	data, err := p.Describe(p.Pieces)
	if err != nil {
		return err
	}
	b := s.newBuilder(ctx, segment.Job, owner, groups, placement.FurtherHomes)
	file, err := b.Write(data, false)
	if err != nil {
		return err
	}
	listed := []replica.Piece{file}
	for i, piece := range p.Pieces {
		piece.Gaps, piece.Scan = nil, p.ResultOf(i)-holding.ProgressIndex
		listed = append(listed, piece)
	}

	held := &Holding{ID: progressOf(owner), Ref: ForJob.ref(p.Job, owner), Open: true}
	e, err := s.Catalog.Get(ctx, held.ID.Key(holding.Prefix))
	if err := cmp.Or(err, e.Decode(held)); err != nil {
		return err
	}
	if err := cmp.Or(b.Continue(held.Tree), b.Add(listed...)); err != nil {
		return err
	}
	if held.Tree, err = b.Flush(); err != nil {
		return err
	}
	var ops []catalog.Op
	if held.Same = e.Same(); e.Rev != 0 {
		ops = append(ops, held.Put())
	} else {
		created := []Holding{*held}
		for result := range p.Results {
			created = append(created, Holding{ID: HoldingID{Owner: owner, Index: result}, Ref: held.Ref, Open: true})
		}
		if ops, err = holding.Create(created...); err != nil {
			return err
		}
	}
	//guard:checkpoint-live catalog.Exists(LiveKey(owner))
	//guard:checkpoint-epoch InEpoch(groups)
	return p.Commit(file, []catalog.Cond{catalog.Exists(LiveKey(owner)), InEpoch(groups), e.Same()}, append(ops, putNameless(held)))
}

// holdResults returns the changes that store the holdings of a job's results, with their common parts, and give up its checkpoints.
// Commit them on progress.Same(). They overwrite the empty holdings that a first checkpoint made for the results.
func holdResults(results []Holding, shared *common, progress catalog.Entry) (ops []catalog.Op, _ error) {
	var graph holding.Graph
	edit := holding.Edit{Save: results}
	for _, held := range results {
		edit.Refer = append(edit.Refer, held.ID)
	}
	if shared != nil {
		id := results[0].Parent
		edit.Save, ops = append(edit.Save, Holding{ID: id}), append(ops, catalog.PutJSON(id.Key(commonPrefix), shared))
	}
	if progress.Rev != 0 {
		held, err := holding.Decode(progress)
		if err != nil {
			return nil, err
		}
		held.Tree, held.Open = nil, false
		graph, edit.Save, edit.Release = holding.Graph{held}, append(edit.Save, *held), []HoldingID{held.ID}
		ops = append(ops, catalog.Delete(RefKey(namelessPrefix, held.Ref)))
	}
	_, saved, err := holding.Apply(graph, edit)
	return append(ops, saved...), err
}

// ReadSaved reads from a file of a job's progress, as a checkpoint lists it. If that is lost for good, the error is errs.Corrupt.
func (s *Store) ReadSaved(ctx context.Context, file replica.Piece, offset int64, dst []byte) error {
	span := segment.Span{From: offset, To: offset + int64(len(dst))}
	groups, err := s.GroupsSince(ctx, 0)
	if err == nil {
		err = s.Files.FetchSpan(ctx, segment.Job, groups.Locate(file), span, dst)
	}
	if !errors.Is(err, replica.ErrNoCopy) {
		return err
	}
	located, found, unknown := s.SurveyHomes(ctx, groups, []replica.Piece{file}, replica.ByReread)
	switch {
	case unknown == nil && replica.LostForGood(found[0]):
		return errs.Corrupt.Errorf("both copies of the job's saved progress are lost: %w", err)
	case unknown == nil && replica.ReadableCopies(found[0]) > 0:
		return s.Files.FetchSpan(ctx, segment.Job, located[0], span, dst)
	}
	return err
}

// ProgressOutOfReach reports whether some file of a job's progress has no copy that can be read.
func (s *Store) ProgressOutOfReach(ctx context.Context, job, owner string) bool {
	v, err := s.LoadKept(ctx, ForJob.ref(job, replica.OwnerID(owner)))
	if err != nil {
		return errors.Is(err, errs.NotFound) // no holding keeps it
	}
	unreadable := func(copies []replica.Condition) bool { return replica.ReadableCopies(copies) == 0 }
	for files, err := range manifest.Chunks(v.Files(s.Opener(ctx, segment.Background, v.Groups)), Chunk) {
		_, found, _ := s.SurveyCopies(ctx, v.Groups, files, replica.ByName) // a survey that fails shows nothing
		if errors.Is(err, replica.ErrNoCopy) || slices.ContainsFunc(found, unreadable) {
			return true
		}
	}
	return false
}
