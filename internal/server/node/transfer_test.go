package node

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// slowLink is a connection that takes a while over each read or write, and keeps to its deadline.
type slowLink struct {
	http.ResponseWriter
	io.Closer
	each     time.Duration
	deadline chan time.Time
}

func (l slowLink) SetReadDeadline(t time.Time) error  { return l.SetWriteDeadline(t) }
func (l slowLink) SetWriteDeadline(t time.Time) error { l.deadline <- t; return nil }
func (l slowLink) Read(p []byte) (int, error)         { return l.Write(p) }

func (l slowLink) Write(p []byte) (int, error) {
	var expired <-chan time.Time
	for done := time.After(l.each); ; {
		select {
		case <-done:
			return len(p), nil
		case t := <-l.deadline:
			expired = time.After(time.Until(t))
		case <-expired:
			return 0, os.ErrDeadlineExceeded
		}
	}
}

func callOver(ctx context.Context, each time.Duration) *call {
	link := slowLink{each: each, deadline: make(chan time.Time, 2)}
	return &call{ctx: ctx, w: link, r: &http.Request{Body: link}}
}

func TestOnlySilenceEndsATransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := callOver(t.Context(), stallLimit/2)
		if _, err := io.CopyN(c.reply(), c.body(), 1<<20); err != nil {
			t.Errorf("a steady transfer of an hour failed: %v", err)
		}
		c = callOver(t.Context(), 2*stallLimit)
		if _, err := c.body().Read(make([]byte, 1)); !errors.Is(err, errs.Unavailable) {
			t.Errorf("a silent sender gave %v", err)
		}
		if _, err := c.reply().Write(make([]byte, 1)); err == nil {
			t.Error("a silent receiver was waited for")
		}
	})
}

func TestAReplyEndsWithItsCredential(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, withdraw := context.WithTimeout(t.Context(), time.Second)
		defer withdraw()
		began := time.Now()
		if _, err := callOver(ctx, time.Minute).reply().Write(make([]byte, 1)); err == nil || time.Since(began) > time.Second {
			t.Errorf("the write ended after %v with %v", time.Since(began), err)
		}
	})
}
