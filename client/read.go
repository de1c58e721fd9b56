package client

import (
	"context"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

const (
	parallelReads = 8
	// leastPart is the size below which another request costs more than it saves.
	leastPart = 2 << 20
)

// Read fills dst with a box of the version that s describes, whatever has been
// added to the signal since. The samples are in s.Coding.Plain(), stream by
// stream, and take s.BoxBytes(box) bytes.
func (c *Client) Read(ctx context.Context, s Signal, box Box, dst []byte) error {
	return c.read(ctx, "/v1/samples", s, box, dst)
}

func (c *Client) read(ctx context.Context, path string, s Signal, box Box, dst []byte) error {
	if err := s.CheckBox(box); err != nil {
		return err
	}
	size := s.BoxBytes(box)
	if int64(len(dst)) < size {
		return errs.Invalid.Errorf("the samples take %d bytes, and there is room for %d", size, len(dst))
	}
	if size > api.PartBytes {
		held, release, err := c.Hold(ctx, s.Ref())
		if err != nil {
			return err
		}
		defer release()
		ctx = held
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelReads)
	nodes := c.nodes()
	var turn atomic.Int64
	turn.Store(rand.Int64N(int64(len(nodes))))
	fetch := func(part Box, into []byte) error {
		preferred := anyNode
		if size > leastPart {
			preferred = nodes[int(turn.Add(1))%len(nodes)]
		}
		return c.readPart(ctx, preferred, path, s, part, into)
	}
	limit := max(leastPart, min(size/parallelReads, api.PartBytes))
	if s.Stride == 0 || box.Stride != 0 || size <= limit || box.Len() < s.Stride {
		for part := range s.Parts(box, limit) {
			into := dst[:s.BoxBytes(part)]
			dst = dst[len(into):]
			group.Go(func() error { return fetch(part, into) })
		}
		return group.Wait()
	}
	for part := range stripes(s, box, limit) {
		group.Go(func() error {
			samples := memory.Get(int(s.BoxBytes(part)))
			defer samples.Release()
			if err := fetch(part, samples.Bytes); err != nil {
				return err
			}
			signal.Copy(dst, box, samples.Bytes, part, s.Coding.Plain().Bytes(1))
			return nil
		})
	}
	return group.Wait()
}

// stripes cuts a contiguous box along the stripes in which s is stored, into
// parts of about limit bytes. Cut by time, every part would take a sliver from
// every row.
func stripes(s Signal, box Box, limit int64) iter.Seq[Box] {
	run := max(1, limit/(s.BoxBytes(box)/box.Len())/(box.Len()/s.Stride+1))
	return func(yield func(Box) bool) {
		for offset := int64(0); offset < s.Stride; offset += run {
			stripe := box
			stripe.Stride, stripe.Offset, stripe.Run = s.Stride, offset, min(run, s.Stride-offset)
			for part := range s.Parts(stripe, api.PartBytes) {
				if !yield(part) {
					return
				}
			}
		}
	}
}

// Reader returns Read for one version.
func (c *Client) Reader(s Signal) func(ctx context.Context, box Box, dst []byte) error {
	return func(ctx context.Context, box Box, dst []byte) error { return c.Read(ctx, s, box, dst) }
}

func (c *Client) readPart(ctx context.Context, preferred int, path string, s Signal, b Box, dst []byte) error {
	path = named(path, s.Ref().String()) + fmt.Sprintf("&stream=%d&streams=%d&from=%d&to=%d&stride=%d&offset=%d&run=%d",
		b.Stream, b.Streams, b.From, b.To, b.Stride, b.Offset, b.Run)
	if ctx.Value(heldKey(s.Ref())) != nil {
		path += "&held=true"
	}
	return c.reads.receive(ctx, preferred, int64(len(dst)), path, func(reply *rpc.Reply) error {
		if reply.Size != int64(len(dst)) {
			return errs.Conflict.Errorf("%s has %d bytes where its description gives %d: get it again with Info", s.Ref(), reply.Size, len(dst))
		}
		_, err := io.ReadFull(reply, dst)
		return err
	})
}
