package catalog

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"
)

// A client whose reply is lost sends its request again, and must be told what the first try did. So
// the reply is committed with the change, and kept for longer than any client goes on trying.
const (
	outcomePrefix    = "outcome/of/"  // REQUEST: the reply, packed
	outcomeDuePrefix = "outcome/due/" // TIME/REQUEST: to be forgotten then
	outcomeLife      = time.Hour
)

type requestKey struct{}

type request struct {
	id  string
	now func() time.Time
}

// ForRequest returns the context of a request that all its tries name by one ID. now gives the cluster's time.
func ForRequest(ctx context.Context, id string, now func() time.Time) context.Context {
	return context.WithValue(ctx, requestKey{}, request{id, now})
}

func dueAt(t time.Time) string { return fmt.Sprintf("%s%016d/", outcomeDuePrefix, t.UnixMilli()) }

// Outcome returns the changes that keep the reply to ctx's request, if that has an ID. Commit them with the request's last change.
func Outcome(ctx context.Context, reply any) []Op {
	r, ok := ctx.Value(requestKey{}).(request)
	if !ok {
		return nil
	}
	return []Op{PutPacked(outcomePrefix+r.id, reply), Put(dueAt(r.now().Add(outcomeLife))+r.id, nil)}
}

// KeptOutcome returns the reply that some try of ctx's request has committed, or nil.
func (c *Catalog) KeptOutcome(ctx context.Context) (json.RawMessage, error) {
	r, ok := ctx.Value(requestKey{}).(request)
	if !ok {
		return nil, nil
	}
	e, err := c.Get(ctx, outcomePrefix+r.id)
	if err != nil {
		return nil, err
	}
	var reply json.RawMessage
	err = e.Unpack(&reply)
	return reply, err
}

// ForgetOutcomes deletes some of the replies that have been kept long enough.
func (c *Catalog) ForgetOutcomes(ctx context.Context, now time.Time) error {
	const atOnce = 256
	oldest, _, err := c.List(ctx, outcomeDuePrefix, ListOptions{Limit: atOnce, KeysOnly: true})
	var ops []Op
	for _, e := range oldest {
		if e.Key < dueAt(now) {
			_, id, _ := strings.Cut(strings.TrimPrefix(e.Key, outcomeDuePrefix), "/")
			ops = append(ops, Delete(e.Key), Delete(outcomePrefix+id))
		}
	}
	if len(ops) > 0 {
		_, err = c.Commit(ctx, nil, ops...)
	}
	return err
}
