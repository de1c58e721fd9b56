package version

import (
	"cmp"
	"context"
	"maps"
	"regexp"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
)

// An earlier release logged a gift of a copy as if it were of the original, and no gift of a public signal at all.
// So once the original has gone and its owner is forgotten, only the events can show that the two had one owner.

// The details of that release's events.
var (
	copyDetail = regexp.MustCompile(`^a copy of ([^@ ]+)@`)
	setDetail  = regexp.MustCompile(`^owner ([^,]+),.*; was owner ([^,]+),`)
)

// copyHistory is what the events say, by name.
type copyHistory struct {
	copiedFrom map[string][]string
	givenTo    map[string][]string
	// oldest is the time of the first event that remains.
	oldest time.Time
}

func (s *Store) readCopyHistory(ctx context.Context) (*copyHistory, error) {
	h := &copyHistory{map[string][]string{}, map[string][]string{}, s.Clock.Now()}
	for e, err := range (event.Log{Catalog: s.Catalog}).Latest(ctx, "") {
		if err != nil {
			return nil, err
		}
		h.oldest = e.Time
		switch {
		case e.Kind != event.Signal:
		case e.Action == "undrop":
			if from := copyDetail.FindStringSubmatch(e.Detail); from != nil {
				h.copiedFrom[e.Name] = append(h.copiedFrom[e.Name], from[1])
			}
		case e.Action == "set":
			if owners := setDetail.FindStringSubmatch(e.Detail); owners != nil && owners[1] != owners[2] {
				h.givenTo[e.Name] = append(h.givenTo[e.Name], owners[1])
			}
		}
	}
	return h, nil
}

// trail returns a name, and then all those from which it was copied, by any number of steps.
func (h *copyHistory) trail(name string) []string {
	names := []string{name}
	for i := 0; i < len(names); i++ {
		for _, from := range h.copiedFrom[names[i]] {
			if !slices.Contains(names, from) {
				names = append(names, from)
			}
		}
	}
	return names
}

// neverGiven reports whether the events lead from a copy back to its original, and no name on the way has changed hands.
// The oldest events go first, so while that of a copy remains, so does that of any later gift.
func (h *copyHistory) neverGiven(copied, original string) bool {
	names := h.trail(copied)
	return slices.Contains(names, original) && !slices.ContainsFunc(names, func(name string) bool {
		return h.givenTo[name] != nil || name != original && h.copiedFrom[name] == nil
	})
}

// undoGifts takes an original's embargo from whoever was given a copy of it, even one of which only events are left.
// It also takes a public signal's from one who may have given that away. It goes to the signal's owner, or to the administrator if that is forgotten.
func (s *Store) undoGifts(ctx context.Context, h *copyHistory) error {
	receivers := map[string][]string{} // by the original's name
	for name, users := range h.givenTo {
		for _, original := range h.trail(name)[1:] {
			receivers[original] = append(receivers[original], users...)
		}
	}
	taken := map[string]string{}
	for _, logged := range s.embargoes.byLineage.Range {
		e := logged.(loggedEmbargo)
		unlogged := e.Project == "" && !e.Changed.IsZero() && (h.givenTo[nameOf(e.Signal)] != nil || e.Changed.Before(h.oldest))
		if sharedBy(e.Signal) == "" && (unlogged || slices.Contains(receivers[nameOf(e.Signal)], e.Owner)) {
			taken[e.Signal] = e.Owner
		}
	}
	return s.logEach(ctx, slices.Sorted(maps.Keys(taken)), func(edit *logEdit, lineage string) error {
		owner, err := s.ownerOf(ctx, lineage)
		if e := edit.entry(lineage); e.Family == "" && e.Owner == taken[lineage] && e.Owner != owner {
			e.Owner = cmp.Or(owner, config.Admin)
			edit.put(e)
		}
		return err
	})
}
