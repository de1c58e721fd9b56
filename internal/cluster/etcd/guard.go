package etcd

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"google.golang.org/grpc"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

const (
	scrubEvery = time.Hour
	// recentTallies is how many are kept, so that one near any revision that a peer asks about is at hand.
	recentTallies = 64
)

// A guard keeps a running member's tally, and ends the member if its database is corrupt. etcd replaces
// that database with a copy of the leader's when it joins or falls behind, and checks nothing.
type guard struct {
	server *etcdserver.EtcdServer
	store  *checkedStore
	state  atomic.Pointer[verified]
	doubts chan struct{}
}

// verified is a database that has passed verify, and its tallies since, the latest last.
type verified struct {
	db      backend.Backend
	tallies []tally
}

func (v *verified) latest() tally { return v.tallies[len(v.tallies)-1] }

// newGuard returns once the member's database has been verified.
func newGuard(s *etcdserver.EtcdServer) *guard {
	g := &guard{server: s, store: s.KV().(*checkedStore), doubts: make(chan struct{}, 1)}
	g.state.Store(&verified{tallies: []tally{{}}}) // of no database, in case the member has stopped
	g.adopt()
	return g
}

// current returns nil while the member's database has yet to be verified.
func (g *guard) current() *verified {
	if v := g.state.Load(); v.db == g.server.Backend() {
		return v
	}
	return nil
}

func (g *guard) adopt() {
	db := g.server.Backend()
	mustBeSound(g.store.whileOpen(db, func() error {
		c, err := verify(db)
		if err == nil {
			c.save(db)
			g.state.Store(&verified{db, []tally{c.tally}})
		}
		return err
	}))
}

// mustBeSound ends the member for a check's error. A database that was closed before its check no longer matters.
func mustBeSound(err error) {
	if err != nil && !errors.Is(err, errClosed) {
		dieOfRot(err)
	}
}

// keepTally verifies each new database, and keeps its tally within a tick of its records.
func (g *guard) keepTally() {
	for ; ; time.Sleep(tick) {
		// In this order, the revision is not that of a newer database.
		rev, v := g.server.KV().Rev(), g.current()
		if v == nil {
			g.adopt()
		} else if rev > v.latest().Rev {
			g.advance(v, rev)
		}
	}
}

func (g *guard) advance(v *verified, rev int64) {
	err := g.store.whileOpen(v.db, func() error {
		t, err := v.latest().at(rev, g.store, v.db)
		if err == nil {
			t.save(v.db)
			g.state.Store(&verified{v.db, slices.Concat(v.tallies[max(0, len(v.tallies)+1-recentTallies):], []tally{t})})
		}
		return err
	})
	if err != nil { // the process was paused for longer than history lasts, has been sent a snapshot, or has met rot
		g.adopt()
	}
}

// tallyAt reports false unless the member has verified history of that revision.
func (g *guard) tallyAt(rev int64) (tally, bool) {
	now, v := g.server.KV().Rev(), g.current()
	if v == nil || rev < 1 || rev > now {
		return tally{}, false
	}
	distance := func(t tally) int64 { return max(t.Rev-rev, rev-t.Rev) }
	t := slices.MinFunc(v.tallies, func(a, b tally) int { return cmp.Compare(distance(a), distance(b)) })
	err := g.store.whileOpen(v.db, func() (err error) {
		t, err = t.at(rev, g.store, v.db)
		return err
	})
	return t, err == nil
}

// doubt asks for a scrub.
func (g *guard) doubt() {
	select {
	case g.doubts <- struct{}{}:
	default: // one is enough
	}
}

// scrub checks all that this member reads of its database, and if it leads, all that others read of the copies that it sends.
func (g *guard) scrub() error {
	db := g.server.Backend()
	return g.store.whileOpen(db, func() error {
		if _, err := verify(db); err != nil || !leads(g.server) {
			return err
		}
		return verifyMembership(g.server, db)
	})
}

// keepScrubbing verifies the database now and then, and when there is a doubt. A leader also does so for each
// learner, since one that is sent a corrupt copy dies, and the next would be sent the same.
func (g *guard) keepScrubbing() {
	taught := map[types.ID]bool{}
	for due, looks := time.Tick(scrubEvery), time.Tick(electionOf(g.server)/4); ; {
		select {
		case <-looks:
			for _, m := range g.server.Cluster().Members() {
				if m.IsLearner && !taught[m.ID] && leads(g.server) {
					taught[m.ID] = true
					g.doubt()
				}
			}
			continue
		case <-due:
		case <-g.doubts:
		}
		began := monotonic.Now()
		mustBeSound(g.scrub())
		time.Sleep(3 * time.Since(began)) // doubts that never end must not take a whole core
	}
}

// awaitVerified holds back what may have been read from a database that has yet to be verified.
func (g *guard) awaitVerified(ctx context.Context) error {
	for g.current() == nil {
		if !sleep.For(ctx, tick/10) {
			return ctx.Err()
		}
	}
	return nil
}

// screen returns the options under which a server tells its clients only what has been verified.
func (g *guard) screen() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			resp, err := handle(ctx, req)
			return resp, cmp.Or(err, g.awaitVerified(ctx))
		}),
		grpc.ChainStreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			return handle(server, screenedStream{stream, g})
		}),
	}
}

type screenedStream struct {
	grpc.ServerStream
	guard *guard
}

func (s screenedStream) SendMsg(m any) error {
	if _, ok := m.(*pb.WatchResponse); ok {
		if err := s.guard.awaitVerified(s.Context()); err != nil {
			return err
		}
	}
	return s.ServerStream.SendMsg(m)
}
