package event_test

import (
	"errors"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
)

func TestAFullCatalogTakesOnlyTheChangesThatEndSomething(t *testing.T) {
	c := catalogtest.Client(t, 0, catalogtest.StartSmall(t, 0))
	ann := event.By(t.Context(), event.Actor{User: "ann", Now: time.Now})
	for action, want := range map[string]error{"set": catalog.ErrFull, "undrop": catalog.ErrFull, "drop": nil, "purge": nil, "close": nil} {
		if _, err := c.Commit(ann, nil, event.OfSignal(ann, action, signal.Ref{Name: "x"}, "")); !errors.Is(err, want) {
			t.Errorf("a user's %s gave %v", action, err)
		}
	}
	if _, err := c.Commit(t.Context(), nil, event.OfSignal(t.Context(), "seal", signal.Ref{Name: "x"}, "")); err != nil {
		t.Errorf("the cluster's own change gave %v", err)
	}
	request := catalog.ForRequest(ann, "id", time.Now)
	if err := c.KeepOutcome(request, "nothing changed"); err != nil {
		t.Fatal(err)
	}
	if kept, err := c.KeptOutcome(request); kept != nil || err != nil {
		t.Errorf("it has kept %s (%v)", kept, err)
	}
}
