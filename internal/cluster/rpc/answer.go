package rpc

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"runtime/debug"
)

// answerer is a server's end of a pipe or a trunk.
type answerer struct {
	conn    *conn
	in      io.Reader
	from    string
	handler http.Handler
	calls   *inHand
	serving context.Context // as Serve was given it
	// open ends with the connection, and so do the handlers.
	open   context.Context
	hungUp context.CancelFunc
}

// takeOver answers the calls on a connection that has asked to be a pipe or a trunk.
func takeOver(serving context.Context, w http.ResponseWriter, r *http.Request, handler http.Handler, calls *inHand) {
	taken, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	a := &answerer{conn: taken.(*conn), from: r.RemoteAddr, handler: handler, calls: calls, serving: serving}
	early, _ := buffered.Peek(buffered.Reader.Buffered()) // it has that many
	a.in = io.MultiReader(bytes.NewReader(bytes.Clone(early)), a.conn)
	a.open, a.hungUp = context.WithCancel(context.WithoutCancel(r.Context()))
	context.AfterFunc(r.Context(), a.close) // which ends when the server stops, and when this returns
	if r.URL.Path == pipePath {
		a.servePipe()
	} else {
		a.serveTrunk()
	}
}

func (a *answerer) close() {
	a.conn.socket.Close()
	a.hungUp()
}

// handle runs the handler of a request, and reports whether its reply may be finished.
func (a *answerer) handle(ctx context.Context, h head, body io.Reader, w http.ResponseWriter) (ok bool) {
	target, err := url.ParseRequestURI(h.target)
	if err != nil || a.serving.Err() != nil {
		return false
	}
	defer func() {
		if cause := recover(); cause != nil && cause != http.ErrAbortHandler { //nolint:errorlint // it is thrown bare
			slog.Error("a call's handler panicked", "path", target.Path, "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	r := http.Request{
		Method: h.method, URL: target, RequestURI: h.target, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
		Header: h.header, ContentLength: h.size, Body: io.NopCloser(body), RemoteAddr: a.from, Host: h.host,
	}
	a.handler.ServeHTTP(w, r.WithContext(ctx))
	return a.serving.Err() == nil
}

// replyHead is the part of an http.ResponseWriter that pipes and trunks share.
type replyHead struct{ head }

func newReplyHead(call int64) replyHead { return replyHead{head{call: call, header: http.Header{}}} }

func (r *replyHead) Header() http.Header { return r.header }

func (r *replyHead) WriteHeader(status int) {
	if r.status == 0 {
		r.status = int64(status)
	}
}
