package replica

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// recorded returns 8-bit samples of Gaussian noise.
func recorded(n int, sigma float64) []byte {
	data, random := make([]byte, n), rand.New(rand.NewPCG(4, 4))
	for i := range data {
		data[i] = byte(int(1024.5 + sigma*random.NormFloat64()))
	}
	return data
}

func TestCodedReadsAreExactAndSmaller(t *testing.T) {
	t.Parallel()
	c, data := newCluster(t, 2), slices.Concat(recorded(3<<20, 12), make([]byte, 300_000), noise(300_001))
	p, err := c.stores[0].WritePiece(c.ctx, "job", Blob(int64(len(data))).Box, data, Hints{Alone: true})
	c.must(err)
	for _, span := range []segment.Span{{From: 5, To: 6}, {From: 77, To: 1 << 20}, {To: p.Size}} {
		var wire atomic.Int64
		got := make([]byte, span.To-span.From)
		request := getRequest{selection: byteRange(p, span), Copy: p.Copies[0], Left: int64(len(got)), Coded: true}
		_, err := c.stores[1].get(rpc.Metered(c.ctx, &wire), [][]byte{got}, request)
		if err != nil || !bytes.Equal(got, data[span.From:span.To]) || wire.Load() > 1000+request.Left*4/5 {
			t.Errorf("%+v is wrong, or took %d bytes, or %v", span, wire.Load(), err)
		}
	}
}

func FuzzCoding(f *testing.F) {
	var seed bytes.Buffer
	_, _ = encoder{new(coder), &seed}.Write(recorded(2000, 3))
	f.Add(seed.Bytes())
	f.Add(recorded(2000, 3))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = io.Copy(io.Discard, &decoder{coder: new(coder), r: bytes.NewReader(data)}) // it must not panic
		var coded bytes.Buffer
		_, _ = encoder{new(coder), &coded}.Write(data)
		if got, err := io.ReadAll(&decoder{coder: new(coder), r: &coded}); err != nil || !bytes.Equal(got, data) {
			t.Errorf("it came back changed, or %v", err)
		}
	})
}

// BenchmarkCodedRead has all readers draw on one holder. Limit the loopback's rate to see what coding is for.
func BenchmarkCodedRead(b *testing.B) {
	c := newDiskCluster(b)
	p, err := c.stores[0].WritePiece(c.ctx, "job", Blob(benchPiece).Box, recorded(benchPiece, 12), Hints{Alone: true})
	c.must(err)
	for i, name := range []string{"plain", "coded"} {
		b.Run(name, func(b *testing.B) {
			c.eachCore(b, func(*Store) error {
				return c.stores[1].WithCopyBuffer(c.ctx, benchPiece, func(dst []byte) error {
					_, err := c.stores[1].get(c.ctx, [][]byte{dst}, getRequest{byteRange(p, p.Span(p)), p.Copies[0], segment.Job, p.Size, i == 1, nil})
					return err
				})
			})
		})
	}
}
