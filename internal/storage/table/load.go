package table

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

func (s *Store) head(ctx context.Context, name string) (h head, same catalog.Cond, err error) {
	e, err := s.catalog.Get(ctx, headPrefix+name)
	if err == nil {
		err = e.Decode(&h)
	}
	return h, e.Same(), err
}

func notFound(ref signal.Ref) error {
	return errs.NotFound.Errorf("there is no signal %s: `chirpdb list` shows those that exist", ref)
}

// record reads a numbered version, dropped or not, with its batches but
// without its manifest.
func (s *Store) record(ctx context.Context, ref signal.Ref) (*layout, error) {
	key := refKey(versionPrefix, ref)
	entries, rev, err := s.catalog.List(ctx, key, catalog.ListOptions{})
	if err != nil {
		return nil, err
	}
	if len(entries) == 0 || entries[0].Key != key {
		return nil, notFound(ref)
	}
	v, err := decodeVersion(entries[0])
	if err != nil {
		return nil, err
	}
	l := &layout{version: *v, same: entries[0].Same()}
	if !v.Open {
		return l, nil
	}
	for e, err := range s.catalog.All(ctx, batchesOf(ref), catalog.ListOptions{Rev: rev}) {
		b := batch{index: int64(numberIn(e.Key)), size: len(e.Value)}
		if err := cmp.Or(err, e.Decode(&b.pieces)); err != nil {
			return nil, err
		}
		l.batches = append(l.batches, b)
	}
	return l, nil
}

// load reads a numbered version whole, dropped or not.
func (s *Store) load(ctx context.Context, class segment.Class, ref signal.Ref) (*layout, error) {
	var failed catalog.Cond
	var failure error
	for {
		l, err := s.record(ctx, ref)
		if err != nil || l.Manifest.Size == 0 {
			return l, err
		}
		if l.same == failed { // so the manifest was not merely replaced under us
			return nil, fmt.Errorf("the list of the rows of %s is unavailable: %w", ref, failure)
		}
		m, err := s.readManifest(ctx, class, l.Manifest)
		if err == nil {
			l.listed = m.Pieces
			return l, nil
		}
		failed, failure = l.same, err
	}
}

// resolve loads the version that a user means by NAME or NAME@VERSION.
func (s *Store) resolve(ctx context.Context, text string) (*layout, error) {
	asked, err := signal.ParseRef(text)
	if err != nil {
		return nil, err
	}
	return s.find(ctx, asked, func(ref signal.Ref) (*layout, error) { return s.load(ctx, segment.Interactive, ref) })
}

// find reads a version that has not been dropped: the latest, if it has no number.
func (s *Store) find(ctx context.Context, asked signal.Ref, read func(signal.Ref) (*layout, error)) (l *layout, err error) {
	err = untilSettled(ctx, func() error {
		ref := asked
		if ref.Version == 0 {
			h, _, err := s.head(ctx, ref.Name)
			if ref.Version = h.Latest; err != nil || h.Latest == 0 {
				return cmp.Or(err, notFound(asked))
			}
		}
		l, err = read(ref)
		switch {
		case !errors.Is(err, errs.NotFound) && (err != nil || !l.Dropped):
			return err
		case asked.Version == 0:
			return errRaced
		}
		return notFound(asked)
	})
	return l, err
}

// walk yields the keys under a prefix, in a first page of one size and then in
// pages of another. Unlike catalog.All it reads each at the latest revision,
// since a walk may outlast the catalog's history.
func (s *Store) walk(ctx context.Context, prefix string, first, later int) iter.Seq2[catalog.Entry, error] {
	return func(yield func(catalog.Entry, error) bool) {
		for page := (catalog.ListOptions{Limit: first}); ; page.Limit = later {
			entries, _, err := s.catalog.List(ctx, prefix, page)
			if err != nil {
				yield(catalog.Entry{}, err)
				return
			}
			for _, e := range entries {
				if page.After = e.Key; !yield(e, nil) {
					return
				}
			}
			if len(entries) < page.Limit {
				return
			}
		}
	}
}

// versions yields every version, dropped or not.
func (s *Store) versions(ctx context.Context) iter.Seq2[*version, error] {
	return func(yield func(*version, error) bool) {
		for e, err := range s.walk(ctx, versionPrefix, 4*maxPage, 4*maxPage) {
			var v *version
			if err == nil {
				v, err = decodeVersion(e)
			}
			if !yield(v, err) {
				return
			}
		}
	}
}

// previous returns the newest version before ref that has not been dropped, or 0.
func (s *Store) previous(ctx context.Context, ref signal.Ref) (int64, error) {
	for e, err := range s.catalog.All(ctx, versionsOf(ref.Name), catalog.ListOptions{After: refKey(versionPrefix, ref), Descending: true}) {
		if err != nil {
			return 0, err
		}
		if v, err := decodeVersion(e); err != nil {
			return 0, err
		} else if !v.Dropped {
			return v.Version, nil
		}
	}
	return 0, nil
}
