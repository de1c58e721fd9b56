package version

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
	"github.com/kestrel-ridge/chirpdb/internal/storage/holding"
)

// NotFound is the error for a version that does not exist.
func NotFound(ref signal.Ref) error {
	return errs.NotFound.Errorf("there is no signal %s: `chirpdb list` shows those that exist", ref)
}

// ErrUnconverted is in the chain of the error for a version that an upgrade has yet to give a holding.
var ErrUnconverted = errors.New("it was stored by an earlier release, and can't be converted yet: `chirpdb cluster status` says why")

// LoadRecord reads only the record of a numbered version, dropped or not, and even if it is unconverted.
func (s *Store) LoadRecord(ctx context.Context, ref signal.Ref) (*Version, error) {
	return s.record(ctx, ref)
}

func recordKeys(ref signal.Ref) []string {
	return []string{RefKey(RecordPrefix, ref), EpochKey, access.LastChangeKey, catalog.ClosedKey}
}

func (s *Store) record(ctx context.Context, ref signal.Ref) (*Version, error) {
	entries, err := s.getMany(ctx, recordKeys(ref)...)
	if err != nil {
		return nil, err
	}
	return s.recordIn(ctx, ref, entries)
}

// recordIn is record, given the entries of its recordKeys.
func (s *Store) recordIn(ctx context.Context, ref signal.Ref, entries []catalog.Entry) (*Version, error) {
	if entries[0].Rev == 0 {
		return nil, NotFound(ref)
	}
	r, err := decode(entries[0])
	if err == nil {
		err = s.complete(ctx, r, map[HoldingID]*common{})
	}
	if err != nil {
		return nil, err
	}
	changes, err := s.changesAt(ctx, entries[2], entries[3])
	if err == nil {
		err = r.refresh(ctx, changes)
	}
	if err != nil {
		return nil, err
	}
	groups, err := s.GroupsSince(ctx, entries[1].Rev)
	return &Version{Record: *r, Same: entries[0].Same(), Groups: groups}, err
}

// Load reads a numbered version, dropped or not. It reads none of its pages.
func (s *Store) Load(ctx context.Context, ref signal.Ref) (*Version, error) {
	return s.load(ctx, ref, s.loadOpen)
}

// Loader reads the records of up to a few dozen versions in one call. It returns Load for each of them, by its index.
func (s *Store) Loader(ctx context.Context, refs []signal.Ref) (func(i int) (*Version, error), error) {
	var keys []string
	for _, ref := range refs {
		keys = append(keys, RefKey(RecordPrefix, ref))
	}
	entries, err := s.getMany(ctx, append(keys, recordKeys(signal.Ref{})[1:]...)...) // all but the first are the same for every version
	return func(i int) (*Version, error) {
		v, err := s.recordIn(ctx, refs[i], slices.Concat(entries[i:i+1], entries[len(refs):]))
		if err != nil || v.Open || v.Format != Format {
			return s.Load(ctx, refs[i])
		}
		return v, nil
	}, err
}

// LoadWithoutTail is Load for a writer of batches, which need not know of the others.
func (s *Store) LoadWithoutTail(ctx context.Context, ref signal.Ref) (*Version, error) {
	return s.load(ctx, ref, func(ctx context.Context, v *Version) (err error) {
		if v.Held, err = s.Holding(ctx, v.Holding); err == nil && !v.Held.Open {
			return ErrRaced
		}
		return err
	})
}

func (s *Store) load(ctx context.Context, ref signal.Ref, ifOpen func(context.Context, *Version) error) (v *Version, err error) {
	err = UntilSettled(ctx, func() error {
		switch v, err = s.record(ctx, ref); {
		case err != nil:
			return err
		case v.Format != Format:
			return errs.Unavailable.Errorf("%s: %w", ref, ErrUnconverted)
		case v.Open:
			return ifOpen(ctx, v)
		}
		return nil
	})
	return v, err
}

// loadOpen reads an open ingest's holding and tail at one revision.
func (s *Store) loadOpen(ctx context.Context, v *Version) error {
	found, err := s.Catalog.ListMany(ctx, v.openKeys()...)
	if err != nil {
		return err
	}
	return v.takeOpen(found)
}

// openKeys returns the prefixes of an open ingest's holding and tail.
func (r *Record) openKeys() []string {
	return []string{r.Holding.Key(holding.Prefix), TailOf(r.Holding.Owner)}
}

// takeOpen decodes what was found under openKeys.
func (v *Version) takeOpen(found [][]catalog.Entry) (err error) {
	if len(found[0]) == 0 {
		return ErrRaced
	}
	if v.Held, err = holding.Decode(found[0][0]); err != nil || !v.Held.Open {
		return cmp.Or(err, ErrRaced)
	}
	v.Tail, err = decodeTail(found[1])
	return err
}

// Resolve loads the version that a user means by NAME or NAME@VERSION.
func (s *Store) Resolve(ctx context.Context, text string) (*Version, error) {
	asked, err := signal.ParseRef(text)
	if err != nil {
		return nil, err
	}
	return s.find(ctx, asked, s.Load)
}

// find reads a version that has not been dropped: the latest, if it has no number.
func (s *Store) find(ctx context.Context, asked signal.Ref, read func(context.Context, signal.Ref) (*Version, error)) (v *Version, err error) {
	err = UntilSettled(ctx, func() error {
		ref, ctx := asked, ctx
		if ref.Version == 0 {
			ctx = catalog.Expecting(ctx, s.keysOf(asked)...)
			h, err := s.Head(ctx, ref.Name)
			if ref.Version = h.Latest; err != nil || h.Latest == 0 {
				return cmp.Or(err, NotFound(asked))
			}
			s.noteLatest(ref.Name, ref.Version)
		}
		v, err = read(ctx, ref)
		switch {
		case !errors.Is(err, errs.NotFound) && (err != nil || !v.Dropped):
			return err
		case asked.Version == 0:
			return ErrRaced
		}
		return NotFound(asked)
	})
	return v, err
}

// Records yields the record of every version, or of every version of a name, dropped or not.
// It is of no one moment, and shows a large drop only as that is settled.
func (s *Store) Records(ctx context.Context, name string) iter.Seq2[*Record, error] {
	prefix := RecordPrefix
	if name != "" {
		prefix = versionsOf(name)
	}
	return func(yield func(*Record, error) bool) {
		for e, err := range s.Walk(ctx, prefix, maxPage, maxPage) {
			var r *Record
			if err == nil {
				r, err = decode(e)
			}
			if !yield(r, err) {
				return
			}
		}
	}
}

// previous returns the newest version before ref that has not been dropped, or nil.
func (s *Store) previous(ctx context.Context, ref signal.Ref) (*Record, error) {
	for e, err := range s.all(ctx, versionsOf(ref.Name), catalog.ListOptions{After: RefKey(RecordPrefix, ref), Descending: true}) {
		if err != nil {
			return nil, err
		}
		if r, err := decode(e); err != nil || !r.Dropped {
			return r, err
		}
	}
	return nil, nil
}
