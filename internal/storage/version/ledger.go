package version

import (
	"context"
	"crypto/rand"
	"path"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// A ledger keeps a sum for each user, as entries under USER/RANDOM which the janitor adds up.
// With one counter, all of a user's jobs would race to commit.

func newEntry(ledger, user string, amount any) catalog.Op {
	return catalog.PutJSON(ledger+user+"/"+rand.Text(), amount)
}

func byUser(entries []catalog.Entry) map[string][]catalog.Entry {
	users := map[string][]catalog.Entry{}
	for _, e := range entries {
		user := path.Base(path.Dir(e.Key))
		users[user] = append(users[user], e)
	}
	return users
}

func sumOf[T any](entries []catalog.Entry, add func(T, T) T) (sum T, err error) {
	for _, e := range entries {
		var amount T
		if err := e.Decode(&amount); err != nil {
			return sum, err
		}
		sum = add(sum, amount)
	}
	return sum, nil
}

// addUp replaces each user's entries in a ledger with one.
func addUp[T comparable](ctx context.Context, s *Store, ledger string, add func(T, T) T) error {
	var all []catalog.Entry
	for e, err := range s.Catalog.All(ctx, ledger, catalog.ListOptions{}) {
		if err != nil {
			return err
		}
		all = append(all, e)
	}
	var p part
	for user, entries := range byUser(all) {
		if entries = entries[:min(len(entries), catalog.MaxOps/2-1)]; len(entries) == 1 {
			continue
		}
		sum, err := sumOf(entries, add)
		if err != nil {
			return err
		}
		for _, e := range entries {
			//guard:ledger-entry e.Same()
			p.add([]catalog.Cond{e.Same()}, catalog.Delete(e.Key))
		}
		if sum != *new(T) {
			p.add(nil, newEntry(ledger, user, sum))
		}
		if p.full() {
			if err := p.flush(ctx, s); err != nil {
				return err
			}
		}
	}
	return p.flush(ctx, s)
}
