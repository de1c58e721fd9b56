package replica

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/packed"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

func TestAnyBoxOfAPackedPieceIsRead(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		for _, form := range packed.Forms {
			readAnyBox(t, form)
		}
	})
}

func readAnyBox(t *testing.T, form packed.Form) {
	c, random := newCluster(t, 3), rand.New(rand.NewPCG(2, 3))
	for _, box := range []signal.Box{
		{Stream: 1, Streams: 2, From: 7, To: 40_011},
		{Streams: 3, To: 60_000, Stride: 1000, Offset: 300, Run: 100},
		{Streams: 2, From: 5, To: 5 + packed.Block - 1},
	} {
		n := box.Len()
		rows := make([]complex64, int64(box.Streams)*n)
		for i := range rows {
			rows[i] = complex(random.Float32(), random.Float32())
		}
		w, err := c.stores[0].StreamPiece(c.ctx, "job", box, form.BoxBytes(box), Hints{})
		c.must(err)
		c.must(form.NewWriter(w, box).Write(rows))
		p, err := w.Close()
		c.must(err)
		stored := make([]byte, p.Size)
		c.must(c.stores[0].FetchRows(c.ctx, segment.Job, p, p, stored))
		for i := range int64(box.Streams) {
			form.Unpack(rows[i*n:][:n], stored[i*p.RowSize():], 0, n)
		}
		for range 60 {
			from := random.Int64N(box.To)
			want := signal.Box{Stream: random.IntN(2), Streams: 2, From: from, To: from + 1 + random.Int64N(1<<random.IntN(17))}
			if random.IntN(3) == 0 {
				want.Stride, want.Offset, want.Run = 90, random.Int64N(90), 1+random.Int64N(90)
			}
			got, expected := make([]complex64, 2*want.Len()), make([]complex64, 2*want.Len())
			signal.Copy(signal.As[byte](expected), want, signal.As[byte](rows), box, 8)
			_, err := c.stores[random.IntN(3)].ReadBox(c.ctx, segment.Job, signal.Ref{}, signal.Complex64, []Piece{p}, want, signal.As[byte](got))
			if c.must(err); !slices.Equal(got, expected) {
				t.Fatalf("box %+v of piece %+v was read wrongly", want, box)
			}
		}
	}
}

func TestRowsThatChangeOnTheirWayToTheDisksAreRestored(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, data := newCluster(t, 2), noise(leastStep+1)
		w, err := c.stores[0].StreamPiece(c.ctx, "job", Blob(leastStep+1).Box, leastStep+1, Hints{})
		c.must(err)
		first, err := w.Next(leastStep)
		c.must(err)
		copy(first, data)
		last, err := w.Next(1)
		c.must(err)
		copy(last, data[leastStep:])
		first[0] ^= 1 // no copy has begun on it, since they take more at a time
		p, err := w.Close()
		c.must(err)
		c.holds(p, Copies, data)
	})
}
