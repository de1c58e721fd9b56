package version

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
)

// Dumped names a version in the cluster that dumped it. Cluster is empty for this one.
type Dumped struct {
	Cluster string     `json:"cluster,omitempty"`
	Ref     signal.Ref `json:"ref"`
	// PassedOn marks a result that the other cluster had loaded too. Its inputs' numbers are then those of a third.
	PassedOn bool `json:"passed_on,omitempty"`
}

// wasMadeFrom reports whether an input is the very version that a result was made from: they come from the cluster that made the result, which never uses a number again.
func wasMadeFrom(result, input *Record) bool {
	from := result.LoadedFrom
	if from.PassedOn || cmp.Or(input.LoadedFrom, Dumped{Ref: input.Ref()}) != (Dumped{Cluster: from.Cluster, Ref: input.Ref()}) {
		return false
	}
	// An earlier release recorded no load, but gave another cluster's result no maker, and none of this one's IDs.
	return from.Cluster != "" || result.Maker != "" || slices.Contains(result.IDs(), input.ID)
}

// CheckInputsLoaded refuses a result that can't tell its inputs by their descriptions, if a load has given one's name and number to another version.
func (s *Store) CheckInputsLoaded(ctx context.Context, result *Record) error {
	var inputs [2]*api.Signal
	var replaced signal.Ref
	for i, ref := range []signal.Ref{result.Made.Input, result.Made.Response} {
		if ref.Name == "" {
			continue
		}
		v, err := s.LoadRecord(ctx, ref)
		if err != nil {
			return err
		}
		if inputs[i] = &v.Signal; !wasMadeFrom(result, &v.Record) {
			replaced = ref
		}
	}
	if replaced.Name == "" {
		return nil
	}
	return result.CheckStandIn(replaced, inputs[0], inputs[1])
}

// bindDumped gives a record that is being loaded its ID and its embargoes, and returns the transaction that goes with that.
// It comes with the dump's embargoes, and with the dump's IDs if those are this cluster's. fresh is an ID that it may take.
//
// Anyone can write a dump. So its IDs can only bind the version: they give its owner no hold on any signal.
func (s *Store) bindDumped(ctx context.Context, v *Record, fresh string) ([]catalog.Cond, []catalog.Op, error) {
	edit, now := access.NewEdit(s.Catalog), s.Clock.Now()
	own, inherited := v.splitEmbargoes()
	if err := v.identify(ctx, edit, own, fresh, now); err != nil {
		return nil, nil, err
	}
	if !v.IsFinding() {
		v.Sources = nil
		return v.bindBy(ctx, edit)
	}
	if len(inherited) > len(v.Sources)+maxSources {
		return nil, nil, errs.Invalid.Errorf("the dump has %d embargoes, and a result can be made from at most %d signals", len(v.Embargoes), maxSources)
	}
	var listed []api.Embargo
	var created []string
	for _, e := range inherited {
		if e.Signal != "" && slices.Contains(v.Sources, e.Signal) {
			listed = append(listed, e)
			continue
		}
		untraced := e.Signal == access.UntracedID
		e.Signal, e.Changed = access.NewID(signal.Ref{Name: v.Name}), time.Time{} // it has no record here, and so gets one
		if edit.Create(e); untraced {
			edit.Mark(e.Signal, access.Doubt{Untraced: true, Made: v.Created})
		}
		created = append(created, e.Signal)
	}
	supplements, err := edit.Supplement(ctx, listed, now)
	v.Sources = slices.Concat(v.Sources, created, supplements)
	if err := cmp.Or(err, (&Result{Sources: v.Sources}).CheckSources()); err != nil {
		return nil, nil, err
	}
	return v.bindBy(ctx, edit)
}

// splitEmbargoes returns the embargo that a dump gives its own signal, which may be public, and the rest. Without sources, that is its longest.
func (v *Record) splitEmbargoes() (own api.Embargo, inherited []api.Embargo) {
	if !v.IsFinding() {
		own.Access = v.Access
	}
	i := slices.IndexFunc(v.Embargoes, func(e api.Embargo) bool {
		return !v.IsFinding() && e.Access == v.Access || v.IsFinding() && e.Signal == v.ID
	})
	if i < 0 {
		return own, v.Embargoes
	}
	return v.Embargoes[i], slices.Concat(v.Embargoes[:i], v.Embargoes[i+1:])
}

// identify decides whether a loaded version is the signal that was dumped, or one of its own with a fresh ID. own is its embargo in the dump.
func (v *Record) identify(ctx context.Context, edit *access.Edit, own api.Embargo, fresh string, now time.Time) error {
	dumped, err := edit.Get(ctx, v.ID)
	if err != nil {
		return err
	}
	if dumped.Owner == v.Owner { // under whatever name it is loaded
		err = edit.Tighten(ctx, dumped, own, now)
	} else if !dumped.Known() && v.Original != "" {
		err = edit.TightenOriginal(ctx, v.claim(), own, now)
	}
	if err != nil {
		return err
	}
	if dumped, err = edit.Get(ctx, v.ID); err != nil {
		return err
	}
	loadOf := ""
	switch sameName := access.NameOf(v.ID) == v.Name; {
	case sameName && !dumped.Known() && v.Original != "": // a forgotten copy, which shared its original's terms
		claim := v.claim()
		v.ID = fresh
		_, err := edit.Adopt(ctx, fresh, claim)
		return err
	case v.ID != "" && !dumped.Known(): // a restore has lost its record, and any change that made it private
		own.Access = access.Forgotten(own.Project)
	case sameName && dumped.Owner == v.Owner:
		v.StandApart()
		return nil
	case sameName && dumped.Owner == "": // its owner would expect a Set on it to cover its results
		return errs.Conflict.Errorf("nothing shows whose the dumped signal was: load it under another name, as a signal of its own, or first %s", sayWhose(v.ID))
	case v.Made != nil && dumped.Owner == v.Owner: // one user's two copies of a result stay as private as the first
		// A job's later version inherits only from its inputs, so the name needs those terms as its own too.
		v.Sources, own, loadOf = v.IDs(), dumped.Embargo, v.ID
	}
	v.ID, v.Original = fresh, ""
	terms := api.Embargo{Signal: fresh, Owner: v.Owner, Access: dumped.Duplicated(own, now)}
	// A job that adds a version looks for the name's terms only in the log, and so does whoever shows a job.
	if v.Made != nil && terms.Project != "" || loadOf != "" {
		edit.Put(access.Record{Embargo: terms, LoadOf: loadOf})
	} else {
		edit.Create(terms)
	}
	return nil
}
