package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"log"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs/httperr"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

const (
	// Prefix starts every path that only nodes may call.
	Prefix   = "/node/"
	pingPath = Prefix + "ping"
	// WithdrawnPath gives anyone with a certificate the withdrawals that a node knows, even without the catalog.
	WithdrawnPath = "/v1/withdrawn"
	// maxMessage bounds a JSON request.
	maxMessage = 256 << 20
)

// Withdrawn is the reply at WithdrawnPath.
type Withdrawn = trust.Withdrawn

// LastRestore is trust.LastRestore, for clients.
const LastRestore = trust.LastRestore

type connKey struct{}

// serverLog takes what net/http reports, which is the only word of a handler's
// panic. The rest is of broken connections, which are routine.
type serverLog struct{}

func (serverLog) Write(line []byte) (int, error) {
	if text := strings.TrimSpace(string(line)); strings.Contains(text, "panic serving") {
		slog.Error(text)
	} else {
		slog.Debug(text)
	}
	return len(line), nil
}

// Serve answers nodes and users on a TCP listener until ctx ends. It keeps
// users out of Prefix and withdrawn nodes out of everything, and sets each
// request's TLS field for trust.PeerOf.
// A handler that sends much should set Content-Length and write large slices.
func Serve(ctx context.Context, l net.Listener, id *trust.Identity, handler http.Handler) error {
	calls := newInHand()
	answer := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := r.Context().Value(connKey{}).(*conn)
		state, peer := c.caller()
		r.TLS = state
		refusal := id.Admit(peer)
		if refusal == nil && peer.IsNode {
			r, refusal = acceptLoan(c, w, r)
		}
		switch {
		case refusal != nil:
			httperr.Write(w, refusal)
		case r.URL.Path == WithdrawnPath && r.URL.RawQuery != "":
			httperr.Write(w, errs.Invalid.Errorf("%s has no parameters: leave out the query", WithdrawnPath))
		case r.URL.Path == WithdrawnPath:
			w.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(w).Encode(id.Withdrawn()) // the caller has gone if this fails
		case r.URL.Path == astrayPath:
			calls.serveAstray(w, r)
		case strings.HasPrefix(r.URL.Path, Prefix) && !peer.IsNode:
			httperr.Write(w, errs.Denied.Errorf("only nodes may call %s", Prefix))
		case r.URL.Path != pingPath:
			defer calls.track(CallID(r))()
			if peer.IsNode {
				r = withHurry(withDue(r))
			}
			handler.ServeHTTP(w, r)
		}
	})
	protocols := multiplexed()
	protocols.SetHTTP1(true)
	// Handlers are stopped only once they can't answer. Otherwise a caller could be
	// told that its call was cancelled, where it should find this node out of reach.
	handling, stopHandlers := context.WithCancel(context.WithoutCancel(ctx))
	server := &http.Server{
		Protocols: protocols,
		HTTP2:     &http.HTTP2Config{MaxConcurrentStreams: maxCalls},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if _, peer := r.Context().Value(connKey{}).(*conn).caller(); peer.IsNode && (r.URL.Path == pipePath || r.URL.Path == trunkPath) {
				takeOver(ctx, w, r, answer, calls) // each of whose calls is admitted or refused
			} else {
				answer(w, r)
			}
		}),
		BaseContext:       func(net.Listener) context.Context { return handling },
		ConnContext:       func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, connKey{}, c) },
		ReadHeaderTimeout: 30 * time.Second,
		IdleTimeout:       2 * IdleTimeout, // so that a client closes first, but for its line, which it then dials again
		ErrorLog:          log.New(serverLog{}, "", 0),
	}
	defer context.AfterFunc(ctx, func() {
		server.Close()
		stopHandlers()
	})()
	if err := server.Serve(listener{l, id.Server()}); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// JSON makes the handler for a Call.
func JSON[In, Out any](handle func(context.Context, In) (Out, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var in In
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxMessage)).Decode(&in); err != nil {
			httperr.Write(w, errs.Invalid.Errorf("reading the request: %w", err))
			return
		}
		out, err := handle(r.Context(), in)
		var reply []byte
		if err == nil {
			reply, err = json.Marshal(out)
		}
		if err != nil {
			httperr.Write(w, err)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_, _ = w.Write(reply) // the caller has gone if this fails
	}
}
