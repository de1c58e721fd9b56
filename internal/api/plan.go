package api

import (
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// The placements that a plan can have, and the ways to make a second copy.
const (
	Stay      = "stay"
	Spread    = "spread"
	Cache     = "cache"
	Rebalance = "rebalance"

	Sent     = "sent"
	Computed = "computed"
)

// Explanation shows the plans that were priced, and why one won.
type Explanation struct {
	Method           string  `json:"method"`
	Placement        string  `json:"placement"`
	SecondCopy       string  `json:"second_copy"`
	Nodes            int     `json:"nodes"`
	PredictedSeconds float64 `json:"predicted_seconds"`
	Why              string  `json:"why"`

	Stages  []PlanStage `json:"stages"` // of the chosen plan
	Plans   []Plan      `json:"plans"`  // best first
	Refused []Refusal   `json:"refused,omitempty"`

	InputBytes   int64 `json:"input_bytes"`
	Holders      int   `json:"holders"` // nodes with either copy of the input
	ClusterNodes int   `json:"cluster_nodes"`
	// CachedOn counts the nodes through whose caches the job reads, and WillCacheOn those of a new cache that it has filled.
	CachedOn    int `json:"cached_on,omitempty"`
	WillCacheOn int `json:"will_cache_on,omitempty"`
	// Rates are the medians of those that the nodes have learnt.
	Rates Rates `json:"rates"`
	// Trunk is the bytes a second between two rooms of nodes, if their transfers have shown any.
	Trunk float64 `json:"trunk,omitempty"`
}

// Plan is one priced way to run the job. Its cost includes any move.
type Plan struct {
	Method     string `json:"method"`
	Placement  string `json:"placement"`
	SecondCopy string `json:"second_copy"`
	Nodes      int    `json:"nodes"`
	Tasks      int    `json:"tasks"`
	// Apart marks a spread that leaves the input's holders only to send it.
	Apart bool `json:"apart,omitempty"`
	Cost
	// Work is the node-seconds that it takes of the cluster, for arithmetic, bytes and calls.
	Work float64 `json:"work"`
	// Price adds to Seconds the delay that its Work causes to other users' jobs, and has only this job's share
	// of a move. The plan with the least is chosen.
	Price       float64 `json:"price"`
	MoveSeconds float64 `json:"move_seconds,omitempty"`
	Chosen      bool    `json:"chosen"`
}

// Refusal says why a method cannot do the job.
type Refusal struct {
	Method string `json:"method"`
	Reason string `json:"reason"`
}

// Cost is a prediction in seconds. CPU, Disk and Network are each the time of
// the node that needs that resource longest. They overlap, so Seconds is less
// than their sum. Queue is the part of Seconds that is due to other jobs.
type Cost struct {
	Seconds float64 `json:"seconds"`
	CPU     float64 `json:"cpu"`
	Disk    float64 `json:"disk"`
	Network float64 `json:"network"`
	Queue   float64 `json:"queue"`

	WireBytes  int64 `json:"wire_bytes"`
	SpillBytes int64 `json:"spill_bytes"`
}

// Add adds o to c.
func (c *Cost) Add(o Cost) {
	c.Seconds += o.Seconds
	c.CPU += o.CPU
	c.Disk += o.Disk
	c.Network += o.Network
	c.Queue += o.Queue
	c.WireBytes += o.WireBytes
	c.SpillBytes += o.SpillBytes
}

// PlanStage is a stage of a job's program, with what is expected of it.
type PlanStage struct {
	flow.Stage
	Nodes     int  `json:"nodes"`   // that run its tasks
	Sources   int  `json:"sources"` // nodes that it reads or fetches from
	Predicted Cost `json:"predicted"`
}

// Rates are the speeds of a whole node, however many tasks share them.
type Rates struct {
	// Compute is the seconds of a stage's model that one core does in a second.
	Compute float64 `json:"compute"`
	// Handle is the bytes that one core passes through a socket in a
	// second, with encryption and checksums. On one machine it is all that the
	// wire costs.
	Handle float64 `json:"handle"`
	// Carried is the part of Handle's time that is spent outside the node's process, as in tunnels.
	Carried float64 `json:"carried,omitempty"`
	Wire    float64 `json:"wire"`  // bytes a second, each way
	Read    float64 `json:"read"`  // bytes a second
	Write   float64 `json:"write"` // synced bytes a second
}

func (r Rates) String() string {
	return fmt.Sprintf("core speed %.2f; MB/s: %.0f handled by a core, %.0f wire, %.0f read, %.0f written",
		r.Compute, r.Handle/1e6, r.Wire/1e6, r.Read/1e6, r.Write/1e6)
}
