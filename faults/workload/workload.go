// Package workload has several users work on a cluster at once, through the
// public client alone, and records all that they send and get.
package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

// Config describes a workload.
type Config struct {
	// Dir is the cluster's directory, with the keys that make users.
	Dir string
	// Dial connects to the nodes. Nil means TCP.
	Dial rpc.Dial
	Seed uint64
	// Users each have a recorder, two submitters of jobs and a reader. The first also closes ingests that lack batches.
	Users int
	// Rebalancer adds an administrator, who forces a rebalance of anyone's recording in every job.
	Rebalancer bool
	// Leaving are the nodes that somebody else will drain or remove. No client asks for their segments.
	Leaving []int
	// Samples is about the most in one ingest, over all its streams.
	Samples int64
	// Think is the longest rest between two steps of a client.
	Think time.Duration
	// Timeout bounds each wait for something that is promised to happen.
	Timeout time.Duration
}

// Workload is a running workload.
type Workload struct {
	Config
	log     *history.Log
	cluster *config.Cluster
	admin   *client.Client
	prefix  string // of its names, so that a cluster can take many runs
	files   int    // on the segments before it began

	// Clients start no step after working ends, and abandon one only with life.
	life, working context.Context
	abort, stop   context.CancelFunc
	running       sync.WaitGroup
	actors        []*actor
	nodes         atomic.Pointer[[]config.Node] // those whose segments a client may ask for
	sealed        atomic.Pointer[client.Ref]    // the recording that the sealer keeps
	watched       []int
	stock         stock
	jobsInHand    atomic.Int32
	references    sync.Map // what a Digest of a result has been found to be
}

// actor is one client, with its own connections and its own draws.
type actor struct {
	*Workload
	*rand.Rand
	name  string
	c     *client.Client
	tied  bool // to one node, so it may wait out a fault
	steps atomic.Int64
}

// maxWatchers bounds the clients that are each tied to one node.
const maxWatchers = 8

// Start adds the users, and sets them to work.
func Start(ctx context.Context, cfg Config, log *history.Log) (_ *Workload, err error) {
	w := &Workload{Config: cfg, log: log, prefix: fmt.Sprintf("f%06x", rand.Uint32()>>8)}
	w.life, w.abort = context.WithCancel(ctx)
	w.working, w.stop = context.WithCancel(w.life)
	defer func() {
		if err != nil {
			w.Close()
		}
	}()
	if w.cluster, err = config.Open(w.Dir); err != nil {
		return nil, err
	}
	staying := slices.DeleteFunc(w.cluster.Members(), func(n config.Node) bool { return slices.Contains(w.Leaving, n.ID) })
	w.nodes.Store(&staying)
	if w.admin, err = client.OpenOver(w.Dial, w.Dir); err != nil {
		return nil, err
	}
	if w.files, err = w.countFiles(); err != nil {
		return nil, err
	}
	for i := range w.Users {
		if err := w.AddUser(i); err != nil {
			return nil, err
		}
	}
	if err := w.UseNodes(staying); err != nil {
		return nil, err
	}
	// These are hired last, since a client's draws depend on its place in the order.
	if w.Rebalancer {
		user := w.prefix + history.AdminSuffix
		dir, results, err := w.addUser(api.Caller{Name: user, Admin: true})
		if err != nil {
			return nil, err
		}
		if err := w.hire(dir, user+" rebalancer", (&submitter{family: results, rebalances: true}).step); err != nil {
			return nil, err
		}
	}
	if w.Users > 0 {
		user := w.prefix + "-0"
		if err := w.hire(w.cluster.UserDir(user), user+" closer", (&closer{name: user + ".holed+raw"}).step); err != nil {
			return nil, err
		}
		if len(staying) >= LeastForStripes {
			return w, w.hire(w.cluster.UserDir(user), user+" sealer", (&sealer{user: user}).step)
		}
	}
	return w, nil
}

// AddUser sets to work one more user, who has a number that no other has.
func (w *Workload) AddUser(number int) error {
	user := fmt.Sprint(w.prefix, "-", number)
	dir, results, err := w.addUser(api.Caller{Name: user})
	if err != nil {
		return err
	}
	recorder := &recorder{user: user}
	return errors.Join(
		w.hire(dir, user+" recorder", recorder.step),
		w.hire(dir, user+" submitter 0", (&submitter{family: results}).step),
		w.hire(dir, user+" submitter 1", (&submitter{family: results}).step),
		w.hire(dir, user+" reader", (*actor).browse))
}

// UseNodes tells the clients whose segments they may ask for, from their next steps on. It ties
// a watcher to each new node, since a client that cannot move on hears what a cut-off or returning node believes.
func (w *Workload) UseNodes(nodes []config.Node) error {
	w.nodes.Store(&nodes)
	for _, n := range nodes {
		if len(w.watched) < maxWatchers && !slices.Contains(w.watched, n.ID) {
			w.watched = append(w.watched, n.ID)
			if err := w.hire(w.Dir, fmt.Sprint("watcher of node ", n.ID), (*actor).glance, n.ID); err != nil {
				return err
			}
		}
	}
	return nil
}

// addUser returns the directory of a new user's credential, and the family for their results.
func (w *Workload) addUser(user api.Caller) (dir, results string, err error) {
	results = user.Name + ".out+"
	w.stock.addFamily(results)
	err = w.cluster.AddUser(user, func(a api.Account) error { return w.admin.AddUser(w.life, a) })
	return w.cluster.UserDir(user.Name), results, err
}

func (w *Workload) newActor(dir, name string, only ...int) (*actor, error) {
	c, err := client.OpenOver(w.Dial, dir, only...)
	if err != nil {
		return nil, err
	}
	a := &actor{Workload: w, Rand: rand.New(rand.NewPCG(w.Seed, uint64(len(w.actors)))), name: name, c: c, tied: only != nil}
	w.actors = append(w.actors, a)
	return a, nil
}

// hire sets a client to repeat a step.
func (w *Workload) hire(dir, name string, step func(*actor), only ...int) error {
	a, err := w.newActor(dir, name, only...)
	if err != nil {
		return err
	}
	w.running.Go(func() {
		for sleep.For(w.working, a.upTo(w.Think)) {
			step(a)
			a.steps.Add(1)
		}
	})
	return nil
}

// Close abandons whatever is under way.
func (w *Workload) Close() {
	w.abort()
	w.running.Wait()
	for _, a := range w.actors {
		a.c.Close()
	}
	if w.admin != nil {
		w.admin.Close()
	}
}

func (a *actor) upTo(d time.Duration) time.Duration { return time.Duration(a.Int64N(int64(d) + 1)) }
func (a *actor) oneIn(n int) bool                   { return a.IntN(n) == 0 }
func pick[T any](a *actor, choices ...T) T          { return choices[a.IntN(len(choices))] }

// once makes a call, which fills in its Op, and records it.
func (a *actor) once(op history.Op, call func(*history.Op) error) error {
	op.Call = a.log.Now()
	return a.record(op, call)
}

func (a *actor) record(op history.Op, call func(*history.Op) error) error {
	op.Client = a.name
	err := call(&op)
	if a.life.Err() != nil {
		return a.life.Err()
	}
	a.log.Add(op, err)
	return err
}

func passing(err error) bool {
	return errors.Is(err, errs.Unavailable) || errors.Is(err, errs.Overloaded)
}

// settle repeats a call until its outcome is known.
func (a *actor) settle(op history.Op, call func(*history.Op) error) error {
	for op.Call = a.log.Now(); ; {
		if err := a.record(op, call); !passing(err) || !sleep.For(a.life, retryAfter) {
			return err
		}
	}
}

const retryAfter = 200 * time.Millisecond

// distribution draws a placement, often a packed one.
func (a *actor) distribution() client.Distribution {
	d := client.Distribution{Key: pick(a, api.ByBlock, api.ByBlock, api.ByStream, api.ByScan), Mirrors: pick(a, api.Scattered, api.Paired)}
	if a.oneIn(2) {
		d.OnSegments = []int{pick(a, pick(a, *a.nodes.Load()...).Segments...)}
	}
	return d
}

// move redistributes a version, while another goroutine keeps reading it.
func (a *actor) move(ref client.Ref, to client.Distribution) {
	a.readDuring(ref, a.once, func() (client.Signal, error) {
		got, err := a.c.Redistribute(a.life, client.RedistributeRequest{Signal: ref.String(), Distribution: to})
		return got.Signal, err
	})
}

// readDuring keeps reading a version while a call moves its rows.
func (a *actor) readDuring(ref client.Ref, do caller, move func() (client.Signal, error)) {
	moving, moved := context.WithCancel(a.life)
	var mover sync.WaitGroup
	mover.Go(func() {
		defer moved()
		_ = do(history.Op{Kind: history.Move, Ref: ref}, func(op *history.Op) error { // the record has the error
			got, err := move()
			op.Seen = []history.Seen{history.SeenOf(got)}
			return err
		})
	})
	for a.inspect(ref); sleep.For(moving, a.upTo(a.Think/4)); {
		a.inspect(ref)
	}
	mover.Wait()
	a.inspect(ref)
}
