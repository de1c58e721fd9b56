package store

import (
	"bytes"
	"errors"
	"hash/crc32"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// sentWith returns a body as it arrives with some bits of its last byte flipped. Its samples start at an offset.
func sentWith(flip byte, body []byte, samples int) io.Reader {
	arrived := bytes.Clone(body)
	arrived[len(arrived)-1] ^= flip
	return segment.Checked{Reader: bytes.NewReader(arrived), CRC: crc32.ChecksumIEEE(body[samples:])}
}

func TestABatchThatHasChangedSinceItWasSentIsAskedForAgain(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, src := newCluster(t, 4), newSource(1, signal.Int8, 4, 1000)
		for _, key := range []string{api.ByBlock, api.ByStream} {
			in, before := c.leaveOpen(src, src.request(key, api.Distribution{Key: key})), len(c.onDisk())
			put := func(flip byte, again *api.Again) error {
				return c.stores[0].PutBatch(c.ctx, ann, api.Batch{Ref: in.Ref, Samples: 1000, Again: again}, sentWith(flip, src.raw, 0))
			}
			c.refusedFor(errs.Unavailable, "checksum", put(1, nil))
			if files := len(c.onDisk()); files != before {
				t.Errorf("by %s, a refused batch left %d files", key, files-before)
			}
			c.must(put(0, nil))
			c.refusedFor(errs.Unavailable, "checksum", put(1, nil))
			c.refusedFor(errs.Unavailable, "checksum", put(1, &api.Again{}))
			c.must(errors.Join(put(0, &api.Again{}), c.reads(key, src)))
		}
	})
}

func TestAPieceThatHasChangedSinceItWasSentIsNotBlamedOnTheDump(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, src, head, pieces := newLoadCluster(t)
		id := c.beginLoad(head, "back")
		for i, piece := range pieces {
			samples := bytes.IndexByte(piece, '\n') + 1
			c.refusedFor(errs.Unavailable, "checksum", second(c.stores[0].LoadPiece(c.ctx, ann, id, int64(i), sentWith(1, piece, samples))))
			c.must(second(c.stores[0].LoadPiece(c.ctx, ann, id, int64(i), sentWith(0, piece, samples))))
		}
		c.must(errors.Join(second(c.stores[0].FinishLoad(c.ctx, ann, id)), c.reads("back", src)))
	})
}

func TestABitThatFlipsOnItsWayToASecondDiskIsNotStored(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, src := newCluster(t, 3), newSource(1, signal.Int8, 4, 1000)
		var flipped atomic.Bool
		for node := range c.routes {
			usual, faulty := c.routes[node].Load(), http.NewServeMux()
			faulty.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodPut && r.ContentLength == int64(len(src.raw)) && flipped.CompareAndSwap(false, true) {
					data, _ := io.ReadAll(r.Body)
					data[0] ^= 1
					r.Body = io.NopCloser(bytes.NewReader(data))
				}
				usual.ServeHTTP(w, r)
			})
			c.routes[node].Store(faulty)
		}
		c.ingest("x", src, api.Distribution{}) // with no checksum, so the first node takes one
		c.must(errors.Join(errIf(!flipped.Load()), c.twice("x"), c.reads("x", src)))
	})
}
