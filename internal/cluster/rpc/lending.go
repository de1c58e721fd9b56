package rpc

import (
	"context"
	"encoding/hex"
	"io"
	"net/http"
	"strconv"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// This file carries loans in calls. A request has its ticket in ticketHeader, and no body. A reply has
// the ticket's size there and the ticket as its body, and then stays open for as long as the loan is needed.
const ticketHeader = "Chirpdb-Ticket"

// lends reports whether so many bytes should be lent between this node and a peer.
func (to *peer) lends(bytes int64) bool { return bytes >= leastLoan && to.borrows.Load() }

// sendOrLend is send, but lends a body that is meant to be lent.
func (to *peer) sendOrLend(ctx context.Context, via http.RoundTripper, id, method, path string, body Body) (*http.Response, error) {
	if body.lent == nil {
		return to.send(ctx, via, id, method, path, body)
	}
	ticket, end := lend(body.lent)
	defer end()
	response, err := to.send(ctx, via, id, method, path, Body{ticket: hex.EncodeToString(ticket)})
	if err == nil && response.Header.Get(housemateHeader) == "" { // it has come back as no housemate, and took nothing
		response.Body.Close()
		return to.send(ctx, via, id, method, path, body)
	}
	return response, err
}

// acceptLoan tells a housemate that it is one, and gives its request any body that was lent.
func acceptLoan(c *conn, w http.ResponseWriter, r *http.Request) (*http.Request, error) {
	process := 0
	if port := r.Header.Get(housemateHeader); port != "" {
		process = c.housemate(port)
	}
	if process != 0 {
		w.Header().Set(housemateHeader, "yes")
	}
	text := r.Header.Get(ticketHeader)
	if text == "" {
		return r, nil
	}
	ticket, _ := hex.DecodeString(text) // a bad one comes out short
	body, err := borrow(r.Context(), process, ticket)
	if err != nil || process == 0 {
		return nil, errs.Unavailable.Errorf("the caller's memory can't be read from here")
	}
	r = r.WithContext(r.Context()) // net/http goes on using its own
	r.Body, r.ContentLength = io.NopCloser(body), body.size
	return r, nil
}

// Borrow is Do for a POST whose reply has about so many bytes, and whose handler knows of Borrows.
// A housemate's reply is copied straight from its memory.
func (p *Peers) Borrow(ctx context.Context, node int, path string, request []byte, bytes int64) (*Reply, error) {
	if to := p.peer(node); to.lends(bytes) {
		// Closing a reply that is still open would cost any other connection than the line.
		reply, err := p.do(ctx, to.line, node, http.MethodPost, path+"?"+borrowQuery, joined(request))
		if err != nil {
			return nil, err
		}
		if size, err := strconv.ParseUint(reply.Header.Get(ticketHeader), 10, 28); err == nil {
			return reply.ofLoan(make([]byte, size))
		}
		reply.Close()
	}
	return p.Do(ctx, node, http.MethodPost, path, request)
}

// ofLoan reads a reply's ticket, and has the reply give the bytes that were lent.
func (r *Reply) ofLoan(ticket []byte) (*Reply, error) {
	var lent *borrowed
	_, err := io.ReadFull(r.body, ticket)
	if err == nil {
		lent, err = borrow(r.ctx, int(r.to.process.Load()), ticket)
	}
	if err != nil {
		defer r.Close()
		return nil, r.to.failed(r.ctx, err)
	}
	r.Size, r.body = lent.size, struct {
		io.Reader
		io.Closer
	}{lent, r.body}
	return r, nil
}

const borrowQuery = "borrow"

// Borrows reports whether a request comes from a housemate's Borrow. Its handler must either call Lend
// or write nothing, in which case it is asked again in the usual way.
func Borrows(r *http.Request) bool { return r.URL.RawQuery == borrowQuery }

// Lend answers with the concatenated parts, and returns once the caller has done with them.
func Lend(w http.ResponseWriter, r *http.Request, parts [][]byte) {
	ticket, end := lend(parts...)
	defer end()
	w.Header().Set(ticketHeader, strconv.Itoa(len(ticket)))
	if _, err := w.Write(ticket); err == nil && http.NewResponseController(w).Flush() == nil {
		<-r.Context().Done()
	}
}
