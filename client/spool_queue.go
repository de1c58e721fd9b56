package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/base/spool/intake"
)

// This file keeps the scans of one name in order. A spool's place is its directory's name, which it gets with its first byte.
// A replay has its original's place. A spool that has a version open goes before all others, since none can be stored until that is closed.
//
// Invariant: a command waits only for spools that go before every one that it holds. So no two wait for each other.

// entry is a spool in the directory, as it was when that was read.
type entry struct {
	dir string
	spoolRecord
	// unreadable is why it has no record.
	unreadable error
}

// place orders spools.
type place struct {
	unbound bool
	dir     string
}

func (e entry) place() place { return place{e.Ref.Version == 0, e.dir} }

// firstScan returns the options of the scan that is to begin a signal, if the spool is that scan or waits behind it.
func (e entry) firstScan() *IngestOptions {
	switch {
	case e.unreadable != nil || e.state() != queued:
		return nil
	case e.Options.Append:
		return e.BehindFirst
	}
	return &e.Options
}

func (p place) compare(other place) int {
	if p.unbound == other.unbound {
		return cmp.Compare(p.dir, other.dir)
	}
	if p.unbound {
		return 1
	}
	return -1
}

// ahead returns the spools of a name that go before some place, in order. One whose record can't be read may be of any name.
func ahead(all []entry, name string, own place) []entry {
	before := slices.DeleteFunc(slices.Clone(all), func(e entry) bool {
		return e.unreadable == nil && e.Name != name || e.place().compare(own) >= 0
	})
	slices.SortFunc(before, func(a, b entry) int { return a.place().compare(b.place()) })
	return before
}

func readSpools(root, except string) (all []entry) {
	for _, dir := range intake.List(root) {
		r, err := readSpoolRecord(dir)
		if dir != except && !errors.Is(err, fs.ErrNotExist) {
			all = append(all, entry{dir, r, err})
		}
	}
	return all
}

// others returns the other spools, or none if their disk has stalled. An append is slower to do without them, since it might overtake one.
func (in *pipeIngest) others(ctx context.Context) []entry {
	if in.stalled {
		return nil
	}
	read, own := make(chan []entry, 1), in.own.Dir()
	if in.leftOwn {
		own = ""
	}
	go func() { read <- readSpools(in.SpoolDir, own) }()
	for began := time.Now(); ; {
		select {
		case all := <-read:
			return all
		case <-ctx.Done():
			return nil
		case <-time.After(holeRetry):
		}
		status := in.own.Status()
		if status.Unwritten > 0 && (status.Full || !in.own.Options.Append || time.Since(began) > stallPatience) {
			in.stalled = true
			return nil
		}
	}
}

// queue is one command's way through the spools that go before its own.
type queue struct {
	*pipeIngest
	// empty says that the command has no bytes of its own to send, so the others are all that it is for.
	empty bool
	// passed has the spools that have had their turn, and awaited those that have been waited for.
	passed, awaited map[string]bool
	// first is the firstScan of the earliest spool that has had one.
	first    *IngestOptions
	last     SignalInfo
	failures error
}

func (in *pipeIngest) newQueue(empty bool) *queue {
	q := &queue{pipeIngest: in, empty: empty, passed: map[string]bool{}, awaited: map[string]bool{}}
	for _, t := range in.own.twins {
		q.passed[t.Dir()] = true
	}
	return q
}

// clear sends, waits for or passes over each spool that goes before the command's own. It fails if one must be left for a later command.
func (q *queue) clear(ctx context.Context) error {
	own := q.own.place()
	if q.empty { // it comes after all that are there now
		own = place{unbound: true}
		for _, e := range q.others(ctx) {
			own.dir = e.dir + "~"
		}
	}
	for ctx.Err() == nil {
		all := q.others(ctx)
		before := slices.DeleteFunc(ahead(all, q.own.Name, own), func(e entry) bool { return q.passed[e.dir] })
		if len(before) == 0 {
			break
		}
		for _, e := range before {
			if first := e.firstScan(); first != nil && !q.empty {
				q.own.apply(event{kind: behindFirst, first: first})
			}
		}
		e := before[0]
		q.first = cmp.Or(q.first, e.firstScan())
		err := q.take(ctx, e, all)
		if !errors.Is(err, intake.ErrBusy) {
			if err != nil {
				return err
			}
			continue
		}
		if !q.waitsFor(e, before[1:]) {
			q.passOver(e, err)
			continue
		}
		if !q.awaited[e.dir] {
			q.awaited[e.dir] = true
			q.Note(fmt.Sprintf("waiting for the command that is sending %s, whose samples come first", e.dir))
		}
		q.own.Rest()
		sleep.For(ctx, spoolRetry/2)
	}
	return ctx.Err()
}

// waitsFor reports whether the command waits for a spool that another holds, given those that come between that one and its own.
func (q *queue) waitsFor(e entry, between []entry) bool {
	switch {
	case e.state() == parked:
		return false
	case q.own.Options.Append:
		return true
	case q.empty:
		return len(between) > 0
	}
	return e.state() == queued // which may yet take the name
}

// passOver leaves a spool as it is. That is a failure if it was the command's business to send it.
func (q *queue) passOver(e entry, why error) {
	q.passed[e.dir] = true
	err := fmt.Errorf("the spool in %s is left as it is: %w", e.dir, why)
	if q.empty && !errors.Is(why, errs.Denied) && e.unreadable == nil {
		q.failures = errors.Join(q.failures, err)
	} else {
		q.Note(err.Error())
	}
}

// take gives a spool its turn. It returns intake.ErrBusy if another command has it, and any other error only if the later spools must wait.
func (q *queue) take(ctx context.Context, e entry, all []entry) error {
	if err := cmp.Or(e.unreadable, q.own.whyNotFor(e.spoolRecord)); err != nil {
		q.passOver(e, err)
		return nil
	}
	s, err := q.adoptWithTwins(ctx, e, all)
	switch {
	case errors.Is(err, intake.ErrBusy):
		return err
	case errors.Is(err, fs.ErrNotExist):
		q.passed[e.dir] = true
		return nil
	case err != nil:
		q.passOver(e, err)
		return nil
	}
	if err := q.whyNotSent(ctx, s); err != nil {
		s.releaseAll()
		q.passOver(e, err)
		return nil
	}
	s.Cluster, s.User = q.own.Cluster, q.own.User
	if s.state() == queued && s.Options.Append { // its own command may not have looked ahead
		s.apply(event{kind: behindFirst, first: q.first})
	}
	s.apply(event{kind: takenUp})
	info, act := SignalInfo{}, deleteAll
	if s.Samples > 0 || s.Status().End > 0 {
		info, act, err = q.send(ctx, s, s.Dir())
	}
	if act == requeue {
		s.releaseAll()
		return nil
	}
	q.passed[e.dir], q.passed[s.Dir()] = true, true
	if info.Version != 0 {
		q.last = info
		q.Note(fmt.Sprintf("%s is stored, from what an earlier command left in %s, and ends where that stopped reading its pipe", info.Ref(), s.Dir()))
	}
	err = q.finish(ctx, s, info, act, err)
	if act == postpone {
		return err
	}
	q.failures = errors.Join(q.failures, err)
	return nil
}

// whyNotSent says why the command does not send a spool that was left.
func (q *queue) whyNotSent(ctx context.Context, s *spooled) error {
	salvage := fmt.Sprintf("`chirpdb ingest NAME %s` stores it", quote(s.Dir()))
	switch {
	case s.Manual:
		return errs.Exists.Errorf("%s. %s", s.Refused, salvage)
	case q.empty:
		return q.checkTerms(ctx, s.spoolRecord, q.own.Options)
	case !q.own.Options.Append:
		return errs.Exists.Errorf("it is another pipe's. %s", salvage)
	}
	own, readable := q.own.start(ctx)
	was, _ := s.start(ctx)
	dated := own != Time{} && was != Time{}
	// A scan that was refused may have been overtaken since. Only its start, or its own version, then keeps it from a wrong place.
	inPlace := s.Ref.Version != 0 || s.Options.Append && (dated || strings.Contains(s.Refused, "is still being ingested"))
	switch {
	case s.state() == parked && !inPlace:
		return errs.Exists.Errorf("it was refused (%s). %s", s.Refused, salvage)
	case !readable || dated && own.Sub(was) <= 0: // as in a script that is run again, which will come to that scan
		return errs.Exists.Errorf("this pipe does not follow it, and sending it might close its version short")
	}
	return nil
}

// checkTerms refuses options that name another owner or access than a spool was taken with, and than its version now has.
func (in *pipeIngest) checkTerms(ctx context.Context, r spoolRecord, asked IngestOptions) error {
	if !asked.asksOtherThan(r.Options.Owner, r.Options.Access) {
		return nil
	}
	if r.Near.Version != 0 {
		info, err := in.client.Info(ctx, r.Near.String())
		if err == nil && !asked.asksOtherThan(info.Owner, info.Access) {
			return nil
		}
	}
	return errs.Denied.Errorf("it was taken with another --project, --public-from or --owner, and keeps its own: leave those out")
}

// adopt locks a spool that was left, and reads its record.
func (in *pipeIngest) adopt(dir string) (*spooled, error) {
	held, err := intake.Adopt(dir, in.Note)
	if err != nil {
		return nil, err
	}
	s := &spooled{Spool: held, adopted: true}
	s.spoolRecord, err = readSpoolRecord(dir)
	if s.state() != sent && s.Mark.Sample > 0 {
		s.Reached(s.Origin + s.Mark.Size)
	}
	return s, err
}
