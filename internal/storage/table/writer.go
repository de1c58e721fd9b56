package table

import (
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

func ownerID(owner string) uint64 { return xxh3.HashString(owner) }

// writer is the value of a live key.
type writer struct {
	// Until is when the janitor may release the writer. Zero means never.
	Until time.Time `json:"until,omitzero"`
}

// Register makes owner a writer, whose files are kept until it is released. It
// must be committed before the first file is written, and never a second time.
func Register(owner string) catalog.Op { return catalog.PutJSON(liveKey(ownerID(owner)), writer{}) }

// Release ends a writer. It can no longer publish, and its unpublished files go.
func Release(owner string) catalog.Op { return catalog.Delete(liveKey(ownerID(owner))) }
