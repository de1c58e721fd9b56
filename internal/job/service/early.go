package service

import (
	"context"
	"reflect"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

// A job that starts at once has its workers join while it is being entered in the catalog. Joining
// stores nothing, and a worker that hears no more of a run forgets it. The driver then takes the answers as its own.

// earlyLasts is how long an answer is kept for the driver. It is less than a worker waits before it asks whether a run is current.
const earlyLasts = 2 * time.Second

type earlyKey struct {
	run  worker.Run
	node int
}

type earlyJoin struct {
	request worker.Join
	cancel  context.CancelFunc
	done    chan struct{} // guards the rest
	reply   worker.Joined
	err     error
}

// earlyWorkers returns the nodes that a job's driver will ask first. It returns none if that
// is another node, or has something to add to the record before it asks.
func (s *Service) earlyWorkers(r *record, problem worker.Problem) []int {
	program, err := problem.Program(r.Plan.Method, r.Plan.Shape)
	if err != nil || r.Driver != s.Peers.Self() || problem.Recipe.NeedsDelays() {
		return nil
	}
	nodes := slices.Clone(r.Plan.Nodes)
	if slices.ContainsFunc(program.Stages(), func(stage flow.Stage) bool { return stage.AtData }) {
		spared := s.Spared()
		problem.Homes = problem.HomesOn(r.Plan.Homes)
		nodes = append(nodes, slices.DeleteFunc(holders(pieces(&problem)), func(node int) bool { return slices.Contains(spared, node) })...)
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(node int) bool { return !s.reachable(node) })
}

// joinEarly asks some nodes to join a job that is not yet in the catalog.
func (s *Service) joinEarly(r *record, nodes []int) {
	request := (&run{driver: &driver{Service: s, record: r, epoch: r.Epoch}}).joinRequest(false)
	for _, node := range nodes {
		ctx, cancel := context.WithCancel(r.hurry(s.life))
		key, e := earlyKey{request.Run, node}, &earlyJoin{request: request, cancel: cancel, done: make(chan struct{})}
		s.earlyJoins.Store(key, e)
		go func() {
			defer close(e.done)
			e.err = s.callWhileUp(ctx, node, worker.JoinPath, request, &e.reply)
		}()
		time.AfterFunc(earlyLasts, func() {
			if s.earlyJoins.CompareAndDelete(key, e) {
				cancel()
			}
		})
	}
}

// join asks a node to join, unless it has been asked the same early.
func (s *Service) join(ctx context.Context, node int, request worker.Join) (reply worker.Joined, err error) {
	if stored, ok := s.earlyJoins.LoadAndDelete(earlyKey{request.Run, node}); ok {
		e := stored.(*earlyJoin)
		defer e.cancel()
		if reflect.DeepEqual(e.request, request) {
			defer context.AfterFunc(ctx, e.cancel)()
			<-e.done
			return e.reply, e.err
		}
	}
	err = s.callWhileUp(ctx, node, worker.JoinPath, request, &reply)
	return reply, err
}
