package rpc

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
)

// Nodes send each other HTTP's requests and replies, but not in HTTP's syntax. net/http passes each
// call through four or more goroutines, and waking their threads cost more than most calls' work.
//
// A connection begins with one request of HTTP/1.1, which has no reply, and whose path says what it is to be.
// After that each message is a head and then its body.
const (
	pipePath  = Prefix + "pipe"  // one call at a time, whose bodies are streamed: see pipe.go
	trunkPath = Prefix + "trunk" // many calls at once, whose bodies are whole: see trunk.go

	// maxHead bounds a head, as net/http does a header.
	maxHead = 1 << 20
	// unsized is the size of a body that comes in chunks, each after its size, and ends with an empty one.
	unsized = -1
	// sizeBytes is the length of the size that is before a head or a chunk.
	sizeBytes = 4
)

func opening(path string) []byte { return []byte("GET " + path + " HTTP/1.1\r\nHost: node\r\n\r\n") }

type kind int64

const (
	whole kind = iota // a request, or a reply whose handler needs no more word
	// The rest are only on trunks.
	held     // a reply whose handler runs until the caller hangs up
	brokeOff // the caller has hung up, or the handler has panicked
)

// head starts a request or a reply.
type head struct {
	kind                 kind
	call                 int64 // which, on a trunk
	size                 int64 // of the body
	status               int64
	method, host, target string
	header               http.Header
}

func (h *head) numbers() [4]*int64 { return [4]*int64{(*int64)(&h.kind), &h.call, &h.size, &h.status} }

func requestHead(r *http.Request) head {
	return head{size: r.ContentLength, method: r.Method, host: r.URL.Host, target: r.URL.RequestURI(), header: r.Header}
}

// encode returns its size, its numbers as varints, and its strings, each after its length. It leaves room for more bytes.
func (h *head) encode(room int) []byte {
	text := make([]byte, sizeBytes, 192+room)
	for _, n := range h.numbers() {
		text = binary.AppendVarint(text, *n)
	}
	add := func(s string) { text = append(binary.AppendVarint(text, int64(len(s))), s...) }
	add(h.method)
	add(h.host)
	add(h.target)
	for name, values := range h.header {
		for _, value := range values {
			add(name)
			add(value)
		}
	}
	binary.BigEndian.PutUint32(text, uint32(len(text)-sizeBytes))
	return text
}

var errGarbled = errors.New("its message can't be read: it may run another release")

func readSize(r io.Reader) (int64, error) {
	var size [sizeBytes]byte
	_, err := io.ReadFull(r, size[:])
	return int64(binary.BigEndian.Uint32(size[:])), err
}

func readHead(r io.Reader) (h head, _ error) {
	size, err := readSize(r)
	if err != nil {
		return h, err
	} else if size > maxHead {
		return h, errGarbled
	}
	rest := make([]byte, size)
	if _, err := io.ReadFull(r, rest); err != nil {
		return h, err
	}
	text := string(rest) // which all its strings share
	number := func() int64 {
		n, width := binary.Varint(rest)
		if width <= 0 {
			err, width = errGarbled, len(rest)
		}
		rest = rest[width:]
		return n
	}
	word := func() string {
		n := number()
		if n < 0 || n > int64(len(rest)) {
			err, n = errGarbled, int64(len(rest))
		}
		s := text[len(text)-len(rest):][:n]
		rest = rest[n:]
		return s
	}
	for _, n := range h.numbers() {
		*n = number()
	}
	h.method, h.host, h.target, h.header = word(), word(), word(), http.Header{}
	for len(rest) > 0 {
		name := word()
		h.header[name] = append(h.header[name], word())
	}
	if h.size < unsized {
		err = errGarbled
	}
	return h, err
}

// response returns a reply as net/http would.
func (h *head) response(to *http.Request, body io.ReadCloser) *http.Response {
	status, text := int(h.status), "200 OK"
	if status != http.StatusOK {
		text = fmt.Sprint(status, " ", http.StatusText(status))
	}
	return &http.Response{StatusCode: status, Status: text, Header: h.header, ContentLength: h.size, Body: body, Request: to}
}

var records = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, recordSize) }}

// outgoing joins short writes into full records, and records into batches, until it is flushed.
type outgoing struct {
	conn   *conn
	record *bufio.Writer // nil unless the socket is corked
}

func (o *outgoing) Write(p []byte) (int, error) {
	if err := o.conn.admitted(); err != nil {
		return 0, err
	}
	if o.record == nil {
		o.record = records.Get().(*bufio.Writer)
		o.record.Reset(o.conn.tls)
		o.conn.socket.cork()
	}
	return o.record.Write(p)
}

// flush sends what has been written.
func (o *outgoing) flush() error {
	if o.record == nil {
		return nil
	}
	err := o.conn.socket.uncork(o.record.Flush())
	o.record.Reset(nil)
	records.Put(o.record)
	o.record = nil
	return err
}

// flushWouldWait sends as much as the kernel takes at once, and reports whether any is left.
// Less than a batch must have been written.
func (o *outgoing) flushWouldWait() bool {
	return o.record != nil && o.record.Flush() == nil && !o.conn.socket.sendNow()
}
