package version

import (
	"context"
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
)

// PublishExtract commits v, which has its description and inherited terms, as the first version of a name that is free.
func (w *Mover) PublishExtract(ctx context.Context, caller api.Caller, h Head, v *Record) error {
	h, err := h.Next(caller)
	if err != nil {
		return err
	}
	v.Name, v.Version, v.Owner, v.Created = h.name, h.Latest, h.Owner, w.store.Clock.Now()
	ops := v.Begin(h, api.Access{})
	embargoes, _ := w.store.changes.Apply(v.IDs(), v.Embargoes)
	v.Bind(embargoes)
	ops = append(ops, h.Put().IfRoom(), event.OfSignal(ctx, "extract", v.Ref(), fmt.Sprintf("owner %s, %s; from %s", v.Owner, v.Access, v.Extracted.Input)))
	ops = append(ops, catalog.Outcome(ctx, v.Ref())...)
	//guard:extract-head h.Same
	return w.Publish(ctx, v, []catalog.Cond{h.Same}, ops...)
}
