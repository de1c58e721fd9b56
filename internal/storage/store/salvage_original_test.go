package store

import (
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
)

func TestTheOriginalIsNotTakenWhileTheNameWouldKeepTheGapsOfAnAcceptedLoss(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, src := newCluster(t, 2), small(1)
		c.ingest("x", src, api.Distribution{})
		c.remove(c.pieces("x")[0].Copies...)
		c.must(second(c.stores[0].AcceptLoss(c.ctx, ann, "x")))
		_, err := c.stores[0].BeginIngest(c.ctx, ann, src.request("x", api.Distribution{}))
		if c.refused(errs.Exists, err); !strings.Contains(err.Error(), "drop x@2") {
			t.Errorf("it says: %v", err)
		}
		c.must(second(c.stores[0].Drop(c.ctx, ann, "x@2", 0)))
		in, err := c.stores[0].BeginIngest(c.ctx, ann, src.request("x", api.Distribution{}))
		if c.must(err); !in.Stored[0].Resend {
			t.Errorf("the lost rows are not asked for: %+v", in.Stored)
		}
	})
}
