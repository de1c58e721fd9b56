// Package client is the Go client of ChirpDB.
//
// Any node answers any call. A call goes to the node that last answered, and
// moves on if that one is down, falls silent for two seconds, has lost touch
// with the rest, or is said by them to be slow or flapping.
// Every call is safe to repeat, so that is done unasked. Reads, batches and
// submissions are made of a second node as soon as the first is late.
package client

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

// retryLimits is how long a call goes on after its first failure.
type retryLimits struct {
	// answering applies while some node answers, and silent while none does.
	answering, silent time.Duration
	// busy is how long Overloaded is waited out, for work that has already begun.
	busy time.Duration
}

// leastAttempts are made however long each takes.
const leastAttempts = 3

var (
	// prompt takes any node's first answer, good or bad.
	prompt = retryLimits{silent: 2 * time.Second}
	// brief outlasts an election in the catalog, but is quick to say that no
	// cluster is running.
	brief = retryLimits{answering: 10 * time.Second, silent: 2 * time.Second}
	// reading is brief, except that a busy node is not a reason to stop.
	reading = retryLimits{answering: 15 * time.Second, silent: 5 * time.Second, busy: 15 * time.Second}
	// lasting outlasts a restart of the whole cluster. Full disks need a person,
	// so it waits only until every node has learnt which of them still have room.
	lasting = retryLimits{answering: 2 * time.Minute, silent: 2 * time.Minute, busy: 3 * time.Second}
)

// Client is one user's way to a cluster. It is safe for concurrent use.
type Client struct {
	credential *config.Credential
	only       []int
	peers      *vettedPeers
	reads      *pace
	addresses  atomic.Pointer[[]string]  // by node; "" for one that was removed
	home       atomic.Int64              // the node to try first
	refreshed  atomic.Pointer[time.Time] // when addresses was last asked for
	life       context.Context           // ends with Close
	end        context.CancelFunc
}

// Open reads the credentials in a user's directory, or the administrator's in a
// cluster's directory. It makes no call. If some nodes are named, the client
// talks only to those, except to ask which nodes have been withdrawn.
func Open(dir string, only ...int) (*Client, error) { return OpenOver(nil, dir, only...) }

// OpenOver is Open for a client whose connections dial makes, as through a tunnel. Nil means TCP.
func OpenOver(dial func(ctx context.Context, hostPort string) (net.Conn, error), dir string, only ...int) (*Client, error) {
	credential, err := config.OpenCredential(dir)
	if err != nil {
		return nil, err
	}
	c := &Client{credential: credential, only: only}
	c.addresses.Store(&credential.Nodes)
	for _, node := range only {
		if c.address(node) == "" {
			return nil, errs.NotFound.Errorf("the credentials in %s list no node %d", credential.Dir, node)
		}
	}
	nodes := c.nodes()
	if len(nodes) == 0 {
		return nil, errs.Invalid.Errorf("the credentials in %s list no nodes", credential.Dir)
	}
	c.life, c.end = context.WithCancel(context.Background())
	c.refreshed.Store(new(time.Now()))
	c.home.Store(int64(nodes[rand.IntN(len(nodes))]))
	c.peers = newVettedPeers(credential, func() []string { return *c.addresses.Load() })
	c.peers.Over(dial)
	c.reads = newPace(c)
	return c, nil
}

// Close closes the client's connections.
func (c *Client) Close() error {
	c.end()
	c.peers.Close()
	return nil
}

// User returns whose credentials the client has.
func (c *Client) User() string { return c.credential.User }

// ClusterID returns the ID of the cluster that they are for.
func (c *Client) ClusterID() string { return c.credential.Cluster }

func (c *Client) address(node int) string {
	addresses := *c.addresses.Load()
	if node < 0 || node >= len(addresses) || c.only != nil && !slices.Contains(c.only, node) {
		return ""
	}
	return addresses[node]
}

func (c *Client) nodes() []int {
	var nodes []int
	for node := range *c.addresses.Load() {
		if c.address(node) != "" {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// anyNode is no preference.
const anyNode = -1

// choose picks the node for an attempt: the preferred one, or else any that has
// not been tried, or else any; never a silent one before one that is not, and among equals a sound one.
func (c *Client) choose(preferred int, tried map[int]bool) int {
	good := func(node int) bool {
		return c.address(node) != "" && !tried[node] && !c.isQuiet(node) && !c.peers.unsound(node)
	}
	if good(preferred) {
		return preferred
	}
	if home := int(c.home.Load()); preferred == anyNode && good(home) {
		return home
	}
	rank := func(node int) (r int) {
		if c.peers.unsound(node) {
			r++
		}
		if tried[node] {
			r += 2
		}
		if c.isQuiet(node) {
			r += 4
		}
		return r
	}
	nodes := c.nodes()
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return slices.MinFunc(nodes, func(a, b int) int { return rank(a) - rank(b) })
}

// chooseVetted is choose, once withdrawals are known. A client that has been idle knows nothing of the
// nodes' health, so its home moves to a node that has just answered.
func (c *Client) chooseVetted(ctx context.Context, preferred int, tried map[int]bool) (int, error) {
	node := c.choose(preferred, tried)
	quickest, err := c.peers.vet(ctx, node)
	if preferred != anyNode || len(quickest) == 0 || slices.Contains(quickest, node) {
		return node, err
	}
	if c.address(quickest[0]) != "" {
		c.home.Store(int64(quickest[0]))
	}
	return c.choose(preferred, tried), nil
}

// retry makes attempts on one node after another until one gets an answer.
func (c *Client) retry(ctx context.Context, p retryLimits, preferred int, attempt func(node int) error) error {
	tried := map[int]bool{}
	var since, busySince time.Time
	var answer error // the last failure that a node reported itself
	for n := 1; ; n++ {
		node, err := c.chooseVetted(ctx, preferred, tried)
		if err == nil {
			err = attempt(node)
		}
		if err != nil && ctx.Err() != nil && answer != nil {
			return fmt.Errorf("%w; gave up: %w", answer, ctx.Err())
		}
		busy := errors.Is(err, errs.Overloaded)
		if busy && busySince.IsZero() {
			busySince = time.Now()
		}
		if !errors.Is(err, errs.Unavailable) && (!busy || time.Since(busySince) >= p.busy) {
			if preferred == anyNode {
				c.home.Store(int64(node))
			}
			c.refreshIfOld()
			return err
		}
		if n == 1 {
			since = time.Now()
		}
		if !errors.Is(err, rpc.ErrUnreachable) {
			answer = err
		}
		switch waited := time.Since(since); {
		case n < leastAttempts && (answer == nil || p.answering > 0):
		case answer != nil && waited >= p.answering:
			return answer
		case answer == nil && waited > p.silent && len(tried) >= min(len(c.nodes()), 2*leastAttempts):
			return errs.Unavailable.Errorf("no node answers (%w): check the cluster with `chirpdb cluster status`", err)
		}
		var pause time.Duration
		if tried[node] || n >= leastAttempts {
			pause = min(time.Duration(n)*25*time.Millisecond, 500*time.Millisecond)
		}
		tried[node] = true
		if !sleep.For(ctx, pause) {
			return fmt.Errorf("%w; gave up: %w", err, ctx.Err())
		}
	}
}

// request is one call of the HTTP API.
type request struct {
	method, path string
	body         any // sent as JSON, unless nil
}

func get(path string) request            { return request{http.MethodGet, path, nil} }
func post(path string, body any) request { return request{http.MethodPost, path, body} }
func remove(path string) request         { return request{http.MethodDelete, path, nil} }

// call makes a request of any node.
func call[Out any](ctx context.Context, c *Client, p retryLimits, r request) (out Out, err error) {
	err = c.retry(ctx, p, anyNode, func(node int) error { return c.send(ctx, node, r, &out) })
	return out, err
}

// send makes one attempt. Samples, if any, follow any body on the next line.
func (c *Client) send(ctx context.Context, node int, r request, out any, samples ...[]byte) error {
	body := samples
	if r.body != nil {
		text, err := json.Marshal(r.body)
		if err != nil {
			return errs.Invalid.Errorf("the request has a number that is not finite: %w", err)
		}
		body = append([][]byte{append(text, '\n')}, samples...)
	}
	x := exchange{r.method, r.path, body, func(reply *rpc.Reply) error {
		text, err := io.ReadAll(reply)
		if err != nil {
			return err
		}
		return json.Unmarshal(text, out)
	}}
	path, _, _ := strings.Cut(r.path, "?")
	if r.method == http.MethodGet || slices.Contains(hedgedPosts, path) {
		return c.hedged(ctx, node, 0, x)
	}
	return c.at(ctx, node, x)
}

// hedgedPosts are the changes that a recorder or a job waits for. Two nodes may work on one at once, and
// give the same answer. How long they take depends on what is asked, so only silence makes them late.
var hedgedPosts = []string{"/v1/jobs", "/v1/explain", "/v1/ingest", "/v1/ingest/close"}

// with returns a request with one more parameter in its query.
func (r request) with(name string, value any) request {
	joint := "?"
	if strings.Contains(r.path, joint) {
		joint = "&"
	}
	r.path += joint + name + "=" + url.QueryEscape(fmt.Sprint(value))
	return r
}

// once gives a request an ID, by which any node knows a repeat of it, and answers as the try that took effect did.
func (r request) once() request { return r.with("request", cryptorand.Text()) }

// getRevision is the cheapest request whose reply has the catalog's revision.
var getRevision = get("/v1/signals?name=_&limit=1")

// callAsOfNow is call for a change that must take nothing which is made, brought back or handed over from now on.
// All its tries have one revision, so that none can undo a later request by arriving late.
func callAsOfNow[Out any](ctx context.Context, c *Client, r request) (out Out, _ error) {
	page, err := call[api.SignalList](ctx, c, brief, getRevision)
	if err != nil {
		return out, err
	}
	return callAsOf[Out](ctx, c, page.Revision, r)
}

// callAsOf is callAsOfNow for a caller that has just read the revision.
func callAsOf[Out any](ctx context.Context, c *Client, revision int64, r request) (Out, error) {
	return call[Out](ctx, c, brief, r.with("revision", revision).once())
}
