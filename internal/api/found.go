package api

// Found is what lost+found holds, after a restore that accepted loss.
type Found struct {
	Versions []FoundVersion `json:"versions"`
	// Unsearched are the nodes that may hold more: they are down, have a failed disk, or are still sorting their files.
	Unsearched []int `json:"unsearched_nodes,omitempty"`
}

// FoundVersion is a version that the restored catalog did not know. It may never have been committed.
type FoundVersion struct {
	ID     string `json:"id"`
	Signal Signal `json:"signal"` // as it was when its files were written
	// MissingRows have no copy within reach. A version can be brought back only if there are none.
	MissingRows int64 `json:"missing_rows"`
}

// BringBackRequest asks for a copy of a FoundVersion, under a name that is free.
type BringBackRequest struct {
	ID   string `json:"id"`
	Into string `json:"into"`
}
