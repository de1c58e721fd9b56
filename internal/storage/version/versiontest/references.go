// Package versiontest checks a catalog's records of versions, for tests.
package versiontest

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Prefixes has the keys that CheckReferences reads.
var Prefixes = []string{version.RecordPrefix, "table/nameless/", "table/holding/", "table/free/"}

// CheckReferences recounts the references to every holding, given the catalog's values at any one revision. It reports
// a count that is wrong, a reference to a holding that has gone, an unreferenced holding that is not queued for deletion,
// and stripes that continue a holding with another code. It shares no code with the product's own counting.
func CheckReferences(values map[string][]byte) (faults error) {
	holdings, found := map[version.HoldingID]*version.Holding{}, map[version.HoldingID]int{}
	for key, value := range values {
		switch {
		case strings.HasPrefix(key, version.RecordPrefix):
			var r struct{ Holding, Spare version.HoldingID }
			_ = json.Unmarshal(value, &r) // an unreadable record refers to nothing
			found[r.Holding]++
			found[r.Spare]++
		case strings.HasPrefix(key, "table/nameless/"):
			var id version.HoldingID
			faults = errors.Join(faults, json.Unmarshal(value, &id))
			found[id]++
		case strings.HasPrefix(key, "table/holding/"):
			h := &version.Holding{}
			faults = errors.Join(faults, json.Unmarshal(value, h))
			holdings[h.ID] = h
			found[h.Parent]++
			found[h.Former]++
		}
	}
	for id, h := range holdings {
		// Until a job commits, the key of its checkpoints also stands for the holdings of its results.
		if purpose, _ := version.PurposeOf(h.Ref); purpose == version.ForJob && id.Index >= 0 {
			found[id] += found[version.HoldingID{Owner: id.Owner, Index: -1}]
		}
		_, queued := values[fmt.Sprintf("table/free/%016x/%06d", id.Owner, id.Index)]
		if h.Refs != found[id] || h.Refs == 0 && !queued {
			faults = errors.Join(faults, fmt.Errorf("holding %v of %s counts %d references and has %d (queued for deletion: %v)", id, h.Ref, h.Refs, found[id], queued))
		}
		if parent := holdings[h.Parent]; parent != nil && !h.Code.IsCopies() && parent.Code != h.Code {
			faults = errors.Join(faults, fmt.Errorf("holding %v of %s has %s, and its parent has %s", id, h.Ref, h.Code, parent.Code))
		}
	}
	for id, n := range found {
		if holdings[id] == nil && id != (version.HoldingID{}) {
			faults = errors.Join(faults, fmt.Errorf("holding %v has gone, and has %d references", id, n))
		}
	}
	return faults
}
