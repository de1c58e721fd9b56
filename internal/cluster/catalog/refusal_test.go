package catalog_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
)

func TestAPinIsNotRefusedOverAnUnwitnessedCommit(t *testing.T) {
	t.Parallel()
	var cutOff atomic.Bool
	c := catalogtest.Client(t, 0, catalogtest.StartWitnessed(t, func(catalog.Mark) error {
		if cutOff.Load() {
			return errors.New("too few witnesses")
		}
		return nil
	}))
	briefly := func() context.Context {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		t.Cleanup(cancel)
		return ctx
	}
	must(c.Commit(t.Context(), nil, catalog.Put("version", nil)))
	cutOff.Store(true)
	if _, err := c.Commit(briefly(), nil, catalog.Delete("version")); err == nil {
		t.Fatal("a deletion was acknowledged without witnesses")
	}
	_, err := c.Commit(briefly(), []catalog.Cond{catalog.Exists("version")}, catalog.Put("pin", nil).InSession())
	if errors.Is(err, errs.Conflict) {
		t.Error("a conflict showed the deletion")
	}
}

// The commit fills the catalog, and is sent again while it waits for the witnesses.
func TestACommitRefusedForRoomHasChangedNothing(t *testing.T) {
	t.Parallel()
	c := catalogtest.Client(t, 0, catalogtest.StartSmallWitnessed(t, 1<<20, func(catalog.Mark) error {
		time.Sleep(time.Second)
		return nil
	}))
	_, err := c.Commit(t.Context(), nil, catalog.Put("job", make([]byte, 2<<20)).IfRoom())
	if errors.Is(err, errs.Overloaded) && must(c.Get(t.Context(), "job")).Rev != 0 {
		t.Errorf("the commit was made, and its caller was told: %v", err)
	}
}
