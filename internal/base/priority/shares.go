package priority

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

type visitKey struct{}

type visit struct {
	shares *Shares
	user   string
}

// User returns the user for whom Shares.Visit made a context, or "" if it is no user's.
func User(ctx context.Context) string {
	v, _ := ctx.Value(visitKey{}).(visit)
	return v.user
}

// Kind is a kind of step in a user's request. Steps of different kinds never wait for each other.
type Kind int

// The kinds.
const (
	Read   Kind = iota // looking a version up, or fetching one part of it
	Check              // rereading a version
	Ingest             // beginning or closing an ingest
	Batch              // storing a batch that has been received
	Scan               // reducing samples on the nodes that hold them
	kinds
)

// terms has each kind's limits.
var terms = [kinds]struct {
	// least is the least window.
	least int
	// modest is how many steps a user may have running and waiting without being a flood.
	// So few are late because the cluster is slow, and holding them back would help nobody.
	modest int
	// lapse is the longest turn of a small step, so that one which waits for a dead node does not hold up the user's others.
	// A line therefore moves by least steps in each lapse. Reads and ingests keep arriving however slow
	// the cluster is, so theirs must move faster than an ordinary user asks, or a backlog would never clear.
	lapse time.Duration
}{
	Read:   {2, firstWindow, 100 * time.Millisecond},
	Check:  {1, 1, 10 * time.Second},
	Scan:   {1, 1, time.Second},
	Ingest: {1, firstWindow, 100 * time.Millisecond},
	Batch:  {32, 32, time.Second}, // as many as a client sends at once, since a recorder can't wait
}

const (
	// firstWindow lets all the parts of one client's read start together.
	firstWindow = 8
	// stay is how long a user counts as present after a request.
	stay = 30 * time.Second
)

// prompt returns the longest that a step with so many bytes takes if it meets no queue: 25 ms, and their time at 100 MB/s.
func prompt(bytes int64) time.Duration { return 25*time.Millisecond + time.Duration(10*bytes) }

// longestTurn returns when the turn of a step with so many bytes lapses. By then the step is late.
func longestTurn(kind Kind, bytes int64) time.Duration {
	return max(terms[kind].lapse, 4*prompt(bytes))
}

// Shares keeps one user's reads, scans, checks and ingests from filling the queues that all users share:
// those of the catalog, and of other nodes' links, disks and processors. Its zero value is ready.
//
// It works like TCP's congestion control. Each user has a window for each kind of step, which is how many may run
// at once from this node. A prompt step widens it by one, and a late one halves it. So a flood waits here,
// in a line of its own, and a user who asks for little finds short queues (journal/fair-shares.md).
//
// Invariants:
//  1. A step waits only for steps of the same user and kind, and is never refused.
//  2. No step begins to wait unless another user is present, and its own has more than a modest number in hand.
//  3. No window is below its kind's least, nor below modest if a narrower one gives no relief.
type Shares struct {
	mu    sync.Mutex
	users map[string]*share
	swept time.Time // when absent users were last forgotten
}

type share struct {
	seen  time.Time
	lanes [kinds]lane
}

// lane is one user's steps of one kind.
type lane struct {
	kind            Kind
	window, running int
	relief          relief
	waiting         []chan struct{} // in order of arrival; each is closed when its turn comes
}

// Visit notes that a user is present, and returns a context for the steps of that user's request.
func (s *Shares) Visit(ctx context.Context, user string) context.Context {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.see(user)
	return context.WithValue(ctx, visitKey{}, visit{s, user})
}

func (s *Shares) see(user string) *share {
	now := monotonic.Now()
	if s.users == nil {
		s.users = map[string]*share{}
	}
	own := s.users[user]
	if own == nil {
		own = new(share)
		for kind := range kinds {
			own.lanes[kind] = lane{kind: kind, window: max(firstWindow, terms[kind].least)}
		}
		s.users[user] = own
	}
	own.seen = now
	if now.Sub(s.swept) >= time.Second {
		s.swept = now
		maps.DeleteFunc(s.users, func(_ string, other *share) bool {
			return now.Sub(other.seen) > stay && !slices.ContainsFunc(other.lanes[:], func(l lane) bool { return l.running > 0 })
		})
	}
	return own
}

// InTurn runs a step that moves some bytes, in its user's turn. Work that is no user's needs none.
// The step must not wait for the client: receive its input first, and send its output afterwards.
func InTurn(ctx context.Context, kind Kind, bytes int64, step func() error) error {
	v, ok := ctx.Value(visitKey{}).(visit)
	if !ok {
		return step()
	}
	s, turn := v.shares, make(chan struct{})
	s.mu.Lock()
	l := &s.see(v.user).lanes[kind]
	l.waiting = append(l.waiting, turn)
	s.admit(l)
	s.mu.Unlock()

	select {
	case <-turn:
	case <-ctx.Done():
		s.abandon(l, turn)
		return context.Cause(ctx)
	}
	defer s.timeStep(l, bytes)()
	began := monotonic.Now()
	leave := sync.OnceFunc(func() {
		late := time.Since(began) > prompt(bytes)
		s.mu.Lock()
		defer s.mu.Unlock()
		if late {
			l.window = max(terms[kind].least, min(l.window, l.running)/2)
		} else {
			l.window++
		}
		l.running--
		s.admit(l)
	})
	defer leave()
	defer time.AfterFunc(longestTurn(kind, bytes), leave).Stop()
	return step()
}

// timeStep is called as a step begins, and returns what notes its end in the lane's relief.
func (s *Shares) timeStep(l *lane, bytes int64) (end func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	mean, began := &l.relief.wide, monotonic.Now()
	switch t := terms[l.kind]; {
	case l.running >= t.modest:
	case l.running <= t.least && len(l.waiting) > 0:
		mean = &l.relief.narrow
	default:
		return func() {}
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		mean.add(float64(time.Since(began)) / float64(prompt(bytes)))
	}
}

// abandon gives up a place in line, or the turn if that has just come.
func (s *Shares) abandon(l *lane, turn chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.Index(l.waiting, turn); i >= 0 {
		l.waiting = slices.Delete(l.waiting, i, i+1)
	} else {
		l.running--
	}
	s.admit(l)
}

func (s *Shares) admit(l *lane) {
	exempt := len(s.users) == 1 || l.running+len(l.waiting) <= terms[l.kind].modest
	window := l.window
	if l.relief.isNone() {
		window = max(window, terms[l.kind].modest+terms[l.kind].least) // which makes up for the time that it was held
	}
	for len(l.waiting) > 0 && (l.running < window || exempt) {
		close(l.waiting[0])
		l.waiting = l.waiting[1:]
		l.running++
	}
}
