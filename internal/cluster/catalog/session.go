package catalog

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/timeouts"
)

var errSessionLost = errs.Unavailable.Errorf("this node was out of touch with the catalog and lost its session: try again")

// A session is a succession of leases: one that has run out is replaced when next needed.
type session struct {
	lifetime func(timeouts.Table) time.Duration // of the next lease
	granting chan struct{}                      // held while a lease is being obtained
	current  atomic.Pointer[lease]
}

type lease struct {
	id       int64
	lifetime time.Duration
	// life ends once the catalog has said that the lease is gone, or this node has left it to run out.
	life context.Context
	end  context.CancelFunc
}

func newSession(lifetime func(timeouts.Table) time.Duration) *session {
	return &session{lifetime: lifetime, granting: make(chan struct{}, 1)}
}

func (s *session) live() *lease {
	if l := s.current.Load(); l != nil && l.life.Err() == nil {
		return l
	}
	return nil
}

const protocolHeader = "chirpdb-protocol"

// NameProtocol adds a member's Protocol to its grant of a lease. Clients take no lease without it.
func NameProtocol(ctx context.Context) error {
	return grpc.SetHeader(ctx, metadata.Pairs(protocolHeader, Protocol))
}

func (c *Catalog) lease(ctx context.Context, s *session) (*lease, error) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeouts().Call)
	defer cancel()
	select {
	case s.granting <- struct{}{}:
		defer func() { <-s.granting }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if l := s.live(); l != nil {
		return l, nil
	}
	lifetime := s.lifetime(c.Timeouts())
	// Each copy of the request gets its own number, and the spare ones run out. Were they to share
	// one, a late copy could bring back a lease without its keys, and its loss would go unnoticed.
	granted, err := call(ctx, c, func(ctx context.Context, conn *grpc.ClientConn) (*pb.LeaseGrantResponse, error) {
		var header metadata.MD
		granted, err := pb.NewLeaseClient(conn).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: rand.Int64() | 1, TTL: int64(lifetime.Seconds())}, grpc.Header(&header))
		if !slices.Contains(header.Get(protocolHeader), Protocol) {
			return nil, err
		}
		return granted, err
	})
	if err != nil {
		return nil, err
	}
	if granted == nil { // without a lease this node can't join
		return nil, errs.Denied.Errorf("the cluster runs an earlier release of ChirpDB than this node: stop every node, and start them all with this one")
	}
	l := &lease{id: granted.ID, lifetime: lifetime}
	l.life, l.end = context.WithCancel(c.life)
	s.current.Store(l)
	return l, nil
}

// Claim is a key that stays only while its node keeps in touch with the catalog:
// it goes about three seconds after the node dies, pauses or is cut off.
type Claim struct {
	// Fence holds for as long as the claim does. Put it in every commit made under the claim.
	Fence Cond
	lease *lease
}

// Lost is closed once this node has learnt that the claim ran out, or soon will. A node that is
// cut off learns it only on its return, so safety rests on Fence alone.
func (cl *Claim) Lost() <-chan struct{} { return cl.lease.life.Done() }

// Claim sets a key to v's JSON as a claim, if the conditions hold. Delete the key to give it up.
func (c *Catalog) Claim(ctx context.Context, conds []Cond, key string, v any) (*Claim, error) {
	op := PutJSON(key, v)
	if err := validate(conds, []Op{op}); err != nil {
		return nil, err
	}
	l, err := c.lease(ctx, c.claims)
	if err != nil {
		return nil, err
	}
	op.lease = l.id
	rev, err := c.commit(ctx, conds, []Op{op})
	if errors.Is(err, errSessionLost) {
		l.end()
	}
	if err != nil {
		return nil, err
	}
	return &Claim{Fence: Cond{Key: key, Rev: rev}, lease: l}, nil
}

// Revoke ends a claim that has just been read, and all the others that its node has.
func (c *Catalog) Revoke(ctx context.Context, claim Entry) error {
	_, err := call(ctx, c, func(ctx context.Context, conn *grpc.ClientConn) (any, error) {
		return pb.NewLeaseClient(conn).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: claim.lease})
	})
	return err
}
