package rpc

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs/httperr"
)

// A peer that answers says nothing of one connection to it, which may be backing
// off after a cut, or have been dropped by a firewall. So while a call awaits its
// reply, the peer is asked whether it has that call in hand. If it twice has not,
// the request or the reply has gone astray, and the call is sent again.
const (
	callHeader = "Chirpdb-Call"
	astrayPath = "/astray"
	// askTicks is the time between questions, and the age at which a call is first in one.
	askTicks = 4
	// maxAsked bounds the calls in one question. Which they are is random.
	maxAsked = 256
)

// CallID returns what a request shares with those that resend it, and with no other.
func CallID(r *http.Request) string { return r.Header.Get(callHeader) }

var errAstray = errors.New("the call went astray")

// inHand counts a server's running handlers by their calls' IDs. A call that a
// line has sent again keeps its ID, and may arrive before its first handler ends.
type inHand struct {
	mu       sync.Mutex
	handlers map[string]int
}

func newInHand() *inHand { return &inHand{handlers: map[string]int{}} }

func (h *inHand) track(id string) (done func()) {
	h.add(id, 1)
	return func() { h.add(id, -1) }
}

func (h *inHand) add(id string, n int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.handlers[id] += n; h.handlers[id] == 0 {
		delete(h.handlers, id)
	}
}

func (h *inHand) has(id string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.handlers[id] > 0
}

// serveAstray answers with those of the calls asked about that are not in hand.
func (h *inHand) serveAstray(w http.ResponseWriter, r *http.Request) {
	_ = json.NewEncoder(w).Encode(slices.DeleteFunc(r.URL.Query()["id"], h.has)) // the caller has gone if this fails
}

// overdue returns, by ID, the calls that have long awaited their replies.
func (to *peer) overdue() map[string]*call {
	to.mu.Lock()
	defer to.mu.Unlock()
	calls := map[string]*call{}
	for c := range to.mu.calls {
		if c.ticks >= askTicks && !c.settled.Load() && len(calls) < maxAsked {
			calls[c.id] = c
		}
	}
	return calls
}

// findAstray ends with errAstray those of some calls that the peer has now twice disowned.
func (to *peer) findAstray(calls map[string]*call) {
	query := url.Values{}
	for id := range calls {
		query.Add("id", id)
	}
	var disowned []string
	read := func(response *http.Response) {
		if httperr.Read(response) != nil || json.NewDecoder(response.Body).Decode(&disowned) != nil {
			disowned = nil
		}
	}
	path, received := astrayPath+"?"+query.Encode(), to.line.received()
	// If the line has been busy, the answer is behind a long reply. Its handler has ended, but it has not gone astray.
	if !to.probe(to.line, to.from.timeouts().Tick, path, read) && to.line.received() == received {
		to.probe(to.spare, to.from.silence(), path, read)
	}
	var lost []*call
	for _, id := range disowned {
		if c := calls[id]; c != nil && !c.queued.Load() && c.disowned.Add(1) >= 2 && !c.settled.Swap(true) {
			lost = append(lost, c)
		}
	}
	if len(lost) > 0 {
		to.hangUp() // the others may have shared their fate
	}
	for _, c := range lost {
		c.cancel(errAstray)
	}
}
