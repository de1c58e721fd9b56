package etcd

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// A Notary holds back a member's answers until the witnesses have all that they show, so
// that a member with an old disk can undo nothing that anyone has seen. It tells the witnesses
// one mark at a time, which serves every answer then waiting, however many nodes are calling.
type Notary struct {
	server      *etcdserver.EtcdServer
	incarnation uint64
	witness     func(catalog.Mark) error

	wanted chan struct{}
	last   atomic.Pointer[round]
	// succeeded is set by each round that does.
	succeeded atomic.Bool
}

// A round is how things stood after one call to the witnesses.
type round struct {
	// mark is the furthest position witnessed, which holds every revision up to rev.
	mark catalog.Mark
	rev  int64
	err  error
	// superseded is closed when the next round has ended.
	superseded chan struct{}
}

// NewNotary returns a notary that works until the server stops. witness returns nil once a mark is safe.
func NewNotary(s *etcdserver.EtcdServer, incarnation uint64, witness func(catalog.Mark) error) *Notary {
	n := &Notary{server: s, incarnation: incarnation, witness: witness, wanted: make(chan struct{}, 1)}
	n.last.Store(&round{superseded: make(chan struct{})})
	go n.run()
	return n
}

func leads(s *etcdserver.EtcdServer) bool { return s.Leader() == s.MemberID() }

// run has a leader witness each entry unasked, so that a later read seldom waits.
func (n *Notary) run() {
	ticks := time.NewTicker(tick)
	defer ticks.Stop()
	for {
		select {
		case <-n.server.StoppingNotify():
			return
		case <-n.wanted:
		case <-ticks.C:
			if !leads(n.server) {
				continue
			}
		}
		if !n.owes() {
			continue
		}
		last := n.last.Load()
		next := &round{mark: last.mark, rev: last.rev, superseded: make(chan struct{})}
		if next.err = n.advance(next); next.err == nil {
			n.succeeded.Store(true)
		}
		n.last.Store(next)
		close(last.superseded)
		if next.err != nil {
			<-ticks.C
		}
	}
}

// owes reports whether some entry is yet to be witnessed.
func (n *Notary) owes() bool {
	last := n.last.Load()
	return last.rev < n.server.KV().Rev() || last.mark.Index < n.server.CommittedIndex()
}

func (n *Notary) advance(r *round) error {
	ctx, cancel := context.WithTimeout(context.Background(), n.server.Cfg.ReqTimeout())
	defer cancel()
	// After a restart the database can be ahead of what the log is known to have committed.
	if r.rev == 0 {
		if err := n.server.LinearizableReadNotify(ctx); err != nil {
			return err
		}
	}
	rev := n.server.KV().Rev()
	mark, err := n.committed(ctx)
	if err == nil {
		err = n.witness(mark)
	}
	if err == nil {
		r.mark, r.rev = mark, rev
	}
	return err
}

// committed returns a mark that covers every entry applied so far, and that a majority has reached.
func (n *Notary) committed(ctx context.Context) (catalog.Mark, error) {
	index := n.server.CommittedIndex()
	select {
	case <-n.server.ApplyWait(index):
	case <-ctx.Done():
		return catalog.Mark{}, ctx.Err()
	}
	// Term and AppliedIndex are those of the last entry applied. A snapshot leaves both as they were.
	if n.server.AppliedIndex() < index {
		return catalog.Mark{}, errors.New("it has only just copied the catalog")
	}
	return catalog.Mark{Incarnation: n.incarnation, Term: n.server.Term(), Index: index}, nil
}

func (n *Notary) hurry() {
	select {
	case n.wanted <- struct{}{}:
	default: // a round is yet to begin
	}
}

// await returns once a revision and an index have been witnessed, or a round has failed.
func (n *Notary) await(ctx context.Context, rev int64, index uint64) error {
	for r := n.last.Load(); r.rev < rev || r.mark.Index < index; {
		n.hurry()
		select {
		case <-r.superseded:
		case <-ctx.Done():
			return ctx.Err()
		}
		if r = n.last.Load(); r.err != nil {
			return status.Error(codes.FailedPrecondition, r.err.Error())
		}
	}
	return nil
}

// release returns once the answer to a request may be given.
func (n *Notary) release(ctx context.Context, req any, header *pb.ResponseHeader, gets []*pb.ResponseOp) error {
	// A follower may hold entries that were undone, in place of the leader's. Those can't be witnessed.
	if !leads(n.server) {
		return n.await(ctx, header.Revision, n.server.CommittedIndex())
	}
	switch req := req.(type) {
	case *pb.RangeRequest:
		// Its caller builds on the revision itself, and a number that was undone would be used again.
		if req.Revision > 0 {
			return n.await(ctx, req.Revision, 0)
		}
	case *pb.TxnRequest:
		if len(req.Compare) == 0 && writtenBy(n.last.Load().rev, req.Success, gets) {
			return nil
		}
	}
	return n.await(ctx, header.Revision, 0)
}

// writtenBy reports whether each answer is a single key that has stood since a revision. A key that is missing
// proves nothing: it may have been made since, acknowledged by another member, and then deleted unwitnessed.
func writtenBy(rev int64, asked []*pb.RequestOp, answers []*pb.ResponseOp) bool {
	for i, answer := range answers {
		found := answer.GetResponseRange().GetKvs()
		if len(found) == 0 || len(asked[i].GetRequestRange().RangeEnd) > 0 || found[0].ModRevision > rev {
			return false
		}
	}
	return true
}
