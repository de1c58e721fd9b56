package rewrite

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/found"
)

// BringBack copies a version in lost+found to a name that is free, for its former owner.
// A repeat of the request returns the same version.
func (rw *Rewriter) BringBack(ctx context.Context, caller api.Caller, r api.BringBackRequest) (api.Signal, error) {
	if err := signal.CheckName(r.Into); err != nil {
		return api.Signal{}, err
	}
	src, err := rw.lostFound.LookUp(ctx, r.ID)
	if err != nil {
		return api.Signal{}, err
	} else if src.IsJoin() {
		return rw.bringBackJoin(ctx, caller, src, r.Into)
	}
	src.Withhold()
	return rw.copyAs(ctx, caller, src, r.Into, "lost+found")
}

// bringBackJoin is BringBack's last step for a join. An amendment becomes a recording with rows of its own, as it does from the trash.
func (rw *Rewriter) bringBackJoin(ctx context.Context, caller api.Caller, src *found.Source, into string) (api.Signal, error) {
	amends := src.IsAmendment()
	if lacking, err := rw.lostFound.Rejoin(ctx, &src.Record); err != nil {
		return api.Signal{}, err
	} else if len(lacking) > 0 {
		return api.Signal{}, errs.Conflict.Errorf("%s can't be read without its member %s: first start any node that is down, or bring that back from lost+found or the trash", src.Ref(), lacking[0].Ref)
	}
	if amends {
		unpin, err := rw.versions.Pin(ctx, src.Members[0].Ref)
		if err != nil {
			return api.Signal{}, err
		}
		defer unpin()
		v, err := rw.versions.Load(ctx, src.Members[0].Ref)
		if err != nil {
			return api.Signal{}, err
		}
		v.Name, v.Version, v.Owner, v.ID, v.Original, v.Embargoes = src.Name, src.Version, src.Owner, src.ID, src.Original, src.Embargoes
		v.Meta, v.Derived, v.Created = src.Meta, src.Derived, src.Created
		src = &found.Source{Record: v.Record, Page: v.All(), Groups: v.Groups, IsFound: true}
	}
	src.Withhold()
	return rw.copyAs(ctx, caller, src, into, "lost+found")
}
