package upgrade

import (
	"cmp"
	"context"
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
// of a deleted one. So all of its signals are suspects but the detected results, and so are the older copies.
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
	noteVersion := func(_ string, r *version.Record) {
		d, noted := doubts.Lookup(r.ID)
		if mayBeSource := r.Made == nil || !r.Kind.Detected(); noted && r.Version == 1 {
			doubts.Set(r.ID, access.Doubt{Suspect: mayBeSource, Made: r.Created})
		} else if noted && mayBeSource {
			doubts.Set(r.ID, access.Doubt{Suspect: true, Made: d.Made})
		}
		if r.Made == nil {
			return
		}
		// The load of such a result's dump gave it an ID under its own name, with no mark.
		mayBeUntraced := r.Made.Release == "" && r.Made.RecordingStart == nil || r.Made.Release == sharedLineagesRelease
		for _, id := range r.Sources {
			d := doubts.Get(id)
			if d.Untraced || mayBeUntraced && isHashed(id) && access.NameOf(id) == r.Name && id != IDOf(r.Name) && id != r.ID {
				if r.Created.After(d.Made) {
					d.Made = r.Created
				}
				doubts.Set(id, access.Doubt{Untraced: true, Made: d.Made})
			}
		}
	}
	return doubts, cmp.Or(decodeEach(ctx, u, access.RecordPrefix, noteRecord), decodeEach(ctx, u, version.RecordPrefix, noteVersion))
}
