package version

import (
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
)

// bindDumped gives a record that is being loaded its ID and its embargoes, and returns the transaction that goes with that.
// It comes with the dump's embargoes, and with the dump's IDs if those are this cluster's. fresh is an ID that it may take.
//
// Anyone can write a dump. So its IDs can only bind the version: they give its owner no hold on any signal.
func (s *Store) bindDumped(ctx context.Context, v *Record, fresh string) ([]catalog.Cond, []catalog.Op, error) {
	edit, listed := access.NewEdit(s.Catalog), v.IDs()
	if err := v.identify(ctx, edit, fresh); err != nil {
		return nil, nil, err
	}
	if v.Made == nil {
		v.Sources = nil
		return v.bindBy(ctx, edit)
	}
	if len(v.Embargoes) > len(listed)+maxSources {
		return nil, nil, errs.Invalid.Errorf("the dump has %d embargoes, and a result can be made from at most %d signals", len(v.Embargoes), maxSources)
	}
	for _, e := range v.Embargoes {
		if e.Signal == "" || !slices.Contains(listed, e.Signal) { // it has no record here, and so gets one
			e.Signal = access.NewID(signal.Ref{Name: v.Name})
			edit.Create(e)
			v.Sources = append(slices.Clip(v.Sources), e.Signal)
		}
	}
	if err := (&Result{Sources: v.Sources}).CheckSources(); err != nil {
		return nil, nil, err
	}
	return v.bindBy(ctx, edit)
}

// identify decides whether a loaded version is the signal that was dumped, or one of its own with a fresh ID.
func (v *Record) identify(ctx context.Context, edit *access.Edit, fresh string) error {
	dumped, err := edit.Get(ctx, v.ID)
	if err != nil {
		return err
	}
	terms, sameName := api.Embargo{Signal: fresh, Owner: v.Owner}, access.NameOf(v.ID) == v.Name
	switch {
	case v.ID != "" && !dumped.Known(): // a restore has lost its record, and any change that made it private
		claim := v.claim()
		v.ID = fresh
		_, err := edit.Adopt(ctx, fresh, claim)
		return err
	case sameName && dumped.Owner == v.Owner:
		v.StandApart()
		return nil
	case sameName && dumped.Owner == "": // its owner would expect a Set on it to cover its results
		return errs.Conflict.Errorf("nothing shows whose the dumped signal was: load it under another name, as a signal of its own, or first %s", sayWhose(v.ID))
	case v.Made == nil && v.Outlasts(dumped.Access):
		terms.Access = v.Access
	case v.Made == nil:
		terms.Access = dumped.Access
	case dumped.Known():
		v.Sources = v.IDs()
	}
	v.ID, v.Original = fresh, ""
	edit.Create(terms)
	return nil
}
