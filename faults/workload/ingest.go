package workload

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

const (
	// A recorder goes round a few names, so that dropped ones come back. The
	// first is left alone once it is made, and so meets every fault of the run.
	namesPerRecorder = 5
	maxVersions      = 3
)

// recorder ingests, appends to, moves and drops one user's recordings.
type recorder struct {
	user  string
	names [namesPerRecorder]recording
}

type recording struct {
	versions []item
	open     *scan // an ingest that was broken off
}

func (r *recorder) step(a *actor) {
	slot := 1 + a.IntN(namesPerRecorder-1)
	if len(r.names[0].versions) == 0 {
		slot = 0
	}
	it, name := &r.names[slot], fmt.Sprintf("%s.%d+raw", r.user, slot)
	switch n := len(it.versions); {
	case it.open != nil && a.oneIn(4):
		a.drop(it.open.ref)
		it.open = nil
	case it.open != nil && a.oneIn(3):
		it.cutShort(a)
	case it.open != nil:
		it.finish(a)
	case n == 0 || n < maxVersions && a.oneIn(2):
		it.start(a, name)
	case a.oneIn(2):
		a.move(pick(a, it.versions...).Ref, a.distribution())
	case a.oneIn(3):
		a.dropAndUndrop(pick(a, it.versions...).Ref)
	case a.oneIn(2):
		i := a.IntN(n)
		pick(a, a.drop, a.dropThroughTrash)(it.versions[i].Ref)
		it.versions = slices.Delete(it.versions, i, i+1)
	default:
		a.drop(client.Ref{Name: name})
		it.versions = nil
	}
}

// start makes a new recording or appends to one, and may break off part of the way.
func (it *recording) start(a *actor, name string) {
	if s := it.plan(a, name); s.pipe || !a.oneIn(3) || !it.breakOff(a) {
		it.finish(a)
	}
}

// plan draws the next ingest of a recording.
func (it *recording) plan(a *actor, name string) *scan {
	s := &scan{ref: client.Ref{Name: name}, fingerprint: fmt.Sprint(a.Uint64()), pipe: a.oneIn(4), began: a.log.Now()}
	s.options.Distribution = a.distribution()
	if n := len(it.versions); n > 0 {
		s.noise, s.from, s.options.Append = it.versions[n-1].noise, it.versions[n-1].samples, true
	} else {
		s.noise = history.Noise{Seed: a.Uint64(), NChan: pick(a, 1, 1, 4), NPol: pick(a, 1, 2), GapEvery: pick[int64](a, 0, 0, 20011)}
	}
	s.to = s.from + (a.Samples/4+a.Int64N(a.Samples*3/4))/int64(s.noise.NChan*s.noise.NPol)
	it.open = s
	a.stock.addFamily(history.Family(name))
	return s
}

// breakOff sends part of the ingest, and reports whether it is known to have opened.
func (it *recording) breakOff(a *actor) bool {
	s := it.open
	_ = s.send(a, (s.to-s.from)*2/3, a.upTo(a.Think)) // the record has any error
	if s.ref.Version != 0 {
		a.inspect(client.Ref{Name: s.ref.Name})
	}
	return s.ref.Version != 0
}

// finish sends what is missing, sometimes from two places at once, so that
// batches arrive twice. Meanwhile it reads the open prefix.
func (it *recording) finish(a *actor) {
	s, name, delay := it.open, it.open.ref.Name, a.upTo(a.Think)
	var senders sync.WaitGroup
	for range pick(a, 1, 1, 2) {
		senders.Go(func() {
			for passing(s.send(a, s.to, delay)) && !a.Aborted() {
				time.Sleep(retryAfter)
			}
		})
	}
	if a.oneIn(2) { // not always, since a check also mends what it finds missing
		sleep.For(a.life, delay)
		a.inspect(client.Ref{Name: name})
	}
	senders.Wait()
	if it.open = nil; s.closed {
		it.keep(a, s, s.to)
	}
}

// cutShort closes an ingest that was broken off, if it has added to the unbroken prefix.
func (it *recording) cutShort(a *actor) {
	s := it.open
	if info, err := a.info(s.ref, a.once); err != nil || info.Samples == s.from {
		return
	}
	_ = a.settle(history.Op{Kind: history.Close, Ref: s.ref}, func(op *history.Op) error { // the record has the error
		closed, err := a.c.CloseIngestAndDiscard(a.life, s.ref.Name)
		if err == nil {
			op.To, op.Seen = closed.Samples, []history.Seen{history.SeenOf(closed.Signal)}
			it.keep(a, s, closed.Samples)
		}
		return err
	})
	it.open = nil
}

func (it *recording) keep(a *actor, s *scan, samples int64) {
	made := item{s.ref, s.noise, samples}
	it.versions = append(it.versions, made)
	a.stock.add(made)
}

// scan is one ingest, of samples [from, to) of some noise, over all its attempts.
type scan struct {
	noise       history.Noise
	from, to    int64
	fingerprint string
	options     client.IngestOptions
	pipe        bool // its length is not told in advance
	began       time.Duration

	mu     sync.Mutex
	ref    client.Ref // has no number until a reply gives one
	closed bool
	acked  int64 // samples, in the latest attempt
}

var errBrokenOff = errs.Unavailable.Errorf("the recorder broke off on purpose")

// source breaks off at the first batch past limit, or in the hole. Batches are held back for up to delay, so that they arrive out of order.
func (s *scan) source(a *actor, limit int64, delay time.Duration) client.Source {
	source := client.Source{Meta: s.noise.Meta(s.to - s.from), Fingerprint: s.fingerprint}
	if s.pipe {
		source.Meta.Samples = 0
	}
	source.Read = func(dst []byte, from, to int64) (int64, []client.Gap, error) {
		if to = max(from, min(to, s.to-s.from)); to > limit || s.from+from < s.noise.HoleTo && s.from+to > s.noise.HoleFrom {
			sleep.For(a.life, 2*delay)
			return 0, nil, errBrokenOff
		}
		sleep.For(a.life, delay*time.Duration((uint64(from)+s.noise.Seed)%7)/6)
		box := source.Meta.Range(s.from+from, s.from+to)
		gaps := s.noise.Gaps(s.to, box)
		for i := range gaps {
			gaps[i].From, gaps[i].To = gaps[i].From-s.from, gaps[i].To-s.from
		}
		return to - from, gaps, s.noise.Read(a.life, box, dst)
	}
	return source
}

// send makes one attempt, from such a source.
func (s *scan) send(a *actor, limit int64, delay time.Duration) error {
	s.mu.Lock()
	call, name := a.log.Now(), s.ref.Name
	s.acked = 0
	s.mu.Unlock()
	options := s.options
	options.Saved = func(b client.Batch) {
		s.learn(a, b.Ref)
		s.mu.Lock()
		s.acked += b.To - b.From
		s.mu.Unlock()
		// A pipe has no way to skip what was saved, so it says nothing by resending.
		a.log.Add(history.Op{Kind: history.Batch, Client: a.name, Call: call, Ref: b.Ref, From: s.from + b.From, To: s.from + b.To, Earlier: b.Earlier || s.pipe, Again: b.Again}, nil)
	}
	info, err := a.c.Ingest(a.life, name, s.source(a, limit, delay), options)
	if errors.Is(err, errBrokenOff) || a.life.Err() != nil {
		return err
	}
	op := history.Op{Kind: history.Close, Client: a.name, Call: s.began, Ref: client.Ref{Name: name}}
	if err != nil {
		a.log.Add(op, err)
		return err
	}
	s.learn(a, info.Ref())
	s.mu.Lock()
	defer s.mu.Unlock()
	if op.Ref, op.Seen = info.Ref(), []history.Seen{history.SeenOf(info.Signal)}; !s.closed {
		s.closed = true
		a.log.Add(op, nil)
	}
	return nil
}

// learn records the version that the ingest has opened, when a reply first names it.
func (s *scan) learn(a *actor, ref client.Ref) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ref != ref {
		s.ref = ref
		a.log.Add(history.Op{Kind: history.Begin, Client: a.name, Call: s.began, Ref: ref, Noise: s.noise, From: s.from, To: s.to}, nil)
	}
}
