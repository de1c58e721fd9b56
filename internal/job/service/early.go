package service

import (
	"context"
	"reflect"
	"time"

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

// joinEarly asks the nodes of a job's plan to join. The driver must have nothing to add to the record before it would ask them.
func (s *Service) joinEarly(r *record) {
	request := (&run{driver: &driver{Service: s, record: r, epoch: r.Epoch}}).joinRequest(false)
	for _, node := range r.Plan.Nodes {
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
