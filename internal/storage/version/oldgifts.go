package version

import (
	"context"
	"regexp"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
)

// An earlier release logged a gift of a copy as if it were of the original, or not at all if they were public.
// So once the original has gone and its owner is forgotten, only the events can show that the two had one owner.

// The details of that release's events.
var (
	copyDetail = regexp.MustCompile(`^a copy of ([^@ ]+)@`)
	setDetail  = regexp.MustCompile(`^owner ([^,]+),.*; was owner ([^,]+),`)
)

// copyHistory is what the events say, by name.
type copyHistory struct {
	copiedFrom map[string][]string
	given      map[string]bool
}

func (s *Store) readCopyHistory(ctx context.Context) (*copyHistory, error) {
	h := &copyHistory{map[string][]string{}, map[string]bool{}}
	for e, err := range (event.Log{Catalog: s.Catalog}).Latest(ctx, "") {
		if err != nil {
			return nil, err
		}
		switch {
		case e.Kind != event.Signal:
		case e.Action == "undrop":
			if from := copyDetail.FindStringSubmatch(e.Detail); from != nil {
				h.copiedFrom[e.Name] = append(h.copiedFrom[e.Name], from[1])
			}
		case e.Action == "set":
			if owners := setDetail.FindStringSubmatch(e.Detail); owners == nil || owners[1] != owners[2] {
				h.given[e.Name] = true
			}
		}
	}
	return h, nil
}

// neverGiven reports whether the events lead from a copy back to its original, and no name on the way has changed hands.
// The oldest events go first, so while that of a copy remains, so does that of any later gift.
func (h *copyHistory) neverGiven(copied, original string) bool {
	names := []string{copied}
	for i := 0; i < len(names); i++ {
		name := names[i]
		if h.given[name] || name != original && h.copiedFrom[name] == nil {
			return false
		}
		for _, from := range h.copiedFrom[name] {
			if !slices.Contains(names, from) {
				names = append(names, from)
			}
		}
	}
	return slices.Contains(names, original)
}
