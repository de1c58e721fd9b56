// Package load says what each node can do right now.
//
// A Monitor watches one node: the kernel's counters show what other programs
// take, and the node's own finished work shows how fast it is. A Picture
// gathers the reports of many nodes for the planner.
package load

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
)

// Report is one node's state. Rates describe the node when nothing else runs
// on it, and the shares say how much of that can be had now.
type Report struct {
	Node int `json:"node"`
	// Age is the seconds since the report was made, by the reader's clock.
	Age float64 `json:"age"`

	// Cores is the number of tasks that the node computes at once.
	Cores int `json:"cores"`
	// Kernels names the node's arithmetic. Different kernels round differently.
	Kernels string `json:"kernels,omitempty"`
	// Nodes with one Machine talk through memory. Nodes with one Pool also
	// share PoolCores processors. Zero means that nothing is shared.
	Machine   uint64 `json:"machine"`
	Pool      uint64 `json:"pool"`
	PoolCores int    `json:"pool_cores"`

	// CPU, Disk and Network are the shares, in (0, 1], that new work would get
	// beside what is running. A node at triple load has a third.
	CPU     float64 `json:"cpu"`
	Disk    float64 `json:"disk"`
	Network float64 `json:"network"`
	// Unsound says that the node or its link is slow or flapping, so that it should get no work that others can do.
	Unsound bool `json:"unsound,omitempty"`
	// Threads is the mean number of this node's own runnable threads. The other
	// nodes of its Pool take them for another program's.
	Threads float64 `json:"threads"`

	Usage
	// DiskFree is the room that jobs may take.
	DiskFree int64 `json:"disk_free"`
	// DiskReclaimable is the part of it that the node's own third copies would give back.
	DiskReclaimable int64 `json:"disk_reclaimable,omitempty"`
	// Disks has the free bytes of each disk, by a name that the nodes of one Machine have in common.
	Disks map[string]int64 `json:"disks,omitempty"`
	// Rates has 0 for each that the node has yet to learn.
	Rates Rates `json:"rates"`
	// Heads is zero unless the node's disks spin.
	Heads Heads `json:"heads,omitzero"`
	// Reached is the most that the link has lately carried in a second, by the kernel's count. Rates.Wire
	// is what fetches get, which is less than the link can do whenever their other end is the limit.
	Reached float64 `json:"reached,omitempty"`
	// Far lists peers whose replies come much more slowly than others', and FarRate
	// is the bytes a second that have come from all such peers together.
	Far     []int   `json:"far,omitempty"`
	FarRate float64 `json:"far_rate,omitempty"`
	// Stages has Rates.Compute for the stages of each name, since processors
	// differ in what they are good at.
	Stages map[string]float64 `json:"stages,omitempty"`
	// Worked is the core-seconds of arithmetic in the last few minutes: the
	// evidence for this node's rates.
	Worked float64 `json:"worked"`
}

// Heads is what a node's spinning disks have shown of themselves. Timing tasks would not show it,
// since their reads often come from the page cache, and their writes end in the drive's.
type Heads struct {
	Count int     `json:"count"`
	Rate  float64 `json:"rate"` // bytes a second of them all, whether read or written, in whole pieces
	Sync  float64 `json:"sync"` // seconds
}

// Usage is what only the node's worker knows.
type Usage struct {
	MemoryBudget int64 `json:"memory_budget"`
	MemoryUsed   int64 `json:"memory_used"`
	// Spilled is the room on the disks that jobs' tiles have taken, and will give back.
	Spilled int64 `json:"spilled,omitempty"`
	// Tasks counts the tasks that are running or waiting to.
	Tasks int `json:"tasks"`
	// Enlisted is the seconds since the node joined the oldest job that it is in.
	Enlisted float64 `json:"-"`
}

// Rates are the speeds of a whole node.
type Rates = api.Rates

// Prior returns the rates assumed of a cluster that has finished no work: those
// that small rented machines have shown (journal/fluid-model.md).
func Prior() Rates {
	return Rates{Compute: 0.5, Handle: 2.2e8, Carried: 0.8, Wire: 160 << 20, Read: 1e9, Write: 1e9}
}

// DiskPass is the processor time of a byte through a file, over that of a byte
// through a socket. Files are not encrypted, and bypass the page cache.
const DiskPass = 0.3

// FileShare is DiskPass once the sockets' cost outside the process is counted, of which files have none.
func FileShare(r Rates) float64 { return DiskPass * (1 - r.Carried) }

// RequestPass is the processor time of one end of a request between nodes, in
// bytes through a socket. Both are dear where traffic goes through tunnels.
const RequestPass = 192 << 10

// Hogged returns the nodes on which new work would get less than half the share of the processors that it would on most.
func Hogged(reports []Report) (nodes []int) {
	shares := make([]float64, len(reports))
	for i := range reports {
		shares[i] = reports[i].CPU
	}
	slices.Sort(shares)
	for i := range reports {
		if reports[i].CPU < shares[len(shares)/2]/2 {
			nodes = append(nodes, reports[i].Node)
		}
	}
	return nodes
}
