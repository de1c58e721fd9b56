package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

func TestASealedPieceIsDecodedAsSoonAsItsHolderIsLate(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 7)
		pieces, data := c.sealed()
		p, reader := pieces[0], c.stores[6]
		for _, net := range c.nets {
			for other := range c.nets {
				c.must(net.Greet(c.ctx, other))
			}
		}
		c.nets[p.Copies[0].Node].Deafen()
		began, got := time.Now(), make([]byte, p.Size)
		c.must(reader.FetchRows(c.ctx, segment.Interactive, p, p, got))
		if took := time.Since(began); took > 500*time.Millisecond || !bytes.Equal(got, data[0]) {
			t.Errorf("it took %v, or gave other bytes", took)
		}
	})
}
