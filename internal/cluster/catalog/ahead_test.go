package catalog_test

import (
	"context"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
)

// Each case reads a, which fetches b too. Another request then writes both, and the case goes on.
func TestWhenAReadAheadIsBelieved(t *testing.T) {
	c := catalogtest.New(t)
	get := func(ctx context.Context, key string) string {
		e, err := c.Get(ctx, key)
		if err != nil {
			t.Fatal(err)
		}
		return string(e.Value)
	}
	put := func(ctx context.Context, value string, keys ...string) (rev int64) {
		for _, key := range keys {
			var err error
			if rev, err = c.Commit(ctx, nil, catalog.Put(key, []byte(value))); err != nil {
				t.Fatal(err)
			}
		}
		return rev
	}
	for _, test := range []struct {
		name, want string
		then       func(ctx context.Context) string
	}{
		{"an expected key", "old", func(ctx context.Context) string { return get(ctx, "b") }},
		{"expected again", "old", func(ctx context.Context) string { return get(catalog.Expecting(ctx, "b"), "b") }},
		{"the first read repeated", "new", func(ctx context.Context) string { return get(ctx, "a") }},
		{"a later read repeated", "oldnew", func(ctx context.Context) string { return get(ctx, "b") + get(ctx, "b") }},
		{"after a wrong guess", "new", func(ctx context.Context) string { return get(ctx, "absent") + get(ctx, "b") }},
		{"after an inner read", "new", func(ctx context.Context) string {
			return get(catalog.Expecting(ctx, "absent"), "absent") + get(ctx, "b")
		}},
		{"after a commit", "new", func(ctx context.Context) string { put(ctx, "", "c"); return get(ctx, "b") }},
		{"at a revision", "new", func(ctx context.Context) string { return get(catalog.ReadingAt(ctx, put(t.Context(), "", "c")), "b") }},
		{"after a listing", "new", func(ctx context.Context) string {
			if _, _, err := c.List(ctx, "a", catalog.ListOptions{}); err != nil {
				t.Fatal(err)
			}
			return get(ctx, "b")
		}},
	} {
		ctx := catalog.Expecting(t.Context(), "b")
		put(t.Context(), "old", "a", "b") // nothing is fetched before the first read
		get(ctx, "a")
		put(t.Context(), "new", "a", "b")
		if got := test.then(ctx); got != test.want {
			t.Errorf("%s: got %q, and want %q", test.name, got, test.want)
		}
	}
}

func TestAPageAndTheKeysBesideItAreOfOneRevision(t *testing.T) {
	c, written := catalogtest.New(t), make(chan error, 1)
	go func() {
		var err error
		for i := 0; i < 500 && err == nil; i++ {
			_, err = c.Commit(t.Context(), nil, catalog.Put("listed/a", nil), catalog.Put("beside", nil))
		}
		written <- err
	}()
	for last := false; !last; {
		last = len(written) > 0
		page, err := c.Page(t.Context(), "listed/", catalog.ListOptions{Limit: 1, Beside: []string{"beside"}})
		if err != nil {
			t.Fatal(err)
		}
		if rev := page.Beside[0].Rev; (last || rev != 0) && (len(page.Entries) != 1 || page.Entries[0].Rev != rev || page.Rev != rev) {
			t.Fatalf("the page is %+v", page)
		}
	}
	if err := <-written; err != nil {
		t.Fatal(err)
	}
}
