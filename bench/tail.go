package bench

import (
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/client"
)

// Tail returns the share of a job's time that came after its median node had ended its last task.
// A node that was granted but ran nothing ended at the start. Holders outside the grant run only the first stage, and don't count.
func Tail(job client.Job, timeline []client.Span) float64 {
	ends := map[int]float64{}
	for _, span := range timeline {
		if !span.Wasted {
			ends[span.Node] = max(ends[span.Node], span.End)
		}
	}
	sorted := append(make([]float64, job.Nodes), slices.Sorted(maps.Values(ends))...)
	granted := sorted[len(sorted)-job.Nodes:]
	return 1 - (granted[(job.Nodes-1)/2]+granted[job.Nodes/2])/2/job.Seconds
}
