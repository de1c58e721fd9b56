package catalog_test

import (
	"errors"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
)

func TestOnlyOneTryOfARequestCommitsItsOutcome(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := catalogtest.New(t)
		first, late := catalog.ForRequest(t.Context(), "r", time.Now), catalog.ForRequest(t.Context(), "r", time.Now)
		if err := c.KeepOutcome(first, "nothing to do"); err != nil {
			t.Fatal(err)
		}
		_, err := c.Commit(late, nil, append(catalog.Outcome(late, "done"), catalog.Put("change", nil))...)
		if !errors.Is(err, errs.Unavailable) || must(c.Get(late, "change")).Rev != 0 {
			t.Errorf("the late try got %v", err)
		}
		if reply := string(must(c.KeptOutcome(late))); reply != `"nothing to do"` {
			t.Errorf("the kept reply is %s", reply)
		}
	})
}
