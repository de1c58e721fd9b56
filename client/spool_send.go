package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/base/spool/intake"
)

// This file sends one spool, pass after pass, and tells which event has ended each.

// spoolRetry is the pause before a spool is sent again, or another command's is looked at again. A rejoin has the cluster reread the version, so holeRetry is longer.
const (
	spoolRetry = 500 * time.Millisecond
	holeRetry  = 2 * time.Second
)

// sending is one spool's passes.
type sending struct {
	*pipeIngest
	*spooled
	// seen is how the name stood after the last refusal, and since is when the failures last changed.
	seen  sight
	since time.Time
	last  eventKind
	// rejoined says that the last pass was made to learn what had become of the version.
	rejoined     bool
	statesLength bool
}

// sight is what an append's refusal may depend on.
type sight struct {
	ref     Ref
	open    bool
	samples int64
	ended   bool // the spool's pipe has
}

// send makes passes until the spool is stored, or there is something else to do. It returns that, with the failure if there was one.
func (in *pipeIngest) send(ctx context.Context, s *spooled, label string) (SignalInfo, action, error) {
	turn := &sending{pipeIngest: in, spooled: s}
	var told time.Time
	for {
		p := &spoolPass{spooled: s, client: in.client, note: in.noteOnce, statesLength: turn.statesLength}
		info, err := p.run(ctx, label, in.saved)
		before := turn.last
		e := turn.judge(ctx, p, err)
		act := s.apply(e)
		if act == giveUp && e.cause == nil {
			e.cause = errs.Internal.Errorf("%s", s.Refused)
		}
		if e.kind == closedShort {
			in.Note(e.cause.Error())
		}
		switch act {
		case goOn:
			if e.kind == unsure && before == unsure { // so that a doubt which lasts does not flood the cluster
				sleep.For(ctx, spoolRetry/5)
			}
			continue
		case waitFor:
		default:
			return info, act, e.cause
		}
		if time.Since(told) >= time.Minute {
			told = time.Now()
			in.Note(fmt.Sprintf("the samples wait in %s until the cluster takes them: %v", s.Dir(), e.cause))
		}
		pause := spoolRetry
		if e.kind == holed {
			pause = holeRetry
		}
		in.own.Rest()
		if !sleep.For(ctx, pause) {
			return info, postpone, ctx.Err()
		}
	}
}

// judge returns the event that has ended a pass.
func (t *sending) judge(ctx context.Context, p *spoolPass, err error) event {
	e := t.classify(ctx, p, err)
	if e.kind == refused && slices.ContainsFunc(t.twins, t.isRival) { // it must not stand in its original's way
		e.kind = differs
	}
	if e.kind != t.last {
		t.last, t.since = e.kind, time.Now()
	}
	own, status := t.own.Status(), t.Status()
	e.recording, e.growing = !own.Ended || own.Unwritten > 0, !status.Ended && !status.Full
	e.waited, e.trimmed = time.Since(t.since), t.isTrimmed()
	e.nothingFollows = status.Ended && !t.Has().Without(t.Lost()).Touches(intake.Stretch{From: t.Origin + e.at, To: status.End})
	return e
}

func (t *sending) classify(ctx context.Context, p *spoolPass, err error) event {
	rejoined := t.rejoined
	t.rejoined = false
	known, isKnown := errors.AsType[*outcome](err)
	e := event{kind: refused, cause: err}
	switch {
	case err == nil:
		e.kind = stored
	case ctx.Err() != nil:
		e.kind = interrupted
	case isKnown:
		return known.event
	case errors.Is(err, errs.Unavailable) && t.state() == sent && t.isOpen(ctx): // it may lack batches that the spool still has
		e.kind = unsure
	case errors.Is(err, errs.Unavailable):
		e.kind = away
	case errors.Is(err, errs.Overloaded) && !errors.Is(err, intake.ErrFull):
		e.kind = noRoom
	case t.Ref.Version != 0 && !rejoined:
		e.kind, t.rejoined = unsure, true
	case t.Ref.Version == 0 && t.Options.Append && p.recording != nil && (errors.Is(err, errs.Exists) || errors.Is(err, errs.Invalid)):
		return t.classifyAppend(ctx, p.recording.Meta, e)
	}
	return e
}

func (t *sending) isOpen(ctx context.Context) bool {
	info, err := t.client.Info(ctx, t.Ref.String())
	return err == nil && info.Open
}

// classifyAppend looks at the signal that has refused an append. The refusal is lasting only if it came while nothing changed.
func (t *sending) classifyAppend(ctx context.Context, m Meta, refusal event) event {
	info, err := t.client.Info(ctx, t.Name)
	switch {
	case errors.Is(err, errs.Unavailable) || ctx.Err() != nil:
		return event{kind: away, cause: err}
	case err != nil:
		return refusal
	}
	t.apply(event{kind: found, ref: info.Ref(), signal: info.ID})
	before := t.seen
	t.seen = sight{info.Ref(), info.Open, info.Samples, t.Status().Ended}
	hasGap := m.Start != (Time{}) && m.Start.Sub(info.Start.AddSamples(info.Samples, info.Rate)) > 0
	mayGrow := hasGap && errors.Is(refusal.cause, errs.Invalid)
	switch {
	case slices.ContainsFunc(t.twins, func(other *twin) bool { return other.original && other.Ref == info.Ref() }):
		// The version is its original's, which it would have joined if its terms and format were the same.
	case info.Open:
		if t.seen != before { // it is not stuck
			t.since = time.Now()
		}
		refusal.kind = nameBusy
	case t.seen != before:
		refusal.kind, t.statesLength = unsure, mayGrow
	case mayGrow:
		refusal.kind = tooShort
	}
	return refusal
}
