package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"reflect"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/base/spool/intake"
)

// IsSpool reports whether a path is the directory of one pipe's spool.
func IsSpool(path string) bool { return intake.Is(path) }

// Salvage stores the spool in a directory under any name, and then removes it. It does not use File.
//
// If that is the name of the spool's own version, the version is resumed. Otherwise the signal begins with the first batch
// that the spool still has, and is as private as it was to be, unless o has a project. Bytes that are lost are read as zeros, with a note.
func (p Pipe) Salvage(ctx context.Context, name, dir string, o IngestOptions) (SignalInfo, error) {
	c, err := p.Connect()
	if err != nil {
		return SignalInfo{}, err
	}
	defer c.Close()
	asked := p.record(name, o, c)
	if err := cmp.Or(signal.CheckName(name), asked.check()); err != nil {
		return SignalInfo{}, err
	}
	s := new(spooled)
	if s.Spool, err = intake.Adopt(filepath.Clean(dir)); err != nil {
		return SignalInfo{}, fmt.Errorf("the spool in %s is left as it is: %w", dir, err)
	}
	if p.Note == nil {
		p.Note = func(string) {}
	}
	in := &pipeIngest{p, c, s, o.Saved}
	if err = in.redirect(ctx, asked); err == nil {
		err = in.pad()
	}
	if err != nil {
		s.Release()
		return SignalInfo{}, fmt.Errorf("the spool in %s is left as it is: %w", dir, err)
	}
	s.save(func() {})
	info, err := in.send(ctx, s, dir)
	return info, in.finish(ctx, s, err)
}

// redirect gives the spool the record with which it goes where it is asked to.
func (in *pipeIngest) redirect(ctx context.Context, to spoolRecord) error {
	s := in.own
	was, err := readSpoolRecord(s.Dir)
	if err != nil && (errors.Is(err, errLaterSpool) || !errors.Is(err, errs.Corrupt)) {
		return err
	}
	var old SignalInfo // the signal that it was for
	if to.sameUser(was) && (was.Ref.Version != 0 || was.Options.Append) {
		if old, err = in.client.Info(ctx, was.Name); err != nil && !errors.Is(err, errs.NotFound) {
			return err
		}
	}
	s.spoolRecord = was
	asBefore := reflect.ValueOf(to.Overrides).IsZero() || reflect.DeepEqual(to.Overrides, was.Overrides)
	if asBefore && to.Name == was.Name && was.Ref.Version != 0 && old.Version >= was.Ref.Version {
		s.Refused = ""
		return to.mayTakeUp(was)
	}
	trimmed := was.Mark.Sample > 0 && !s.Whole()
	if _, readable := s.start(ctx); asBefore && (readable || trimmed) {
		to.Overrides = was.Overrides
	} else if trimmed {
		return errs.Invalid.Errorf("it has only the end of its pipe, which must be read as the start was: leave out the options of its format")
	}
	if trimmed {
		to.Mark, to.Skip = was.Mark, was.Mark.Sample
		in.Note(fmt.Sprintf("the spool begins at sample %d of its pipe, since those before went to %s", to.Skip, was.Name))
	}
	if to.Name == was.Name && was.Ref.Version == 0 && to.Skip == was.Skip { // it may have opened a version, and not heard of it
		to.Source = was.Source
	}
	meant := was.Options
	if old.Project != "" {
		meant.Access = old.Access
	} else if unknown := was.Format == 0 || meant.Append && old.Version == 0; unknown && cmp.Or(to.Options.Project, meant.Project) == "" && !to.Options.Append {
		meant.Project = api.OwnerOnly
		in.Note("only its owner may read the signal, since it is not known who was meant to: `chirpdb set --project` changes that")
	}
	o := &to.Options
	if o.Project == "" && !o.NeverPublic && o.PublicFrom.IsZero() {
		o.PublicFrom, o.NeverPublic = meant.PublicFrom, meant.NeverPublic
	}
	o.Project, o.Owner = cmp.Or(o.Project, meant.Project), cmp.Or(o.Owner, meant.Owner)
	s.spoolRecord = to
	return nil
}

// pad has the spool read what it has lost as zeros, and says so.
func (in *pipeIngest) pad() error {
	missing, blank, err := in.own.damage()
	if in.own.Pad(missing); err == nil && len(missing)+len(blank) > 0 {
		in.Note(describeDamage(missing, blank) + ". Those are read as zeros, which may be stored as samples and not as a gap")
	}
	return err
}

// damage returns the bytes that an adopted spool needs and lacks, and the zeros that a power cut may have left in it.
func (s *spooled) damage() (missing, blank []intake.Stretch, err error) {
	if s.Samples > 0 { // it is not read again
		return nil, nil, nil
	} else if s.Mark.Sample > 0 && s.End() <= s.Mark.From {
		return nil, nil, errs.Corrupt.Errorf("the spool has lost all that the cluster had not saved, as after a power cut: `chirpdb close %s` keeps what was, and then the spool can be deleted", s.Name)
	}
	blank, err = s.Blank(s.Mark.From)
	return s.Missing(s.Mark.From, max(s.Mark.Size, s.End())), blank, err
}

// checkDamage refuses an adopted spool that is not as its pipe left it.
func (s *spooled) checkDamage() error {
	missing, blank, err := s.damage()
	if err != nil || len(missing)+len(blank) == 0 {
		return err
	}
	return stranded{errs.Corrupt.Errorf("%s, as after a power cut", describeDamage(missing, blank))}
}

func describeDamage(missing, blank []intake.Stretch) string {
	const mostListed = 10
	text := "the spool is damaged: it"
	for i, stretches := range [][]intake.Stretch{missing, blank} {
		for j, s := range stretches[:min(len(stretches), mostListed)] {
			if j == 0 {
				text += [...]string{" lacks", " has zeros for"}[i] + " its pipe's bytes"
			}
			text += fmt.Sprintf(" %d to %d,", s.From, s.To)
		}
		if len(stretches) > mostListed {
			text += fmt.Sprintf(" and %d more stretches,", len(stretches)-mostListed)
		}
	}
	return text[:len(text)-1]
}
