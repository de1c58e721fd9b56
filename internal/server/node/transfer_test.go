package node

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

// slowLink is a connection whose other end takes a while over every 32 KiB, in either direction.
type slowLink struct {
	http.ResponseWriter
	net.Conn
}

func (l slowLink) Write(p []byte) (int, error) { return l.Conn.Write(p) }

func callOver(ctx context.Context, t *testing.T, each time.Duration) *call {
	near, far := net.Pipe()
	t.Cleanup(func() { near.Close() })
	for _, move := range []func([]byte) (int, error){far.Read, far.Write} {
		go func() {
			for sleep.For(t.Context(), each) {
				_, _ = move(make([]byte, 32<<10)) // it fails only once the test is over
			}
		}()
	}
	return &call{ctx: ctx, w: slowLink{Conn: near}, r: &http.Request{Body: near}}
}

func TestOnlySilenceEndsATransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := callOver(t.Context(), t, stallLimit/2)
		if _, err := io.CopyN(c.reply(), c.body(), 1<<20); err != nil {
			t.Errorf("a steady transfer of half an hour failed: %v", err)
		}
		c = callOver(t.Context(), t, 2*stallLimit)
		if _, err := c.body().Read(make([]byte, 1)); !errors.Is(err, errs.Unavailable) {
			t.Errorf("a silent sender gave %v", err)
		}
		if _, err := callOver(t.Context(), t, 2*stallLimit).reply().Write(make([]byte, 1)); err == nil {
			t.Error("a silent receiver was waited for")
		}
	})
}

func TestAReplyEndsWithItsCredential(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, withdraw := context.WithTimeout(t.Context(), time.Second)
		defer withdraw()
		began := time.Now()
		if _, err := callOver(ctx, t, time.Minute).reply().Write(make([]byte, 1)); err == nil || time.Since(began) > time.Second {
			t.Errorf("the write ended after %v with %v", time.Since(began), err)
		}
	})
}
