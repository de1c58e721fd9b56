package api

import "fmt"

// AvoidHeader lists in JSON, in any reply to a user, the nodes that are down, slow or flapping. It is absent if there are none.
const AvoidHeader = "Chirpdb-Avoid"

// Condition is how well a node, a link or a disk works.
type Condition string

// The conditions, from best to worst.
const (
	Sound    Condition = "sound"
	Slow     Condition = "slow"     // it works, but many times more slowly than its peers
	Flapping Condition = "flapping" // it keeps going away and coming back
	Down     Condition = "down"
)

// Component is a kind of thing that has a Condition.
type Component string

// The components of a node.
const (
	OfNode    Component = "node" // its process
	OfLink    Component = "link"
	OfDisk    Component = "disk"
	OfCatalog Component = "catalog" // its member of the catalog
	// OfThroughput is its disks' speed at large transfers. Rows are still stored on disks that are slow only at those.
	OfThroughput Component = "throughput"
)

// Verdict says that a part of a node is not sound, and why.
type Verdict struct {
	Node int       `json:"node"`
	Part Component `json:"part"`
	// Segment is the one on the disk, or -1 if the part is no segment's disk.
	Segment int       `json:"segment"`
	State   Condition `json:"state"`
	// Factor is at least how many times as long as its peers a slow part takes.
	Factor float64 `json:"factor,omitempty"`
	// AwaySeconds is how long a flapping part had been away, in all, when it last went or came.
	AwaySeconds float64 `json:"away_seconds,omitempty"`
	Evidence    string  `json:"evidence"`
}

// String returns the verdict as a sentence.
func (v Verdict) String() string {
	part := fmt.Sprint("node ", v.Node)
	switch v.Part {
	case OfNode:
	case OfLink:
		part += "'s link"
	case OfCatalog:
		part = "the catalog's member on " + part
	case OfThroughput:
		part = "the throughput of the disks on " + part
	case OfDisk:
		part = fmt.Sprintf("the disk of segment %d on %s", v.Segment, part)
	}
	return fmt.Sprintf("%s is %s: %s", part, v.State, v.Evidence)
}
