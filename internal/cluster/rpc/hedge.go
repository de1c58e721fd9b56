package rpc

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/hedge"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

// Patience says how long a call that is safe to repeat waits for a node which still answers pings. Zero means for ever.
type Patience struct {
	// Usual is when it is late by the recent times of its kind. It is then hedged as soon as the budget allows.
	Usual time.Duration
	// Most is when it is hedged whatever the budget says, since a disk may never answer.
	Most time.Duration
}

// ErrLate is the cause of the end of a call that was given up for another node. Nothing is held against its own.
var ErrLate = errors.New("it is late")

// Hedges returns how many calls might have been hedged, and how many were.
func (p *Peers) Hedges() hedge.Spent { return p.budget.Spent() }

// WhenLate runs turn, once, if a call that begins now should go to another node: because its own is Late, or its
// patience has run out. Every hedge begins here, and is charged to one budget. turn must not wait, and is not run after stop has returned.
func (p *Peers) WhenLate(node int, patience Patience, turn func()) (stop func()) {
	p.budget.Earn()
	to := p.peer(node)
	w := &wait{Patience: patience, to: to, turn: turn, began: monotonic.Now(), heard: to.heard.times.Load()}
	w.mu.Lock()
	defer w.mu.Unlock()
	first := w.pause(0)
	if to.isQuiet() { // the call itself may be the first to get through
		first /= 4
	}
	w.timer = time.AfterFunc(first, w.look)
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.turn = nil
		w.timer.Stop()
	}
}

// UntilLate returns a context for one call, which ends with the cause ErrLate as WhenLate says.
func (p *Peers) UntilLate(ctx context.Context, node int, patience Patience) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := p.WhenLate(node, patience, func() { cancel(ErrLate) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// wait is a call of WhenLate.
type wait struct {
	Patience
	to    *peer
	began time.Time

	mu    sync.Mutex
	timer *time.Timer
	turn  func() // nil once it has run or been stopped
	heard uint64 // at the last look
}

func (w *wait) look() {
	w.mu.Lock()
	defer w.mu.Unlock()
	p, age := w.to.from, time.Since(w.began)
	if w.turn == nil || p.closing.Err() != nil {
		return
	}
	silent, slow := w.to.isQuiet(), w.Usual > 0 && age >= w.Usual
	if (silent || slow) && p.budget.Take(silent) || w.Most > 0 && age >= w.Most {
		w.turn()
		w.turn = nil
		return
	}
	if heard := w.to.heard.times.Load(); heard != w.heard {
		w.heard = heard
	} else if w.to.node != p.self && !silent {
		w.to.sound()
	}
	w.timer.Reset(w.pause(age))
}

// pause returns the time to the next look. An old call looks less often, so that it costs no more pings than any other.
func (w *wait) pause(age time.Duration) time.Duration {
	p := w.to.from
	pause := min(max(p.look(), age/8), p.timeouts().Tick)
	if w.to.sounding.Load() {
		pause /= 2
	}
	for _, limit := range []time.Duration{w.Usual, w.Most} {
		if limit > age {
			pause = min(pause, limit-age)
		}
	}
	return pause
}

// hurryHeader carries Hurried from a caller to the handler.
const hurryHeader = "Chirp-Hurry"

type hurryKey struct{}

// Hurried returns a context whose calls, if hurry is set, fail with ErrUnreachable as soon as their node is Late, within the budget of hedges.
// So do the calls that their handlers make. It is for work that costs less to do again elsewhere than to wait for.
func Hurried(ctx context.Context, hurry bool) context.Context {
	if hurry == isHurried(ctx) {
		return ctx
	}
	return context.WithValue(ctx, hurryKey{}, hurry)
}

func isHurried(ctx context.Context) bool { return ctx.Value(hurryKey{}) == true }

func stampHurry(ctx context.Context, header http.Header) {
	if isHurried(ctx) {
		header[hurryHeader] = []string{"1"}
	}
}

func withHurry(r *http.Request) *http.Request {
	if r.Header[hurryHeader] == nil {
		return r
	}
	return r.WithContext(Hurried(r.Context(), true))
}

// errHurried ends a call in a Hurried context.
var errHurried = errors.New("it has stopped answering")
