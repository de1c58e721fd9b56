package health

import (
	"slices"
	"time"
)

const (
	// Witnesses is how many nodes watch each node. Each pings it in every round, and they take turns to probe its link.
	Witnesses = 3
	// DistantNodes is how many nodes stand for the whole cluster.
	DistantNodes = 9
	// ProbeBytes is the size of a probe of a link, each way.
	ProbeBytes = 64 << 10
	// KeptPings is how many pings a Sighting has.
	KeptPings = 6
	// KeptDiskRounds is how many times a Report has for each disk.
	KeptDiskRounds = 3
)

// The directions of a node's link.
const (
	In = iota
	Out
)

// Report is what a node tells its neighbours in each round.
type Report struct {
	Node int `json:"node"`
	// Boot identifies its process.
	Boot string `json:"boot,omitempty"`
	Load
	// Overslept is how late it has usually woken, of late, when a ping was due.
	Overslept time.Duration `json:"overslept,omitempty"`
	// Disks has, by segment, the time for each operation in its last rounds. See checkup.Disk.
	Disks map[int][]time.Duration `json:"disks,omitempty"`
	// Probes has, by segment, the last of its rounds that had only a probe, if that Matters.
	Probes map[int]Probe `json:"probes,omitempty"`
	Lags   Lags          `json:"lags,omitzero"`
	// Seen has what it has seen of the nodes that it watches.
	Seen map[int]Sighting `json:"seen,omitempty"`
}

// Probe is the time of the small synced write that an idle disk is given. A spinning disk takes longer for that than for most of its work.
type Probe struct {
	Took time.Duration `json:"took"`
	// Latest says that no round of other work has followed.
	Latest bool `json:"latest,omitempty"`
}

// Matters reports whether the probe is long enough to change the limit for others.
func (p Probe) Matters() bool { return p.Took > leastDiskOp/slowFactor }

// Lags is what a node that keeps the catalog knows of its member, and of the others.
type Lags struct {
	Own Lag `json:"own"`
	// Peers may be left out unless Own Matters.
	Peers []Lag `json:"peers,omitempty"`
}

// Lag is how long a member has lately taken to sync its log, with any wait for the disk, and to wake when it was due. Each is 0 if it is not known.
type Lag struct {
	Sync time.Duration `json:"sync"`
	Wake time.Duration `json:"wake"`
}

// Matters reports whether a member might not be found quick.
func (l Lag) Matters() bool { return l.Sync > leastSync/2 || l.Wake > leastWake/2 }

// Load is how hard a node is working. It tells a busy part from a slow one.
type Load struct {
	// Carried is the most bytes that its link has lately carried in a second, In and Out.
	Carried [2]float64 `json:"carried"`
	// Computing says that its process has used at least half of its cores over the last few seconds.
	Computing bool `json:"computing,omitempty"`
	// DiskPerMiB is how long one of its disks has lately been busy for each mebibyte of large transfers, or 0 if they have had few.
	DiskPerMiB time.Duration `json:"disk_per_mib,omitempty"`
}

// ThroughputMatters reports whether the disks might not be found quick.
func (l Load) ThroughputMatters() bool { return l.DiskPerMiB > leastPerMiB/2 }

// Distant returns DistantNodes that are spread evenly round a ring, as seen from a witness. It returns none if the witness hears most of the ring anyway.
func Distant(ring []int, witness int) (nodes []int) {
	for k := 0; k < DistantNodes && len(ring) > DistantNodes; k++ {
		nodes = append(nodes, ring[(slices.Index(ring, witness)+1+k*len(ring)/DistantNodes)%len(ring)])
	}
	return nodes
}

// Sighting is what a witness has lately seen of a node.
type Sighting struct {
	// Silent says that the last ping found the node out of reach. Nothing else is then known.
	Silent bool `json:"silent,omitempty"`
	// Boot identifies the process that answered the last ping, if any did.
	Boot string `json:"boot,omitempty"`
	// Pings are the round trips of the last small calls.
	Pings []time.Duration `json:"pings,omitempty"`
	// Probe is how long ProbeBytes took to go In to the node, and Out of it, at the better of the last two tries. It is zero if those are not recent.
	Probe [2]time.Duration `json:"probe,omitzero"`
}
