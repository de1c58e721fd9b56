package rpc

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"sync"
	"time"
)

// pipe is a connection that carries one call at a time, as HTTP/1.1 does, so a slow reader holds up nobody else.
// The caller's own goroutine writes the request and reads the reply.
type pipe struct {
	*conn
	addr string
	// idleSince is zero until it has waited for a call, in which time its peer may have closed it.
	idleSince time.Time
}

// RoundTrip sends a request, and sends it again if its pipe turns out to have been closed.
func (ps *pipes) RoundTrip(r *http.Request) (*http.Response, error) {
	for ctx := r.Context(); ; {
		p, err := ps.get(ctx, r.URL.Host)
		if err != nil {
			if r.Body != nil {
				r.Body.Close()
			}
			return nil, err
		}
		body := &pipedReply{pipe: p, pool: ps, claim: context.AfterFunc(ctx, func() { p.Close() })}
		h, err := p.ask(r)
		if err == nil {
			body.begin(h.size)
			return h.response(r, body), nil
		}
		body.claim()
		p.Close()
		if _, own := err.(bodyError); own || ctx.Err() != nil || p.idleSince.IsZero() { //nolint:errorlint // ask returns it bare
			return nil, err
		}
		if r.GetBody != nil {
			r.Body, _ = r.GetBody() // see Body.Open
		}
	}
}

// bodyError is a request's own failure to give its bytes.
type bodyError struct{ error }

// ask sends a request, closes its body, and returns the head of the reply.
func (p *pipe) ask(r *http.Request) (head, error) {
	out, h := outgoing{conn: p.conn}, requestHead(r)
	_, err := out.Write(h.encode(0))
	body, inMemory := r.Body.(io.WriterTo)
	if inMemory && err == nil {
		_, err = body.WriteTo(&out)
	}
	// The head does not wait for any other body, or the call would seem to have gone astray.
	if err = cmp.Or(err, out.flush()); r.Body != nil {
		if !inMemory && err == nil {
			err = p.stream(r.Body, h.size)
		}
		r.Body.Close()
	}
	if err != nil {
		return head{}, err
	}
	return readHead(p.conn)
}

// pipedReply is the body of a reply. Once it has been read whole, its pipe takes another call.
type pipedReply struct {
	pipe *pipe
	pool *pipes
	// claim is true for only the first to end the call: its last read, Close, or its context.
	claim func() bool

	mu      sync.Mutex // held while it is read
	chunked bool
	left    int64 // of the body, or of its chunk
	err     error
}

func (b *pipedReply) begin(size int64) {
	if b.left, b.chunked = max(size, 0), size == unsized; size == 0 {
		b.end()
	}
}

func (b *pipedReply) end() {
	if b.err = io.EOF; b.claim() {
		b.pool.put(b.pipe)
	}
}

func (b *pipedReply) Read(p []byte) (n int, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.err != nil {
		return 0, b.err
	}
	if b.left == 0 {
		b.left, err = readSize(b.pipe.conn)
		if err == nil && b.left == 0 {
			b.end()
			return 0, io.EOF
		}
	}
	if err == nil {
		n, err = b.pipe.Read(p[:min(int64(len(p)), b.left)])
	}
	if b.left -= int64(n); n > 0 && b.left == 0 && !b.chunked {
		b.end()
		return n, nil
	}
	b.err = cutShort(err)
	return n, b.err
}

// A reply that is closed early keeps its pipe if the rest is short, and comes soon. That costs less than a handshake.
const (
	mostSkipped = 256 << 10
	skipTime    = 50 * time.Millisecond
)

func (b *pipedReply) Close() error {
	if !b.claim() {
		return nil
	}
	if !b.mu.TryLock() { // a read is waiting
		b.pipe.Close()
		return nil
	}
	defer b.mu.Unlock()
	if b.err != nil || b.left > mostSkipped {
		b.pipe.Close()
	} else {
		rest := &pipedReply{pipe: b.pipe, pool: b.pool, chunked: b.chunked, left: b.left, claim: time.AfterFunc(skipTime, func() { b.pipe.Close() }).Stop}
		go func() {
			if _, _ = io.CopyN(io.Discard, rest, mostSkipped+1); rest.claim() { // it did not end
				rest.pipe.Close()
			}
		}()
	}
	b.err = http.ErrBodyReadAfterClose
	return nil
}

// cutShort words the end of a connection that had more to give.
func cutShort(err error) error {
	if err == io.EOF { //nolint:errorlint // io.Reader returns it bare
		return io.ErrUnexpectedEOF
	}
	return err
}

// stream sends a body that may have to wait for its bytes.
func (p *pipe) stream(body io.Reader, size int64) error {
	sent, err := p.ReadFrom(&io.LimitedReader{R: body, N: size})
	if p.broken {
		return err
	} else if sent < size {
		return bodyError{cutShort(cmp.Or(err, io.EOF))}
	}
	return nil
}
