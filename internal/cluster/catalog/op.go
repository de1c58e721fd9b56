package catalog

import (
	"context"
	"encoding/json"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Cond is a condition on a commit. As a literal, it holds if the key was last
// written at Rev, or is absent if Rev is 0.
type Cond struct {
	Key string
	Rev int64

	test condTest
}

type condTest int

const (
	keyIsAt condTest = iota
	keyExists
	prefixNotAfter
)

// Exists holds if the key is present.
func Exists(key string) Cond { return Cond{Key: key, test: keyExists} }

// Empty holds if no key has the prefix.
func Empty(prefix string) Cond { return Unchanged(prefix, 0) }

// Unchanged holds if no key now under the prefix was written after rev.
// It does not notice deletions.
func Unchanged(prefix string, rev int64) Cond {
	return Cond{Key: prefix, Rev: rev, test: prefixNotAfter}
}

func (c Cond) compare() *pb.Compare {
	cmp, rev := &pb.Compare{Key: []byte(c.Key), Target: pb.Compare_MOD}, c.Rev
	switch c.test {
	case keyIsAt:
		cmp.Result = pb.Compare_EQUAL
	case keyExists:
		cmp.Result = pb.Compare_GREATER
	case prefixNotAfter:
		cmp.Key, cmp.RangeEnd = span(c.Key)
		cmp.Result, rev = pb.Compare_LESS, rev+1
	}
	cmp.TargetUnion = &pb.Compare_ModRevision{ModRevision: rev}
	return cmp
}

// Hold reports whether some conditions on single keys all hold now. Unlike a commit with no changes, it is only a read.
func (c *Catalog) Hold(ctx context.Context, conds []Cond) (bool, error) {
	keys := make([]string, len(conds))
	for i, cond := range conds {
		keys[i] = cond.Key
	}
	entries, err := c.GetMany(ctx, keys...)
	for i, e := range entries {
		if conds[i] != e.Same() && (conds[i] != Exists(e.Key) || e.Rev == 0) {
			return false, nil
		}
	}
	return err == nil, err
}

// Op is one change in a commit. A commit may not put a key twice, nor both put and delete it.
type Op struct {
	key   string
	value []byte
	verb  verb
	lease int64
	err   error
	// ifRoom has a full catalog refuse the commit.
	ifRoom bool
}

// verb is stored with a saved Op, so its numbers are fixed.
type verb int

const (
	put verb = iota
	pin
	remove
	removePrefix
)

// Put sets a key.
func Put(key string, value []byte) Op { return Op{key: key, value: value} }

// PutJSON sets a key to v's JSON.
func PutJSON(key string, v any) Op {
	value, err := json.Marshal(v)
	return Op{key: key, value: value, err: err}
}

// InSession makes a put last only as long as this node's session: the key goes
// when the node stops, or 20 seconds after it was last in touch with the catalog.
func (o Op) InSession() Op {
	o.verb = pin
	return o
}

// IfRoom marks a put that begins new work for a user. A full catalog refuses only commits
// with one, so that work already accepted, repairs and drops go on.
func (o Op) IfRoom() Op {
	o.ifRoom = true
	return o
}

// Delete removes a key, if it is there.
func Delete(key string) Op { return Op{key: key, verb: remove} }

// DeletePrefix removes every key with a prefix.
func DeletePrefix(prefix string) Op { return Op{key: prefix, verb: removePrefix} }

// Key returns the key that o changes.
func (o Op) Key() string { return o.key }

// Value returns what o puts.
func (o Op) Value() []byte { return o.value }

// savedOp is an Op that is kept for a later commit.
type savedOp struct {
	Key   string          `json:"key"`
	Value json.RawMessage `json:"value,omitempty"`
	Verb  verb            `json:"verb,omitempty"`
}

// MarshalJSON saves a change whose value is JSON or empty, without its IfRoom.
func (o Op) MarshalJSON() ([]byte, error) {
	if o.err != nil {
		return nil, o.err
	}
	return json.Marshal(savedOp{o.key, o.value, o.verb})
}

// UnmarshalJSON reads what MarshalJSON wrote.
func (o *Op) UnmarshalJSON(text []byte) error {
	var saved savedOp
	err := json.Unmarshal(text, &saved)
	*o = Op{key: saved.Key, value: saved.Value, verb: saved.Verb}
	return err
}

func (o Op) request() *pb.RequestOp {
	if o.verb == put || o.verb == pin {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{
			RequestPut: &pb.PutRequest{Key: []byte(o.key), Value: Seal([]byte(o.key), o.value), Lease: o.lease}}}
	}
	del := &pb.DeleteRangeRequest{Key: []byte(o.key)}
	if o.verb == removePrefix {
		del.Key, del.RangeEnd = span(o.key)
	}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: del}}
}
