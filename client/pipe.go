package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/base/spool/intake"
)

// spoolRetry is the pause before a spool is sent again, or another command's is looked at again.
const spoolRetry = 500 * time.Millisecond

// spoolIdle is how long a spool must have gained no part to be taken for forgotten.
const spoolIdle = time.Hour

// Pipe is a recorder's output, which can neither wait nor be made again. Its bytes go to a spool on this
// machine's disk as they come, and are deleted only when the cluster has acknowledged their samples.
type Pipe struct {
	File      *os.File
	Overrides Overrides
	// Connect opens the client, whose credentials are in the directory Credentials. The pipe is spooled even if it fails.
	Connect     func() (*Client, error)
	Credentials string
	// SpoolDir holds the spools. By default it is chirpdb/spool in $XDG_STATE_HOME, or else in ~/.local/state.
	SpoolDir string
	// SpoolBytes is how many bytes may wait. By default it is half of that disk's free room.
	SpoolBytes int64
	// Note, unless it is nil, is given what the user should be told, from any goroutine.
	Note func(string)
}

// pipeIngest is one call of Pipe.Ingest.
type pipeIngest struct {
	Pipe
	client *Client
	own    *spooled
	saved  func(Batch)
}

// Ingest stores the pipe as a signal, waiting for the cluster for as long as it is away. After any other failure
// it still spools the pipe to its end, and the error says where.
//
// An empty pipe sends what earlier calls left for the same cluster, user and name, each with the options that it was taken with,
// and returns the last version that it stored. An append first sends those that come before it and were not refused.
// A pipe that an earlier call has read in part resumes that call's version, and replaces its spool.
func (p Pipe) Ingest(ctx context.Context, name string, o IngestOptions) (SignalInfo, error) {
	if p.Note == nil {
		p.Note = func(string) {}
	}
	c, err := p.Connect()
	if err == nil {
		defer c.Close()
	} else {
		c = nil
	}
	own := &spooled{spoolRecord: p.record(name, o, c)}
	if err := own.check(); err != nil {
		return SignalInfo{}, err
	}
	p.SpoolDir = cmp.Or(p.SpoolDir, defaultSpoolDir())
	earlier := intake.List(p.SpoolDir) // before this one's exists, so that no two commands wait for each other
	own.Spool = intake.Take(p.File, p.SpoolDir, p.SpoolBytes, own.encode(), p.Note)
	in := &pipeIngest{p, c, own, o.Saved}
	var info SignalInfo
	if err = cmp.Or(signal.CheckName(name), err); err == nil {
		info, err = in.sendAll(ctx, earlier)
	}
	err = in.finish(ctx, own, err)
	in.tellOfForgotten(earlier)
	return info, err
}

// record returns that of a new spool. c is nil if the credentials can't be read.
func (p Pipe) record(name string, o IngestOptions, c *Client) spoolRecord {
	r := spoolRecord{Format: spoolFormat, Name: name, Source: rand.Text(), Overrides: p.Overrides, Options: o}
	r.Credentials, _ = filepath.Abs(p.Credentials) // or else no later call can match it
	if c != nil {
		r.Cluster, r.User = c.ClusterID(), c.User()
	}
	return r
}

// tellOfForgotten notes the spools of other names that were refused, or have long been idle.
func (in *pipeIngest) tellOfForgotten(dirs []string) {
	var count int
	var oldest string
	for _, dir := range dirs {
		r, err1 := readSpoolRecord(dir)
		info, err2 := os.Stat(dir)
		if err1 == nil && err2 == nil && r.Name != in.own.Name && (r.Refused != "" || time.Since(info.ModTime()) > spoolIdle) {
			count, oldest = count+1, cmp.Or(oldest, quote(r.Name)+" "+quote(dir))
		}
	}
	if count > 0 {
		in.Note(fmt.Sprintf("spools of other names that are not stored: %d. Delete any whose samples you have elsewhere. This stores the oldest: chirpdb ingest %s", count, oldest))
	}
}

func defaultSpoolDir() string {
	state := os.Getenv("XDG_STATE_HOME")
	if home, err := os.UserHomeDir(); !filepath.IsAbs(state) && err == nil {
		state = filepath.Join(home, ".local", "state")
	} else if !filepath.IsAbs(state) {
		return fmt.Sprint("/var/tmp/chirpdb-spool-", os.Geteuid())
	}
	return filepath.Join(state, "chirpdb", "spool")
}

// sendAll sends the earlier spools that are due, and then the pipe's own.
func (in *pipeIngest) sendAll(ctx context.Context, earlier []string) (last SignalInfo, _ error) {
	var failures error
	for _, dir := range earlier {
		if in.takeOver(ctx, dir) {
			continue
		}
		info, err := in.sendEarlier(ctx, dir, earlier)
		switch {
		case err != nil && (ctx.Err() != nil || passes(err)): // the later ones must not overtake it
			return SignalInfo{}, err
		case err != nil:
			failures = errors.Join(failures, err)
		case info.Version != 0:
			last = info
			in.Note(fmt.Sprintf("%s is stored, from what an earlier command left in %s, and ends where that stopped reading its pipe", info.Ref(), dir))
		}
	}
	if empty := in.own.Empty(ctx); empty && (failures != nil || last.Version != 0) {
		return last, failures
	} else if empty {
		return last, errs.Invalid.Errorf("%s: the file is empty, and nothing in %s waits to be sent as %s", in.label(), in.SpoolDir, in.own.Name)
	}
	if failures != nil {
		in.Note(failures.Error())
	}
	in.own.save(func() {}) // which syncs the record
	return in.send(ctx, in.own, in.label())
}

func (in *pipeIngest) label() string {
	if in.File == os.Stdin {
		return "standard input"
	}
	return in.File.Name()
}

// sendEarlier returns no version and no error for a spool that is another signal's, or is gone.
func (in *pipeIngest) sendEarlier(ctx context.Context, dir string, all []string) (info SignalInfo, err error) {
	s := new(spooled)
	for waited := false; s.Spool == nil; waited = true {
		if s.spoolRecord, err = readSpoolRecord(dir); errors.Is(err, fs.ErrNotExist) || err == nil && s.Name != in.own.Name {
			return info, nil
		}
		switch err = cmp.Or(err, in.own.mayTakeUp(s.spoolRecord)); {
		case err != nil || in.own.Empty(ctx):
		case s.Refused != "":
			err = errs.Exists.Errorf("it was refused (%s). `chirpdb ingest NAME %s` stores it", s.Refused, quote(dir))
		case !in.own.Options.Append:
			err = errs.Exists.Errorf("it is another pipe's. `chirpdb ingest NAME %s` stores it", quote(dir))
		}
		if err != nil {
			in.Note(fmt.Sprintf("the spool in %s is left as it is: %v", dir, err))
			return info, nil
		}
		if s.Spool, err = intake.Adopt(dir); errors.Is(err, intake.ErrBusy) && in.own.Options.Append && s.Refused == "" {
			if !waited {
				in.Note(fmt.Sprintf("waiting for the command that is sending %s, whose samples come first", dir))
			}
			if !sleep.For(ctx, spoolRetry) {
				return info, ctx.Err()
			}
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return info, fmt.Errorf("the spool in %s is left as it is: %w", dir, err)
		}
	}
	if s.spoolRecord, err = readSpoolRecord(dir); err != nil { // it may have changed before it was locked
		s.Release()
		return info, err
	}
	if outrun(s, all) || !in.own.Empty(ctx) && !in.follows(ctx, s) {
		s.Release()
		in.Note(fmt.Sprintf("the spool in %s is left as it is, since it might close its version short", dir))
		return info, nil
	}
	s.Cluster, s.User, s.Refused = in.own.Cluster, in.own.User, ""
	if err = s.checkDamage(); err != nil {
		s.save(func() { s.Refused = err.Error() })
	} else if s.Samples > 0 || s.End() > 0 {
		info, err = in.send(ctx, s, dir)
	}
	return info, in.finish(ctx, s, err)
}

// follows reports whether the pipe can be read, and does not start before an earlier spool, as it does in a script that is run again.
func (in *pipeIngest) follows(ctx context.Context, earlier *spooled) bool {
	own, readable := in.own.start(ctx)
	was, _ := earlier.start(ctx)
	return readable && (own == Time{} || was == Time{} || own.Sub(was) > 0)
}

// passes reports whether an error may pass by itself.
func passes(err error) bool {
	return errors.Is(err, errs.Unavailable) || errors.Is(err, errs.Overloaded)
}

// send stores a spool. A cluster that is away is waited for, and one that has no room is while the recorder runs.
func (in *pipeIngest) send(ctx context.Context, s *spooled, label string) (SignalInfo, error) {
	var told []string
	var waiting time.Time
	for rejoined := false; ; {
		info, notes, err := s.pass(ctx, in.client, label, in.saved)
		for _, note := range notes {
			if !slices.Contains(told, note) {
				told = append(told, note)
				in.Note(note)
			}
		}
		if errors.Is(err, errGoOn) {
			in.Note(err.Error())
			rejoined = false
			continue
		} else if (errors.Is(err, errs.Exists) || errors.Is(err, errs.NotFound)) && s.Ref.Version != 0 && !rejoined { // to learn what became of the version
			rejoined = true
			continue
		}
		if !passes(err) || ctx.Err() != nil || errors.Is(err, errs.Overloaded) && in.own.Ended() {
			if err != nil && !passes(err) && ctx.Err() == nil {
				s.save(func() { s.Refused = err.Error() })
			}
			return info, err
		}
		if time.Since(waiting) >= time.Minute {
			waiting = time.Now()
			in.Note(fmt.Sprintf("the samples wait in %s until the cluster takes them: %v", s.Dir, err))
		}
		if !sleep.For(ctx, spoolRetry) {
			return info, ctx.Err()
		}
	}
}

// finish removes a spool that has been stored. After a failure it keeps it, with the rest of its pipe, and adds to the error what to do.
func (in *pipeIngest) finish(ctx context.Context, s *spooled, failure error) error {
	if failure == nil {
		s.compareRest(ctx)
		in.endReplays(s, true)
		if err := s.Remove(); err != nil {
			in.Note(fmt.Sprintf("the spool has been stored, but not removed: %v", err))
		}
		return nil
	}
	if !s.Ended() && ctx.Err() == nil {
		in.Note(fmt.Sprintf("nothing more is sent, but the pipe is still read into %s: %v", s.Dir, failure))
	}
	if err := s.Drain(ctx); err != nil && ctx.Err() == nil {
		failure = fmt.Errorf("%w\nThe pipe was not read to its end: %s", failure, err.Error())
	}
	s.compareRest(ctx)
	bytes, err := s.Keep()
	switch in.endReplays(s, err == nil); {
	case err != nil:
		return fmt.Errorf("%w\nWhat was taken from the pipe could not all be kept in %s: %s", failure, s.Dir, err.Error())
	case bytes > 0:
		return fmt.Errorf("%w\n%d bytes of the pipe are kept in %s. %s", failure, bytes, s.Dir, s.remedy(failure))
	}
	return failure
}
