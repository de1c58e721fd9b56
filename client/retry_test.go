package client

import (
	"context"
	"errors"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
)

func TestAnIngestOutlastsARestartButNotFullDisks(t *testing.T) {
	dir, err := config.Init(t.TempDir(), []string{"127.0.0.1", "127.0.0.1", "127.0.0.1"}, 1, nil)
	if err != nil {
		t.Fatal(err)
	}
	c, err := Open(dir.Dir)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	c.askNoNode()
	for _, test := range []struct {
		down, full time.Duration // until when the nodes give each answer
		want       error
	}{
		{0, time.Hour, errs.Overloaded},
		{0, 2 * time.Second, nil},
		{time.Minute, time.Minute + 2*time.Second, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			err := c.retry(t.Context(), lasting, anyNode, func(int) error {
				if time.Since(began) < test.down {
					return errs.Unavailable
				} else if time.Since(began) < test.full {
					return errs.Overloaded
				}
				return nil
			})
			if took := time.Since(began); !errors.Is(err, test.want) || took > test.down+5*time.Second {
				t.Errorf("%+v: %v after %v", test, err, took)
			}
		})
	}
}

func TestSetSoonGivesUpOnAClusterThatIsDown(t *testing.T) {
	dir, err := config.Init(t.TempDir(), []string{"127.0.0.1", "127.0.0.1", "127.0.0.1"}, 1, nil)
	if err != nil {
		t.Fatal(err)
	}
	c, err := OpenOver(func(context.Context, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED }, dir.Dir)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), lasting.silent/2)
	defer cancel()
	if _, err := c.Set(ctx, SetRequest{Signal: "x", Owner: "bob"}); !errors.Is(err, errs.Unavailable) || ctx.Err() != nil {
		t.Errorf("got %v", err)
	}
}
