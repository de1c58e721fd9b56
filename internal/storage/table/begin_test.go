package table

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// A node that was paused or cut off may act on a request long after its client has had it served by another.
func TestALateRequestOpensNoIngest(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	var sent []api.IngestRequest
	for last := range int64(3) {
		src := small(uint64(last))
		r := src.request("x", api.Distribution{})
		r.Append, r.Last, r.Meta.Start = last > 0, &last, signal.Time{}
		c.send(src, r)
		sent = append(sent, r)
	}
	deliver := func(late []api.IngestRequest) {
		for _, r := range late {
			if in, err := c.stores[1].BeginIngest(c.ctx, ann, r); err != nil || in.Version != 0 || in.Last != 3 {
				t.Errorf("a late request gave %+v, %v", in, err)
			}
		}
	}
	deliver(sent[1:2])
	c.refused(errs.Exists, second(c.stores[1].BeginIngest(c.ctx, ann, sent[0])))
	if latest := c.peek("x"); latest.Open || latest.Version != 3 {
		t.Errorf("the latest version is %+v", latest.Signal)
	}
	c.must(second(c.stores[0].Drop(c.ctx, ann, "x", 0)))
	deliver(sent)
	c.refused(errs.NotFound, second(c.stores[0].Peek(c.ctx, "x")))
}

func TestAnAppendIsNotTakenForARepeatOfOneThatStartedEarlier(t *testing.T) {
	t.Parallel()
	c, src := newCluster(t, 3), small(2)
	first := c.ingest("x", small(1), api.Distribution{})
	r := src.request("x", api.Distribution{})
	r.Append, r.Meta.Start = true, first.Start.AddSamples(first.Samples, first.Rate)
	made := c.send(src, r)
	if again := c.send(src, r); again.Version != made.Version {
		t.Errorf("a repeat made version %d", again.Version)
	}
	r.Meta.Start = made.Start.AddSamples(made.Samples, made.Rate)
	c.refused(errs.Exists, second(c.stores[0].BeginIngest(c.ctx, ann, r)))
}
