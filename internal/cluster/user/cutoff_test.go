package user_test

import (
	"errors"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/user"
)

func TestANodeThatHasLostTheCatalogDoesNotKeepEachCallerWaiting(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		ctx, member := t.Context(), catalogtest.Start(t)
		c := catalogtest.Client(t, 0, member)
		r, err := user.New(ctx, c, account("root", "1", true))
		expect(t, err, nil)
		silent, err := memnet.Of(t).Listen("127.0.0.1:0")
		expect(t, err, nil)
		defer silent.Close()
		expect(t, c.SetMembers([]catalog.Member{{Addr: silent.Addr().String()}}), nil)
		running, stop := r.Guard(ctx, "root", "1")
		defer stop()
		_, first := r.Check(ctx, "root", "1")
		expect(t, first, errs.Unavailable)
		began := time.Now()
		if _, err := r.Check(ctx, "root", "1"); err != first || time.Since(began) > c.Timeouts().Check/2 { //nolint:errorlint // the very same, so no lookup was waited out
			t.Errorf("the next caller got %v, after %v", err, time.Since(began))
		}
		time.Sleep(time.Second) // a long election, which work that has begun outlasts

		expect(t, c.SetMembers([]catalog.Member{member}), nil)
		for err = first; errors.Is(err, errs.Unavailable); time.Sleep(time.Millisecond) {
			_, err = r.Check(ctx, "root", "1")
		}
		expect(t, err, nil)
		expect(t, running.Err(), nil)
	})
}
