package api

import (
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// MinNodes is the least with which a majority of the catalog outlives any one node.
const MinNodes = 3

// Node is what the cluster knows of one of its nodes.
type Node struct {
	ID       int    `json:"node"`
	Address  string `json:"address"`
	SQL      string `json:"sql"`
	Segments []int  `json:"segments"`
	State    string `json:"state"` // active, draining or removed
	Up       bool   `json:"up"`
	// Generation rises each time the node is replaced, and leaps if a restore gives it up.
	Generation int `json:"generation,omitempty"`
	// MaintainedUntil is set while it is under maintenance.
	MaintainedUntil time.Time `json:"maintained_until,omitzero"`
	// Restarted says that it is under maintenance, and has been started again since it was last found safe to stop.
	Restarted bool `json:"restarted,omitempty"`
	// DrainingSegments are those of its segments that are being emptied on their own.
	DrainingSegments []int `json:"draining_segments,omitempty"`
	// Health says which of its parts are slow, flapping or cut off.
	Health []Verdict `json:"health,omitempty"`
}

// Maintenance asks that nothing be rebuilt while a node is away.
type Maintenance struct {
	// Seconds is how long it lasts, or 0 for DefaultMaintenance.
	Seconds float64 `json:"seconds,omitempty"`
}

// The usual and the longest maintenance. All that time, the node's rows may have one copy.
const (
	DefaultMaintenance = 30 * time.Minute
	LongestMaintenance = 7 * 24 * time.Hour
)

// Rebalancing is how far the latest rebalance has come. Before the first, it is zero.
type Rebalancing struct {
	Started time.Time `json:"started,omitzero"`
	Running bool      `json:"running"`
	// Cancelled says that it was stopped before its end.
	Cancelled  bool  `json:"cancelled,omitempty"`
	MovedBytes int64 `json:"moved_bytes"`
	LeftBytes  int64 `json:"left_bytes"`
	// Waiting says what holds it up, if anything.
	Waiting string `json:"waiting,omitempty"`
	// Spread is set at the end. It is how much fuller the fullest node is than the emptiest, as a share of the mean.
	Spread float64 `json:"spread"`
}

// NodeList is every node that has ever joined, in order.
type NodeList struct {
	Nodes []Node `json:"nodes"`
}

// NodeStatus is what a node says of itself, with or without a catalog.
type NodeStatus struct {
	// Serving is false until the node has caught up with the catalog.
	Serving bool `json:"serving"`
	// LoadingCatalog says that its member is reading the catalog's files, or being sent them.
	LoadingCatalog bool `json:"loading_catalog,omitempty"`
	// Waiting is what it knows that the catalog waits for, while it does not serve.
	Waiting string `json:"waiting,omitempty"`
	// Upgrading says that it serves only administration so far.
	Upgrading bool `json:"upgrading,omitempty"`
	// Release is that of its program, or empty up to 0.4.0.
	Release string `json:"release"`
	// Sees is how many nodes it takes to be up, itself included.
	Sees     int             `json:"sees"`
	Kernels  string          `json:"kernels"`
	Cores    int             `json:"cores"`
	Memory   int64           `json:"memory"` // the budget for jobs, in bytes
	Segments []SegmentStatus `json:"segments"`
	Catalog  CatalogMember   `json:"catalog,omitzero"`
	NodeLoad
}

// CatalogMember describes a node's member of the catalog.
type CatalogMember struct {
	// Segments lists those that have a log that the node needs.
	Segments []int `json:"segments,omitempty"`
	// Refuge is the directory that it runs in, if that is not where the node's options put it.
	Refuge string `json:"refuge,omitempty"`
	// Moving says that it is about to rejoin on another disk.
	Moving bool `json:"moving,omitempty"`
	// Joining says that it lacks a copy of the catalog, or a leader.
	Joining bool `json:"joining,omitempty"`
}

// Space returns the bytes that the node's segments hold, and those for which they have room.
func (s NodeStatus) Space() (stored, free int64) {
	for _, segment := range s.Segments {
		stored, free = stored+segment.Bytes, free+segment.FreeBytes
	}
	return stored, free
}

// NodeLoad is how busy a node is.
type NodeLoad struct {
	Tasks      int   `json:"tasks"`       // running, or waiting to
	MemoryUsed int64 `json:"memory_used"` // of the budget for jobs
	// The shares, from 0 to 1, that new work would get beside other programs.
	CPUShare     float64 `json:"cpu_share"`
	DiskShare    float64 `json:"disk_share"`
	NetworkShare float64 `json:"network_share"`
}

// Machine is a node with what it says of itself, which is nothing unless it is Up.
type Machine struct {
	Node
	Status NodeStatus `json:"status"`
}

// Status is what any user may see of the whole cluster.
type Status struct {
	Nodes   []Machine     `json:"nodes"`
	Storage StorageHealth `json:"storage"`
	JobCounts
}

// JobCounts counts the unfinished jobs.
type JobCounts struct {
	Running int `json:"jobs_running"`
	Queued  int `json:"jobs_queued"`
}

// CountJobs counts those of some jobs that are unfinished.
func CountJobs(jobs []Job) JobCounts {
	in := map[JobState]int{}
	for _, job := range jobs {
		in[job.State]++
	}
	return JobCounts{Running: in[Running], Queued: in[Queued]}
}

// PlaceNode adds a node, or gives one that is down a new address. It is safe to
// repeat.
type PlaceNode struct {
	Address  string `json:"address"`
	Segments int    `json:"segments"` // of a new node
	// Generation is that of the node's new certificate. Earlier ones are withdrawn.
	Generation int `json:"generation"`
	// Recalled, in place of Segments, tells a restored catalog of a node that was added in the history that it has lost.
	Recalled *RecalledNode `json:"recalled,omitempty"`
}

// RecalledNode is what the cluster's directory knows of a node.
type RecalledNode struct {
	Segments []int `json:"segments"`
	Removed  bool  `json:"removed,omitempty"`
}

// Health is the state of a whole cluster.
type Health struct {
	NodeList
	StorageHealth
}

// StorageHealth says what has fewer than two copies within reach.
type StorageHealth struct {
	AtRisk []AtRisk `json:"at_risk"`
	// Partial says that there were too many versions to look at them all.
	Partial bool `json:"partial,omitempty"`
	// MayBeUnavailable says that some of the rows that were not looked at may have no copy within reach.
	MayBeUnavailable bool `json:"may_be_unavailable,omitempty"`
	// Unfinished names the loads and jobs that have saved rows with fewer than two copies within reach.
	Unfinished []string `json:"unfinished,omitempty"`
	// Unnoted names some of the open ingests whose notes, by which they would be found if the catalog were lost, have fewer than two copies within reach.
	Unnoted []string `json:"unnoted,omitempty"`
	// LostAndFound says that some files in lost+found may have fewer than two copies within reach.
	LostAndFound bool `json:"lost_and_found,omitempty"`
	// Margin is how many more nodes may now be lost, whichever they are, with no row lost. It is -1 if some may be out of reach already.
	// Every new row has two copies at first, so it is never over 1.
	Margin int `json:"margin"`
	// BytesByMargin counts one copy of what is within reach, by how many more nodes it may lose. It may be some seconds old, or a minute for an open ingest.
	BytesByMargin map[int]int64 `json:"bytes_by_margin,omitempty"`
	// MarginsUnknown says that it and BytesCrowded are left out, until the nodes have counted what lost+found shares with versions.
	MarginsUnknown bool `json:"margins_unknown,omitempty"`
	// BytesShort is those of them that should have three copies, and have fewer within reach.
	BytesShort int64 `json:"bytes_without_third_copy"`
	// BytesCrowded is those that would be out of reach without one named rack.
	BytesCrowded int64 `json:"bytes_needing_one_rack,omitempty"`
	// Weakened counts the versions that lack some file, but can still lose a node.
	Weakened int `json:"weakened,omitempty"`
	// Unsealed is zero if the cluster is too small for stripes.
	Unsealed Unsealed `json:"unsealed,omitzero"`
	// Converting says that versions of an earlier release have yet to be converted.
	Converting bool `json:"converting,omitempty"`
	// Restricted counts the versions whose readers an upgrade has changed in the last 30 days. Each has an event.
	Restricted int `json:"restricted,omitempty"`
	// Migration is set during an upgrade, when nothing else is known.
	Migration *Migration `json:"migration,omitempty"`
	// Auditing lists nodes whose files are being compared with the catalog.
	Auditing       []int `json:"auditing,omitempty"`
	FailedSegments []int `json:"failed_segments,omitempty"`
	FullSegments   []int `json:"full_segments,omitempty"`
	// DrainedSegments are those that were drained on their own, and now hold nothing that is needed.
	DrainedSegments []int `json:"drained_segments,omitempty"`
}

// Clear reports whether every row is known to have two copies within reach.
func (h StorageHealth) Clear() bool {
	return len(h.AtRisk)+len(h.Unfinished)+len(h.Unnoted)+len(h.Auditing) == 0 && !h.Partial && !h.Converting && !h.LostAndFound
}

// LeastMargin works out the Margin from the other fields.
func (h StorageHealth) LeastMargin() int {
	switch {
	case h.MayBeUnavailable || slices.ContainsFunc(h.AtRisk, func(r AtRisk) bool { return r.UnavailableRows > 0 }):
		return -1
	case h.Clear() && h.Migration == nil:
		return 1
	}
	return 0
}

// Remedy says what to do about a recording, or a result, some of whose rows are lost for good.
func Remedy(ref signal.Ref, result bool) string {
	if result {
		return "make the result again with `chirpdb remake " + ref.String() + "`"
	}
	return "ingest the original again, or see `chirpdb accept-loss`"
}

// AtRisk counts a version's rows that lack copies.
type AtRisk struct {
	signal.Ref
	SingleRows      int64 `json:"rows_with_one_copy"`
	UnavailableRows int64 `json:"rows_unavailable"`
	Nodes           []int `json:"nodes"` // where the missing copies should be
	InTrash         bool  `json:"in_trash,omitempty"`
	// Result says that a job made the version, and so can make it again.
	Result bool `json:"result,omitempty"`
	// Unconverted says that the version is of an earlier release, and can't be read until it has been converted.
	Unconverted bool `json:"unconverted,omitempty"`
	// Problem is why it has not been.
	Problem string `json:"problem,omitempty"`
}

// SegmentStatus is the state of one segment's disk.
type SegmentStatus struct {
	Segment   int    `json:"segment"`
	Node      int    `json:"node"`
	Files     int    `json:"files"`
	Bytes     int64  `json:"bytes"`
	FreeBytes int64  `json:"free_bytes"`
	Queue     int    `json:"queue"` // reads and writes under way or waiting
	Full      bool   `json:"full,omitempty"`
	Failure   string `json:"failure,omitempty"`
	// ReclaimableBytes is those of Bytes that are third copies, and would give way to other work.
	ReclaimableBytes int64 `json:"reclaimable_bytes,omitempty"`
	// LostDirs names the segment's directories on other disks that have failed or hang. It works on without them.
	LostDirs []string `json:"lost_dirs,omitempty"`
}
