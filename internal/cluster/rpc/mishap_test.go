package rpc_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs/httperr"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc/rpctest"
)

var mishapCalls = flag.Int("mishap-calls", 60, "how many calls each caller makes among mishaps")

// errand tells a handler what to do. Its reply is the seed, repeated.
type errand struct {
	Seed, Sent, Size, Step, Kind int
}

const (
	chunked = iota
	sized
	unread
	refused
	aborted
	dawdling
	errandKinds
)

func repeated(seed, size int) []byte {
	word := []byte(fmt.Sprint(seed, ";"))
	return bytes.Repeat(word, size/len(word)+1)[:size]
}

func (e errand) serve(t *testing.T, w http.ResponseWriter, r *http.Request) {
	switch e.Kind {
	case refused:
		httperr.Write(w, errs.Denied.Errorf("not %d", e.Seed))
		return
	case sized:
		w.Header().Set("Content-Length", strconv.Itoa(e.Size+2))
	case dawdling:
		time.Sleep(25 * time.Millisecond)
	}
	if e.Kind != unread {
		if body, err := io.ReadAll(r.Body); err != nil {
			panic(http.ErrAbortHandler)
		} else if !bytes.Equal(body, e.quoted(e.Sent)) {
			t.Errorf("%+v brought %d other bytes", e, len(body))
		}
	}
	for rest := e.quoted(e.Size); len(rest) > 0; rest = rest[min(len(rest), e.Step):] {
		_, _ = w.Write(rest[:min(len(rest), e.Step)])
	}
	if e.Kind == aborted {
		panic(http.ErrAbortHandler)
	}
}

func (e errand) quoted(size int) []byte { return fmt.Appendf(nil, `"%s"`, repeated(e.Seed, size)) }

// run makes the call in one of several ways, and returns the reply if it was read whole.
func (e errand) run(ctx context.Context, p *rpc.Peers, random *rand.Rand) ([]byte, error) {
	path := fmt.Sprintf("/node/errand?%d,%d,%d,%d,%d", e.Seed, e.Sent, e.Size, e.Step, e.Kind)
	if random.IntN(2) == 0 {
		var got string
		err := p.Call(ctx, 1, path, string(repeated(e.Seed, e.Sent)), &got)
		return []byte(`"` + got + `"`), err
	}
	body, streamed := e.quoted(e.Sent), random.IntN(2) == 0
	reply, err := p.Send(ctx, 1, http.MethodPut, path, rpc.Body{Size: int64(len(body)), Open: func(context.Context) io.ReadCloser {
		if streamed {
			return io.NopCloser(struct{ io.Reader }{bytes.NewReader(body)})
		}
		return io.NopCloser(bytes.NewReader(body))
	}})
	if err != nil {
		return nil, err
	}
	defer reply.Close()
	if random.IntN(4) == 0 {
		_, _ = io.CopyN(io.Discard, reply, random.Int64N(int64(e.Size+1)))
		return nil, context.Canceled
	}
	return io.ReadAll(reply)
}

func TestNoMishapGivesACallAnotherReplyOrLeavesAGoroutineInRealTime(t *testing.T) {
	nodes := rpctest.New(t, 2)
	nodes[1].Mux.HandleFunc("/node/errand", func(w http.ResponseWriter, r *http.Request) {
		var e errand
		_, _ = fmt.Sscanf(r.URL.RawQuery, "%d,%d,%d,%d,%d", &e.Seed, &e.Sent, &e.Size, &e.Step, &e.Kind)
		e.serve(t, w, r)
	})
	var dials, answered atomic.Int32
	nodes[0].Over(func(ctx context.Context, addr string) (net.Conn, error) {
		c, err := rpc.DialTCP(ctx, addr)
		if n := dials.Add(1); err == nil && n%3 == 0 {
			time.AfterFunc(time.Duration(n%50)*time.Millisecond, func() { c.Close() })
		}
		return c, err
	})
	var callers sync.WaitGroup
	for caller := range uint64(12) {
		callers.Go(func() {
			random := rand.New(rand.NewPCG(1, caller))
			size := func() int { return max(0, 1<<random.IntN(20)-3+random.IntN(4)) }
			for range *mishapCalls {
				e := errand{random.IntN(1e9), size(), size(), 1000 + size(), random.IntN(errandKinds)}
				ctx, cancel := context.WithCancel(t.Context())
				if random.IntN(5) == 0 {
					time.AfterFunc(time.Duration(random.IntN(3000))*time.Microsecond, cancel)
				}
				switch got, err := e.run(ctx, nodes[0].Peers, random); {
				case errors.Is(err, context.Canceled) || errors.Is(err, rpc.ErrUnreachable):
				case e.Kind == refused && err != nil && err.Error() == fmt.Sprint("not ", e.Seed):
				case err != nil || e.Kind == aborted || e.Kind == refused || !bytes.Equal(got, e.quoted(e.Size)):
					t.Errorf("%+v gave %d bytes, %v", e, len(got), err)
				default:
					answered.Add(1)
				}
				cancel()
			}
		})
	}
	if callers.Wait(); int(answered.Load()) < *mishapCalls {
		t.Errorf("only %d calls were answered", answered.Load())
	}
	nodes[0].Close()
	for began, stacks := time.Now(), make([]byte, 1<<20); ; time.Sleep(20 * time.Millisecond) {
		text := string(stacks[:runtime.Stack(stacks, true)])
		if !strings.Contains(text, "rpc.(*answerer)") && !strings.Contains(text, "rpc.(*trunk)") && !strings.Contains(text, "rpc.(*pipe") {
			return
		} else if time.Since(began) > 10*time.Second {
			t.Fatal("some goroutines are left:\n", text)
		}
	}
}
