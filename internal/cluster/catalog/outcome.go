package catalog

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// A client whose reply is lost sends its request again, and must be told what the first try did. So
// the reply is committed with the change, and kept for longer than any client goes on trying.
const (
	outcomePrefix     = "outcome/of/"   // REQUEST: a keptReply
	outcomePartPrefix = "outcome/part/" // REQUEST/TRY/INDEX: some of a long reply's JSON, compressed
	outcomeDuePrefix  = "outcome/due/"  // TIME/REQUEST: to be forgotten then
	outcomeLife       = time.Hour
	// outcomePartBytes is the most of a long reply that one commit writes.
	outcomePartBytes = 512 << 10
)

// keptReply has a reply, or else the prefix of its parts.
type keptReply struct {
	Reply json.RawMessage `json:"reply,omitempty"`
	Parts string          `json:"parts,omitempty"`
}

type requestKey struct{}

type request struct {
	id  string
	now func() time.Time
	// kept is set once this try has committed its reply.
	kept *atomic.Bool
}

// ForRequest returns the context of a request that all its tries name by one ID. now gives the cluster's time.
func ForRequest(ctx context.Context, id string, now func() time.Time) context.Context {
	return context.WithValue(ctx, requestKey{}, request{id, now, new(atomic.Bool)})
}

func dueAt(t time.Time) string { return fmt.Sprintf("%s%016d/", outcomeDuePrefix, t.UnixMilli()) }

// Outcome returns the changes that keep the reply to ctx's request, if that has an ID. Commit them with the request's last change.
func Outcome(ctx context.Context, reply any) []Op {
	r, ok := ctx.Value(requestKey{}).(request)
	if !ok {
		return nil
	}
	text, err := json.Marshal(reply)
	ops := r.keep(keptReply{Reply: text})
	ops[0].err = cmp.Or(err, ops[0].err)
	return ops
}

func (r request) keep(reply keptReply) []Op {
	return []Op{PutJSON(outcomePrefix+r.id, reply), r.due()}
}

// due has all that is kept for the request forgotten in time.
func (r request) due() Op { return Put(dueAt(r.now().Add(outcomeLife))+r.id, nil) }

// LongOutcome is Outcome for a reply of any length. It writes a long one in parts, which count only once the changes are committed.
func (c *Catalog) LongOutcome(ctx context.Context, reply any) ([]Op, error) {
	r, ok := ctx.Value(requestKey{}).(request)
	if !ok {
		return nil, nil
	}
	text, err := json.Marshal(reply)
	if err != nil || len(text) <= bulkBytes {
		return r.keep(keptReply{Reply: text}), err
	}
	parts := outcomePartPrefix + r.id + "/" + rand.Text() + "/"
	for i, part := range slices.Collect(slices.Chunk(text, outcomePartBytes)) {
		if _, err := c.Commit(ctx, nil, Put(fmt.Sprintf("%s%08d", parts, i), Compress(part)), r.due()); err != nil {
			return nil, err
		}
	}
	return r.keep(keptReply{Parts: parts}), nil
}

// errRepeated ends a try, whose client is then given the other's reply.
var errRepeated = errs.Unavailable.Errorf("another try of this request has been answered: make it again")

// commitOnce is commitInTurn, but fails if it has the outcome of ctx's request, and another try has committed one.
//
// Invariant: of all the tries of a request, however long each is held up, at most one makes its last change.
func (c *Catalog) commitOnce(ctx context.Context, conds []Cond, ops []Op) (int64, error) {
	r, ok := ctx.Value(requestKey{}).(request)
	first := Cond{Key: outcomePrefix + r.id}
	if !ok || !slices.ContainsFunc(ops, func(op Op) bool { return op.key == first.Key && op.verb == put }) {
		return c.commitInTurn(ctx, conds, ops)
	}
	rev, err := c.commitInTurn(ctx, append(slices.Clip(conds), first), ops)
	if err == nil {
		r.kept.Store(true)
	} else if errors.Is(err, errs.Conflict) {
		if other, unread := c.Get(ctx, first.Key); unread != nil || other.Rev != 0 {
			return 0, cmp.Or(unread, errRepeated)
		}
	}
	return rev, err
}

// KeepOutcome commits the reply of a try that has succeeded, unless its change had that. Even one that changed nothing must stop the other tries.
func (c *Catalog) KeepOutcome(ctx context.Context, reply any) error {
	if r, ok := ctx.Value(requestKey{}).(request); !ok || r.kept.Load() {
		return nil
	}
	ops, err := c.LongOutcome(ctx, reply)
	if err == nil {
		_, err = c.Commit(ctx, nil, append(ops[1:], ops[0].IfRoom())...)
	}
	if errors.Is(err, ErrFull) { // the request has succeeded, and such replies could otherwise fill the members' disks
		return nil
	}
	return err
}

// KeptOutcome returns the reply that some try of ctx's request has committed, or nil.
func (c *Catalog) KeptOutcome(ctx context.Context) (json.RawMessage, error) {
	r, ok := ctx.Value(requestKey{}).(request)
	if !ok {
		return nil, nil
	}
	var kept keptReply
	e, err := c.Get(ctx, outcomePrefix+r.id)
	if err := cmp.Or(err, e.Decode(&kept)); err != nil || kept.Parts == "" {
		return kept.Reply, err
	}
	for part, err := range c.All(ctx, kept.Parts, ListOptions{}) {
		text, unread := part.Decompress()
		if err := cmp.Or(err, unread); err != nil {
			return nil, err
		}
		kept.Reply = append(kept.Reply, text...)
	}
	return kept.Reply, nil
}

// ForgetOutcomes deletes some of the replies that have been kept long enough.
func (c *Catalog) ForgetOutcomes(ctx context.Context, now time.Time) error {
	const atOnce = 256
	oldest, _, err := c.List(ctx, outcomeDuePrefix, ListOptions{Limit: atOnce, KeysOnly: true})
	var ops []Op
	for _, e := range oldest {
		if e.Key < dueAt(now) {
			_, id, _ := strings.Cut(strings.TrimPrefix(e.Key, outcomeDuePrefix), "/")
			ops = append(ops, Delete(e.Key), Delete(outcomePrefix+id), DeletePrefix(outcomePartPrefix+id+"/"))
		}
	}
	if len(ops) > 0 {
		_, err = c.Commit(ctx, nil, ops...)
	}
	return err
}
