package api

// JobFilter narrows a list of jobs.
type JobFilter struct {
	User   string // empty for everyone's
	Active bool   // only those queued or running
	Limit  int    // 0 for the default
}

// JobList is some jobs, the newest first.
type JobList struct {
	Jobs []Job `json:"jobs"`
}
