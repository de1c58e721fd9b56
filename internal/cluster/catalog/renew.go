package catalog

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/timeouts"
)

// A lease is renewed this often in its lifetime, so that most of it is slack.
const renewals = 6

// keep renews a session's lease until the catalog is closed, and then gives it up.
func (c *Catalog) keep(s *session) {
	var line line
	// A lease that is granted meanwhile is no shorter than the shortest claim.
	idle := timeouts.For(0).Claim / renewals
	for wait := idle; sleep.For(c.life, wait); {
		wait = idle
		l := s.live()
		if l == nil {
			continue
		}
		lifetime := l.lifetime
		wait = lifetime / renewals
		// A node that can send but not hear would otherwise keep its claims, and do nothing with them.
		if c.mayBeDeaf() && !c.hears(lifetime/2) {
			wait = retryAfter
			continue
		}
		alive, err := line.renew(c, l)
		if err != nil {
			alive, err = c.renewAnywhere(l, lifetime/2)
		}
		if err != nil {
			wait = retryAfter
		} else if !alive {
			l.end()
		}
	}
	if l := s.current.Load(); l != nil {
		ctx, cancel := context.WithTimeout(needLeader(context.Background()), c.Timeouts().Hedge)
		defer cancel()
		order, _ := c.routes.order()
		_, _ = pb.NewLeaseClient(order[0].conn).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: l.id}) // otherwise it runs out
	}
}

// hears reports whether any member answers a call that renews nothing.
func (c *Catalog) hears(within time.Duration) bool {
	ctx, cancel := context.WithTimeout(c.life, within)
	defer cancel()
	_, err := call(ctx, c, func(ctx context.Context, conn *grpc.ClientConn) (any, error) {
		return pb.NewMaintenanceClient(conn).Status(ctx, &pb.StatusRequest{})
	})
	return err == nil
}

// line is a stream kept open to the first member. With a thousand nodes, a new
// stream for each renewal would be most of the members' work.
type line struct {
	to     route
	stream pb.Lease_LeaseKeepAliveClient // nil if closed
	hangUp context.CancelFunc
}

func (ln *line) renew(c *Catalog, l *lease) (alive bool, err error) {
	order, _ := c.routes.order()
	if ln.stream != nil && ln.to != order[0] {
		ln.close()
	}
	ctx := needLeader(c.life)
	if ln.stream == nil {
		ctx, ln.hangUp = context.WithCancel(ctx)
	}
	defer afterTicks(c.renewalHedge(), ln.hangUp)()
	if ln.stream == nil {
		ln.to = order[0]
		ln.stream, err = pb.NewLeaseClient(ln.to.conn).LeaseKeepAlive(ctx)
	}
	if err == nil {
		alive, err = c.renewOn(ln.stream, l)
	}
	if err != nil {
		ln.close()
	} else {
		c.routes.hear()
	}
	return alive, err
}

// renewalHedge is how long a member may take over a renewal before another is asked.
func (c *Catalog) renewalHedge() time.Duration {
	t := c.Timeouts()
	return t.Hedge + timeouts.Gather(t.Election)
}

// afterTicks calls f after some time, unless it is stopped. The time passes in several sleeps, so that a node which is itself
// starved first reads the answer that has come. It would otherwise blame its member, and spend what little it has on handshakes with the other members.
func afterTicks(limit time.Duration, f func()) (stop func()) {
	const ticks = 5
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		for range ticks {
			if !sleep.For(ctx, limit/ticks) {
				return
			}
		}
		f()
	}()
	return stop
}

func (ln *line) close() {
	ln.hangUp()
	ln.stream = nil
}

func (c *Catalog) renewAnywhere(l *lease, within time.Duration) (alive bool, err error) {
	ctx, cancel := context.WithTimeout(c.life, within)
	defer cancel()
	return callHedged(ctx, c, c.renewalHedge(), func(ctx context.Context, conn *grpc.ClientConn) (bool, error) {
		stream, err := pb.NewLeaseClient(conn).LeaseKeepAlive(ctx)
		if err != nil {
			return false, err
		}
		return c.renewOn(stream, l)
	})
}

func (c *Catalog) renewOn(stream pb.Lease_LeaseKeepAliveClient, l *lease) (alive bool, err error) {
	_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: l.id}) // Recv gives the cause of a failure
	resp, err := stream.Recv()
	c.term.Store(resp.GetHeader().GetRaftTerm())
	return resp.GetTTL() > 0, err
}
