package client

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/errs"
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
	if err := s.CheckBox(box); err != nil {
		return err
	}
	size := s.BoxBytes(box)
	if int64(len(dst)) < size {
		return errs.Invalid.Errorf("the samples take %d bytes, and there is room for %d", size, len(dst))
	}
	nodes := c.nodes()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelReads)
	turn := rand.IntN(len(nodes))
	for part := range s.Parts(box, max(leastPart, min(size/parallelReads, api.PartBytes))) {
		preferred := anyNode
		if turn++; size > leastPart {
			preferred = nodes[turn%len(nodes)]
		}
		into := dst[:s.BoxBytes(part)]
		dst = dst[len(into):]
		group.Go(func() error {
			return c.retry(ctx, reading, preferred, func(node int) error { return c.readPart(ctx, node, s, part, into) })
		})
	}
	return group.Wait()
}

// Reader returns Read for one version.
func (c *Client) Reader(s Signal) func(ctx context.Context, box Box, dst []byte) error {
	return func(ctx context.Context, box Box, dst []byte) error { return c.Read(ctx, s, box, dst) }
}

func (c *Client) readPart(ctx context.Context, node int, s Signal, b Box, dst []byte) error {
	path := named("/v1/samples", s.Ref().String()) + fmt.Sprintf("&stream=%d&streams=%d&from=%d&to=%d&stride=%d&offset=%d&run=%d",
		b.Stream, b.Streams, b.From, b.To, b.Stride, b.Offset, b.Run)
	reply, err := c.peers.Do(ctx, node, http.MethodGet, path)
	if err != nil {
		return err
	}
	defer reply.Close()
	if reply.Size != int64(len(dst)) {
		return errs.Conflict.Errorf("%s has %d bytes where its description gives %d: get it again with Info", s.Ref(), reply.Size, len(dst))
	}
	_, err = io.ReadFull(reply, dst)
	return err
}
