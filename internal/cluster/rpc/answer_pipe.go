package rpc

import (
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

const (
	// watchAfter is how long a handler runs before a goroutine is spent on seeing whether its caller has hung up.
	watchAfter = 20 * time.Millisecond
	// flushAfter is how long a handler's writes are gathered into batches. One that is slower is sent as it goes.
	flushAfter = 5 * time.Millisecond
)

// servePipe runs the handlers in turn, on the goroutine that reads their requests.
func (a *answerer) servePipe() {
	// A caller sends nothing until it has its reply, so the read of the next request also notices a hang-up.
	var h head
	var err error
	readAhead := make(chan struct{}, 1)
	watch := time.AfterFunc(IdleTimeout, func() {
		if h, err = readHead(a.in); err != nil {
			a.close()
		}
		readAhead <- struct{}{}
	})
	watch.Stop()
	defer watch.Stop()
	h, err = readHead(a.in)
	for err == nil && a.answerPiped(h, watch) {
		if watch.Stop() {
			h, err = readHead(a.in)
		} else {
			<-readAhead
		}
	}
}

// answerPiped reports whether the pipe can take another call. If so, it has set the watch.
func (a *answerer) answerPiped(h head, watch *time.Timer) bool {
	ctx, stop := context.WithCancel(a.open)
	defer stop()
	body := &pipedRequest{from: a, left: max(0, h.size), watch: watch}
	if body.left == 0 {
		watch.Reset(watchAfter)
	} else { // its reply waits for all of it, which may take long after the handler has ended
		defer a.calls.track(h.header.Get(callHeader))()
	}
	w := &pipeWriter{replyHead: newReplyHead(0), request: body, out: outgoing{conn: a.conn}}
	ok := a.handle(ctx, h, body, w) && w.finish()
	return w.out.flush() == nil && ok // what was written of a reply that breaks off is still of use
}

// pipedRequest is the body of a request. A goroutine that outlives the handler may still be reading it.
type pipedRequest struct {
	from  *answerer
	watch *time.Timer

	mu   sync.Mutex
	left int64
	err  error
}

func (b *pipedRequest) Read(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.read(p)
}

func (b *pipedRequest) read(p []byte) (int, error) {
	if b.err != nil || b.left == 0 {
		return 0, cmp.Or(b.err, io.EOF)
	}
	n, err := b.from.in.Read(p[:min(int64(len(p)), b.left)])
	if b.left -= int64(n); b.left == 0 {
		b.watch.Reset(watchAfter)
	} else if b.err = cutShort(err); err != nil {
		b.from.close()
	}
	return n, b.err
}

// discard skips what the handler has not read, since the caller reads nothing until it has sent all.
func (b *pipedRequest) discard() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.left == 0 {
		return nil
	}
	for room := make([]byte, min(b.left, batchSize)); b.left > 0; {
		if _, err := b.read(room); err != nil {
			return err
		}
	}
	b.err = http.ErrBodyReadAfterClose
	return nil
}

// pipeWriter streams a reply. If the handler sets no Content-Length, a short one is held until its size is known, and a long one goes in chunks.
type pipeWriter struct {
	replyHead
	request *pipedRequest
	out     outgoing
	short   []byte
	flushed time.Time // zero until the head is written
	written int64
	err     error
}

func (w *pipeWriter) Write(p []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	if w.flushed.IsZero() && w.header["Content-Length"] == nil && len(w.short)+len(p) <= recordSize {
		w.short = append(w.short, p...)
		return len(p), nil
	}
	w.begin(unsized)
	if w.add(p); len(p) >= recordSize && time.Since(w.flushed) > flushAfter {
		w.Flush()
	}
	if w.err != nil {
		return 0, w.err
	}
	return len(p), nil
}

// begin writes the head, unless that has been done. The size is used if the handler has set none.
func (w *pipeWriter) begin(size int64) {
	if w.WriteHeader(http.StatusOK); !w.flushed.IsZero() {
		return
	}
	w.size, w.flushed, w.err = size, monotonic.Now(), w.request.discard()
	if text := w.header["Content-Length"]; len(text) > 0 {
		if set, err := strconv.ParseUint(text[0], 10, 63); err == nil {
			w.size = int64(set)
		}
	}
	w.put(w.encode(0))
	w.add(w.short)
}

func (w *pipeWriter) add(p []byte) {
	switch w.written += int64(len(p)); {
	case w.size == unsized:
		for chunk := range slices.Chunk(p, 1<<30) {
			w.put(binary.BigEndian.AppendUint32(nil, uint32(len(chunk))))
			w.put(chunk)
		}
	case w.written > w.size:
		w.err = http.ErrContentLength
	default:
		w.put(p)
	}
}

func (w *pipeWriter) put(p []byte) {
	if w.err == nil {
		_, w.err = w.out.Write(p)
	}
}

// Flush implements http.Flusher.
func (w *pipeWriter) Flush() {
	w.begin(unsized)
	w.err, w.flushed = cmp.Or(w.err, w.out.flush()), monotonic.Now()
}

// finish ends the reply, and reports whether it is whole.
func (w *pipeWriter) finish() bool {
	if w.begin(int64(len(w.short))); w.size == unsized {
		w.put(make([]byte, sizeBytes))
	}
	return w.err == nil && w.written >= w.size
}
