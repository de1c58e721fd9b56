package client

import (
	"context"
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Weights fills dst with the weight of each sample of a box, stream by stream. It
// is the share of the sample that was made from valid data, and in a profile the
// number of valid spectra in the bin. A sample whose weight is 0 means nothing.
func (c *Client) Weights(ctx context.Context, s Signal, box Box, dst []float32) error {
	return c.read(ctx, "/v1/weights", s.AsWeights(), box, signal.As[byte](dst))
}

// WeightReader returns Weights for one version, or nil if they are all 1.
func (c *Client) WeightReader(s SignalInfo) func(ctx context.Context, box Box, dst []float32) error {
	if !s.Weighted {
		return nil
	}
	return func(ctx context.Context, box Box, dst []float32) error { return c.Weights(ctx, s.Signal, box, dst) }
}

// Gaps lists the gaps within a box, in order of time, with no sample in two. To store samples again, use GapReader.
func (c *Client) Gaps(ctx context.Context, s Signal, box Box) ([]Gap, error) {
	return c.gaps(ctx, s, box, true)
}

func (c *Client) gaps(ctx context.Context, s Signal, box Box, apart bool) (gaps []Gap, err error) {
	path := named("/v1/gaps", s.Ref().String()) + fmt.Sprintf("&stream=%d&streams=%d&from=%d&to=%d&apart=%t&alternate=%t&held=%t&skip=",
		box.Stream, box.Streams, box.From, box.To, apart, !apart, ctx.Value(heldKey(s.Ref())) != nil)
	for skip := 0; ; {
		page, err := call[api.GapList](ctx, c, brief, get(fmt.Sprint(path, skip)))
		if err != nil {
			return nil, err
		}
		if gaps, skip = append(gaps, page.Gaps...), page.Next; skip == 0 {
			return gaps, nil
		}
	}
}

// GapReader returns a reader of a version's gaps as they are stored, from which its weights follow. Those may overlap, or be Alternate.
func (c *Client) GapReader(s Signal) func(ctx context.Context, box Box) ([]Gap, error) {
	return func(ctx context.Context, box Box) ([]Gap, error) { return c.gaps(ctx, s, box, false) }
}
