package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/astro/format"
)

// night is a model of some scans of one name, and of the cluster that they go to. Each batch is one sample.
type night struct {
	*testing.T
	r        *rand.Rand
	spools   []*modelSpool
	versions []*modelVersion
	calm     bool
	sources  int
}

type modelVersion struct {
	source  string
	batches []string
	open    bool
	// found has the batches that a restore has sent to lost+found.
	found []string
}

type modelSpool struct {
	entry
	saved   []byte // the record on disk
	batches []string
	trimmed int64 // how many of them it has deleted
	next    int64 // the batch that its pass has come to, or -1 between passes
}

func (n *night) chance(one int) bool { return !n.calm && n.r.IntN(one) == 0 }

// apply gives a spool an event. Its disk may be full, and then neither saves the record nor deletes anything.
func (n *night) apply(s *modelSpool, e event) {
	n.sources++
	e.source, e.recording, e.cause = fmt.Sprint(n.sources), n.chance(2), errors.New("a failure")
	e.waited = time.Duration(n.r.IntN(20)) * time.Minute
	var act action
	s.spoolRecord, act = s.after(e)
	if e.kind >= stored {
		s.next = -1
	}
	if act == postpone && e.recording && e.kind != interrupted || act == giveUp && e.kind != refused || strings.HasPrefix(s.Refused, brokenInvariant) {
		n.Fatalf("event %d has the command give up", e.kind)
	}
	if full := e.kind == confirmed && n.chance(4); !full {
		s.saved, s.trimmed = s.encode(), max(s.trimmed, s.Mark.Sample)
	}
	if act == deleteAll {
		n.spools = slices.DeleteFunc(n.spools, func(other *modelSpool) bool { return other == s })
	}
}

func (n *night) kill(s *modelSpool) {
	s.spoolRecord, s.next = spoolRecord{}, -1
	if err := json.Unmarshal(s.saved, &s.spoolRecord); err != nil {
		n.Fatal(err)
	}
}

// step makes a spool's next call, if its turn has come.
func (n *night) step(s *modelSpool) {
	var all []entry
	for _, other := range n.spools {
		all = append(all, other.entry)
	}
	switch {
	case len(ahead(all, s.Name, s.place())) > 0:
	case s.state() == parked:
		n.apply(s, event{kind: takenUp})
	case n.chance(6):
		n.apply(s, event{kind: []eventKind{away, noRoom, interrupted, refused, unsure}[n.r.IntN(5)]})
	case s.state() == queued:
		n.open(s)
	default:
		n.send(s, n.versions[s.Ref.Version-1])
	}
}

func (n *night) open(s *modelSpool) {
	last := len(n.versions) - 1
	switch {
	case last >= 0 && n.versions[last].source == s.Source:
	case last >= 0 && n.versions[last].open:
		n.Fatalf("%s has its turn while another's version is open", s.dir)
	default:
		n.versions = append(n.versions, &modelVersion{source: s.Source, open: true})
	}
	if !n.chance(4) { // or the reply is lost
		n.apply(s, event{kind: opened, ref: Ref{Name: s.Name, Version: int64(len(n.versions))}, signal: "id"})
	}
}

func (n *night) send(s *modelSpool, v *modelVersion) {
	has, length := int64(len(v.batches)), int64(len(s.batches))
	switch {
	case s.state() == sent && has < s.Samples:
		n.apply(s, event{kind: unsure})
	case s.state() == sent, !v.open && s.Skip+has == length:
		v.open = false
		n.apply(s, event{kind: stored})
	case !v.open:
		n.apply(s, event{kind: closedShort, samples: has})
	case s.next < 0 && s.Skip+has < s.Mark.Sample:
		n.apply(s, event{kind: holed})
	case s.next < 0:
		s.next = max(s.Mark.Sample, s.Skip)
	case s.next > s.Skip+has:
		n.apply(s, event{kind: unsure})
	case s.next == length:
		n.apply(s, event{kind: allSent, samples: length - s.Skip})
	case s.next < s.trimmed:
		n.Fatalf("%s needs its batch %d, which it has deleted", s.dir, s.next)
	default:
		if s.next == s.Skip+has {
			v.batches = append(v.batches, s.batches[s.next])
		}
		if !n.chance(3) {
			n.apply(s, event{kind: confirmed, mark: format.Mark{Sample: s.next, From: s.next}})
		}
		s.next++
	}
}

// meddle is an operator, who closes the open version, or restores an old backup. Lost+found gives the batches back in time.
func (n *night) meddle() {
	if len(n.versions) == 0 {
		return
	}
	switch v := n.versions[len(n.versions)-1]; {
	case v.found != nil && (n.calm || n.chance(5)):
		if len(v.found) > len(v.batches) {
			v.batches = v.found
		}
		v.found = nil
	case v.found != nil || !v.open || len(v.batches) == 0:
	case n.chance(20):
		v.open = false
	case n.chance(20):
		v.found, v.batches = v.batches, slices.Clone(v.batches[:n.r.IntN(len(v.batches))])
	}
}

func TestScansAreStoredOnceAndInOrderThroughKillsRefusalsAndRestores(t *testing.T) {
	for seed := range uint64(500) {
		n := &night{T: t, r: rand.New(rand.NewPCG(seed, 0))}
		var want, got []string
		for scan := range 4 {
			s := &modelSpool{entry: entry{dir: fmt.Sprint("scan ", scan)}, next: -1}
			s.spoolRecord = spoolRecord{Name: "night", Source: s.dir, Options: IngestOptions{Append: scan > 0}}
			for batch := range 1 + n.r.IntN(8) {
				s.batches = append(s.batches, fmt.Sprint(scan, ".", batch))
			}
			s.saved, n.spools, want = s.encode(), append(n.spools, s), append(want, s.batches...)
		}
		for steps := 0; len(n.spools) > 0; steps++ {
			if n.calm = steps > 400; steps > 2000 {
				t.Fatalf("seed %d: %s is stuck", seed, n.spools[0].encode())
			}
			s := n.spools[n.r.IntN(len(n.spools))]
			if n.chance(10) {
				n.kill(s)
			}
			n.step(s)
			n.meddle()
		}
		for _, v := range n.versions {
			if got = append(got, v.batches...); v.open {
				t.Errorf("seed %d: a version is left open", seed)
			}
		}
		if !slices.Equal(got, want) {
			t.Fatalf("seed %d: the night has %v, want %v", seed, got, want)
		}
	}
}

func TestOnlyALastingRefusalParksASpool(t *testing.T) {
	cause := errors.New("a failure")
	for _, c := range []struct {
		event
		want action
	}{
		{event{kind: away, waited: time.Hour}, waitFor},
		{event{kind: noRoom, recording: true}, waitFor}, {event{kind: noRoom}, postpone},
		{event{kind: nameBusy}, waitFor}, {event{kind: nameBusy, waited: busyPatience}, postpone}, {event{kind: nameBusy, waited: time.Hour, recording: true}, waitFor},
		{event{kind: holed, waited: busyPatience}, waitFor}, {event{kind: holed, waited: holePatience}, postpone},
		{event{kind: tooShort, growing: true}, waitFor}, {event{kind: tooShort, recording: true}, giveUp},
		{event{kind: differs}, requeue}, {event{kind: differs, trimmed: true}, giveUp}, {event{kind: unproven}, giveUp},
		{event{kind: interrupted, recording: true}, postpone}, {event{kind: refused}, giveUp},
	} {
		c.cause = cause
		if r, act := (spoolRecord{}).after(c.event); act != c.want || (r.state() == parked) != (act == giveUp) {
			t.Errorf("%+v gives action %d and state %d, want action %d", c.event, act, r.state(), c.want)
		}
	}
}

func TestASpoolStaysUntilItsRestAndItsThreadsAreStored(t *testing.T) {
	r := spoolRecord{AllThreads: true}
	store := func(threads, others []int, stop int64, want action, origin int64) {
		t.Helper()
		r.Overrides.Threads, r.Refused = threads, ""
		r, _ = r.after(event{kind: opened, ref: Ref{Name: "scan", Version: 1}})
		r, _ = r.after(event{kind: passed, threads: others})
		if stop > 0 {
			r, _ = r.after(event{kind: broke, at: stop, cause: errors.New("another observation")})
		}
		var act action
		if r, act = r.after(event{kind: stored, source: "fresh"}); act != want || r.Origin != origin || act == keepRest && (!r.Manual || r.Ref != Ref{}) {
			t.Fatalf("after threads %v it takes action %d, with %s", threads, act, r.encode())
		}
	}
	store([]int{0}, []int{1, 2}, 100, keepRest, 0)
	store([]int{1, 2}, []int{0}, 100, keepRest, 100)
	store([]int{1}, []int{0}, 0, keepRest, 100)
	store([]int{0}, []int{1}, 50, keepRest, 150)
	store(nil, nil, 0, deleteAll, 150)
}

func TestNoTwoSpoolsWaitForEachOther(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		var all []entry
		for i := range 6 {
			all = append(all, entry{dir: fmt.Sprint(i), spoolRecord: spoolRecord{Name: "night", Ref: Ref{Version: r.Int64N(2) * r.Int64N(2)}}})
		}
		var waits []int
		for _, e := range all {
			waits = append(waits, len(ahead(all, "night", e.place())))
			if len(ahead(all, "another", e.place())) > 0 {
				t.Fatal("it waits for another name")
			}
		}
		if slices.Sort(waits); !slices.Equal(waits, []int{0, 1, 2, 3, 4, 5}) {
			t.Fatalf("they wait for %v others", waits)
		}
	}
}

func TestAReplayOfAClosedScanKeepsTheProjectThatItNames(t *testing.T) {
	closed := spoolRecord{Skip: 1000, Signal: "scan@1", Options: IngestOptions{Append: true}}
	replay := spoolRecord{Options: IngestOptions{Access: Access{Project: "p1"}}}.replaying(closed)
	if o := replay.Options; o.Project != "p1" || !o.Append || replay.Skip != closed.Skip {
		t.Errorf("it goes on from sample %d with %+v", replay.Skip, o)
	}
}
