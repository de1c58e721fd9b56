package bench

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/bench/probe"
	"github.com/kestrel-ridge/chirpdb/client"
)

// seriesBytes is the size of the sub-bands' series on the wire, for each sample of the input.
const seriesBytes = 7.5

// Work describes a dedispersion to the roofline.
type Work struct {
	Samples float64 // complex, over all streams
	Sweep   float64 // samples, within one stream
	DMs     float64
	// InputBytes and ResultBytes are of one copy.
	InputBytes, ResultBytes float64
	Detected                bool
	Nodes                   float64
	Holders                 float64 // nodes with either copy of the input
}

// Roofline holds the seconds that each resource needs for the best known plan.
type Roofline struct {
	Wire      float64 `json:"wire"`
	Disk      float64 `json:"disk"`
	Processor float64 `json:"processor"`
	// WireBytes is what that plan moves for each sample.
	WireBytes float64 `json:"wire_bytes"`
}

// Seconds is the longest of the three.
func (r Roofline) Seconds() float64 { return max(r.Wire, r.Disk, r.Processor) }

func (r Roofline) String() string {
	return fmt.Sprintf("%.3f s (wire %.3f at %.1f bytes a sample, disk %.3f, processor %.3f)", r.Seconds(), r.Wire, r.WireBytes, r.Disk, r.Processor)
}

// Roofline prices sub-bands with one unbroken stretch a node, whatever a job really did, at
// the rates of a whole cluster. The second copy is sent or computed, whichever is quicker.
// The input is taken to be in the page cache.
func (w Work) Roofline(rates probe.Rates) Roofline {
	price := func(computed, sent float64) Roofline {
		// Stretches are cut where the rows lie, so only nodes that hold none fetch any.
		away := w.InputBytes * (1 - w.Holders/w.Nodes)
		raw, arithmetic := away*computed, rates.Voltages
		stretch := w.Samples * computed / w.Nodes
		series := w.Samples * computed * w.DMs * seriesBytes * min(1-1/w.Nodes, w.Sweep/(4*stretch))
		if w.Detected {
			series, arithmetic = 0, rates.Power
		}
		bytes := raw + series + sent*w.ResultBytes
		return Roofline{
			Wire:      max(bytes/rates.Wire, away/(rates.Wire*w.Holders/w.Nodes)),
			Disk:      2 * w.ResultBytes / rates.Write,
			Processor: w.Samples*computed*(1/rates.Split+w.DMs/arithmetic) + bytes/rates.WireProcessor,
			WireBytes: bytes / w.Samples,
		}
	}
	sent, computed := price(1, 1), price(2, 0)
	if computed.Seconds() < sent.Seconds() {
		return computed
	}
	return sent
}

// Work describes a job on the observation, whose results have not been dropped yet.
func (s *Stored) Work(ctx context.Context, c *client.Client, job client.Job) (Work, error) {
	nodes, err := c.Nodes(ctx)
	if err != nil {
		return Work{}, err
	}
	holders := map[int]bool{}
	for _, segment := range slices.Concat(s.placed.Segments, s.placed.MirrorSegments) {
		holders[segment.Node] = true
	}
	nodes = slices.DeleteFunc(nodes, func(n client.Node) bool { return !n.Up })
	w := Work{
		Samples: float64(s.Samples) * float64(s.Streams()), Sweep: math.Abs(s.DM) * s.band.SweepPerDM(), DMs: float64(len(job.Results)),
		InputBytes: float64(s.Bytes), Detected: job.Request.Output.Detected(),
		Nodes: float64(len(nodes)), Holders: float64(min(len(holders), len(nodes))),
	}
	for _, result := range job.Results {
		info, err := c.Info(ctx, versionOf(result))
		if err != nil {
			return Work{}, err
		}
		w.ResultBytes += float64(info.Bytes)
	}
	return w, nil
}
