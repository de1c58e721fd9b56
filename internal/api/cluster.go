package api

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
}

// NodeList is every node that has ever joined, in order.
type NodeList struct {
	Nodes []Node `json:"nodes"`
}

// NodeStatus is what a node says of itself, with or without a catalog.
type NodeStatus struct {
	// Serving is false until the node has caught up with the catalog.
	Serving bool `json:"serving"`
	// Sees is how many nodes it takes to be up, itself included.
	Sees     int             `json:"sees"`
	Kernels  string          `json:"kernels"`
	Cores    int             `json:"cores"`
	Memory   int64           `json:"memory"` // the budget for jobs, in bytes
	Segments []SegmentStatus `json:"segments"`
}

// PlaceNode adds a node, or gives one that is down a new address. It is safe to
// repeat.
type PlaceNode struct {
	Address  string `json:"address"`
	Segments int    `json:"segments"` // of a new node
	// Generation is that of the node's new certificate. Earlier ones are withdrawn.
	Generation int `json:"generation"`
}

// Health is the state of a whole cluster.
type Health struct {
	NodeList
	StorageHealth
}
