package sim

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/checkup"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

// Fault is what may happen at a step.
type Fault string

// The faults. A node that crashes or is cut off comes back by itself.
const (
	Fail        Fault = "fail"         // the step is not done, and its caller is told of a failure
	Lose        Fault = "lose"         // it is done, and its caller is told of a failure
	Repeat      Fault = "repeat"       // it is done, and done again and again until the scenario ends
	Late        Fault = "late"         // its caller is told of a failure, and it is done later
	Stall       Fault = "stall"        // it is done, and its caller hears some seconds later
	Full        Fault = "full"         // the disk has no room for it
	Crash       Fault = "crash"        // the node that has done it crashes before it replies
	CrashCaller Fault = "crash-caller" // the node that asked for it crashes before it hears
	CutCaller   Fault = "cut-caller"   // that node is cut off before it hears, for long enough to count as down
	Stop        Fault = "stop"         // the node that is to do it is asked to stop
	Blackout    Fault = "blackout"     // every node loses power once it is done
	LateStart   Fault = "late-start"   // so they do, and the node that has done it starts after the others

	// These are aimed at hedges.
	Blink Fault = "blink" // the node falls silent before or after it does it, for too short a time to be found out of reach
	Twin  Fault = "twin"  // another node does it at the same time, and the caller hears whichever is first

	// These outlast the scenario, which must go on without the node.
	Die         Fault = "die"          // the node that has done it loses power
	LoseCatalog Fault = "lose-catalog" // that node can no longer reach the catalog, but still answers
)

// faultsAt returns those that differ at some kind of step.
func faultsAt(name string) []Fault {
	switch kind, what, _ := strings.Cut(name, ":"); {
	case kind == "disk" && slices.Contains([]string{"stat", "open", "read", "recall", "read-scratch"}, what):
		return []Fault{Fail, Stall}
	case kind == "disk":
		return []Fault{Fail, Full, Stall, Crash, Blackout}
	case kind == "read":
		return []Fault{Fail, Stall, CutCaller}
	case kind == "commit":
		return []Fault{Fail, Lose, Late, Stall, CrashCaller, CutCaller, Blackout}
	case name == "get:hold": // the other faults come after a reply has ended, and this one's does not
		return []Fault{Fail}
	case kind == "get":
		return []Fault{Fail, Stall, Crash}
	case kind == "post" || kind == "put" || kind == "delete": // a client's
		return []Fault{Fail, Lose, Repeat, Late, Crash, Stop, Blackout}
	}
	return []Fault{Fail, Lose, Repeat, Late, Stall, Crash, CrashCaller, CutCaller, Stop, Blackout}
}

// undrawnFaultsAt returns those that are never drawn, since two of them could rightly stop the work.
func undrawnFaultsAt(name string) (faults []Fault) {
	startsWith := func(prefixes ...string) bool {
		return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
	}
	if startsWith("call:job", "call:tiles", "post:jobs") {
		faults = append(faults, Die, LoseCatalog)
	}
	if startsWith("post:", "put:", "delete:", "commit:") {
		faults = append(faults, LateStart)
	}
	if startsWith("post:", "get:", "call:job", "call:tiles", "call:replica", "disk:sync") && name != "get:hold" {
		faults = append(faults, Blink)
	}
	if startsWith("post:", "put:", "delete:") {
		faults = append(faults, Twin)
	}
	return faults
}

// A step is a call to a node or to the catalog, or an operation of a disk.
type step struct {
	// name is the same for steps of one kind.
	name   string
	caller int
	callee *process
	// id, if set, returns what a call shares with its resends. They share its failure, or it would go unnoticed.
	id func() string
}

// resendsFor outlasts the catalog client's attempts.
const resendsFor = 9 * time.Second

// injector counts the steps of a case, and chooses their faults.
type injector struct {
	cluster *cluster
	pending sync.WaitGroup // what faults have yet to do or undo

	mu      sync.Mutex
	random  *rand.Rand
	armed   bool
	counts  map[string]int
	failing map[string]time.Time // by id, until when
	struck  int
	over    chan struct{} // closed when the scenario ends
	first   chan struct{} // closed at the first fault
	calm    time.Time     // no fault is drawn before this
}

func (in *injector) arm() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.armed = true
}

// end returns once every fault is over.
func (in *injector) end() {
	in.mu.Lock()
	if in.armed {
		close(in.over)
	}
	in.armed = false
	clear(in.failing)
	in.mu.Unlock()
	in.pending.Wait()
}

// atEnd undoes a fault when the scenario ends, or has been held up for too long.
func (in *injector) atEnd(undo func()) {
	in.pending.Go(func() {
		select {
		case <-in.over:
		case <-time.After(slowest + 5*time.Second):
		}
		undo()
	})
}

func (in *injector) isArmed() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.armed
}

func (in *injector) hasStruck() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.struck > 0
}

// meet returns a step's fault, if it has one, and a fraction from which to take that fault's timing.
// That is 0 only for a resend.
func (in *injector) meet(s step) (f Fault, draw float64) {
	in.mu.Lock()
	defer in.mu.Unlock()
	now, c := time.Now(), in.cluster.Case
	maps.DeleteFunc(in.failing, func(_ string, until time.Time) bool { return now.After(until) })
	if len(in.failing) > 0 && s.id != nil && !in.failing[s.id()].IsZero() {
		return Fail, 0
	}
	if !in.armed || s.callee.life.Err() != nil {
		return "", 0
	}
	in.counts[s.name]++
	switch n := in.counts[s.name]; {
	case s.name == c.Step && n == c.Nth:
		f = c.Fault
	case in.struck < c.Drawn && now.After(in.calm) && in.random.IntN(drawnOdds*n) == 0: // so rare kinds get their share
		all := faultsAt(s.name)
		f, in.calm = all[in.random.IntN(len(all))], now.Add(time.Duration(in.random.Int64N(int64(time.Second))))
	default:
		return "", 0
	}
	if in.struck++; in.struck == 1 {
		close(in.first)
	}
	if s.id != nil && (f == Fail || f == Lose || f == Late) {
		in.failing[s.id()] = now.Add(resendsFor)
	}
	note := fmt.Sprintf("%s at %s #%d, from machine %d to node %d", f, s.name, in.counts[s.name], s.caller, s.callee.node)
	in.cluster.log.Add(history.Op{Kind: history.Fault, Call: in.cluster.log.Now(), State: string(f), Note: note}, nil)
	in.pending.Add(1) // until inflict returns
	return f, 1 - in.random.Float64()
}

// drawnOdds is one over the chance of a drawn fault at the first step of some kind.
const drawnOdds = 20

// perform does a step. If ok is false, its caller is to be told of a failure.
func perform[T any](ctx context.Context, in *injector, s step, do func(context.Context) T) (result T, ok bool) {
	f, draw := in.meet(s)
	return inflict(ctx, in, s, f, draw, do)
}

func inflict[T any](ctx context.Context, in *injector, s step, f Fault, draw float64, do func(context.Context) T) (result T, ok bool) {
	if draw > 0 {
		defer in.pending.Done()
	}
	// From a millisecond to 20 s, evenly in its logarithm, or else longer than a node may be silent.
	later, outage := time.Duration(math.Pow(20000, math.Sqrt(draw))*float64(time.Millisecond)), time.Duration((3.5+8*draw)*float64(time.Second))
	switch c := in.cluster; f {
	case Stop:
		c.restart(later, s.callee)
	case LoseCatalog:
		in.atEnd(c.network.Cut(memnet.Cut{Machine: s.callee.node, Port: catalogPort}))
	case Blink:
		silence := time.Duration((0.25 + 1.5*draw) * float64(time.Second))
		time.AfterFunc(silence, c.network.Cut(memnet.Cut{Machine: s.callee.node}))
		if silence/time.Microsecond%2 == 0 { // as if it were paused
			sleep.For(s.callee.life, silence)
		}
	default:
	}
	if f != Fail && f != Full && f != Late {
		result = do(ctx)
	}
	switch c := in.cluster; f {
	case Repeat, Late:
		in.pending.Go(func() {
			if f == Repeat {
				later /= 1000
			}
			for again := true; again && sleep.For(s.callee.life, later); later = min(2*later, time.Second/2) {
				again = f == Repeat && in.isArmed()
				ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), resendsFor)
				stop := context.AfterFunc(s.callee.life, cancel)
				do(ctx)
				stop()
				cancel()
			}
		})
	case Stall:
		sleep.For(s.callee.life, outage)
	case Crash:
		c.interrupt(later, draw < 0.7, s.callee.node)
	case CrashCaller:
		c.interrupt(later, draw < 0.7, s.caller)
	case Die:
		in.atEnd(c.down(true, s.callee.node))
	case Blackout:
		c.interrupt(later, true, c.running()...)
	case LateStart:
		all := c.running()
		c.interrupt(time.Second+later, true, s.callee.node)
		c.interrupt(time.Second, true, all...)
	case CutCaller:
		heal := c.network.Cut(memnet.Cut{Machine: s.caller})
		in.pending.Go(func() { time.Sleep(outage); heal() })
	}
	return result, !slices.Contains([]Fault{Fail, Full, Lose, Late}, f)
}

// intercept makes steps of the calls that a process is sent.
func (p *process) intercept(next http.Handler) http.Handler {
	p.handler.Store(&next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s := step{name: "call:" + kindOf(strings.TrimPrefix(r.URL.Path, rpc.Prefix)), caller: memnet.MachineAt(r.RemoteAddr), callee: p}
		p.note(s)
		if path, public := strings.CutPrefix(r.URL.Path, "/v1/"); public {
			s.name = strings.ToLower(r.Method) + ":" + kindOf(path)
		} else if s.caller == outside || strings.HasPrefix(r.URL.Path, checkup.Prefix) && s.name != p.Step {
			// The harness is looking, or it is a ping at which no fault is aimed. Those would use up the drawn faults.
			next.ServeHTTP(w, r)
			return
		}
		s.id = func() string { return rpc.CallID(r) }
		f, draw := p.faults.meet(s)
		if f == "" {
			next.ServeHTTP(w, r)
			return
		}
		body, err := io.ReadAll(r.Body)
		if err != nil {
			f = Fail
		}
		reply, ok := inflict(r.Context(), p.faults, s, f, draw, func(ctx context.Context) *httptest.ResponseRecorder {
			if f == Twin {
				return p.race(draw, func(h http.Handler) *httptest.ResponseRecorder { return record(context.WithoutCancel(ctx), h, r, body) })
			}
			return record(ctx, next, r, body)
		})
		if !ok || reply == nil {
			panic(http.ErrAbortHandler)
		}
		maps.Copy(w.Header(), reply.Header())
		w.WriteHeader(reply.Code)
		_, _ = reply.Body.WriteTo(w) // the caller has gone if this fails
	})
}

// record returns a handler's reply to a copy of a request, or nil if it broke that off.
func record(ctx context.Context, h http.Handler, r *http.Request, body []byte) *httptest.ResponseRecorder {
	defer func() {
		if cause := recover(); cause != nil && cause != http.ErrAbortHandler { //nolint:errorlint // it is thrown bare
			panic(cause)
		}
	}()
	again, recorder := r.Clone(ctx), httptest.NewRecorder()
	again.Body = io.NopCloser(bytes.NewReader(body))
	h.ServeHTTP(recorder, again)
	return recorder
}

// race has this node and the next take one request, and returns the first reply. The other node goes on, as if it had missed the hang-up.
func (p *process) race(draw float64, ask func(http.Handler) *httptest.ResponseRecorder) *httptest.ResponseRecorder {
	p.mu.Lock()
	other := p.machines[(p.node+1)%len(p.machines)].process
	p.mu.Unlock()
	replies := make(chan *httptest.ResponseRecorder, 2)
	for i, node := range []*process{p, other} {
		if h := node.handler.Load(); h != nil {
			p.faults.pending.Go(func() {
				time.Sleep(time.Duration(float64(i) * draw * draw * float64(10*time.Millisecond)))
				replies <- ask(*h)
			})
		}
	}
	return <-replies
}

// beforeDisk makes a step of a disk's operation. A crash or a stall comes before the operation, and so after the last.
func (p *process) beforeDisk(op string) error {
	if op == "sync" || op == "write" {
		p.mu.Lock()
		d := time.Duration(p.machines[p.node].diskTime.Load())
		if op == "sync" {
			d += p.syncTime
		}
		p.mu.Unlock()
		time.Sleep(d)
	}
	s := step{name: "disk:" + op, caller: p.node, callee: p}
	f, draw := p.faults.meet(s)
	switch _, ok := inflict(p.life, p.faults, s, f, draw, func(context.Context) any { return nil }); {
	case f == Full:
		return syscall.ENOSPC
	case !ok || p.life.Err() != nil:
		return syscall.EIO
	}
	return nil
}
