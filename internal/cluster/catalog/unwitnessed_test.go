package catalog_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
)

// Another member may have had any of these commits witnessed, and the rest may be undone.
// So a key that has changed must not be shown, even if it is now as this member last had it witnessed.
func TestNoReadShowsAKeyThatChangedSinceItWasWitnessed(t *testing.T) {
	t.Parallel()
	var cutOff atomic.Bool
	c := catalogtest.Client(t, 0, catalogtest.StartWitnessed(t, func(catalog.Mark) error {
		if cutOff.Load() {
			return errors.New("too few witnesses")
		}
		return nil
	}))
	// A key's name is its history: p for a put and d for a deletion, before and after the witnesses are cut off.
	changed := []string{"p|p/", "p|d/", "p|dp/", "p|pd/", "p|dpd/", "d|p/", "d|pd/", "d|pdp/", "d|pdpd/"}
	const untouched = "p|/"
	play := func(ctx context.Context, part int) {
		for _, key := range append(changed, untouched) {
			for _, step := range strings.Split(strings.TrimSuffix(key, "/"), "|")[part] {
				must(c.Commit(ctx, nil, map[rune]catalog.Op{'p': catalog.Put(key, nil), 'd': catalog.Delete(key)}[step]))
			}
		}
	}
	play(t.Context(), 0)
	cutOff.Store(true)
	play(metadata.AppendToOutgoingContext(t.Context(), catalog.FleetingHeader, "1"), 1)

	if must(c.Get(t.Context(), untouched)).Rev == 0 {
		t.Error("a witnessed key is missing")
	}
	briefly, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	var readers sync.WaitGroup
	for _, key := range changed {
		for name, read := range map[string]func() error{
			"GetMany":  func() error { _, err := c.GetMany(briefly, untouched, key); return err },
			"ListMany": func() error { _, err := c.ListMany(briefly, untouched, key); return err },
			"List":     func() error { _, _, err := c.List(briefly, key, catalog.ListOptions{}); return err },
		} {
			readers.Go(func() {
				if read() == nil {
					t.Errorf("%s showed %q", name, key)
				}
			})
		}
	}
	readers.Wait()

	cutOff.Store(false)
	for _, key := range changed {
		if there := must(c.Get(t.Context(), key)).Rev != 0; there != strings.HasSuffix(key, "p/") {
			t.Errorf("once witnessed, %q is there: %v", key, there)
		}
	}
}

func TestNoListingShowsAnUnwitnessedChangeAfterAWitnessedKey(t *testing.T) {
	t.Parallel()
	var cutOff atomic.Bool
	c := catalogtest.Client(t, 0, catalogtest.StartWitnessed(t, func(catalog.Mark) error {
		if cutOff.Load() {
			return errors.New("too few witnesses")
		}
		return nil
	}))
	must(c.Commit(t.Context(), nil, catalog.Put("uses/a", nil), catalog.Put("uses/b", nil)))
	cutOff.Store(true)
	must(c.Commit(metadata.AppendToOutgoingContext(t.Context(), catalog.FleetingHeader, "1"), nil, catalog.Delete("uses/b")))
	briefly, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if lists, err := c.ListMany(briefly, "uses/"); err == nil {
		t.Errorf("ListMany showed %v", lists)
	}
}
