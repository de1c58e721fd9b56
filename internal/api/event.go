package api

import "time"

// Event is one change to the cluster.
type Event struct {
	ID   string    `json:"id"` // sorts by time
	Time time.Time `json:"time"`
	// User and Via are empty for what the cluster did by itself, such as an expiry.
	User   string `json:"user,omitempty"`
	Via    string `json:"via,omitempty"` // http or sql, or job
	Action string `json:"action"`
	// Kind says what Name is the name of: a signal, user, project, node or job.
	Kind    string `json:"kind"`
	Name    string `json:"name"`
	Version int64  `json:"version,omitempty"`
	Detail  string `json:"detail,omitempty"`
}

// Usage is what a user's signals take now, and what their jobs have taken so far.
type Usage struct {
	Name string `json:"name,omitempty"`
	// RecordingBytes and ResultBytes count one copy, and DiskBytes both copies of both.
	RecordingBytes int64 `json:"recording_bytes"`
	ResultBytes    int64 `json:"result_bytes"`
	DiskBytes      int64 `json:"disk_bytes"`
	Jobs           int64 `json:"jobs"`
	// JobSeconds leaves out time in the queue. NodeSeconds counts each job's once for each of its nodes.
	JobSeconds  float64 `json:"job_seconds"`
	NodeSeconds float64 `json:"node_seconds"`
}

// UsageList is in order of name. It includes users who have been removed.
type UsageList struct {
	Users []Usage `json:"users"`
}
