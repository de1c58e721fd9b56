package rpc

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

// trunk is the connection of a line between nodes. Its messages are whole, and each names its call.
// Callers write their own requests, and one goroutine reads all the replies.
type trunk struct {
	out outbox

	mu struct {
		sync.Mutex
		last   int64
		calls  map[int64]chan message
		used   time.Time
		expiry *time.Timer
		err    error // once it has broken
	}
}

type message struct {
	head
	body []byte
}

func readMessage(r io.Reader) (m message, err error) {
	if m.head, err = readHead(r); err != nil {
		return m, err
	} else if m.size < 0 || m.size > maxMessage {
		return m, errGarbled
	}
	m.body = make([]byte, m.size)
	_, err = io.ReadFull(r, m.body)
	return m, err
}

func newTrunk(c *conn) *trunk {
	t := &trunk{out: outbox{out: outgoing{conn: c}}}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.mu.calls, t.mu.expiry = map[int64]chan message{}, time.AfterFunc(IdleTimeout, t.expire)
	go t.receive(c)
	return t
}

func (t *trunk) receive(c *conn) {
	for {
		m, err := readMessage(c)
		if err != nil {
			t.fail(cutShort(err))
			return
		}
		t.mu.Lock()
		answer := t.mu.calls[m.call]
		if m.kind != held {
			delete(t.mu.calls, m.call)
		}
		select {
		case answer <- m:
		default: // the caller has gone
		}
		t.mu.Unlock()
	}
}

var errBrokeOff = errors.New("its handler broke off")

// RoundTrip sends a request, whose body must be in memory.
func (t *trunk) RoundTrip(r *http.Request) (*http.Response, error) {
	h, answer := requestHead(r), make(chan message, 1)
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	t.mu.Lock()
	if err := t.mu.err; err != nil {
		t.mu.Unlock()
		return nil, err
	}
	t.mu.last++
	h.call, t.mu.calls[t.mu.last], t.mu.used = t.mu.last, answer, monotonic.Now()
	t.mu.Unlock()

	text := bytes.NewBuffer(h.encode(int(h.size)))
	if r.Body != nil {
		_, _ = io.Copy(text, r.Body) // from memory to memory
	}
	t.out.post(text.Bytes())
	select {
	case m, ok := <-answer:
		if !ok {
			return nil, t.Err()
		} else if m.kind == brokeOff {
			return nil, errBrokeOff
		}
		return m.response(r, trunkReply{bytes.NewReader(m.body), t, h.call}), nil
	case <-r.Context().Done():
		t.hangUp(h.call)
		return nil, r.Context().Err()
	}
}

type trunkReply struct {
	*bytes.Reader
	trunk *trunk
	call  int64
}

func (r trunkReply) Close() error {
	r.trunk.hangUp(r.call)
	return nil
}

// hangUp stops a call's handler, if that may still be running.
func (t *trunk) hangUp(call int64) {
	t.mu.Lock()
	_, open := t.mu.calls[call]
	delete(t.mu.calls, call)
	t.mu.Unlock()
	if open {
		t.out.post((&head{kind: brokeOff, call: call}).encode(0))
	}
}

// expire closes a trunk that has had no call for a while.
func (t *trunk) expire() {
	t.mu.Lock()
	left := IdleTimeout - time.Since(t.mu.used)
	if len(t.mu.calls) > 0 {
		left = IdleTimeout
	}
	if left > 0 && t.mu.err == nil {
		t.mu.expiry.Reset(left)
	}
	t.mu.Unlock()
	if left <= 0 {
		t.Close()
	}
}

func (t *trunk) fail(err error) {
	t.out.out.conn.Close()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.mu.err != nil {
		return
	}
	t.mu.err = err
	t.mu.expiry.Stop()
	for _, answer := range t.mu.calls {
		close(answer)
	}
	t.mu.calls = nil
}

// Err returns why the trunk can take no more calls, or nil.
func (t *trunk) Err() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.mu.err
}

// Available is that of http.ClientConn. A trunk has no limit.
func (t *trunk) Available() int { return maxCalls }

// Close fails the calls that are open.
func (t *trunk) Close() error {
	t.fail(net.ErrClosed)
	return nil
}

// outbox lets many goroutines send messages on one connection, and none of them wait for it.
// Whoever finds nobody sending sends all that have gathered. If a write fails, the connection is closed for its reader to find.
type outbox struct {
	out outgoing // belongs to the sender

	mu struct {
		sync.Mutex
		queue   [][]byte
		sending bool
	}
}

func (o *outbox) post(message []byte) {
	o.mu.Lock()
	others := o.mu.sending
	o.mu.queue, o.mu.sending = append(o.mu.queue, message), true
	o.mu.Unlock()
	if !others {
		o.send(false)
	}
}

// send empties the queue. Unless it may wait, it leaves to a new goroutine whatever the kernel does not take at once.
func (o *outbox) send(mayWait bool) {
	for {
		if !mayWait && o.out.flushWouldWait() {
			go o.send(true)
			return
		}
		if o.out.flush() != nil {
			o.out.conn.socket.Close()
		}
		o.mu.Lock()
		queue, size := o.mu.queue, 0
		for _, message := range queue {
			size += len(message)
		}
		if !mayWait && size > batchSize/2 {
			o.mu.Unlock()
			go o.send(true)
			return
		}
		o.mu.queue, o.mu.sending = nil, size > 0
		o.mu.Unlock()
		if size == 0 {
			return
		}
		for _, message := range queue {
			if _, err := o.out.Write(message); err != nil {
				o.out.conn.socket.Close()
			}
		}
	}
}
