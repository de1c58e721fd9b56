package ingest

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/astro/format"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

var errTooManyMembers = errs.Invalid.Errorf("a join takes 1 to %d members, counting those of its members that are joins or amendments", api.MaxMembers)

// Join makes one observation of several recorders' bands, without copying a sample. Its name must be free, or that of
// a join, which gets a new version unless it has these very members.
func (in *Ingester) Join(ctx context.Context, caller api.Caller, r api.JoinRequest) (signal.Ref, error) {
	if len(r.Members) == 0 || len(r.Members) > api.MaxMembers {
		return signal.Ref{}, errTooManyMembers
	}
	return in.describeAnew(ctx, caller, r.Name, "join", func(latest *version.Version) (*version.Record, error) {
		if latest != nil && (!latest.IsJoin() || latest.IsAmendment()) {
			return nil, errs.Exists.Errorf("signal %s exists: give the join a name of its own, before its members", r.Name)
		}
		var members []api.Signal
		var terms version.Result
		var widened signal.Coding
		for _, name := range r.Members {
			m, err := in.reader.Peek(ctx, name)
			if err != nil {
				return nil, err
			} else if err := cmp.Or(in.versions.MayRead(ctx, caller, m.Signal), m.Lacking()); err != nil {
				return nil, err
			}
			if m.Name == r.Name {
				return nil, errs.Invalid.Errorf("%s can't be a member of itself: give all its members again", r.Name)
			}
			member := m.Signal
			if member.Coding, err = in.recordedCoding(ctx, m.Signal); err != nil {
				return nil, err
			}
			members, widened.Bits = append(members, member), max(widened.Bits, m.Coding.Bits)
			terms.Inherit(m.Signal, m.IDs)
		}
		join, err := fitTogether(members)
		if err := cmp.Or(err, terms.CheckSources()); err != nil {
			return nil, err
		}
		join.Embargoes, join.Extracted, join.Coding.Bits = terms.Embargoes, api.ExtractionOf(members), max(join.Coding.Bits, widened.Bits)
		join.PrivateStart = terms.PrivateStart
		if r.Private && latest == nil {
			join.Project = api.OwnerOnly
		}
		if latest != nil && slices.Equal(latest.Members, join.Members) {
			return &latest.Record, nil // with any amendment since
		}
		return &version.Record{Signal: join, Sources: terms.Sources}, nil
	})
}

// recordedCoding returns the coding of the rows that a version reads. A join of both sidebands may give them more bits than that.
func (in *Ingester) recordedCoding(ctx context.Context, sig api.Signal) (signal.Coding, error) {
	for sig.IsJoin() {
		first, err := in.versions.Load(ctx, sig.Members[0].Ref)
		if err != nil {
			return signal.Coding{}, err
		}
		sig = first.Signal
	}
	return sig.Coding, nil
}

// Amend makes a new version of a recording's rows with another description, unless the latest has that already.
func (in *Ingester) Amend(ctx context.Context, caller api.Caller, r api.AmendRequest) (signal.Ref, error) {
	ref, err := signal.ParseRef(r.Signal)
	if err != nil {
		return ref, err
	}
	if r.FreqMHz == 0 && r.BWMHz == 0 && r.Rate == 0 && r.Start == "" && len(r.Header) == 0 {
		return ref, errs.Invalid.Errorf("nothing is to change: give a frequency, a bandwidth, a sample rate, a start or header keys")
	}
	if r.Header, err = upperKeys(r.Header); err != nil {
		return ref, err
	}
	changes := format.Overrides{FreqMHz: r.FreqMHz, BWMHz: r.BWMHz, Rate: r.Rate, Start: r.Start, Header: r.Header}
	return in.describeAnew(ctx, caller, ref.Name, "amend", func(latest *version.Version) (*version.Record, error) {
		switch {
		case latest == nil:
			return nil, version.NotFound(ref)
		case cmp.Or(ref.Version, latest.Version) != latest.Version:
			return nil, errs.Invalid.Errorf("only the latest version can be amended, and that is %s", latest.Ref())
		case latest.Made != nil:
			return nil, errs.Invalid.Errorf("%s is the result of a job, which used its input's description: amend the recording, and run the job again", latest.Ref())
		}
		meta, derived, err := changes.Amend(latest.Meta, latest.Derived)
		if err := cmp.Or(in.versions.MayRead(ctx, caller, latest.Signal), err, checkAmended(latest.Signal, meta)); err != nil {
			return nil, err
		}
		if difference(meta, latest.Meta) == "" && meta.Start == latest.Start && maps.Equal(meta.Header, latest.Header) {
			return &latest.Record, nil
		}
		v := &version.Record{Signal: api.Signal{Meta: meta, Members: latest.Members}, Sources: latest.Sources, Derived: derived}
		v.Amends(&latest.Signal)
		if !latest.IsJoin() {
			v.Members, v.Sources = []api.Member{latest.AsMember()}, latest.IDs() // which still bind a copy under another name
		}
		return v, nil
	})
}

// checkAmended refuses a description that an ingest would, or by which the stored rows would mean something else.
func checkAmended(was api.Signal, m signal.Meta) error {
	if m.Header[signal.DetectedKey] != was.Header[signal.DetectedKey] {
		return errs.Invalid.Errorf("%s says what the rows of %s hold, and can't be amended", signal.DetectedKey, was.Ref())
	}
	return cmp.Or(checkIngest(api.IngestRequest{Name: was.Name, Source: was.Checksum, Meta: m}, maxHeaderBytes), checkProcessing(m))
}

// describeAnew commits the join that next makes of a name's latest version, which is nil if the name is free.
// If next returns that version's own record, nothing changes.
func (in *Ingester) describeAnew(ctx context.Context, caller api.Caller, name, action string, next func(*version.Version) (*version.Record, error)) (made signal.Ref, err error) {
	if err := signal.CheckName(name); err != nil {
		return made, err
	}
	s := in.versions
	err = version.UntilSettled(ctx, func() error {
		h, err := s.Head(ctx, name)
		if err != nil {
			return err
		} else if _, err := h.Next(caller); err != nil {
			return err
		}
		var latest *version.Version
		if h.Latest != 0 {
			if latest, err = s.Load(ctx, signal.Ref{Name: name, Version: h.Latest}); errors.Is(err, errs.NotFound) {
				return version.ErrRaced
			} else if err != nil {
				return err
			}
		}
		v, err := next(latest)
		if err != nil {
			return err
		}
		if latest == nil || v != &latest.Record {
			if seen := catalog.Seen(ctx); seen != 0 && h.Same.Rev > seen { // a later request may be what this one would undo
				return catalog.ErrOvertaken
			}
			err = s.PublishJoin(ctx, caller, h, latest, v, action)
		}
		made = v.Ref()
		return err
	})
	return made, err
}
