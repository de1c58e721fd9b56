package store

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
)

func TestAnAmendmentIsRefusedIfItGivesAKeyTwoValues(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.ingest("x", tiny(1), api.Distribution{})
		r := api.AmendRequest{Signal: "x", Header: map[string]string{"source": "B1937+21", "SOURCE": "B0329+54"}}
		c.refusedFor(errs.Invalid, "can't be both", second(c.stores[0].Amend(c.ctx, ann, r)))
	})
}
