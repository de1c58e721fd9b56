package catalog_test

import (
	"context"
	"errors"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/catalog/catalogtest"
	"github.com/kestrel-ridge/chirpdb/internal/errs"
)

func TestAReaderHasTheWitnessesToldOfACommitThatTheyMissed(t *testing.T) {
	ctx, members := t.Context(), []catalog.Member{catalogtest.Start(t)}
	var told [2][]catalog.Mark
	cutOff := [2]error{errs.Unavailable, errs.Unavailable}
	var nodes [2]*catalog.Catalog
	for node := range nodes {
		c, err := catalog.New(catalog.Config{Node: node, Members: members, Witness: func(_ context.Context, m catalog.Mark) error {
			told[node] = append(told[node], m)
			return cutOff[node]
		}})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		nodes[node] = c
	}
	if _, err := nodes[0].Commit(ctx, nil, catalog.Put("done", nil)); !errors.Is(err, errs.Unavailable) {
		t.Fatalf("an unwitnessed commit returned %v", err)
	}
	_, reading, err := nodes[1].ListMany(ctx, "done")
	if err != nil || nodes[1].Vouch(ctx, reading) == nil {
		t.Fatalf("it was vouched for without witnesses; the listing returned %v", err)
	}
	if _, err := nodes[1].GetVouched(ctx, "done"); !errors.Is(err, errs.Unavailable) {
		t.Fatalf("a read without witnesses returned %v", err)
	}
	cutOff[1], told[1] = nil, nil
	for range 2 {
		if got, err := nodes[1].GetVouched(ctx, "done"); err != nil || got[0].Rev == 0 {
			t.Fatalf("got %v, %v", got, err)
		}
	}
	if len(told[1]) != 1 || told[1][0].Before(told[0][0]) {
		t.Errorf("two reads told the witnesses %v, of a commit at %v", told[1], told[0][0])
	}
}
