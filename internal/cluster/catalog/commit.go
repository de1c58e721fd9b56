package catalog

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

// Limits on one commit.
const (
	MaxOps   = 8192 // conditions, and also changes
	MaxBytes = 4 << 20
)

// GrowsHeader is in the gRPC metadata of commits with an Op.IfRoom, which a full catalog refuses.
const GrowsHeader = "chirpdb-grows"

const (
	// maxSlots bounds one node's commits in flight.
	maxSlots = 64
	// Every read and commit waits for those before it in the log. So a node has few commits of
	// over bulkBytes in flight, and they queue for that apart from the small ones.
	bulkBytes = 16 << 10
	bulkRoom  = 8 * bulkBytes
)

// A slot is a key that makes a commit safe to repeat. The commit is conditional
// on the slot's revision, and writes its own token and outcome there. So of all
// its copies only one takes effect, the others read the outcome, and a copy that
// was given up on is void once the slot has been used again.
type slot struct {
	key string
	rev int64
}

// slots is a stack, so that a node uses only as many keys as it has had commits at once.
type slots struct {
	room, bulk *semaphore.Weighted
	mu         sync.Mutex
	free       []*slot
	// abandoned has the slots of commits that put a key InSession and were given up on, each at the revision that its copies expect.
	abandoned map[slot]bool
}

func (s *slots) init(node int) {
	s.room, s.bulk = semaphore.NewWeighted(maxSlots), semaphore.NewWeighted(bulkRoom)
	s.abandoned = map[slot]bool{}
	for i := range maxSlots {
		s.free = append(s.free, &slot{key: fmt.Sprintf("%scommit/%d/%d", OwnPrefix, node, i)})
	}
}

func (s *slots) take(ctx context.Context) (*slot, error) {
	if err := s.room.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	top := s.free[len(s.free)-1]
	s.free = s.free[:len(s.free)-1]
	return top, nil
}

func (s *slots) give(top *slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.free = append(s.free, top)
	s.room.Release(1)
}

func (s *slots) setAbandoned(used slot, abandoned bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if abandoned {
		s.abandoned[used] = true
	} else {
		delete(s.abandoned, used)
	}
}

func (s *slots) anyAbandoned() (_ slot, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for used := range s.abandoned {
		return used, true
	}
	return slot{}, false
}

// voidAbandoned writes each abandoned slot, unless that has been done since. A commit that is using one just then is sent again.
//
// Invariant: a put InSession that was given up on takes effect before this node's next commit, or never. A copy that
// a cut has held up could otherwise arrive after the key's deletion, and the key would stay for as long as the node runs.
func (c *Catalog) voidAbandoned(ctx context.Context) error {
	for used, ok := c.slots.anyAbandoned(); ok; used, ok = c.slots.anyAbandoned() {
		if _, err := c.send(ctx, used, &pb.TxnRequest{Success: []*pb.RequestOp{Put(used.key, nil).request()}}); err != nil {
			return err
		}
		c.slots.setAbandoned(used, false)
	}
	return nil
}

// Commit makes all the changes if all the conditions hold, and returns the
// revision of the keys it wrote. On errs.Conflict a condition failed, and on errs.Overloaded
// there was no room: nothing changed. On errs.Unavailable, or if ctx ends, the outcome is unknown.
func (c *Catalog) Commit(ctx context.Context, conds []Cond, ops ...Op) (rev int64, err error) {
	if t, ok := ctx.Value(tracerKey{}).(Tracer); ok {
		done := t.Commit(slices.Clone(ops))
		defer func() { done(err) }()
	}
	if err := validate(conds, ops); err != nil {
		return 0, err
	}
	ops = slices.Clone(ops)
	var lease *lease
	for i := range ops {
		if ops[i].verb != pin {
			continue
		}
		if lease == nil {
			var err error
			if lease, err = c.lease(ctx, c.pins); err != nil {
				return 0, err
			}
		}
		ops[i].lease = lease.id
	}
	rev, err = c.commitOnce(ctx, conds, ops)
	if lease != nil && errors.Is(err, errSessionLost) {
		lease.end()
	}
	return rev, err
}

func sizeOf(conds []Cond, ops []Op) (size int) {
	for _, cond := range conds {
		size += len(cond.Key)
	}
	for _, op := range ops {
		size += len(op.key) + len(op.value)
	}
	return size
}

func validate(conds []Cond, ops []Op) error {
	for _, op := range ops {
		if op.err != nil {
			return fmt.Errorf("encoding catalog record %q: %w", op.key, op.err)
		}
		if op.key == "" {
			return errs.Invalid.Errorf("a catalog key may not be empty")
		}
	}
	if size := sizeOf(conds, ops); len(conds) > MaxOps || len(ops) > MaxOps || size > MaxBytes {
		return errs.Invalid.Errorf("a catalog commit of %d conditions, %d changes and %d bytes is over the limit of %d, %d and %d: split it",
			len(conds), len(ops), size, MaxOps, MaxOps, MaxBytes)
	}
	return nil
}

func (c *Catalog) commit(ctx context.Context, conds []Cond, ops []Op) (int64, error) {
	defer aheadIn(ctx).discard()
	if size := int64(min(sizeOf(conds, ops), bulkRoom)); size > bulkBytes {
		if err := c.slots.bulk.Acquire(ctx, size); err != nil {
			return 0, err
		}
		defer c.slots.bulk.Release(size)
	}
	slot, err := c.slots.take(ctx)
	if err != nil {
		return 0, err
	}
	defer c.slots.give(slot)
	if err := c.voidAbandoned(ctx); err != nil {
		return 0, err
	}

	token := rand.Text()
	applied, refused := "+"+token, "-"+token
	inner := &pb.TxnRequest{
		Failure: []*pb.RequestOp{Put(slot.key, []byte(refused)).request()},
	}
	for _, cond := range conds {
		inner.Compare = append(inner.Compare, cond.compare())
	}
	for _, op := range ops {
		inner.Success = append(inner.Success, op.request())
	}
	// The slot comes last, so a member's database that has it has the whole commit.
	inner.Success = append(inner.Success, Put(slot.key, []byte(applied)).request())
	marked := ctx
	if slices.ContainsFunc(ops, func(op Op) bool { return op.ifRoom }) {
		marked = metadata.AppendToOutgoingContext(marked, GrowsHeader, "1")
	}

	got, err := c.settle(marked, slot, token, inner)
	why := errs.Conflict.Errorf("the catalog changed since it was read")
	if errors.Is(err, errs.Overloaded) {
		// Another copy may have found room, or yet may. Writing a refusal in the slot shows which, or voids it.
		why = err
		got, err = c.settle(ctx, slot, token, &pb.TxnRequest{Success: inner.Failure})
	}
	switch {
	case err != nil:
		if slices.ContainsFunc(ops, func(op Op) bool { return op.verb == pin }) {
			c.slots.setAbandoned(*slot, true)
		}
		return 0, err
	case got.token == refused:
		return 0, why
	}
	return got.rev, nil
}

// settle sends a commit until the slot has its outcome.
func (c *Catalog) settle(ctx context.Context, s *slot, token string, inner *pb.TxnRequest) (got receipt, err error) {
	// Another token in the slot is that of an abandoned commit, or of an earlier process.
	for !strings.HasSuffix(got.token, token) {
		if got, err = c.send(ctx, *s, inner); err != nil {
			return got, err
		}
		s.rev = got.rev
	}
	return got, nil
}

// receipt is what a slot held after an attempt.
type receipt struct {
	token string
	rev   int64
}

func (c *Catalog) send(ctx context.Context, s slot, inner *pb.TxnRequest) (receipt, error) {
	txn := &pb.TxnRequest{
		Compare: []*pb.Compare{Cond{Key: s.key, Rev: s.rev}.compare()},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: inner}}, get(s.key)},
		Failure: []*pb.RequestOp{get(s.key)},
	}
	// Every copy goes through the log, so early copies of a large commit, or on a busy disk, would only hold it up.
	t, usual := c.Timeouts(), time.Duration(c.commitTime.Load())
	hedge := min(max(t.Hedge, 3*usual), t.Call/4) + t.Call/2*time.Duration(len(inner.Success))/MaxOps
	return callHedged(ctx, c, hedge, func(ctx context.Context, conn *grpc.ClientConn) (receipt, error) {
		began := monotonic.Now()
		resp, err := pb.NewKVClient(conn).Txn(ctx, txn)
		if err != nil {
			return receipt{}, err
		}
		c.commitTime.Store(int64(usual + (time.Since(began)-usual)/4))
		held := found(s.key, resp.Responses[len(resp.Responses)-1])
		return receipt{string(held.Value), held.Rev}, nil
	})
}

// Update reads a JSON record (the zero T if it is absent), lets change alter it,
// and writes it back, starting again if somebody else wrote it meanwhile.
func Update[T any](ctx context.Context, c *Catalog, key string, change func(record *T, exists bool) error) error {
	for {
		old, err := c.Get(ctx, key)
		if err != nil {
			return err
		}
		var record T
		if err := old.Decode(&record); err != nil {
			return err
		}
		if err := change(&record, old.Rev != 0); err != nil {
			return err
		}
		if _, err = c.Commit(ctx, []Cond{old.Same()}, PutJSON(key, record)); !errors.Is(err, errs.Conflict) {
			return err
		}
	}
}
