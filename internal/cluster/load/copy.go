package load

import (
	"context"
	"encoding/gob"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs/httperr"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

const (
	copyPath = rpc.Prefix + "load/picture"
	// copyTimeout is how long planning waits for a copy of the picture.
	copyTimeout = 250 * time.Millisecond
)

// cursor is a place in the series of reports that have come to one Picture.
type cursor struct{ Picture, Arrivals uint64 }

// copyRequest asks for the reports that have come since a cursor, or for all if that is another Picture's.
type copyRequest struct {
	Gatherer int
	Since    cursor
}

type copyReply struct {
	Reports []Report
	Cursor  cursor
}

// Through has Copy go by way of the node that relay names, whenever it names one. Call it before any other method.
func (p *Picture) Through(relay func() (node int, ok bool)) { p.relay = relay }

// Copy catches up with the picture of the node that gathers, unless it has just done so. If there is no answer, the reports age.
//
// A node is sent each report once at most, and mostAsked are made in a tick. So neither its work nor the gatherer's grows with the cluster.
func (p *Picture) Copy(ctx context.Context, gatherer int) {
	source, ok := p.relay()
	if !ok || p.peers.Suspect(source) {
		source = gatherer
	}
	p.copyFrom(ctx, source, gatherer, copyTimeout)
}

func (p *Picture) copyFrom(ctx context.Context, source, gatherer int, limit time.Duration) {
	p.mu.Lock()
	fresh, since := time.Since(p.copied) < tick, p.source
	p.mu.Unlock()
	if fresh || gatherer == p.peers.Self() {
		return
	}
	asking, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	got, err := p.fetch(asking, source, copyRequest{gatherer, since})
	if err == nil {
		p.put(got.Reports...)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if err == nil {
		p.source = got.Cursor
	}
	if ctx.Err() == nil { // a caller that has left must not keep the picture from the next
		p.copied = monotonic.Now()
	}
}

func (p *Picture) fetch(ctx context.Context, source int, ask copyRequest) (got copyReply, err error) {
	request, _ := json.Marshal(ask) // plain numbers
	reply, err := p.peers.Do(ctx, source, http.MethodPost, copyPath, request)
	if err != nil {
		return got, err
	}
	defer reply.Close()
	if err = gob.NewDecoder(reply).Decode(&got); err == nil {
		_, err = io.Copy(io.Discard, reply) // so that the connection is kept
	}
	return got, err
}

func (p *Picture) serveCopy(w http.ResponseWriter, r *http.Request) {
	var ask copyRequest
	if err := json.NewDecoder(r.Body).Decode(&ask); err != nil {
		httperr.Write(w, err)
		return
	}
	p.copyFrom(r.Context(), ask.Gatherer, ask.Gatherer, copyTimeout*3/4) // which leaves time to pass on an older picture
	_ = gob.NewEncoder(w).Encode(p.since(ask.Since))                     // or the caller has gone
}

// since returns the reports that have come after a cursor. Only the medians of their Stages are used, so a sample of those is enough.
func (p *Picture) since(after cursor) copyReply {
	p.mu.Lock()
	defer p.mu.Unlock()
	if after.Picture != p.latest.Picture {
		after.Arrivals = 0
	}
	reply, sampled := copyReply{Cursor: p.latest}, 0
	for _, e := range p.nodes {
		if e.arrival > after.Arrivals {
			r := e.aged()
			if sampled += min(1, len(r.Stages)); sampled > mostAsked {
				r.Stages = nil
			}
			reply.Reports = append(reply.Reports, r)
		}
	}
	return reply
}
