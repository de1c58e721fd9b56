// Package catalog is the cluster's linearizable key-value store, kept by etcd
// on up to six nodes. Other packages own their key prefixes and their
// JSON records; keys under OwnPrefix belong to this package.
//
// Every call is repeated on further members until one answers, so a dead, paused
// or cut-off member costs a fraction of a second. A commit takes effect at most
// once, however often it is repeated.
package catalog

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/hedge"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/timeouts"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// Entry is a key and its value.
type Entry struct {
	Key   string
	Value []byte
	// Rev is the revision of the commit that last wrote the key, or 0 if it is absent.
	Rev int64

	lease int64 // of a pin or a claim
}

// Decode parses the value as JSON. An absent key leaves v as it is.
func (e Entry) Decode(v any) error {
	if e.Rev == 0 {
		return nil
	}
	if err := json.Unmarshal(e.Value, v); err != nil {
		return errs.Corrupt.Errorf("catalog record %q is unreadable: %w", e.Key, err)
	}
	return nil
}

// Same is the condition that the key is still as it was read.
func (e Entry) Same() Cond { return Cond{Key: e.Key, Rev: e.Rev} }

// Member is a node that keeps a copy of the catalog.
type Member struct {
	Node int    `json:"node"`
	Addr string `json:"addr"`
}

// Config says how to reach the catalog.
type Config struct {
	// Node is the calling node. No two clients at a time may share a number.
	Node    int
	Members []Member
	// Nodes is about how many nodes the cluster has, until Resize says otherwise.
	Nodes int
	// Relay is where FollowShared gets its changes. If it is nil, they come from the catalog.
	Relay Relay
	// TLS is nil only in tests.
	TLS *tls.Config
	// Origin, unless it is nil, returns the catalog that the node belongs to, once it knows one. Members of any other refuse its calls.
	Origin func() (trust.Origin, bool)
	// Dial connects to a member. Nil means TCP.
	Dial func(ctx context.Context, addr string) (net.Conn, error)
}

// Catalog is one node's client. It is safe for concurrent use.
type Catalog struct {
	cfg   Config
	life  context.Context
	stop  context.CancelFunc
	tasks sync.WaitGroup

	nodes     atomic.Int64
	drag      atomic.Int64
	slow      atomic.Bool // see WasSlow
	repeats   *rate.Limiter
	readTimes hedge.Times

	routes routes
	fit    atomic.Pointer[func(node int) bool] // see Heed
	slots  slots
	shared sync.Map // a prefix to its *Follower
	// firstReadings has a channel for each such prefix, which is full while it is first read.
	firstReadings sync.Map
	// term is Raft's, as of the last renewal of a lease.
	term atomic.Uint64
	// commitTime is how long a commit has lately taken, as a time.Duration.
	commitTime atomic.Int64
	// pins outlasts a hiccup that costs the node its claims.
	pins, claims *session
}

// New returns a client without waiting for the members to answer.
func New(cfg Config) (*Catalog, error) {
	c := &Catalog{
		cfg: cfg, repeats: rate.NewLimiter(share(repeatsPerSecond, cfg.Nodes), repeatsAtOnce),
		pins:   newSession(func(t timeouts.Table) time.Duration { return t.Pin }),
		claims: newSession(func(t timeouts.Table) time.Duration { return t.Claim }),
	}
	c.nodes.Store(int64(cfg.Nodes))
	c.life, c.stop = context.WithCancel(context.Background())
	c.Heed(func(int) bool { return true })
	c.slots.init(cfg.Node)
	if err := c.SetMembers(cfg.Members); err != nil {
		c.stop()
		return nil, err
	}
	c.tasks.Go(func() { c.keep(c.pins) })
	c.tasks.Go(func() { c.keep(c.claims) })
	c.tasks.Go(c.keepChoosing)
	return c, nil
}

// Close gives up this node's claims and pins, and ends its calls.
func (c *Catalog) Close() {
	c.stop()
	c.tasks.Wait()
	c.routes.close()
}
