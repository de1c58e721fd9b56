package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"reflect"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/base/spool/intake"
)

// IsSpool reports whether a path is the directory of one pipe's spool.
func IsSpool(path string) bool { return intake.Is(path) }

// Salvage stores the spool in a directory under any name, and removes it once it has nothing more. It does not use File.
//
// If that is the name of the spool's own version, the version is resumed. Otherwise the signal begins with the first batch
// that the spool still has, and is as private as the scan now is, unless o has a project. A call that is refused leaves the spool as it was.
func (p Pipe) Salvage(ctx context.Context, name, dir string, o IngestOptions) (SignalInfo, error) {
	in, err := p.begin(o)
	defer in.end()
	asked := in.record(name, o)
	if err := cmp.Or(err, signal.CheckName(name), asked.check()); err != nil {
		return SignalInfo{}, err
	}
	s, err := in.adopt(filepath.Clean(dir))
	var was spoolRecord
	if s != nil && (err == nil || errors.Is(err, errs.Corrupt) && !errors.Is(err, errLaterSpool)) { // it may have lost its record
		in.own, was = s, s.spoolRecord
		err = in.redirect(ctx, asked)
	}
	if err != nil {
		s.releaseAll()
		return SignalInfo{}, fmt.Errorf("the spool in %s is left as it is: %w", dir, err)
	}
	info, act, err := in.send(ctx, s, dir)
	if s.tentative {
		s.spoolRecord = was
		s.releaseAll()
		return SignalInfo{}, fmt.Errorf("%w\nThe spool in %s is left as it is", err, dir)
	}
	return info, in.finish(ctx, s, info, act, err)
}

// redirect gives the spool the record with which it goes where it is asked to.
func (in *pipeIngest) redirect(ctx context.Context, to spoolRecord) error {
	s := in.own
	was := s.spoolRecord
	own := was.Format != 0 && to.whyNotFor(was) == nil && to.Name == was.Name
	overrides, err := s.overridesFor(ctx, to.Overrides)
	if err != nil {
		return err
	}
	resumes, err := in.hasVersion(ctx, was.Ref, own && was.Ref.Version != 0 && readAlike(overrides, was.Overrides))
	if err != nil {
		return err
	}
	if resumes {
		if err := in.checkTerms(ctx, was, to.Options); err != nil {
			return err
		}
		s.Overrides = overrides
		s.apply(event{kind: takenUp})
		return nil
	}
	to.Overrides, to.Origin, to.Barren, to.StoredThreads = overrides, was.Origin, was.Barren, was.StoredThreads
	to.UnknownOrigin = to.UnknownOrigin || was.UnknownOrigin
	if s.isTrimmed() {
		to.Mark, to.Skip = was.Mark, was.Mark.Sample
		in.Note(fmt.Sprintf("the spool begins at sample %d of its pipe, since those before went to %s", to.Skip, was.Name))
	} else {
		to.AllThreads = true
	}
	// The same call finds the same version, though the record was not saved. So does one for a version that the spool opened and did not hear of.
	if own && was.Ref.Version == 0 && to.Skip == was.Skip {
		to.Source = was.Source
	} else if was.Format != 0 {
		to.Source = fmt.Sprintf("%x", xxh3.HashString128(fmt.Sprint(was.Source, to.Name, to.Overrides)).Bytes())
	}
	to.Options, err = in.inheritAccess(ctx, was, to.Options, own)
	s.spoolRecord, s.tentative = to, true
	return err
}

// hasVersion reports whether a version is still there, if it is worth asking.
func (in *pipeIngest) hasVersion(ctx context.Context, ref Ref, ask bool) (bool, error) {
	if !ask {
		return false, nil
	}
	info, err := in.client.Info(ctx, ref.String())
	if errors.Is(err, errs.NotFound) {
		return false, nil
	}
	return err == nil && cmp.Or(in.own.Signal, info.ID) == info.ID, err
}

// overridesFor returns those with which the spool is read, given the ones that were asked for.
func (s *spooled) overridesFor(ctx context.Context, asked Overrides) (Overrides, error) {
	trimmed := s.isTrimmed()
	switch {
	case reflect.ValueOf(asked).IsZero():
		if _, readable := s.start(ctx); readable || trimmed {
			return s.Overrides, nil
		}
		return asked, nil
	case readAlike(asked, Overrides{}) && (trimmed || s.Ref.Version != 0): // they only settle a doubt of the coding
		merged := s.Overrides
		merged.Header = map[string]string{}
		maps.Copy(merged.Header, s.Overrides.Header)
		maps.Copy(merged.Header, asked.Header)
		return merged, nil
	case trimmed && !readAlike(asked, s.Overrides):
		return asked, errs.Invalid.Errorf("it has only the end of its pipe, which must be read as the start was: leave out the options of its format, but for ENCODING and ENDIAN")
	}
	return asked, nil
}

// readAlike reports whether two overrides differ at most in the keys that state a coding, which move no sample.
func readAlike(a, b Overrides) bool {
	for _, o := range []*Overrides{&a, &b} {
		o.Header = maps.Clone(o.Header)
		maps.DeleteFunc(o.Header, func(key, _ string) bool {
			return strings.EqualFold(key, "ENCODING") || strings.EqualFold(key, "ENDIAN")
		})
		if len(o.Header) == 0 {
			o.Header = nil
		}
	}
	return reflect.DeepEqual(a, b)
}

// inheritAccess returns options that keep a spool as private as its scan is, but for any that name a project. own says that they are for the spool's own name.
func (in *pipeIngest) inheritAccess(ctx context.Context, was spoolRecord, o IngestOptions, own bool) (IngestOptions, error) {
	o.Owner = cmp.Or(o.Owner, was.Options.Owner)
	if o.Project != "" {
		return o, nil
	}
	meant, known, err := in.presentAccess(ctx, was)
	asBefore := !known && own && o.Append && was.Options.Append && was.Near.Version == 0
	if asBefore && err == nil {
		var namesake bool
		namesake, err = in.own.mayFollowNamesake(ctx, in.client)
		asBefore = !namesake
	}
	switch {
	case err != nil:
		return o, err
	case asBefore: // it goes just where it was to
		meant = was.Options.Access
	case !known:
		meant = Access{Project: api.OwnerOnly}
		in.Note("only its owner may read the signal, since it is not known who was meant to: `chirpdb set --project` changes that")
	}
	o.Project = meant.Project
	if !o.NeverPublic && o.PublicFrom.IsZero() {
		o.PublicFrom = meant.PublicFrom
		o.NeverPublic = known && meant.Project != "" && meant.PublicFrom.IsZero() // so that an append does not take another's date
	}
	return o, nil
}

// presentAccess returns who may now read the scan of which a spool is a part. A name does not show that, since it may have been used again.
func (in *pipeIngest) presentAccess(ctx context.Context, was spoolRecord) (_ Access, known bool, _ error) {
	reached := was.Near.Version != 0 || was.Options.Append
	if was.Format == 0 || was.Misstated {
		return Access{}, false, nil
	}
	if was.Cluster != in.client.ClusterID() { // a project's name means something else here
		open := was.Options.Project == "" || was.Options.Project == api.NoProject
		return was.Options.Access, !reached && (open || was.Cluster == ""), nil
	}
	if was.Near.Version == 0 && reached {
		return Access{}, false, nil
	}
	ref := was.Name
	if was.Signal == "" && reached {
		ref = was.Near.String()
	}
	info, err := in.client.Info(ctx, ref)
	switch {
	case err != nil && !errors.Is(err, errs.NotFound) && !errors.Is(err, errs.Invalid):
		return Access{}, false, err
	case !reached: // unless it opened a version and did not hear of it, which has been set since
		unheard := err == nil && info.Open && was.state() == queued && info.Project != "" && info.Access != was.Options.Access
		return was.Options.Access, !unheard, nil
	case err == nil && cmp.Or(was.Signal, info.ID) == info.ID:
		return info.Access, true, nil
	}
	for dropped, err := range in.client.List(ctx, ListRequest{Name: was.Near.Name, Trash: true}) {
		if err != nil || dropped.Ref() == was.Near {
			return dropped.Access, err == nil, err
		}
	}
	return Access{}, false, nil
}
