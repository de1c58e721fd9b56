package catalog_test

import (
	"errors"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
)

func TestAFullCatalogRefusesOnlyNewWork(t *testing.T) {
	c, ctx := catalogtest.Client(t, 0, catalogtest.StartSmall(t, 1)), t.Context()
	if _, err := c.Commit(ctx, nil, catalog.Put("new", nil).IfRoom()); !errors.Is(err, errs.Overloaded) {
		t.Errorf("new work: %v", err)
	}
	for _, op := range []catalog.Op{catalog.Put("upkeep", nil), catalog.Delete("upkeep")} {
		if _, err := c.Commit(ctx, nil, op); err != nil {
			t.Error(err)
		}
	}
	if got, err := c.GetMany(ctx, "new"); err != nil || got[0].Rev != 0 {
		t.Errorf("the refused key reads as %v, %v", got, err)
	}
}
