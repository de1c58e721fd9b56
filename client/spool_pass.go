package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"strings"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/astro/format"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/spool/intake"
)

// This file makes one attempt to store a spool, from its mark on.

// spooled is a spool that this process holds.
type spooled struct {
	*intake.Spool
	adopted bool
	// tentative says that the record is not the one on disk, which stays until a version has been opened.
	tentative bool
	twins     []*twin

	mu sync.Mutex // guards the record, and a pass's batches, while any are on their way
	spoolRecord
}

// apply changes the record, and saves it if it has changed. Call it while no batch is on its way.
func (s *spooled) apply(e event) (act action) {
	before := s.encode()
	e.source = rand.Text()
	s.spoolRecord, act = s.after(e)
	s.tentative = s.tentative && e.kind != opened && e.kind != stored
	if after := s.encode(); !s.tentative && !bytes.Equal(before, after) {
		s.Save(after)
	}
	return act
}

// isTrimmed reports whether the spool lacks some of the bytes before its mark.
func (s *spooled) isTrimmed() bool {
	return s.Mark.Sample > 0 && !s.Has().Covers(intake.Stretch{From: s.Origin, To: s.Origin + s.Mark.From})
}

// readRecording reads the bytes between Origin and Stop.
func (s *spooled) readRecording(ctx context.Context, origin, stop int64, dst []byte, at int64) (int, error) {
	at += origin
	if stop > 0 && at >= stop {
		return 0, io.EOF
	}
	if stop > 0 {
		dst = dst[:min(int64(len(dst)), stop-at)]
	}
	return s.ReadAt(ctx, dst, at)
}

// start returns when the pipe's first sample was taken, and whether its header can be read.
func (s *spooled) start(ctx context.Context) (Time, bool) {
	for stop := s.Stop; ; {
		read := func(p []byte, at int64) (int, error) { return s.readRecording(ctx, s.Origin, stop, p, at) }
		r, err := format.OpenSpool(s.Dir(), format.Spool{Read: read, CutOff: true}, s.Overrides, format.Mark{})
		if b, is := errors.AsType[*format.Break](err); is && s.Origin+b.At != stop {
			stop = s.Origin + b.At
			continue
		}
		if err != nil {
			return Time{}, false
		}
		defer r.Close()
		return r.Meta.Start, true
	}
}

// outcome is an error that says which event has ended a pass.
type outcome struct{ event }

func (o *outcome) Error() string { return o.cause.Error() }
func (o *outcome) Unwrap() error { return o.cause }

func endWith(kind eventKind, cause error) error { return &outcome{event{kind: kind, cause: cause}} }

// stranded is a refusal after which it is of no use to send a spool to its own version again.
type stranded struct{ error }

func (s stranded) Unwrap() error { return s.error }

func strand(format string, args ...any) error {
	return endWith(refused, stranded{errs.Exists.Errorf(format, args...)})
}

// spoolPass is what an ingest tells its source's spool. A nil one ignores it all.
type spoolPass struct {
	*spooled
	client *Client
	ctx    context.Context
	abort  context.CancelCauseFunc // ends the pass
	stop   context.CancelFunc      // ends a wait for the pipe
	note   func(string)

	recording *Recording // nil until it is open
	start     int64
	// statesLength has the request say how many samples the spool has so far.
	statesLength bool
	version      api.Ingest

	batches    []markedBatch // in order, from the first that is not acknowledged
	unbroken   markedBatch   // the last with a mark, of those before
	confirming bool
}

type markedBatch struct {
	from, to      int64
	mark          format.Mark
	marked, saved bool
}

func (p *spoolPass) run(ctx context.Context, label string, saved func(Batch)) (SignalInfo, error) {
	if p.state() == sent {
		return p.client.closeWith(ctx, p.Ref, p.Samples)
	}
	if err := p.checkSignal(ctx); err != nil {
		return SignalInfo{}, err
	}
	p.ctx, p.abort = context.WithCancelCause(ctx)
	defer p.abort(nil)
	var reading context.Context
	reading, p.stop = context.WithCancel(p.ctx)
	defer p.stop()
	r, err := p.open(reading, label)
	if err != nil {
		return SignalInfo{}, err
	}
	defer r.Close()
	source, terms := FromRecording(r), p.spoolRecord
	if p.Skip > 0 && r.Meta.Kind.Detected() {
		return SignalInfo{}, endWith(refused, errs.Invalid.Errorf("a %s can't be stored in parts: export it again", r.Meta.Kind))
	}
	if p.Skip > 0 {
		source = source.after(p.Skip)
	}
	if err := p.passSkipped(); err != nil {
		return SignalInfo{}, err
	}
	if p.state() == bound {
		terms = terms.withoutTerms()
	}
	source.Fingerprint, source.spooled, source.Read = p.Source, p, p.marking(source.Read)
	terms.Options.Saved, source.unknownOrigin = saved, terms.UnknownOrigin
	info, err := p.client.Ingest(p.ctx, p.Name, source, terms.Options)
	p.takeAccount()
	if lost := p.Lost().Without(p.accounted(0)); len(lost) > 0 {
		p.note(fmt.Sprintf("the spool is damaged: bytes %s of its pipe are missing or fail their checksums, so any of their samples that the cluster lacks are gaps", lost))
	}
	if aborted, is := errors.AsType[*outcome](context.Cause(p.ctx)); is && err != nil {
		return info, aborted
	}
	return info, err
}

// passSkipped reads on from the mark to the samples that the version begins with. It does so by batches, or the reader would hold all the bytes between.
func (p *spoolPass) passSkipped() (err error) {
	defer containPanic(&err)
	m := p.recording.Meta
	stepBytes := int64(m.Streams()) * m.Coding.Bytes(8)
	step := 8 * max(1, skippedBytes/stepBytes)
	buffer := memory.Get(int(step / 8 * stepBytes))
	defer buffer.Release()
	for at := p.Mark.Sample; at+step <= p.Skip && err == nil; at += step {
		_, _, err = p.recording.Read(buffer.Bytes, at, at+step)
	}
	return readFailure(err)
}

// skippedBytes is the size of those batches.
const skippedBytes = 8 << 20

// containPanic makes a refusal of a reader's panic, which would otherwise break the recorder's pipe. Defer it.
func containPanic(err *error) {
	if cause := recover(); cause != nil {
		*err = endWith(refused, errs.Internal.Errorf("%s %v\n%s", brokenInvariant, cause, debug.Stack()))
	}
}

// checkSignal refuses to append to another signal than the one that the spool has seen under its name, since that may have other readers.
func (p *spoolPass) checkSignal(ctx context.Context) error {
	if p.state() != queued || !p.Options.Append {
		return nil
	}
	if p.Signal == "" {
		namesake, err := p.mayFollowNamesake(ctx, p.client)
		if namesake {
			return strand("the name %s has been used again since this pipe began, so that signal may have other readers than the one that it was to follow", p.Name)
		}
		return err
	}
	info, err := p.client.Info(ctx, p.Name)
	if errors.Is(err, errs.NotFound) || err == nil && info.ID != p.Signal {
		return strand("the signal %s that this pipe was to follow has been dropped", p.Name)
	}
	return err
}

// mayFollowNamesake reports whether an append that was left, and never saw its signal, would now go to a later one of that name.
// One that names a project is held to that, and one that waited behind a first scan is held to that scan's.
func (s *spooled) mayFollowNamesake(ctx context.Context, c *Client) (bool, error) {
	if !s.adopted || s.tentative || s.Options.Project != "" || s.Skip > 0 {
		return false, nil
	}
	info, err := c.Info(ctx, s.Name)
	if errors.Is(err, errs.NotFound) || errors.Is(err, errs.Denied) { // the append itself says so
		return false, nil
	} else if err != nil {
		return false, err
	}
	first, _, _ := strings.Cut(info.ID, ":") // an ID begins with the signal's first version
	if first == (Ref{Name: s.Name, Version: 1}).String() || s.BehindFirst != nil && !s.BehindFirst.asksOtherThan(info.Owner, info.Access) {
		return false, nil
	}
	for v, err := range c.List(ctx, ListRequest{Name: s.Name, Versions: true}) {
		if err != nil || !v.Created.After(intake.Began(s.Dir())) {
			return false, err
		}
	}
	return true, nil
}

func (p *spoolPass) open(ctx context.Context, label string) (_ *Recording, err error) {
	defer containPanic(&err)
	origin, stop := p.Origin, p.Stop
	read := func(dst []byte, at int64) (int, error) {
		p.takeAccount()
		n, err := p.readRecording(ctx, origin, stop, dst, at)
		if at += origin; stop == 0 || at < stop {
			return n, p.compareWithTwins(ctx, dst[:n], at, err)
		}
		return n, err
	}
	r, err := format.OpenSpool(label, format.Spool{Read: read, CutOff: p.adopted}, p.Overrides, p.Mark)
	p.recording, p.start = r, max(0, p.Mark.Sample-p.Skip)
	return r, readFailure(err)
}

// readFailure gives its event to an error of the spool or its format.
func readFailure(err error) error {
	_, known := errors.AsType[*outcome](err)
	b, broken := errors.AsType[*format.Break](err)
	switch {
	case err == nil || known || errors.Is(err, errs.Unavailable) || errors.Is(err, context.Canceled):
		return err
	case broken:
		return &outcome{event{kind: broke, cause: b.Cause, at: b.At}}
	}
	return endWith(refused, err)
}

// marking returns a reader that notes each batch's mark.
func (p *spoolPass) marking(read func([]byte, int64, int64) (int64, []Gap, error)) func([]byte, int64, int64) (int64, []Gap, error) {
	skip := p.Skip
	return func(dst []byte, from, to int64) (_ int64, _ []Gap, err error) {
		defer containPanic(&err)
		n, gaps, err := read(dst, from, to)
		p.takeAccount()
		for _, note := range p.recording.Notes() {
			p.note(note)
		}
		if n > 0 {
			b := markedBatch{from: from, to: from + n}
			b.mark, b.marked = p.recording.Mark(skip + from)
			p.mu.Lock()
			defer p.mu.Unlock()
			p.batches = append(p.batches, b)
		}
		return n, gaps, readFailure(err)
	}
}

// takeAccount tells the spool what the reader has passed. It is called before each mark is made, so no mark is saved before the bytes that were left out are safe.
func (p *spoolPass) takeAccount() {
	if p.recording == nil {
		return
	}
	account := p.recording.TakeAccount()
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(account.LeftOut) > 0 {
		for i := range account.LeftOut {
			account.LeftOut[i].From += p.Origin
			account.LeftOut[i].To += p.Origin
		}
		p.LeaveOut(account.LeftOut)
	}
	if len(account.Barren)+len(account.OtherThreads) > 0 {
		p.advance(event{kind: passed, barren: account.Barren, threads: account.OtherThreads})
	}
}

// advance is apply for an event that may let the spool be trimmed. Call it with mu held.
func (p *spoolPass) advance(e event) {
	p.spoolRecord, _ = p.after(e)
	if accounted := p.accounted(p.recording.Head()); p.Gains(accounted) {
		p.Trim(accounted, p.encode())
	}
}

// first returns the sample at which the pass begins. All before it are saved.
func (p *spoolPass) first() int64 {
	if p == nil {
		return 0
	}
	return p.start
}

// leastSamples returns about how many samples the spool has so far, if the cluster is to be told.
func (p *spoolPass) leastSamples() int64 {
	if p == nil || !p.statesLength {
		return 0
	}
	m := p.recording.Meta
	return max(0, 8*(p.Status().End-p.Origin)/(m.Coding.SampleBits()*int64(m.Streams()))-p.Skip)
}

// rejoin returns the ingest that the spool has begun, or none if it has yet to begin one. It checks that the version has every batch before the mark.
func (p *spoolPass) rejoin(ctx context.Context, c *Client, r api.IngestRequest) (api.Ingest, error) {
	if p == nil || p.Ref.Version == 0 && p.start == 0 { // one that is compared with a closed version has only a mark
		return api.Ingest{}, nil
	}
	r.Last = new(int64(-1)) // which is never right, so nothing is opened
	begun, err := call[api.Ingest](ctx, c, brief, post("/v1/ingest", r))
	other := begun.Ref != p.Ref && (p.Ref.Version != 0 || !begun.Closed)
	if errors.Is(err, errs.NotFound) || errors.Is(err, errs.Exists) || err == nil && other { // the cluster's words would advise a drop
		return api.Ingest{}, strand("the version of %s that this pipe began can't be resumed: it has been dropped, closed with gaps, or changed since", p.Name)
	}
	var end int64
	for _, stored := range begun.Stored {
		if stored.From <= end {
			end = max(end, stored.To)
		}
	}
	switch {
	case err != nil || end >= p.start || p.Ref.Version == 0:
		return begun, err
	case begun.Closed:
		return api.Ingest{}, strand("%s was closed without some of this pipe's samples", p.Ref)
	}
	return api.Ingest{}, endWith(holed, stranded{errs.Unavailable.Errorf(
		"%s lacks its samples from %d on, which were acknowledged: after a restore with loss it takes them back from lost+found, so see `chirpdb catalog found`", p.Ref, end)})
}

// closedShort takes the news that somebody closed the pipe's version at some sample. If that is between two batches,
// and all before it are there, the rest is made an append.
func (p *spoolPass) closedShort(ref Ref, end int64, follows bool) error {
	if !follows {
		return strand("%s was closed without some of this pipe's samples", ref)
	}
	cause := fmt.Errorf("%s was closed after %d samples of this pipe, so the rest of the pipe is appended", ref, end)
	return &outcome{event{kind: closedShort, cause: cause, samples: end}}
}

// begun notes the pipe's version. A closed one may be another source's, which it is only compared with.
func (p *spoolPass) begun(in api.Ingest) {
	if p == nil {
		return
	}
	p.version = in
	if p.Ref != in.Ref && !in.Closed {
		info, _ := p.client.Info(p.ctx, in.String()) // without its ID, the spool is only more private if it is stored elsewhere
		p.apply(event{kind: opened, ref: in.Ref, signal: info.ID, mark: p.recording.FirstMark()})
	}
}

// excuses reports whether a batch may differ from the stored one because the spool has lost some of its bytes. The stored one then stands.
func (p *spoolPass) excuses(b batch, stored api.Stretch) bool {
	return p != nil && (len(b.Gaps) > 0 && len(p.Lost()) > 0 || p.adopted && b.Samples < stored.To-stored.From)
}

// hasAlready compares a spool's batch with the version's, if that has one. It does so before any later batch is sent, so a replay that differs adds nothing.
func (in *ingest) hasAlready(b batch) (bool, error) {
	i, found := slices.BinarySearchFunc(in.Stored, b.from, func(s api.Stretch, from int64) int { return int(min(max(s.From-from, -1), 1)) })
	p := in.source.spooled
	if p == nil || !found {
		return false, nil
	}
	switch stored := in.Stored[i]; {
	case stored.To == b.from+b.Samples && stored.Checksum == in.checksum(b):
		return !stored.Resend, nil
	case p.excuses(b, stored):
		return true, nil
	default:
		return false, strand("samples %d to %d of %s differ from this pipe's, so it is not the one that was stored", stored.From, stored.To, in.Ref)
	}
}

// sending says that a batch is on its way, until done is given its outcome.
func (p *spoolPass) sending() (done func(error) error) {
	if p == nil {
		return func(err error) error { return err }
	}
	over := p.Sending()
	return func(err error) error {
		if err != nil {
			p.stop()
		}
		over()
		return err
	}
}

// saved notes a batch's acknowledgement, and trims the spool as far as none is missing.
func (p *spoolPass) saved(from int64) {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if i := slices.IndexFunc(p.batches, func(b markedBatch) bool { return b.from == from }); i >= 0 {
		p.batches[i].saved = true
	}
	for ; len(p.batches) > 0 && p.batches[0].saved; p.batches = p.batches[1:] {
		if p.batches[0].marked {
			p.unbroken = p.batches[0]
		}
	}
	for !p.confirming && p.mayTrimTo(p.unbroken.mark) {
		b := p.unbroken
		p.confirming = true
		p.mu.Unlock()
		has := p.confirm(b.to)
		p.mu.Lock()
		p.confirming = false
		if !has {
			return
		}
		p.advance(event{kind: confirmed, mark: b.mark})
	}
}

// mayTrimTo reports whether a mark would free any bytes. A replay stays whole for as long as it may differ from its original, if there is room.
func (p *spoolPass) mayTrimTo(mark format.Mark) bool {
	r := p.spoolRecord
	if mark.Sample <= r.Mark.Sample || r.Ref.Version == 0 && !p.version.Closed {
		return false
	}
	r.Mark = mark
	return p.Gains(r.accounted(p.recording.Head())) && (!p.mayDiffer() || p.Status().Full)
}

// confirm reports whether the version still has every sample before some end. An acknowledgement does not show that, since a restore may have undone earlier ones.
func (p *spoolPass) confirm(end int64) bool {
	if p.version.Closed { // it has just been compared with them
		return true
	}
	page, err := p.client.page(p.ctx, ListRequest{Name: p.version.Name, Limit: 1})
	if err != nil { // the next batch asks again
		return false
	}
	if len(page.Signals) == 0 || page.Signals[0].Ref() != p.version.Ref || page.Signals[0].Samples < p.version.Base+end {
		p.abort(endWith(unsure, errs.Conflict.Errorf("%s lacks batches that it has acknowledged", p.version.Ref)))
		return false
	}
	return true
}

// finishPipe closes the version of a spool whose batches are all saved.
func (in *ingest) finishPipe(ctx context.Context, samples int64) (SignalInfo, error) {
	p := in.source.spooled
	if last := len(in.Stored) - 1; p.adopted && last >= 0 && in.Stored[last].To > samples { // its command sent more than its disk took
		closed, err := call[Closed](ctx, in.Client, lasting, post("/v1/ingest/close", api.CloseIngest{Ref: in.Ref, Saved: true}))
		return closed.SignalInfo, err
	}
	p.apply(event{kind: allSent, samples: samples})
	return in.closeWith(ctx, in.Ref, samples)
}
