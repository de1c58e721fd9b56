package workload

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

// Script is an administrator who takes the steps that a caller names, where the other clients draw
// theirs. The seed still fixes each step's details. A step returns once its outcome is known, and is in the record.
type Script struct {
	a            *actor
	user         string
	results      string
	recordings   map[string]*recording
	last         *scan
	jobs, copies int
}

// Script adds such a user.
func (w *Workload) Script(name string) (*Script, error) {
	s := &Script{user: w.prefix + "-" + name + history.AdminSuffix, recordings: map[string]*recording{}}
	dir, results, err := w.addUser(api.Caller{Name: s.user, Admin: true})
	if err != nil {
		return nil, err
	}
	s.results = results
	s.a, err = w.newActor(dir, name)
	return s, err
}

// User returns the name of the script's user.
func (s *Script) User() string { return s.user }

// Rest lets background work and late calls have a turn.
func (s *Script) Rest() { sleep.For(s.a.life, s.a.upTo(s.a.Think)) }

// begin plans the next ingest of a recording, or an append if it has a version.
func (s *Script) begin(name string) *recording {
	if s.recordings[name] == nil {
		s.recordings[name] = &recording{}
	}
	it := s.recordings[name]
	if it.open == nil {
		it.plan(s.a, s.user+"."+name+"+raw").options.OnSegments = nil // or most nodes would hold nothing
	}
	return it
}

// Ingest makes a recording, appends to it, or resumes the ingest that was broken off. It returns the version.
func (s *Script) Ingest(name string) client.Ref {
	it := s.begin(name)
	s.last = it.open
	it.finish(s.a)
	return s.last.ref
}

// BreakOff is Ingest, stopped part of the way.
func (s *Script) BreakOff(name string) client.Ref {
	it := s.begin(name)
	open := it.open
	open.pipe, open.to = false, open.from+s.a.Samples*9/8/int64(open.noise.NChan*open.noise.NPol) // so that it has several batches
	for !it.breakOff(s.a) && !s.a.Aborted() {
		time.Sleep(retryAfter)
	}
	return open.ref
}

// CutShort closes an ingest that was broken off, or else finishes it.
func (s *Script) CutShort(name string) {
	it := s.recordings[name]
	if it.cutShort(s.a); it.open != nil {
		it.finish(s.a)
	}
}

// CloseWithHole makes a new recording by closing an ingest that lacks some batches in its middle.
func (s *Script) CloseWithHole(name string) client.Ref {
	it := &recording{}
	s.recordings[name] = it
	return it.closeWithHole(s.a, s.user+"."+name+"+raw")
}

// Job runs a job on a recording, and returns its results, having read them.
func (s *Script) Job(input client.Ref, r client.JobRequest) []client.Ref {
	return s.run(input, r, false)
}

// Cancel is Job, but asks for the job to be cancelled, which may come too late.
func (s *Script) Cancel(input client.Ref, r client.JobRequest) []client.Ref {
	return s.run(input, r, true)
}

func (s *Script) item(ref client.Ref) item {
	items, _ := s.a.stock.all()
	if i := slices.IndexFunc(items, func(it item) bool { return it.Ref == ref }); i >= 0 {
		return items[i]
	}
	return item{Ref: ref} // the record shows why it was not made
}

func (s *Script) run(input client.Ref, r client.JobRequest, cancel bool) []client.Ref {
	s.jobs++
	r.Input, r.Into, r.Key = input.String(), s.results+"result", fmt.Sprint(s.a.name, " job ", s.jobs)
	results := s.a.run(s.item(input), r, func() bool { return cancel })
	for _, ref := range results {
		_ = s.a.readBack(ref, s.a.once) // the record has the error
	}
	return results
}

// Move redistributes a version, and reads it meanwhile.
func (s *Script) Move(ref client.Ref, to client.Distribution) { s.a.move(ref, to) }

// Purge drops a version for good, or all of a name.
func (s *Script) Purge(ref client.Ref) {
	s.forget(ref)
	s.a.drop(ref)
}

// Trash drops a recording, and purges it a while later.
func (s *Script) Trash(ref client.Ref) {
	s.forget(ref)
	s.a.dropThroughTrash(ref)
}

// TrashAndUndrop drops a recording, and brings it back a while later.
func (s *Script) TrashAndUndrop(ref client.Ref) { s.a.dropAndUndrop(ref) }

func (s *Script) forget(ref client.Ref) {
	gone := func(r client.Ref) bool { return r == ref || ref.Version == 0 && r.Name == ref.Name }
	for _, it := range s.recordings {
		it.versions = slices.DeleteFunc(it.versions, func(v item) bool { return gone(v.Ref) })
		if it.open != nil && gone(it.open.ref) {
			it.open = nil
		}
	}
}

// Administer repeats a call until it succeeds.
func (s *Script) Administer(what string, call func(*client.Client) error) {
	s.a.Await(history.Finishes, func() error {
		if err := call(s.a.c); err != nil {
			return fmt.Errorf("%s: %w", what, err)
		}
		return nil
	})
}

// BackUp returns a backup of the catalog.
func (s *Script) BackUp() io.Reader {
	var backup []byte
	s.Administer("backing up", func(c *client.Client) error {
		return c.BackUpCatalog(s.a.life, func(r io.Reader) (err error) { backup, err = io.ReadAll(r); return err })
	})
	return bytes.NewReader(backup)
}

// BringBack follows a restore that lost some versions. Each must be in lost+found, whole, and is copied to a new name.
func (s *Script) BringBack(lost ...client.Ref) {
	a := s.a
	s.Administer("reopening", func(c *client.Client) error { return c.Reopen(a.life) })
	for _, ref := range lost {
		var id string
		a.Await(history.Saved, func() error {
			found, err := a.c.Found(a.life)
			for _, v := range found.Versions {
				if v.Signal.Ref() == ref && v.MissingRows == 0 {
					id = v.ID
					return nil
				}
			}
			return fmt.Errorf("%s is not whole in lost+found, which has %+v (error: %v)", ref, found, err) //nolint:errorlint // it may be nil
		})
		s.copy(ref, func(c *client.Client, into string) (client.Ref, error) {
			made, err := c.BringBack(a.life, id, into)
			return made.Ref(), err
		})
		s.forget(ref)
		a.stock.remove(ref)
	}
}

// UndropInto drops a recording, copies it from the trash to a new name, and purges it.
func (s *Script) UndropInto(ref client.Ref) {
	s.forget(ref)
	s.a.stock.remove(ref)
	s.a.trash(ref)
	s.copy(ref, func(c *client.Client, into string) (client.Ref, error) {
		_, err := c.UndropInto(s.a.life, ref.String(), into)
		return client.Ref{Name: into, Version: 1}, err
	})
	s.a.shift(history.Purge, ref, s.a.c.Purge)
}

// copy has a call give a version a new name. The record then holds the copy to all that the version was.
func (s *Script) copy(ref client.Ref, call func(c *client.Client, into string) (client.Ref, error)) {
	a := s.a
	s.copies++
	began, into := a.log.Now(), fmt.Sprintf("%s.copy%d+raw", s.user, s.copies)
	a.stock.addFamily(history.Family(into))
	s.Administer("copying "+ref.String(), func(c *client.Client) error {
		made, err := call(c, into)
		if err != nil {
			return err
		}
		before, _ := a.log.Ops()
		for _, op := range before {
			if op.Error == nil && op.Ref == ref && (op.Kind == history.Begin || op.Kind == history.Close) {
				op.Call, op.Ref, op.Seen = began, made, nil
				a.log.Add(op, nil)
			} else if op.Kind == history.Job && slices.Contains(op.Results, ref) {
				op.Call, op.Results = began, []client.Ref{made}
				a.log.Add(op, nil)
			}
		}
		return nil
	})
}

// IngestAgain repeats the last ingest, which must add nothing, and replace any of its rows that have been lost.
func (s *Script) IngestAgain() {
	last := s.last
	s.Administer("repeating "+last.ref.String(), func(c *client.Client) error {
		_, err := c.Ingest(s.a.life, last.ref.Name, last.source(s.a, last.to, 0), last.options)
		return err
	})
}

// ReadEverything reads and checks every version.
func (s *Script) ReadEverything() {
	for _, ref := range s.a.readEverything() {
		_, _ = s.a.check(ref, s.a.settle) // the record has the error
	}
}

// ExpectTwoCopies is called once repairs seem to be over. It checks each version just once, since a check also mends.
func (s *Script) ExpectTwoCopies() {
	_, families := s.a.stock.all()
	for _, family := range families {
		seen, _ := s.a.list(family, s.a.settle) // the record has the errors
		for _, v := range seen {
			s.a.Await(history.Repaired, func() error { // a lost manifest is unavailable for ever
				c, err := s.a.check(v.Ref, s.a.once)
				if passing(err) {
					return err
				} else if err == nil && c.SingleRows > 0 {
					s.a.log.Miss(history.Repaired, "%s has %d rows with one copy, and the cluster showed none at risk", v.Ref, c.SingleRows)
				}
				return nil
			})
		}
	}
}

// AddUser adds a user, who must still be there a while later.
func (s *Script) AddUser(name string) {
	s.Administer("adding a user", func(c *client.Client) error {
		return s.a.cluster.AddUser(api.Caller{Name: name}, func(a api.Account) error { return c.AddUser(s.a.life, a) })
	})
	s.expectUser(name, true)
}

// RemoveUser removes a user, who must still be gone a while later.
func (s *Script) RemoveUser(name string) {
	unsure := false
	s.Administer("removing a user", func(c *client.Client) error {
		err := c.RemoveUser(s.a.life, name)
		if unsure && errors.Is(err, errs.NotFound) {
			return nil
		}
		unsure = unsure || passing(err)
		return err
	})
	s.expectUser(name, false)
}

func (s *Script) expectUser(name string, want bool) {
	sleep.For(s.a.life, s.a.Think)
	s.Administer("listing the users", func(c *client.Client) error {
		users, err := c.Users(s.a.life)
		if err == nil && slices.ContainsFunc(users, func(u client.User) bool { return u.Name == name }) != want {
			s.a.log.Miss(history.Latest, "the last change to user %s has been undone", name)
		}
		return err
	})
}

// Extract copies the whole of a version's stretch of time to a new recording.
func (s *Script) Extract(ref client.Ref) {
	s.copy(ref, func(c *client.Client, into string) (client.Ref, error) {
		made, err := c.Extract(s.a.life, client.ExtractRequest{Input: ref.String(), Into: into})
		return made.Ref(), err
	})
}

// DumpAndLoad dumps a version, and loads it under a new name.
func (s *Script) DumpAndLoad(ref client.Ref) {
	var dump bytes.Buffer
	s.Administer("dumping "+ref.String(), func(c *client.Client) error {
		dump.Reset()
		_, err := c.Dump(s.a.life, ref.String(), &dump, nil)
		return err
	})
	s.copy(ref, func(c *client.Client, into string) (client.Ref, error) {
		made, err := c.Load(s.a.life, bytes.NewReader(dump.Bytes()), client.LoadOptions{Name: into}, nil)
		if errors.Is(err, errs.Exists) { // an earlier try made it
			made, err = c.Info(s.a.life, into)
		}
		return made.Ref(), err
	})
}
