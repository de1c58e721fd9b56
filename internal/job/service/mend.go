package service

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/maintain"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// A job's checkpoints, and the rows and tiles that they list, are in no group until it commits, so no repair looks
// after them. Its driver keeps their two copies. Checkpoints never change, so it lists the new copies in a file of its
// own, which the job's key under savedPrefix names. That lets it mend beside the running section, and share nothing with it.

// mends says where the copies of a job's saved files are now.
type mends struct {
	same   catalog.Cond
	file   *replica.Piece                  // nil if nothing has been mended
	copies map[replica.Copy][]replica.Copy // by the first copy that a checkpoint lists
}

// mend is an entry of that file.
type mend struct {
	Listed replica.Copy   `json:"listed"`
	Copies []replica.Copy `json:"copies"`
}

// mendsOf reads those of a job. It has none before its first checkpoint.
func (s *Service) mendsOf(ctx context.Context, r *record) (*mends, error) {
	m := &mends{copies: map[replica.Copy][]replica.Copy{}}
	if r.Checkpoint == nil {
		return m, nil
	}
	entry, err := s.Catalog.Get(ctx, savedPrefix+r.ID)
	if err := cmp.Or(err, entry.Decode(&m.file)); err != nil {
		return nil, err
	}
	var all []mend
	if m.same = entry.Same(); m.file != nil {
		err = s.readSaved(ctx, *m.file, &all)
	}
	for _, one := range all {
		m.copies[one.Listed] = one.Copies
	}
	return m, err
}

// locate returns a piece that a checkpoint lists, with its present copies.
func (m *mends) locate(p replica.Piece) replica.Piece {
	if copies, ok := m.copies[p.Copies[0]]; ok {
		p.Copies = copies
	}
	return p
}

func (m *mends) locateAll(listed []replica.Piece) []replica.Piece {
	pieces := make([]replica.Piece, len(listed))
	for i, p := range listed {
		pieces[i] = m.locate(p)
	}
	return pieces
}

// writeSaved stores a value as a file of a job's.
func (s *Service) writeSaved(ctx context.Context, r *record, value any) (replica.Piece, error) {
	data, err := json.Marshal(value)
	if err != nil {
		return replica.Piece{}, err
	}
	return s.Store.Files.Write(ctx, segment.Job, replica.NewName(replica.OwnerID(r.writer())), replica.Blob(int64(len(data))), data, replica.Target{})
}

func (s *Service) readSaved(ctx context.Context, file replica.Piece, value any) error {
	data := make([]byte, file.Size)
	if err := worker.ReadSaved(ctx, s.Store.Files, file, 0, data); err != nil {
		return err
	}
	if json.Unmarshal(data, value) != nil {
		return errOtherRelease
	}
	return nil
}

// savedFiles yields, in parts, every file of a job's progress, with its present copies.
func (s *Service) savedFiles(ctx context.Context, r *record) iter.Seq2[[]replica.Piece, error] {
	return func(yield func([]replica.Piece, error) bool) {
		m, err := s.mendsOf(ctx, r)
		if err != nil {
			yield(nil, err)
			return
		}
		if m.file != nil && !yield([]replica.Piece{*m.file}, nil) {
			return
		}
		for c, err := range s.checkpoints(ctx, r, m) {
			if !yield(m.locateAll(c.files()), err) {
				return
			}
		}
	}
}

// savedWork is the maintain.Unfinished of jobs.
func (s *Service) savedWork(ctx context.Context) iter.Seq2[maintain.Work, error] {
	return func(yield func(maintain.Work, error) bool) {
		keys, _, err := s.Catalog.List(ctx, savedPrefix, catalog.ListOptions{KeysOnly: true})
		for i := 0; i < len(keys) && err == nil; i++ {
			var r *record
			if r, err = s.active(ctx, strings.TrimPrefix(keys[i].Key, savedPrefix)); errors.Is(err, errs.NotFound) {
				err = nil
			} else if err == nil && !s.yieldSaved(ctx, r, yield) {
				return
			}
		}
		if err != nil {
			yield(maintain.Work{}, err)
		}
	}
}

func (s *Service) yieldSaved(ctx context.Context, r *record, yield func(maintain.Work, error) bool) bool {
	for pieces, err := range s.savedFiles(ctx, r) {
		if errors.Is(err, errs.Corrupt) {
			break // the job will start afresh, and needs none of it
		}
		if !yield(maintain.Work{Name: "job " + r.ID, Pieces: pieces}, err) {
			return false
		}
	}
	return true
}

// progressOutOfReach reports whether some file of a job's progress has no copy that can be read.
func (s *Service) progressOutOfReach(ctx context.Context, r *record) bool {
	for pieces, err := range s.savedFiles(ctx, r) {
		found, _ := s.Store.Files.Survey(ctx, pieces, replica.ByName, replica.EveryNode) // it fails only if ctx has ended
		if errors.Is(err, replica.ErrNoCopy) || slices.ContainsFunc(found, func(copies []replica.Condition) bool { return replica.ReadableCopies(copies) == 0 }) {
			return true
		}
	}
	return false
}

// tendSaved mends the job's saved files until ctx ends. It looks at each new checkpoint, and at all of them whenever some node's
// or disk's state has changed. Nothing tells it of rot that a read has found, so it also looks at all now and then.
func (d *driver) tendSaved(ctx context.Context) {
	const leastRest, restFactor = 5 * fenceEvery, 50 // so that looking takes little of a long job's time
	var reviewAt time.Time
	var lastTook time.Duration
	var lookedIn string
	var upTo replica.Copy
	for sleep.For(ctx, fenceEvery) {
		r := d.confirmedAs.Load()
		if r == nil || r.Checkpoint == nil {
			continue
		}
		state, err := d.holdersState(ctx)
		began := monotonic.Now()
		all := state != lookedIn || began.After(reviewAt)
		if all {
			upTo = replica.Copy{}
		}
		if err == nil && upTo != r.Checkpoint.Copies[0] {
			err = d.mendSaved(ctx, r, upTo)
		}
		if all {
			took := time.Since(began) // one look that had to mend, or was held up, says little of the next
			reviewAt, lastTook = began.Add(max(leastRest, restFactor*min(took, lastTook))), took
		}
		if err == nil {
			lookedIn, upTo = state, r.Checkpoint.Copies[0]
		} else if ctx.Err() == nil {
			slog.Warn("a job's saved progress lacks copies", "job", d.id, "cause", err)
		}
	}
}

// holdersState describes all that can put a copy in doubt. A disk that comes back empty or old begins an epoch.
func (s *Service) holdersState(ctx context.Context) (string, error) {
	groups, err := s.Store.Groups(ctx)
	if err != nil {
		return "", err
	}
	files := s.Store.Files
	roster := files.Roster()
	state := fmt.Sprint(groups.Epoch, roster.Failed)
	for _, n := range roster.Nodes {
		if n.State != member.Active || !s.reachable(n.ID) {
			state += fmt.Sprintln(n.ID, n.State, files.Lost(roster, n.ID))
		}
	}
	return state, nil
}

// needsCopy reports whether a file can and should be given a new copy. As with stored rows, a node that is only away is waited for.
func needsCopy(found []replica.Condition) bool {
	return replica.ReadableCopies(found) > 0 && slices.ContainsFunc(found, func(c replica.Condition) bool { return c != replica.Sound && c != replica.Away })
}

// mendSaved gives new copies to the files that need them, in the checkpoints after the one whose first copy is given.
func (s *Service) mendSaved(ctx context.Context, r *record, after replica.Copy) error {
	m, err := s.mendsOf(ctx, r)
	if err != nil {
		return err
	}
	var changed bool
	var failure error
	if m.file != nil {
		found, _ := s.Store.Files.Survey(ctx, []replica.Piece{*m.file}, replica.ByName, replica.EveryNode) // it fails only if ctx has ended
		changed = needsCopy(found[0])
	}
	for c, err := range s.checkpoints(ctx, r, m) {
		if err == nil && c.file.Copies[0] == after {
			break
		} else if err == nil {
			var some bool
			some, err = s.mendFiles(ctx, r, m, c.files())
			changed = changed || some
		}
		failure = cmp.Or(failure, err)
	}
	if changed {
		return cmp.Or(s.saveMends(ctx, r, m), failure)
	}
	return failure
}

// mendFiles gives new copies to those of some listed files that need them, and reports whether it entered any in m.
func (s *Service) mendFiles(ctx context.Context, r *record, m *mends, listed []replica.Piece) (bool, error) {
	found, err := s.Store.Files.Survey(ctx, m.locateAll(listed), replica.ByName, replica.EveryNode)
	var short []replica.Piece
	for i, p := range listed {
		if needsCopy(found[i]) {
			short = append(short, p)
		}
	}
	if err != nil || len(short) == 0 {
		return false, err
	}
	secured, err := s.Store.Files.Secure(ctx, segment.Job, replica.OwnerID(r.writer()), m.locateAll(short), true)
	for i, p := range secured {
		m.copies[short[i].Copies[0]] = p.Copies
	}
	return err == nil, err
}

// saveMends does nothing for a run whose files have been given up. A fresh start after its check does no harm:
// the new run's first checkpoint rewrites the key, and so either undoes this commit or fails its condition.
func (s *Service) saveMends(ctx context.Context, r *record, m *mends) error {
	if now, err := s.active(ctx, r.ID); err != nil || now.writer() != r.writer() {
		return err
	}
	var all []mend
	for listed, copies := range m.copies {
		all = append(all, mend{listed, copies})
	}
	file, err := s.writeSaved(ctx, r, all)
	if err != nil {
		return err
	}
	conds := []catalog.Cond{m.same}
	if m.same.Rev == 0 { // an earlier release saved the first checkpoint, or the job has ended
		conds = append(conds, r.unchanged())
	}
	_, err = s.Catalog.Commit(ctx, conds, catalog.PutJSON(m.same.Key, file))
	return err
}
