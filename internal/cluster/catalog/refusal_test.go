package catalog_test

import (
	"errors"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
)

// The commit fills the catalog, and is sent again because its answer is lost.
func TestACommitRefusedForRoomHasChangedNothing(t *testing.T) {
	t.Parallel()
	member := catalogtest.StartSmall(t, 1<<20)
	mute := newLink(t, member)
	member.Node = 1
	c := catalogtest.Client(t, 0, mute.Member, member)
	must(c.Commit(t.Context(), nil, catalog.Put("old", nil)))
	mute.answers.Lock()
	defer mute.answers.Unlock()
	_, err := c.Commit(t.Context(), nil, catalog.Put("job", make([]byte, 2<<20)).IfRoom())
	if errors.Is(err, errs.Overloaded) && must(c.Get(t.Context(), "job")).Rev != 0 {
		t.Errorf("the commit was made, and its caller was told: %v", err)
	}
}
