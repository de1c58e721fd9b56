package version

import (
	"context"
	"errors"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// maxPage is the most signals in a page of a list.
const maxPage = 1000

// List returns a page of signals. Its cost depends on the page, not on how many
// signals there are.
func (s *Store) List(ctx context.Context, r api.ListRequest) (api.SignalList, error) {
	list := api.SignalList{Signals: []api.Signal{}}
	if r.Limit <= 0 || r.Limit > maxPage {
		r.Limit = maxPage
	}
	r.Versions = r.Versions || r.Trash
	prefix, page := RecordPrefix+r.Prefix, catalog.ListOptions{Limit: r.Limit + 1}
	if r.Name != "" {
		prefix = versionsOf(r.Name)
	}
	if r.After != "" {
		after, err := signal.ParseRef(r.After)
		if err != nil {
			return list, err
		}
		if page.After = RefKey(RecordPrefix, after); !r.Versions {
			page.After = versionsOf(after.Name) + "~"
		}
	}
	known := map[HoldingID]*common{}
	for more := true; more && len(list.Signals) <= r.Limit; {
		entries, rev, err := s.Catalog.List(ctx, prefix, page)
		if err != nil {
			return list, err
		}
		more, page.Rev = len(entries) == page.Limit, rev
		for _, e := range entries {
			v, err := decode(e)
			if err == nil {
				err = s.complete(ctx, v, rev, known)
			}
			if err != nil {
				return list, err
			}
			last := len(list.Signals) - 1
			switch page.After = e.Key; {
			case r.Trash && !v.InTrash, !r.Trash && v.Dropped:
			case !r.Versions && last >= 0 && list.Signals[last].Name == v.Name:
				list.Signals[last] = v.Signal
			default:
				list.Signals = append(list.Signals, v.Signal)
			}
		}
		page.Limit = maxPage + 1
	}
	if len(list.Signals) > r.Limit {
		list.Signals = list.Signals[:r.Limit]
		list.Next = list.Signals[r.Limit-1].Ref().String()
	}
	return list, s.countOpen(ctx, list.Signals)
}

// countOpen gives open ingests the counts of their unbroken prefixes. It reads
// no page, so that a list works while segments are down.
func (s *Store) countOpen(ctx context.Context, signals []api.Signal) error {
	for i, sig := range signals {
		if !sig.Open {
			continue
		}
		v, err := s.Load(ctx, sig.Ref())
		if err == nil {
			signals[i], _ = v.Visible()
		} else if !errors.Is(err, errs.NotFound) && !errors.Is(err, errNotUpgraded) {
			return err
		}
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
	one := []api.Signal{v.Signal}
	err = s.countOpen(ctx, one)
	return one[0], err
}
