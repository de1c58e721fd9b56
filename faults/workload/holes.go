package workload

import (
	"math/bits"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

// closer keeps one recording that was closed with a hole, and now and then makes it anew.
type closer struct {
	name string
	made client.Ref
}

func (c *closer) step(a *actor) {
	switch {
	case c.made.Version == 0:
		c.made = new(recording).closeWithHole(a, c.name)
	case a.oneIn(8):
		a.drop(c.made)
		c.made = client.Ref{}
	}
}

// closeWithHole sends all of a new recording but some batches in its middle, and closes it as users do by default.
// The record holds it to its whole length, so no batch beyond the hole may be lost.
func (it *recording) closeWithHole(a *actor, name string) client.Ref {
	s := it.plan(a, name)
	streams := int64(s.noise.NChan * s.noise.NPol)
	s.pipe, s.to = false, a.Samples*9/8/streams
	hole := int64(1) << (bits.Len64(uint64(s.to/3)) - 1) // a power of two, and so whole batches
	s.noise.GapEvery, s.noise.HoleFrom, s.noise.HoleTo = 0, hole, 2*hole
	for s.acked < s.to-hole {
		if err := s.send(a, s.to, a.upTo(a.Think)); !passing(err) || !sleep.For(a.life, retryAfter) {
			return s.ref // the record has the error
		}
	}
	a.inspect(s.ref)
	_ = a.settle(history.Op{Kind: history.Close, Ref: s.ref}, func(op *history.Op) error { // likewise
		closed, err := a.c.CloseIngest(a.life, name)
		if err != nil {
			return err
		}
		if closed.GapSamples != hole*streams {
			a.log.Miss(history.Faithful, "%s has %d samples in gaps, and %d were never sent", s.ref, closed.GapSamples, hole*streams)
		}
		op.Seen = []history.Seen{history.SeenOf(closed.Signal)}
		it.keep(a, s, s.to)
		return nil
	})
	it.open = nil
	_ = a.readBack(s.ref, a.once) // likewise
	return s.ref
}
