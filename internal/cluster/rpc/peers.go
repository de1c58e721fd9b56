// Package rpc carries calls and bytes between nodes, over mutual TLS.
// Handlers are net/http's. Clients speak HTTP to them, and nodes a lighter form of it (message.go).
//
// Calls have no deadline, since a busy node may take long and still be the
// best one to wait for. Instead each peer is watched while calls to it are
// open, and they fail when it falls silent. That is this node's own view, so it
// is right for one-way and partial cuts too. A call that another node could answer
// turns to that one much sooner (hedge.go).
//
// Between nodes on one machine, large bodies are lent and not sent (housemate.go).
package rpc

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs/httperr"
	"github.com/kestrel-ridge/chirpdb/internal/base/hedge"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/timeouts"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// IdleTimeout is how long an unused connection is kept.
const IdleTimeout = 5 * time.Minute

// Peers makes calls to the other nodes, and to this one.
type Peers struct {
	timeouts func() timeouts.Table
	dial     Dial
	header   http.Header
	refused  func(node int)
	replied  atomic.Pointer[func(node int, bytes int64, took time.Duration)]
	self     int
	id       *trust.Identity
	addr     func(node int) string
	peers    sync.Map // node number to *peer
	wire     atomic.Int64
	pings    hedge.Times
	budget   hedge.Budget
	plate    net.Listener // nil unless it lends to housemates
	port     string       // on which it then serves
	closing  context.Context
	close    context.CancelFunc
}

// NewPeers returns node self's way to the others, or a client's if self is -1.
// addr gives a node's present host:port, or "" if there is no such node.
func NewPeers(self int, id *trust.Identity, addr func(node int) string) *Peers {
	p := &Peers{timeouts: func() timeouts.Table { return timeouts.For(0) }, dial: DialTCP, self: self, id: id, addr: addr}
	if self >= 0 {
		p.budget.Fill()
	}
	p.closing, p.close = context.WithCancel(context.Background())
	return p
}

// Over has connections made by dial, unless that is nil. Call it before any call.
func (p *Peers) Over(dial Dial) *Peers {
	if dial != nil {
		p.dial = dial
	}
	return p
}

// Saying has every call carry a header. Call it before any call.
func (p *Peers) Saying(name, value string) *Peers {
	p.header = http.Header{name: {value}}
	return p
}

// Dial makes a bare connection, on the network that calls use.
func (p *Peers) Dial(ctx context.Context, addr string) (net.Conn, error) { return p.dial(ctx, addr) }

// Among has the pace of watching follow the cluster's size. Call it before any call.
func (p *Peers) Among(present func() timeouts.Table) { p.timeouts = present }

// OnReply has report run as each reply is closed, with the bytes that were read of it and the time since its call began.
func (p *Peers) OnReply(report func(node int, bytes int64, took time.Duration)) {
	p.replied.Store(&report)
}

// OnRefusal has report run, in the background, whenever a node refuses a connection. Call it before any call.
func (p *Peers) OnRefusal(report func(node int)) { p.refused = report }

// Self returns this node's number.
func (p *Peers) Self() int { return p.self }

// SameHost reports whether a node's address has the same host as this node's.
func (p *Peers) SameHost(node int) bool {
	own, _, _ := net.SplitHostPort(p.addr(p.self))
	host, _, err := net.SplitHostPort(p.addr(node))
	return err == nil && host == own
}

// WireBytes returns the bodies of all this node's calls to others, both ways.
func (p *Peers) WireBytes() int64 { return p.wire.Load() }

// Close stops watching peers and closes connections.
func (p *Peers) Close() {
	p.close()
	if p.plate != nil {
		p.plate.Close()
	}
	for _, to := range p.peers.Range {
		to.(*peer).hangUp()
		to.(*peer).spare.hangUp()
	}
}

// Suspect reports whether a node was out of reach when last tried. A suspect
// is tried in the background until it answers. Calls to it are still made.
func (p *Peers) Suspect(node int) bool {
	to, ok := p.peers.Load(node)
	return ok && to.(*peer).suspect.Load()
}

// Doubt makes a node a suspect on another's word, until it is heard from.
func (p *Peers) Doubt(node int) { p.peer(node).condemn() }

func (p *Peers) peer(node int) *peer {
	to, ok := p.peers.Load(node)
	if !ok {
		to, _ = p.peers.LoadOrStore(node, newPeer(p, node))
	}
	return to.(*peer)
}

// Call posts in as JSON, and decodes the reply into out unless that is nil.
// Its errors are those of Do, and it too may arrive twice.
func (p *Peers) Call(ctx context.Context, node int, path string, in, out any) error {
	request, err := json.Marshal(in)
	if err != nil {
		return err
	}
	var via http.RoundTripper = p.peer(node).line
	if len(request) > longCall {
		via = p.peer(node).transport
	}
	reply, err := p.do(ctx, via, node, http.MethodPost, path, joined(request))
	if err != nil {
		return err
	}
	defer reply.Close()
	text, err := io.ReadAll(reply)
	if err != nil || out == nil {
		return err
	}
	return json.Unmarshal(text, out)
}

// Reply is a successful answer. It must be closed, and its connection is
// reused only if little of it was left unread.
type Reply struct {
	Header http.Header
	Size   int64 // -1 if unknown

	ctx  context.Context
	body io.ReadCloser
	to   *peer
	done func()

	began time.Time
	read  atomic.Int64
}

// Do sends the concatenated body to a path, which may have a query. An error is
// the one that the handler gave to httperr.Write, the context's, or an
// errs.Unavailable that wraps ErrUnreachable. A request may arrive twice, so
// handlers must be idempotent.
func (p *Peers) Do(ctx context.Context, node int, method, path string, body ...[]byte) (*Reply, error) {
	return p.Send(ctx, node, method, path, joined(body...))
}

// Body is what a request sends.
type Body struct {
	Size int64
	// Open returns the bytes from the start, each time that the request is sent. A
	// reader may wait for them until ctx ends. One that is a memory.Lender saves a copy.
	Open func(ctx context.Context) io.ReadCloser
	// Whole, if set, waits for all the bytes and returns them where they lie. A housemate is lent those, and
	// its handler must read them before it answers.
	Whole  func(ctx context.Context) ([]byte, error)
	lent   []byte // what Whole returned
	ticket string // in place of the bytes
}

// Send is Do for a body that may not all exist yet.
func (p *Peers) Send(ctx context.Context, node int, method, path string, body Body) (_ *Reply, err error) {
	if body.Whole != nil && p.peer(node).lends(body.Size) {
		if body.lent, err = body.Whole(ctx); err != nil { // before the call begins, or it would seem to have gone astray
			return nil, err
		}
	}
	return p.do(ctx, p.peer(node).transport, node, method, path, body)
}

func (p *Peers) do(ctx context.Context, via http.RoundTripper, node int, method, path string, body Body) (*Reply, error) {
	to := p.peer(node)
	whole, began := ctx, monotonic.Now()
	ctx, c, done := to.watched(whole)
	response, err := to.sendOrLend(queueing(ctx, via, c, method), via, c.id, method, path, body)
	if c.settled.Swap(true) { // it was found to be astray
		if done(); err == nil {
			response.Body.Close()
		}
		return p.do(whole, via, node, method, path, body)
	}
	if err != nil {
		defer done()
		return nil, to.failed(ctx, err)
	}
	p.count(ctx, node, body.Size)
	if err := httperr.Read(response); err != nil {
		response.Body.Close()
		done()
		return nil, err
	}
	return &Reply{Header: response.Header, Size: response.ContentLength, ctx: ctx, body: response.Body, to: to, done: done, began: began}, nil
}

func (to *peer) send(ctx context.Context, via http.RoundTripper, id, method, path string, body Body) (*http.Response, error) {
	addr := to.from.addr(to.node)
	if addr == "" {
		return nil, errors.New("it has no address")
	}
	request, err := http.NewRequestWithContext(ctx, method, "https://"+addr+path, nil)
	if err != nil {
		return nil, err
	}
	if request.ContentLength = body.Size; body.Size > 0 {
		request.GetBody = func() (io.ReadCloser, error) { return body.Open(ctx), nil }
		request.Body = body.Open(ctx)
	}
	maps.Copy(request.Header, to.from.header)
	request.Header[callHeader] = []string{id}
	request.Header["Idempotency-Key"] = nil // has net/http resend on a stale connection
	if to.process.Load() != 0 {
		request.Header.Set(housemateHeader, to.from.port)
	}
	if body.ticket != "" {
		request.Header.Set(ticketHeader, body.ticket)
	}
	stampDue(ctx, request.Header)
	stampHurry(ctx, request.Header)
	stampOrigin(to.from.id, request.Header)
	response, err := via.RoundTrip(request)
	if err == nil {
		to.borrows.Store(response.Header.Get(housemateHeader) != "")
	}
	return response, err
}

func joined(parts ...[]byte) (body Body) {
	for _, part := range parts {
		body.Size += int64(len(part))
	}
	body.Open = func(context.Context) io.ReadCloser {
		if len(parts) == 1 { // net/http sends this kind together with the header
			return io.NopCloser(bytes.NewReader(parts[0]))
		}
		return io.NopCloser(new(net.Buffers(slices.Clone(parts))))
	}
	return body
}

func (r *Reply) Read(p []byte) (int, error) {
	n, err := r.body.Read(p)
	r.read.Add(int64(n))
	r.to.from.count(r.ctx, r.to.node, int64(n))
	if errors.Is(err, io.ErrUnexpectedEOF) && r.ctx.Err() == nil { // a sound node breaks off too, as at a damaged page, so only the next call can tell
		err = errs.Unavailable.Errorf("node %d %w: its reply broke off", r.to.node, ErrUnreachable)
	} else if err != nil && err != io.EOF { //nolint:errorlint // io.Reader returns it bare
		err = r.to.failed(r.ctx, err)
	}
	return n, err
}

// Close ends the call.
func (r *Reply) Close() error {
	defer r.done()
	if report := r.to.from.replied.Load(); report != nil {
		(*report)(r.to.node, r.read.Swap(0), time.Since(r.began))
	}
	return r.body.Close()
}

// ErrUnreachable is in the chain of an error when the peer itself could not be
// reached, as opposed to one that it reported.
var ErrUnreachable = errors.New("is out of reach")

// failed explains an error of the transport.
func (to *peer) failed(ctx context.Context, err error) error {
	if cause := context.Cause(ctx); errors.Is(cause, errSilent) {
		err = cause
	} else if errors.Is(cause, errHurried) {
		return errs.Unavailable.Errorf("node %d %w: %s", to.node, ErrUnreachable, cause.Error())
	} else if cause != nil {
		return ctx.Err()
	}
	to.condemn()
	return errs.Unavailable.Errorf("node %d %w: %s", to.node, ErrUnreachable, err.Error())
}

type meterKey struct{}

// Metered returns a context whose calls to other nodes add their bodies' bytes,
// both ways, to meter.
func Metered(ctx context.Context, meter *atomic.Int64) context.Context {
	return context.WithValue(ctx, meterKey{}, meter)
}

func (p *Peers) count(ctx context.Context, node int, n int64) {
	if node == p.self {
		return
	}
	p.wire.Add(n)
	if meter, ok := ctx.Value(meterKey{}).(*atomic.Int64); ok {
		meter.Add(n)
	}
}
