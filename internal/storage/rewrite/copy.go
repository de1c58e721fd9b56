package rewrite

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/storage/found"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// wasCopiedAs reports whether a version was made as a copy of a source, and has all that the source has now.
// An open ingest has no checksum. It may have gained batches since, or be another try with the same counts.
func (rw *Rewriter) wasCopiedAs(ctx context.Context, src *found.Source, v *version.Version) (bool, error) {
	if v.CopyOf != src.Ref() || !v.Created.Equal(src.Created) {
		return false, nil
	} else if !src.Open {
		return v.Checksum == src.Checksum, nil
	} else if v.Samples != src.Samples || v.Ingest.Missing != src.Ingest.Missing {
		return false, nil
	}
	paged, sent := src.PagedTo(), map[int64]bool{}
	for _, p := range src.Page.Pieces {
		sent[p.Box.From] = true
	}
	var sum uint64
	for p, err := range v.All().All(rw.versions.Opener(ctx, segment.Job, v.Groups)) {
		if err != nil {
			return false, err
		} else if p.Box.From < paged || sent[p.Box.From] { // the others fill holes
			sum += p.Sum
		}
	}
	return sum == src.Page.Totals().Sum, nil
}

// earlierCopy answers a request for a copy under a name that is taken. Only a repeat succeeds: the version
// there must be that very copy, still the caller's, and readable.
func (rw *Rewriter) earlierCopy(ctx context.Context, caller api.Caller, src *found.Source, ref signal.Ref) (api.Signal, error) {
	made, err := rw.versions.Load(ctx, ref)
	if err != nil {
		return api.Signal{}, err
	}
	switch same, err := rw.wasCopiedAs(ctx, src, made); {
	case err != nil:
		return api.Signal{}, err
	case !same || !caller.Owns(made.Owner):
		return api.Signal{}, errs.Exists.Errorf("signal %s exists: choose another name", ref.Name)
	case !rw.env.IsInReach(ctx, made):
		return api.Signal{}, errs.Exists.Errorf("%s exists, and is a copy of %s, but some of its rows are out of reach: start any node that is down, or choose another name", ref, src.Ref())
	}
	return rw.versions.Describe(ctx, ref)
}

// CopyFromTrash copies to a new name the caller's newest version in the trash that text covers.
// The copy of an open ingest is closed, with gaps for its missing batches.
func (rw *Rewriter) CopyFromTrash(ctx context.Context, caller api.Caller, text, into string) (api.Dropped, error) {
	s := rw.versions
	asked, err := signal.ParseRef(text)
	if err := cmp.Or(err, signal.CheckName(into)); err != nil {
		return api.Dropped{}, err
	}
	var made api.Signal
	err = version.UntilSettled(ctx, func() error {
		ref, err := s.NewestInTrash(ctx, caller, asked)
		if err != nil {
			return err
		}
		unpin, err := s.Pin(ctx, ref)
		if err != nil {
			return err
		}
		defer unpin()
		v, err := s.Load(ctx, ref)
		if err != nil {
			return err
		} else if !v.InTrash || !caller.Owns(v.Owner) {
			return version.ErrRaced
		} else if err := v.UnchangedSince(catalog.Seen(ctx)); err != nil {
			return err
		}
		src := &found.Source{Record: v.Record, Page: v.All(), Groups: v.Groups}
		if v.Open {
			if src, err = found.Unfinished(v); err != nil {
				return err
			}
		} else if v.IsAmendment() {
			rows, unpin, err := s.PinAsAmended(ctx, v)
			if err != nil {
				return err
			}
			defer unpin()
			src = &found.Source{Record: rows.Record, Page: rows.All(), Groups: rows.Groups}
		}
		//guard:copy-source v.Same
		made, err = rw.tryCopy(ctx, caller, src, into, "the trash", []catalog.Cond{v.Same}, func(made api.Signal) any { return broughtBack(made) })
		return err
	})
	return broughtBack(made), err
}

func broughtBack(made api.Signal) api.Dropped {
	return api.Dropped{Name: made.Name, Versions: []int64{made.Version}}
}

// copyAs gives a source's rows new files, and commits them as the only version of a name.
func (rw *Rewriter) copyAs(ctx context.Context, caller api.Caller, src *found.Source, name, from string) (made api.Signal, err error) {
	err = version.UntilSettled(ctx, func() error {
		made, err = rw.tryCopy(ctx, caller, src, name, from, nil, nil)
		return err
	})
	return made, err
}

// tryCopy is one try of copyAs, which commits only if conds hold. reply, unless it is nil, gives the outcome that a repeat of the request is told.
func (rw *Rewriter) tryCopy(ctx context.Context, caller api.Caller, src *found.Source, name, from string, conds []catalog.Cond, reply func(api.Signal) any) (api.Signal, error) {
	s := rw.versions
	h, err := s.Head(ctx, name)
	if err != nil {
		return api.Signal{}, err
	}
	if h.Latest != 0 {
		return rw.earlierCopy(ctx, caller, src, signal.Ref{Name: name, Version: h.Latest})
	}
	if seen := catalog.Seen(ctx); seen != 0 && h.Same.Rev > seen {
		return api.Signal{}, errs.Conflict.Errorf("a signal %s has been dropped since this request was made, so nothing is done: make it again", name)
	}
	if h, err = h.Next(api.Caller{Name: src.Owner}); err != nil {
		return api.Signal{}, err
	}
	v := src.Record
	v.CopyOf = src.Ref()
	v.Expires, v.Open, v.Dropped, v.InTrash = time.Time{}, false, false, false
	v.Distribution = api.Distribution{Key: api.ByBlock, Mirrors: api.Scattered}
	unpublished := v
	publish := func(w *version.Mover) error {
		return w.PublishCopy(ctx, &v, h, conds, func() []catalog.Op {
			ops := []catalog.Op{event.OfSignal(ctx, "undrop", v.Ref(), fmt.Sprintf("a copy of %s from %s", src.Ref(), from))}
			if reply != nil {
				ops = append(ops, catalog.Outcome(ctx, reply(v.Signal))...)
			}
			return ops
		})
	}
	if err = rw.shareStripes(ctx, src, publish); errors.Is(err, errNoStripes) {
		v = unpublished
		err = s.AsMover(ctx, version.ToWrite(placement.Code{}), func(w *version.Mover) error {
			if err := rw.copyRows(ctx, w, src, &v); err != nil {
				return err
			}
			return publish(w)
		})
	}
	return v.Signal, err
}

// errNoStripes says that a copy's rows must be written afresh.
var errNoStripes = errors.New("they are not all in sound stripes")

// shareStripes publishes hard links to the stripes of a source in lost+found, once it has read them back.
// So a sealed recording comes back as safe as it was, even on full disks.
func (rw *Rewriter) shareStripes(ctx context.Context, src *found.Source, publish func(*version.Mover) error) (err error) {
	if !src.IsFound || src.Open {
		return errNoStripes
	}
	m := rw.newMover(segment.Job, new(atomic.Int64))
	if m.code, err = rw.lostFound.CodeAt(ctx, src, src.Samples-1); err != nil || m.code.IsCopies() || rw.versions.RoomForStripes().Cramps(m.code) {
		return cmp.Or(err, errNoStripes)
	}
	return rw.versions.AsMover(ctx, version.ToWrite(m.code), func(w *version.Mover) error {
		if err := m.link(ctx, w, src.Page.All(rw.lostFound.OpenAnywhere(ctx, src.Groups))); err != nil || w.Short {
			return cmp.Or(err, errNoStripes)
		}
		w.CheckWith(func(all *manifest.Page) error {
			//guard:copy-stripes-read m.showOwn(ctx, w, all, true) => error(nil)
			if err := m.showOwn(ctx, w, all, true); !errors.Is(err, version.ErrRaced) {
				return err
			}
			return errNoStripes
		}, func() error { return nil })
		return publish(w)
	})
}

// copyRows gives w the pieces of v, which is a copy of src.
func (rw *Rewriter) copyRows(ctx context.Context, w *version.Mover, src *found.Source, v *version.Record) error {
	var end int64 // of the pieces so far
	for pieces, err := range manifest.Chunks(rw.lostFound.PiecesOf(ctx, src), version.Chunk) {
		if err != nil {
			return err
		}
		var orders []replica.Recopy
		for _, p := range pieces {
			if src.Open && p.Box.From > end {
				if err := cmp.Or(w.AdoptAll(ctx, orders), rw.addHole(ctx, w, v, end, p.Box.From)); err != nil {
					return err
				}
				orders = nil
			}
			orders, end = append(orders, replica.Recopy{From: p, Part: p, Class: src.Class()}), max(end, p.Box.To)
		}
		if err := w.AdoptAll(ctx, orders); err != nil {
			return err
		}
	}
	return nil
}

// addHole lists a gap for the samples of an open ingest that never came.
func (rw *Rewriter) addHole(ctx context.Context, w *version.Mover, v *version.Record, from, to int64) error {
	for step := v.Ingest.BatchSamples; from < to; from += step {
		gap := v.GapPiece(from, min(to, from+step))
		for _, part := range placement.New(rw.files.Roster(), v.Signal, 0).Place(gap, int(from/step)) {
			written, err := rw.files.Write(ctx, segment.Job, replica.NewName(w.Owner), part.Piece, make([]byte, part.Size), part.Target)
			if err == nil {
				err = w.Add(written)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
