package ledger

// Usage is seconds of each of a node's resources: of one core, of its disks, and of the
// two directions of its link.
type Usage struct {
	CPU  float64 `json:"cpu,omitempty"`
	Disk float64 `json:"disk,omitempty"`
	In   float64 `json:"in,omitempty"`
	Out  float64 `json:"out,omitempty"`
}

// Add adds times × o.
func (u *Usage) Add(times float64, o *Usage) {
	u.CPU, u.Disk, u.In, u.Out = u.CPU+times*o.CPU, u.Disk+times*o.Disk, u.In+times*o.In, u.Out+times*o.Out
}

// Prices are the planner's for one task of a stage, on a usual node.
type Prices struct {
	// Own is the task itself, apart from getting its rows and tiles. Core is the part of its CPU that is arithmetic.
	Own  Usage   `json:"own,omitzero"`
	Core float64 `json:"core,omitempty"`
	// Copy is the mean cost of its second copy to each of the nodes that might take that.
	Copy Usage `json:"copy,omitzero"`
	// Read, Send and Receive are for one byte.
	Read    Usage `json:"read,omitzero"`
	Send    Usage `json:"send,omitzero"`
	Receive Usage `json:"receive,omitzero"`
}

// Slowness is a node's time for each kind of work over a usual node's.
type Slowness struct {
	CPU  float64 `json:"cpu"`
	Disk float64 `json:"disk"`
	Link float64 `json:"link"`
}

// Usual is the slowness of a usual node.
var Usual = Slowness{1, 1, 1}

// Most returns the greatest of the three.
func (s Slowness) Most() float64 { return max(s.CPU, s.Disk, s.Link) }
