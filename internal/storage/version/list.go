package version

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
)

const (
	// maxPage is the most signals in a page of a list.
	maxPage = 1000
	// A page also ends once its records have pageBytes. Beyond smallPage it waits for a turn.
	pageBytes, smallPage = 4 << 20, 512 << 10
	// firstRecords is how many a list reads before it knows how large they are.
	firstRecords = 64
	// openAtOnce is how many open ingests a list reads in one call. Each may have hundreds of batches.
	openAtOnce = 100
)

// List returns a page of signals. Its cost depends on the page, not on how many
// signals there are.
func (s *Store) List(ctx context.Context, r api.ListRequest) (api.SignalList, error) {
	list := api.SignalList{Signals: []api.Signal{}}
	if r.Limit <= 0 || r.Limit > maxPage {
		r.Limit = maxPage
	}
	r.Versions = r.Versions || r.Trash
	index := RecordPrefix
	if r.Trash {
		index = trashedPrefix
	}
	prefix, page := index+r.Prefix, catalog.ListOptions{Limit: min(r.Limit+1, firstRecords), Beside: []string{decidedKey, access.LastChangeKey, catalog.ClosedKey}}
	if r.Name != "" {
		prefix = index + r.Name + " "
	}
	if r.After != "" {
		after, err := signal.ParseRef(r.After)
		if err != nil {
			return list, err
		}
		if page.After = RefKey(index, after); !r.Versions {
			page.After = versionsOf(after.Name) + "~"
		}
	}
	known, open := map[HoldingID]*common{}, map[signal.Ref]*Record{}
	allowance, size := s.Large.Allow(smallPage), 0
	defer allowance.End()
	for more := true; more && len(list.Signals) <= r.Limit; {
		got, err := s.Catalog.Page(ctx, prefix, page)
		if err != nil {
			return list, err
		}
		if catalog.ReadsAt(ctx) == 0 { // the first page fixes the revision
			ctx = catalog.ReadingAt(ctx, got.Rev)
		}
		entries, decided := got.Entries, got.Beside[0]
		changes, err := s.changesAt(ctx, got.Beside[1], got.Beside[2])
		if err != nil {
			return list, err
		}
		if more = len(entries) == page.Limit; more {
			page.After = entries[len(entries)-1].Key
		}
		if r.Trash {
			entries, err = s.recordsOf(ctx, entries)
		} else if more && !r.Versions {
			page.After, err = s.beforeLatest(ctx, page.After)
		}
		if err == nil {
			err = s.overlayPage(ctx, entries, decided)
		}
		if err != nil {
			return list, err
		}
		largest := 1
		for i, e := range entries {
			if largest = max(largest, len(e.Value)); len(list.Signals) > r.Limit {
				break
			}
			if !r.Versions && i+1 < len(entries) && supersedes(entries[i+1], e) {
				continue
			}
			v, err := decode(e)
			if err == nil {
				err = s.complete(ctx, v, known)
			}
			if err == nil {
				err = v.refresh(ctx, changes)
			}
			if err == nil {
				err = allowance.Spend(ctx, len(e.Value)+v.sharedBytes())
			}
			if err != nil {
				return list, err
			}
			if v.Open {
				open[v.Ref()] = v
			}
			switch last := len(list.Signals) - 1; {
			case r.Trash && !v.InTrash, !r.Trash && v.Dropped:
			case !r.Versions && last >= 0 && list.Signals[last].Name == v.Name:
				list.Signals[last] = v.Signal
			default:
				if list.Signals, size = append(list.Signals, v.Signal), size+len(e.Value)+v.sharedBytes(); size > pageBytes {
					r.Limit = min(r.Limit, len(list.Signals))
				}
			}
		}
		page.Limit = min(max(4*page.Limit, r.Limit+1-len(list.Signals)), maxPage+1, pageBytes/largest+1)
	}
	if len(list.Signals) > r.Limit {
		list.Signals = list.Signals[:r.Limit]
		list.Next = list.Signals[r.Limit-1].Ref().String()
	}
	list.Revision = catalog.ReadsAt(ctx)
	return list, s.countOpen(ctx, list.Signals, open)
}

// Latest yields the latest version's number for each name with a prefix, in order and at one
// revision. It reads only the names' heads, which are far smaller than their records.
func (s *Store) Latest(ctx context.Context, prefix string) iter.Seq2[signal.Ref, error] {
	return func(yield func(signal.Ref, error) bool) {
		for e, err := range s.all(ctx, headPrefix+prefix, catalog.ListOptions{}) {
			var h Head
			if err = cmp.Or(err, e.Decode(&h)); err != nil {
				yield(signal.Ref{}, err)
				return
			}
			if h.Latest != 0 && !yield(signal.Ref{Name: strings.TrimPrefix(e.Key, headPrefix), Version: h.Latest}, nil) {
				return
			}
		}
	}
}

// supersedes reports whether a record is of the same name as the one before it, and has surely not been dropped.
// It spares a listing the parsing of versions that it would not show.
func supersedes(later, earlier catalog.Entry) bool {
	return RefIn(later.Key).Name == RefIn(earlier.Key).Name && !bytes.Contains(later.Value, []byte(`"dropped":`))
}

// recordsOf returns the records of the versions that some keys name, without those that have gone.
func (s *Store) recordsOf(ctx context.Context, named []catalog.Entry) ([]catalog.Entry, error) {
	if len(named) == 0 {
		return nil, nil
	}
	keys := make([]string, len(named))
	for i, e := range named {
		keys[i] = RefKey(RecordPrefix, RefIn(e.Key))
	}
	records, err := s.Catalog.GetMany(ctx, keys...)
	return slices.DeleteFunc(records, func(e catalog.Entry) bool { return e.Rev == 0 }), err
}

// beforeLatest returns where a listing that has reached a key can go on, if it wants only the latest version of that name.
func (s *Store) beforeLatest(ctx context.Context, key string) (string, error) {
	name := RefIn(key).Name
	h, err := s.Head(ctx, name)
	if err != nil {
		return key, err
	}
	return max(key, RefKey(RecordPrefix, signal.Ref{Name: name, Version: max(0, h.Latest-1)})), nil
}

// countOpen gives open ingests the counts of their unbroken prefixes.
// It reads no page, so that a list works while segments are down.
func (s *Store) countOpen(ctx context.Context, signals []api.Signal, records map[signal.Ref]*Record) error {
	var open []int
	for i, sig := range signals {
		if sig.Open && records[sig.Ref()].Format == Format {
			open = append(open, i)
		}
	}
	for some := range slices.Chunk(open, openAtOnce) {
		var prefixes []string
		for _, i := range some {
			prefixes = append(prefixes, records[signals[i].Ref()].openKeys()...)
		}
		found, err := s.Catalog.ListMany(ctx, prefixes...)
		if err != nil {
			return err
		}
		for k, i := range some {
			v := &Version{Record: *records[signals[i].Ref()]}
			if err := v.takeOpen(found[2*k:]); err != nil {
				return err
			}
			signals[i], _ = v.Visible()
		}
	}
	return nil
}

// count is countOpen for one signal, as it is now.
func (s *Store) count(ctx context.Context, sig *api.Signal) error {
	if !sig.Open {
		return nil
	}
	v, err := s.Load(ctx, sig.Ref())
	if err == nil {
		*sig, _ = v.Visible()
	} else if !errors.Is(err, errs.NotFound) && !errors.Is(err, ErrUnconverted) {
		return err
	}
	return nil
}

// Describe returns one version as List would. Its cost does not depend on how
// many versions the name has, and it needs no segment to be up.
func (s *Store) Describe(ctx context.Context, asked signal.Ref) (api.Signal, error) {
	v, err := s.find(ctx, asked, s.record)
	if err != nil {
		return api.Signal{}, err
	}
	err = s.count(ctx, &v.Signal)
	return v.Signal, err
}
