package upgrade

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/shelf"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// settleSources frees results from the signals that they can't have come from, and has untraced ones heed all that they may have.
func (u *Upgrader) settleSources(ctx context.Context) error {
	if planned, err := u.versions.Catalog.Get(ctx, accessPlannedKey); err != nil || planned.Rev == 0 {
		return err
	}
	if err := u.dropMistakenCopies(ctx); err != nil {
		return err
	}
	doubts, err := u.readDoubts(ctx)
	if err != nil {
		return err
	}
	return editRecords(ctx, u, doubts, func(edit *access.Edit, r access.Record, d access.Doubt) {
		if r.Known() && !r.Untraced && !r.Suspect && (d.Untraced || d.Suspect) {
			edit.Mark(r.Signal, d)
		}
	})
}

// isHashed reports whether an ID has the form that IDOf gives to a signal of format 1 and to an older copy.
func isHashed(id string) bool { return !strings.Contains(id, "@") && !access.IsFamily(id) }

// readDoubts returns them by ID. Release 0.2.0 took any signal of the right length as a response, and kept no description
// of a deleted one. So all of its signals are suspects but those known to have had only detected results, and so are the older copies.
func (u *Upgrader) readDoubts(ctx context.Context) (shelf.Map[access.Doubt], error) {
	doubts := shelf.NewMap[access.Doubt](u.shelf)
	noteRecord := func(id string, r *access.Record) {
		// This ID stands for the earlier signals of format 1 that had the name. It sorts after that of the last.
		_, isEarlier := doubts.Lookup(IDOf(strings.TrimSuffix(id, "@1")))
		if _, noted := doubts.Lookup(id); !noted && (isHashed(id) || isEarlier) {
			doubts.Set(id, access.Doubt{Suspect: true})
		}
		if r.Withheld != "" {
			doubts.Set(r.Withheld, access.Doubt{Untraced: true})
		}
	}
	undetected := shelf.NewMap[int64](u.shelf) // by name, how many of its numbers have yet to be seen as detected results
	noteHead := func(name string, h *version.Head) {
		if _, noted := doubts.Lookup(IDOf(name)); noted {
			undetected.Set(name, h.Last)
		}
	}
	noteVersion := func(_ string, r *version.Record) {
		if d, noted := doubts.Lookup(r.ID); noted {
			left := undetected.Get(r.Name)
			if r.Made != nil && r.Kind.Detected() {
				left--
				undetected.Set(r.Name, left)
			}
			if r.Version == 1 {
				d.Made = r.Created
			}
			doubts.Set(r.ID, access.Doubt{Suspect: left != 0 || r.Made == nil || !r.Kind.Detected(), Made: d.Made})
		}
		if r.Made == nil {
			return
		}
		// The load of such a result's dump gave it an ID under its own name, with no mark.
		mayBeUntraced := r.Made.Release == "" && r.Made.RecordingStart == nil || r.Made.Release == sharedLineagesRelease
		for _, id := range r.Sources {
			d := doubts.Get(id)
			if d.Untraced || mayBeUntraced && isHashed(id) && access.NameOf(id) == r.Name && id != IDOf(r.Name) && id != r.ID {
				apart := namesToldApart(r, id, doubts)
				if !d.Made.IsZero() { // a later result may list more
					apart = slices.DeleteFunc(apart, func(name string) bool { return !slices.Contains(strings.Fields(d.Apart), name) })
				}
				if r.Created.After(d.Made) {
					d.Made = r.Created
				}
				doubts.Set(id, access.Doubt{Untraced: true, Made: d.Made, Apart: strings.Join(apart, " ")})
			}
		}
	}
	return doubts, cmp.Or(decodeEach(ctx, u, access.RecordPrefix, noteRecord), decodeEach(ctx, u, oldHeadPrefix, noteHead), decodeEach(ctx, u, version.RecordPrefix, noteVersion))
}

// namesToldApart returns those that several earlier signals had in turn, of which a result lists some beside its untraced ID.
func namesToldApart(r *version.Record, untraced string, doubts shelf.Map[access.Doubt]) (names []string) {
	for _, id := range r.Sources {
		name := access.NameOf(id)
		_, isRetaken := doubts.Lookup(name + "@1")
		if id != untraced && doubts.Get(id).Suspect && (isRetaken || id != IDOf(name)) {
			names = append(names, name)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}
