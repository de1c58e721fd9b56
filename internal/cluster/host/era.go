package host

import (
	"context"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/etcd"
)

// eraTerms is how many of Raft's terms make an era: more than elections could use in a lifetime.
//
// A member may have forgotten votes, and entries not yet witnessed. So each start begins
// a new era, past every term in use, and the witnesses then accept no mark of an earlier one.
// Whatever they accept afterwards rests on no vote or copy from before the start.
// An era is written as the Mark of its first term.
const eraTerms = 1 << 32

func eraOf(m catalog.Mark) catalog.Mark {
	return catalog.Mark{Incarnation: m.Incarnation, Term: m.Term - m.Term%eraTerms}
}

// era returns the latest that this node knows of.
func (h *Host) era() catalog.Mark { return later(h.eras.last(), eraOf(h.ledger.last())) }

func later(a, b catalog.Mark) catalog.Mark {
	if a.Before(b) {
		return b
	}
	return a
}

// noteEra returns once this node will remember an era.
func (h *Host) noteEra(era catalog.Mark) error {
	err := h.eras.save(era)
	select {
	case h.eraNoted <- struct{}{}:
	default: // one is enough
	}
	return err
}

// beginEra returns a new era for a member whose log has an end, and a mark at
// or past all that has been, or ever will be, witnessed in earlier ones.
func (h *Host) beginEra(ctx context.Context, end catalog.Mark) (era, floor catalog.Mark, err error) {
	known, err := h.awaitJury(ctx)
	if err != nil {
		return era, floor, err
	}
	era = later(known.Era, eraOf(end))
	era.Term += eraTerms
	_ = h.noteEra(era) // greetings carry it even if this disk fails, and then this node is not of the jury
	known, err = h.awaitJury(ctx)
	return era, known.Witnessed, err
}

// followEras tells a running member of each new era. A majority of the witnesses
// must have it first, or the next member to start might begin the same one.
func (h *Host) followEras(ctx context.Context, process *etcd.Process, entered catalog.Mark) {
	for ctx.Err() == nil {
		if era, r := h.era(), h.Roster(); entered.Before(era) && era.Incarnation == entered.Incarnation {
			_, err := poll(ctx, h, r.Nodes(), h.greet, func(got []greeting) bool { return len(got) >= majority(len(r.Seats)) })
			if err == nil {
				entered = era
				process.Enter(era.Term)
			}
		}
		select {
		case <-h.eraNoted:
		case <-time.After(rosterTick):
		case <-ctx.Done():
		}
	}
}
