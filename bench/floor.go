package bench

import (
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

// Floor returns plan.Floor for a job whose results have not been dropped yet.
// wire and write are one node's rates in MB/s, as bench/probe prints them.
func Floor(ctx context.Context, c *client.Client, job client.Job, wire, write float64) (float64, error) {
	nodes, err := c.Nodes(ctx)
	if err != nil {
		return 0, err
	}
	input, err := c.Info(ctx, job.Request.Input)
	if err != nil {
		return 0, err
	}
	holders := map[int]bool{}
	for _, s := range slices.Concat(input.Segments, input.MirrorSegments) {
		holders[s.Node] = true
	}
	bound := plan.Bound{
		Method: job.Method, Samples: input.Samples * int64(input.Streams()), InputBytes: input.Bytes,
		Nodes: len(nodes), Holders: len(holders), Wire: wire * 1e6, Write: write * 1e6,
	}
	for _, result := range job.Results {
		info, err := c.Info(ctx, versionOf(result))
		if err != nil {
			return 0, err
		}
		bound.ResultBytes += info.Bytes
	}
	return plan.Floor(bound), nil
}
