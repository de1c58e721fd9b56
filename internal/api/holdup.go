package api

import "fmt"

// What can hold up a job.
const (
	// HeldByCPU is other programs, which took the cores from tasks that had them.
	HeldByCPU = "cpu"
	// HeldByWork is the arithmetic of this job and of others.
	HeldByWork    = "work"
	HeldByDisk    = "disk"
	HeldByNetwork = "network"
	// HeldBySilence is a node that stopped answering.
	HeldBySilence = "silence"
)

// Holdup names what most held up a job.
type Holdup struct {
	Node     int    `json:"node"`
	Resource string `json:"resource"`
	// Segment is the disk's.
	Segment *int `json:"segment,omitempty"`
	// Share is the part of the time for which the resource was taken there, and Usual its median over the job's other nodes.
	Share float64 `json:"share"`
	Usual float64 `json:"usual"`
	// Widespread says that the node was only the worst of many.
	Widespread bool `json:"widespread,omitempty"`
}

func (h Holdup) String() string {
	var what string
	switch h.Resource {
	case HeldBySilence:
		return fmt.Sprintf("node %d, which stopped answering", h.Node)
	case HeldByCPU:
		what = "other programs took its cores"
	case HeldByWork:
		what = "jobs kept its cores busy"
	case HeldByDisk:
		what = fmt.Sprintf("segment %d was busy", *h.Segment)
	default:
		what = "it was waiting for transfers"
	}
	where := fmt.Sprintf("node %d's %s", h.Node, h.Resource)
	if h.Widespread {
		where = fmt.Sprintf("%s on many nodes, and most on node %d", h.Resource, h.Node)
	}
	return fmt.Sprintf("%s: %s %.0f%% of the time, against %.0f%% on the others", where, what, 100*h.Share, 100*h.Usual)
}
