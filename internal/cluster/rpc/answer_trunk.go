package rpc

import (
	"bytes"
	"context"
	"net/http"
	"sync"
)

// serveTrunk runs each call's handler on a goroutine of its own.
func (a *answerer) serveTrunk() {
	out := &outbox{out: outgoing{conn: a.conn}}
	var stops sync.Map // a call's number to its context.CancelFunc
	for m, err := readMessage(a.in); err == nil; m, err = readMessage(a.in) {
		if m.kind == brokeOff {
			if stop, ok := stops.Load(m.call); ok {
				stop.(context.CancelFunc)()
			}
			continue
		}
		ctx, stop := context.WithCancel(a.open)
		stops.Store(m.call, stop)
		go func(m message) {
			defer stops.Delete(m.call)
			defer stop()
			growStack(0)
			w := &trunkWriter{replyHead: newReplyHead(m.call), out: out}
			if a.handle(ctx, m.head, bytes.NewReader(m.body), w) && len(w.body) <= maxMessage {
				w.send(whole)
			} else {
				w.body = nil
				w.send(brokeOff)
			}
		}(m)
	}
}

// growStack gives a new goroutine the stack that a handler needs. Growing it later, by doubling, means copying deep stacks several times.
//
//go:noinline
func growStack(at int) byte {
	var frame [12 << 10]byte
	return frame[at]
}

// trunkWriter gathers a reply, and sends it once.
type trunkWriter struct {
	replyHead
	out  *outbox // nil once it is sent
	body []byte
}

func (w *trunkWriter) Write(p []byte) (int, error) {
	if w.WriteHeader(http.StatusOK); w.out == nil {
		return 0, http.ErrBodyNotAllowed
	}
	w.body = append(w.body, p...)
	return len(p), nil
}

// Flush sends the reply, to which nothing can then be added. The handler's context ends when the caller closes it.
func (w *trunkWriter) Flush() { w.send(held) }

func (w *trunkWriter) send(k kind) {
	if w.WriteHeader(http.StatusOK); w.out != nil {
		w.kind, w.size = k, int64(len(w.body))
		w.out.post(append(w.encode(len(w.body)), w.body...))
		w.out = nil
	}
}
