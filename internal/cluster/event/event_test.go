package event_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
)

func TestEventsAreListedOnceAndTheOldestGo(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		ctx, log := t.Context(), event.Log{Catalog: catalogtest.Client(t, 0, catalogtest.Start(t))}
		must := func(_ any, err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		start, users, made := time.Now(), []string{"ann", "anne"}, 0
		add := func(n int) {
			var ops []catalog.Op
			for ; n > 0; n, made = n-1, made+1 {
				by := event.By(ctx, event.Actor{User: users[made%2], Via: "sql", Now: func() time.Time { return start.Add(time.Duration(made) * time.Millisecond) }})
				ops = append(ops, event.Of(by, "add", event.Node, made, "a tab\tand a\nline"))
			}
			must(log.Catalog.Commit(ctx, nil, ops...))
		}
		// count checks that the events are the latest, in order and with none left out.
		count := func(user string, step int) (n int) {
			for e, err := range log.Latest(ctx, user) {
				if must(nil, err); e.Name != fmt.Sprint(made-1-step*n) {
					t.Fatalf("event %d of %q is %+v", n, user, e)
				}
				n++
			}
			return n
		}
		for range 3 {
			add(4000)
			loose, _, err := log.Catalog.List(ctx, "event/new/", catalog.ListOptions{})
			must(nil, errors.Join(err, log.Archive(ctx, event.Budget)))
			last := loose[len(loose)-1] // as if the archiver had died before deleting it
			must(log.Catalog.Commit(ctx, nil, catalog.Put(last.Key, last.Value)))
			add(10)
		}
		if all, annes := count("", 1), count("anne", 2); all != made || annes != made/2 {
			t.Errorf("%d events of %d are listed, and %d of anne's", all, made, annes)
		}
		keys, _, err := log.Catalog.List(ctx, "event/", catalog.ListOptions{})
		size := 0
		for _, e := range keys {
			size += len(e.Value)
		}
		if must(nil, err); len(keys) > 30 {
			t.Errorf("%d events take %d keys", made, len(keys))
		}
		t.Logf("%d events take %d bytes", made, size)
		must(nil, log.Archive(ctx, int64(size)*3/4))
		if left := count("", 1); left == made || left < made/4 {
			t.Errorf("%d of %d events are left in three quarters of the room", left, made)
		}
	})
}
