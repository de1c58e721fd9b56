package rpc_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs/httperr"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc/rpctest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

func atOnce(int32) time.Duration { return 0 }

// fetch returns the whole reply to a body.
func fetch(ctx context.Context, p *rpc.Peers, query string, body ...[]byte) (string, error) {
	reply, err := p.Do(ctx, 1, http.MethodPost, "/node/work?"+query, body...)
	if err != nil {
		return "", err
	}
	defer reply.Close()
	text, err := io.ReadAll(reply)
	return string(text), err
}

func TestEveryKindOfReplyLeavesItsPipeFitForTheNext(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		long := strings.Repeat("pulsar", 100000)
		d := newDialler(t, atOnce, func(w http.ResponseWriter, r *http.Request) {
			switch r.URL.RawQuery {
			case "refused":
				httperr.Write(w, errs.Denied.Errorf("no"))
			case "sized":
				w.Header().Set("Content-Length", "600000")
				_, _ = io.WriteString(w, long)
			case "chunked":
				_, _ = io.WriteString(w, long[:6])
				_, _ = io.WriteString(w, long[6:])
			case "slow":
				w.(http.Flusher).Flush()
				time.Sleep(100 * time.Millisecond)
				_, _ = io.WriteString(w, "late")
			}
		})
		for _, unread := range []string{"", "a", long} {
			for _, c := range [][2]string{{"empty", ""}, {"refused", ""}, {"sized", long}, {"slow", "late"}, {"chunked", long}} {
				if got, err := fetch(t.Context(), d.Peers, c[0], []byte(unread)); got != c[1] || (err != nil) != (c[0] == "refused") || err != nil && !errors.Is(err, errs.Denied) {
					t.Errorf("%s, after %d bytes: got %d bytes, %v", c[0], len(unread), len(got), err)
				}
			}
		}
		if n := d.dials.Load(); n != 1 {
			t.Errorf("they took %d connections", n)
		}
	})
}

func TestAReplyThatBreaksOffIsNeverTakenForWhole(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		d := newDialler(t, atOnce, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.RawQuery == "short" {
				w.Header().Set("Content-Length", "100001")
			}
			if _, _ = w.Write(make([]byte, 100000)); r.URL.RawQuery == "aborted" {
				panic(http.ErrAbortHandler)
			}
		})
		for _, query := range []string{"short", "aborted"} {
			if got, err := fetch(t.Context(), d.Peers, query); len(got) != 100000 || !errors.Is(err, rpc.ErrUnreachable) {
				t.Errorf("%s: got %d bytes, %v", query, len(got), err)
			}
		}
	})
}

func TestAHandlerIsStoppedWhenItsCallerLeavesAPipe(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		ended := make(chan error)
		d := newDialler(t, atOnce, func(_ http.ResponseWriter, r *http.Request) {
			_, err := io.ReadAll(r.Body)
			<-r.Context().Done()
			ended <- err
		})
		leaving, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := fetch(leaving, d.Peers, "", []byte("all")); !errors.Is(err, context.DeadlineExceeded) || <-ended != nil {
			t.Errorf("the call gave %v", err)
		}
		_, err := d.Send(t.Context(), 1, http.MethodPut, "/node/work", rpc.Body{Size: 9, Open: func(context.Context) io.ReadCloser {
			return io.NopCloser(io.LimitReader(strings.NewReader("some"), 4))
		}})
		if read := <-ended; err == nil || !errors.Is(read, io.ErrUnexpectedEOF) {
			t.Errorf("a body that was cut short gave its caller %v, and its handler %v", err, read)
		}
	})
}

func TestPipesFromBeforeARestartCostNoCall(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		nodes := rpctest.New(t, 2)
		nodes[1].Mux.HandleFunc("/node/work", func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			time.Sleep(100 * time.Millisecond)
			_, _ = w.Write(body)
		})
		if err := (&dialler{Peers: nodes[0].Peers}).start(t.Context(), "POST", 5)(); err != nil {
			t.Fatal(err)
		}
		nodes[1].Stop()
		nodes[1].Start()
		if got, err := fetch(t.Context(), nodes[0].Peers, "", []byte("again")); got != "again" || err != nil || nodes[0].Suspect(1) {
			t.Errorf("got %q, %v", got, err)
		}
	})
}

func TestLaterConnectionsResumeASessionAndStillNameTheirCaller(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		d := newDialler(t, atOnce, func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost {
				_, _ = fmt.Fprint(w, r.TLS.DidResume, " ", trust.PeerOf(r.TLS).Name == trust.NodeName(0))
			}
		})
		if err := d.Greet(t.Context(), 1); err != nil { // the line first
			t.Fatal(err)
		}
		if got, err := fetch(t.Context(), d.Peers, ""); got != "true true" {
			t.Errorf("resumed, and named: %s; %v", got, err)
		}
	})
}

func TestAReplyThatIsClosedEarlyKeepsItsPipeOnlyIfLittleIsLeft(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		d := newDialler(t, atOnce, func(w http.ResponseWriter, r *http.Request) {
			size, _ := strconv.Atoi(r.URL.RawQuery)
			if _, _ = w.Write(make([]byte, size)); size == 1 {
				w.(http.Flusher).Flush()
				<-r.Context().Done()
			}
		})
		for _, c := range [][2]int{{100, 1}, {100000, 1}, {1000000, 2}, {1, 3}} { // a size, and the dials so far
			reply, err := d.Do(t.Context(), 1, http.MethodGet, fmt.Sprint("/node/work?", c[0]))
			if err != nil {
				t.Fatal(err)
			}
			reply.Close()
			time.Sleep(time.Second)
			if got, err := fetch(t.Context(), d.Peers, "7"); len(got) != 7 || err != nil || int(d.dials.Load()) != c[1] {
				t.Errorf("after %d bytes unread: %d dials, and then %d bytes, %v", c[0], d.dials.Load(), len(got), err)
			}
		}
	})
}

// The handler has then ended, but its reply waits for the rest of the request.
func TestALongRequestThatIsRefusedOnASlowLinkIsSentOnce(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		nodes, calls := rpctest.New(t, 2), 0
		nodes[1].Mux.HandleFunc("/node/work", func(w http.ResponseWriter, _ *http.Request) {
			calls++
			httperr.Write(w, errs.Overloaded.Errorf("the disk is full"))
		})
		nodes[0].Over(slowLink(t))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := fetch(ctx, nodes[0].Peers, "", make([]byte, 1<<20)); !errors.Is(err, errs.Overloaded) || calls != 1 {
			t.Errorf("it was sent %d times, and gave %v", calls, err)
		}
	})
}
