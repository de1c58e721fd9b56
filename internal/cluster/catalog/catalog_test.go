package catalog_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestCatalogAgreesWithAMap(t *testing.T) {
	t.Parallel()
	c, ctx, round := catalogtest.New(t), t.Context(), 0
	rapid.Check(t, func(t *rapid.T) {
		round++
		root := fmt.Sprintf("%d/", round)
		keys := rapid.Map(rapid.StringMatching("[ab]{0,3}"), func(s string) string { return root + s })
		model := map[string]int64{}
		under := func(prefix string) []string {
			return slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(k string) bool { return !strings.HasPrefix(k, prefix) })
		}
		var last int64
		for range 12 {
			key, on := keys.Draw(t, "key"), keys.Draw(t, "on")
			since := rapid.Int64Range(max(last-3, 0), last).Draw(t, "since")
			test := rapid.IntRange(0, 4).Draw(t, "test")
			cond := []catalog.Cond{{Key: on, Rev: model[on]}, {Key: on, Rev: since}, catalog.Exists(on), catalog.Empty(on), catalog.Unchanged(on, since)}[test]
			holds := []bool{true, model[on] == since, model[on] != 0, len(under(on)) == 0,
				!slices.ContainsFunc(under(on), func(k string) bool { return model[k] > since })}[test]
			verb := rapid.SampledFrom([]int{0, 0, 0, 1, 2}).Draw(t, "verb")
			op := []catalog.Op{catalog.Put(key, []byte(key)), catalog.Delete(key), catalog.DeletePrefix(key)}[verb]
			rev, err := c.Commit(ctx, []catalog.Cond{cond}, op)
			if holds && err != nil || !holds && !errors.Is(err, errs.Conflict) {
				t.Fatalf("condition %+v is %v, but Commit said %v", cond, holds, err)
			}
			if !holds {
				continue
			}
			last = rev
			maps.DeleteFunc(model, func(k string, _ int64) bool { return k == key || verb == 2 && strings.HasPrefix(k, key) })
			if verb == 0 {
				model[key] = rev
			}
		}

		prefix := keys.Draw(t, "prefix")
		o := catalog.ListOptions{Limit: rapid.IntRange(0, 3).Draw(t, "limit"), Descending: rapid.Bool().Draw(t, "descending")}
		want := under(prefix)
		if rapid.Bool().Draw(t, "paged") {
			o.After = keys.Draw(t, "after")
			want = slices.DeleteFunc(want, func(k string) bool { return k == o.After || k < o.After != o.Descending })
		}
		if o.Descending {
			slices.Reverse(want)
		}
		if o.Limit > 0 {
			want = want[:min(o.Limit, len(want))]
		}
		var got []string
		for e, err := range c.All(ctx, prefix, o) {
			if err != nil || e.Rev != model[e.Key] || string(e.Value) != e.Key {
				t.Fatalf("listed %+v, %v", e, err)
			}
			got = append(got, e.Key)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("listed %q, want %q", got, want)
		}
	})
}

func TestPagesShowOneRevision(t *testing.T) {
	t.Parallel()
	c, ctx := catalogtest.New(t), t.Context()
	var ops []catalog.Op
	for i := range catalog.MaxOps {
		ops = append(ops, catalog.Put(fmt.Sprintf("k/%05d", i), nil))
	}
	must(c.Commit(ctx, nil, ops...))
	if _, err := c.Commit(ctx, nil, append(ops, catalog.Delete("x"))...); !errors.Is(err, errs.Invalid) {
		t.Errorf("a commit over the limit: %v", err)
	}
	seen := 0
	for _, err := range c.All(ctx, "k/", catalog.ListOptions{KeysOnly: true}) {
		if err != nil {
			t.Fatal(err)
		}
		if seen++; seen == 1 {
			must(c.Commit(ctx, nil, catalog.DeletePrefix("k/")))
		}
	}
	if seen != len(ops) {
		t.Errorf("saw %d of %d keys", seen, len(ops))
	}
}

func TestUpdatesAreNotLost(t *testing.T) {
	t.Parallel()
	member := catalogtest.Start(t)
	var wg sync.WaitGroup
	for node := range 4 {
		c := catalogtest.Client(t, node, member)
		wg.Go(func() {
			for range 20 {
				if err := catalog.Update(t.Context(), c, "n", func(n *int, _ bool) error { *n++; return nil }); err != nil {
					t.Error(err)
				}
			}
		})
	}
	wg.Wait()
	if got := string(must(catalogtest.Client(t, 0, member).Get(t.Context(), "n")).Value); got != "80" {
		t.Errorf("counted to %s, want 80", got)
	}
}

func TestPinsAndClaimsGoWithTheirNode(t *testing.T) {
	t.Parallel()
	member, ctx := catalogtest.Start(t), t.Context()
	holder, other := catalogtest.Client(t, 0, member), catalogtest.Client(t, 1, member)
	follower := must(other.Follow(ctx, "p/"))
	must(holder.Commit(ctx, nil, catalog.Put("p/pin", nil).InSession(), catalog.Put("p/plain", nil)))
	claim := must(holder.Claim(ctx, nil, "p/claim", 0))
	waitFor(follower, 3)
	holder.Close()
	<-claim.Lost()
	waitFor(follower, 1)
	if _, err := other.Commit(ctx, []catalog.Cond{claim.Fence}, catalog.Delete("p/plain")); !errors.Is(err, errs.Conflict) {
		t.Errorf("a commit under a lost claim: %v", err)
	}
}

func waitFor(f *catalog.Follower, entries int) {
	for changed := f.Changed(); len(f.Entries()) != entries; changed = f.Changed() {
		<-changed
	}
}
