package table

import (
	"errors"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestAnOpenIngestIsMendedHoweverLargeItsBatchRecords(t *testing.T) {
	t.Parallel()
	c, src := newCluster(t, 3), newSource(1, signal.Int8, 1, 7<<18)
	for at := int64(0); at < src.meta.Samples; at += 1 << 18 / maxGaps {
		src.gaps = append(src.gaps, signal.Gap{Streams: 1, From: at, To: at + 1})
	}
	in, err := c.stores[0].BeginIngest(c.ctx, ann, src.request("x", api.Distribution{OnSegments: []int{2}}))
	c.must(err)
	for i := range src.batches(in) {
		c.must(src.put(c.ctx, c.stores[0], in, i))
	}
	for file := range c.onDisk() {
		if file.Node == 1 {
			c.must(c.disks[file.Segment].Remove(file.File.String()))
		}
	}
	c.must(second(c.stores[0].mend(c.ctx, mendRequest{Ref: in.Ref})))
	c.must(second(c.safe()))
	c.must(c.reads("x", src))
}

// The mends of the first drain's audit do nothing while it is called off.
func TestADrainThatIsCalledOffAndBegunAgainIsAuditedAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.ingest("x", small(1), api.Distribution{})
	s, view := c.stores[0], c.members.Views[0]
	c.must(view.Drain(c.ctx, 1))
	a := &auditor{Store: s, audited: map[int]string{1: s.trouble(s.roster(), 1)}}
	c.must(errors.Join(view.Activate(c.ctx, 1), view.Drain(c.ctx, 1)))
	c.eventually(func() error { return errors.Join(a.step(c.ctx), second(c.safe(1))) })
}
