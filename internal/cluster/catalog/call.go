package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/migration"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

// retryAfter is the pause once every member has refused.
const retryAfter = 40 * time.Millisecond

// Window is gRPC's flow-control window at both ends. Left to size it, gRPC adds a ping to every small message.
const Window = 4 << 20

// route is the connection to one member. It is dialled on first use.
type route struct {
	Member
	conn *grpc.ClientConn
}

// routes remembers which member is asked first.
type routes struct {
	mu  sync.Mutex
	all []route
	// own is the member that this node dialled first, and falls back on. So when
	// another is lost, its callers have somewhere to go without a handshake.
	first, own int
	heard      time.Time
	// refused is when another node's member last said that it has no leader, and leaderless when one first did after an answer.
	refused, leaderless time.Time
	// proven is when the first became so, or last answered a call.
	proven time.Time
	// current ends when another member becomes the first, which moves the watches.
	current context.Context
	moved   context.CancelFunc
}

// SetMembers replaces the members that calls go to. It keeps its connections to those that stay,
// or each step of a change of seats would send the members a handshake from every node.
func (c *Catalog) SetMembers(members []Member) error {
	if len(members) == 0 {
		return errs.Invalid.Errorf("no catalog members are configured")
	}
	r := &c.routes
	r.mu.Lock()
	defer r.mu.Unlock()
	if slices.EqualFunc(r.all, members, func(a route, m Member) bool { return a.Member == m }) {
		return nil
	}
	return c.connectLocked(members, r.all)
}

// reconnect replaces the connections, which keep the timeouts that they were made with.
func (c *Catalog) reconnect() {
	r := &c.routes
	r.mu.Lock()
	defer r.mu.Unlock()
	_ = c.connectLocked(r.membersLocked(), nil) // these addresses have been accepted before
}

func (r *routes) members() []Member {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.membersLocked()
}

func (r *routes) membersLocked() (members []Member) {
	for _, to := range r.all {
		members = append(members, to.Member)
	}
	return members
}

func (c *Catalog) connectLocked(members []Member, reusable []route) error {
	r := &c.routes
	var all []route
	for _, m := range members {
		if i := slices.IndexFunc(reusable, func(to route) bool { return to.Member == m }); i >= 0 {
			all = append(all, reusable[i])
			continue
		}
		conn, err := c.dial(m.Addr)
		if err != nil {
			return errs.Invalid.Errorf("catalog member at %q: %w", m.Addr, err)
		}
		all = append(all, route{m, conn})
	}
	first := -1
	for i, old := range r.all {
		if kept := slices.Index(all, old); kept < 0 {
			_ = old.conn.Close() // calls on it are repeated on the new routes
		} else if i == r.first {
			first = kept
		}
	}
	r.all = all
	r.own = ownMember(c.cfg.Node, members)
	if r.first = first; first < 0 {
		r.moveLocked(r.own)
	}
	return nil
}

// Protocol starts the user agent of every client. Raise its number when nodes of the last release can't safely work beside this one's.
// A new migration changes it too.
var Protocol = "chirpdb/7-" + migration.Digest()

func (c *Catalog) dial(addr string) (*grpc.ClientConn, error) {
	creds := insecure.NewCredentials()
	if c.cfg.TLS != nil {
		creds = credentials.NewTLS(c.cfg.TLS)
	}
	t := c.Timeouts()
	return grpc.NewClient("passthrough:///"+addr,
		grpc.WithTransportCredentials(creds), grpc.WithPerRPCCredentials(originStamp(c.cfg.Origin)),
		grpc.WithAuthority(c.authority(addr)), grpc.WithUserAgent(Protocol),
		grpc.WithNoProxy(), grpc.WithContextDialer(c.cfg.Dial),
		grpc.WithStaticStreamWindowSize(Window), grpc.WithStaticConnWindowSize(Window),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: t.Claim}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: t.FirstRedial, Multiplier: 1.4, Jitter: 0.2, MaxDelay: t.LastRedial},
			MinConnectTimeout: t.Dial,
		}))
}

// authority is the name that gRPC checks a member's certificate against.
func (c *Catalog) authority(addr string) string {
	if c.cfg.TLS != nil && c.cfg.TLS.ServerName != "" {
		return c.cfg.TLS.ServerName
	}
	return addr
}

func (r *routes) moveLocked(first int) {
	if r.moved != nil {
		r.moved()
	}
	r.first, r.proven = first, monotonic.Now()
	r.current, r.moved = context.WithCancel(context.Background())
}

// order returns the routes, best first, and a context that ends when that changes.
func (r *routes) order() ([]route, context.Context) {
	r.mu.Lock()
	defer r.mu.Unlock()
	first := r.all[r.first]
	others := slices.DeleteFunc(slices.Concat(r.all[r.own:], r.all[:r.own]), func(to route) bool { return to == first })
	return slices.Insert(others, 0, first), r.current
}

func (r *routes) prefer(to route) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := slices.Index(r.all, to); i >= 0 && i != r.first {
		r.moveLocked(i)
	}
}

// answered notes who answered a call that began at some time. A member that is only busy stays the
// first: all wait for the same leader, and a move costs the new member a reading for each watch.
func (r *routes) answered(by route, began time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.heard = monotonic.Now()
	if i := slices.Index(r.all, by); i == r.first {
		r.proven = r.heard
	} else if i >= 0 && !r.proven.After(began) {
		r.moveLocked(i)
	}
}

// answering reports whether a member is the first, and has lately answered other calls. It is then only
// behind, and so is every other member, since they all wait for the same log.
func (r *routes) answering(to route, within time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.all[r.first] == to && time.Since(r.proven) < within
}

func (r *routes) hear() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.heard = monotonic.Now()
}

// Heard returns when a member last answered. A node that has joined hears from one at each renewal of its claims.
func (c *Catalog) Heard() time.Time {
	c.routes.mu.Lock()
	defer c.routes.mu.Unlock()
	return c.routes.heard
}

// noteRefusal takes in a member's error. The node's own member is no proof that it can hear.
func (c *Catalog) noteRefusal(by Member, err error) {
	if by.Node != c.cfg.Node && errors.Is(rpctypes.Error(err), rpctypes.ErrNoLeader) {
		c.routes.mu.Lock()
		defer c.routes.mu.Unlock()
		c.routes.refused = monotonic.Now()
		if !c.routes.leaderless.After(c.routes.heard) {
			c.routes.leaderless = c.routes.refused
		}
	}
}

// awaitsElection reports whether the node should dial no further member, since one has lately said that it has no leader.
// The others probably have none either, and a handshake from every node would hold up their election.
// Nodes without a relay are few, and do not wait.
func (c *Catalog) awaitsElection() bool {
	c.routes.mu.Lock()
	defer c.routes.mu.Unlock()
	return c.cfg.Relay != nil && c.routes.leaderless.After(c.routes.heard) && time.Since(c.routes.leaderless) < c.Timeouts().Election
}

// mayBeDeaf reports whether the node has had neither an answer nor a refusal for the lifetime of a claim.
func (c *Catalog) mayBeDeaf() bool {
	c.routes.mu.Lock()
	defer c.routes.mu.Unlock()
	return min(time.Since(c.routes.heard), time.Since(c.routes.refused)) > c.Timeouts().Claim
}

// inTouch reports whether a member has answered within half the lifetime of a claim.
func (c *Catalog) inTouch() bool { return time.Since(c.Heard()) < c.Timeouts().Claim/2 }

// Redial ends the pause before connecting again to members that were down.
func (c *Catalog) Redial() {
	all, _ := c.routes.order()
	for _, to := range all {
		// Only these pause. gRPC's reset reads, without its lock, a map that a connection writes as it leaves the idle state.
		if to.conn.GetState() == connectivity.TransientFailure {
			to.conn.ResetConnectBackoff()
		}
	}
}

func (r *routes) close() {
	all, _ := r.order()
	for _, to := range all {
		_ = to.conn.Close() // nothing is left to flush
	}
}

// needLeader makes a member without a leader refuse at once, rather than wait for one.
func needLeader(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataHasLeader)
}

// call returns the first answer that any member gives to try, which must be
// safe to run several times at once. Slow attempts stay in the race.
func call[T any](ctx context.Context, c *Catalog, try func(context.Context, *grpc.ClientConn) (T, error)) (T, error) {
	return callHedged(ctx, c, c.Timeouts().Hedge, try)
}

// callToRead is call for a read, which is late by the recent times of reads. It never waits longer than other calls would.
func callToRead[T any](ctx context.Context, c *Catalog, try func(context.Context, *grpc.ClientConn) (T, error)) (T, error) {
	began, most := monotonic.Now(), c.Timeouts().Hedge
	value, err := callHedged(ctx, c, min(most, c.readTimes.Late(0, most/2, most)), try)
	if err == nil {
		c.readTimes.Note(0, time.Since(began))
	}
	return value, err
}

// callHedged is call, with the time that one member has before another is asked.
// That grows once the call has outlasted an election, so that a slow catalog is not swamped.
func callHedged[T any](ctx context.Context, c *Catalog, hedge time.Duration, try func(context.Context, *grpc.ClientConn) (T, error)) (T, error) {
	type answer struct {
		from  route
		value T
		err   error
	}
	t := c.Timeouts()
	race, cancel := context.WithTimeout(needLeader(ctx), t.Call)
	defer cancel()
	answers := make(chan answer)
	order, _ := c.routes.order()
	troubles := map[Member]string{}
	timer := time.NewTimer(hedge)
	defer timer.Stop()

	next, began, failed := 0, monotonic.Now(), false
	launch := func() {
		for 0 < next && next < len(order) && order[next].conn.GetState() == connectivity.Idle && c.awaitsElection() {
			next++
		}
		if next == len(order) {
			order, _ = c.routes.order()
			next = 0
		}
		to := order[next]
		timer.Reset(max(hedge, time.Since(began)/2-hedge))
		next++
		troubles[to.Member] = cmp.Or(troubles[to.Member], "no answer")
		go func() {
			value, err := try(race, to.conn)
			select {
			case answers <- answer{to, value, err}:
			case <-race.Done():
			}
		}()
	}
	var none T
	for launch(); ; {
		select {
		case a := <-answers:
			if a.err == nil {
				c.routes.answered(a.from, began)
				return a.value, nil
			}
			if err := refusal(a.err); err != nil {
				return none, err
			}
			c.noteRefusal(a.from.Member, a.err)
			if failed = true; race.Err() == nil {
				troubles[a.from.Member] = trouble(a.err)
			}
			if next < len(order) {
				timer.Reset(0)
			} else {
				timer.Reset(retryAfter)
			}
		case <-timer.C:
			if time.Since(began) > 2*t.Election {
				c.slow.Store(true)
			}
			if next == 1 && !failed && time.Since(began) < t.Call/4 && c.routes.answering(order[0], min(hedge, t.Hedge)) {
				timer.Reset(t.Hedge / 4)
			} else if c.repeats.Allow() {
				launch()
			} else {
				timer.Reset(rand.N(t.Hedge / 4))
			}
		case <-c.life.Done():
			return none, errs.Unavailable.Errorf("node %d is shutting down", c.cfg.Node)
		case <-race.Done():
			if errors.Is(ctx.Err(), context.Canceled) {
				return none, ctx.Err()
			}
			return none, unavailable(troubles)
		}
	}
}

// ErrFull refuses a commit for which the catalog has no room.
var ErrFull = errs.Overloaded.Errorf("the catalog is full: drop signals or versions that are no longer needed, or free room on its members' disks, and room returns within ten minutes")

// refusal returns the error for an answer that another member would give too, or else nil.
func refusal(err error) error {
	switch cause := rpctypes.Error(err); {
	case errors.Is(cause, rpctypes.ErrNoSpace):
		return ErrFull
	case errors.Is(cause, rpctypes.ErrCompacted):
		return errs.Conflict.Errorf("the catalog no longer holds the revision being read: start again")
	case errors.Is(cause, rpctypes.ErrLeaseNotFound):
		return errSessionLost
	case status.Code(err) == codes.InvalidArgument:
		return errs.Invalid.Errorf("the catalog refused the request: %w", cause)
	}
	return nil
}

func trouble(err error) string {
	if known, ok := errors.AsType[rpctypes.EtcdError](rpctypes.Error(err)); ok {
		return strings.TrimPrefix(known.Error(), "etcdserver: ")
	}
	if status.Code(err) == codes.Unavailable {
		return "unreachable"
	}
	return status.Convert(err).Message()
}

func unavailable(troubles map[Member]string) error {
	var parts []string
	for m, why := range troubles {
		parts = append(parts, fmt.Sprintf("node %d at %s: %s", m.Node, m.Addr, why))
	}
	slices.Sort(parts)
	return errs.Unavailable.Errorf("the catalog is unavailable (%s): it needs a majority of its members, so start or reconnect them",
		strings.Join(parts, "; "))
}
