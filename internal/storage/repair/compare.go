package repair

import (
	"cmp"
	"context"
	"maps"

	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
)

// This file compares a shard with its group's homes, and gives them what they lack.

func anySite(replica.Site) bool { return true }

func ignore([]upkeep.File) error { return nil }

// compare gives a group's homes whatever they lack of a shard's files.
func (rep *Repairer) compare(ctx context.Context, sh upkeep.Shard, place placement.Place, digest segment.Digest) placement.Outcome {
	return rep.compareWith(ctx, sh, place, digest, anySite)
}

// compareInReach is like compare, but skips the homes that are out. It is only for stripes, and runs once each time that the shard becomes dirty.
func (rep *Repairer) compareInReach(ctx context.Context, sh upkeep.Shard, place placement.Place, digest segment.Digest) placement.Outcome {
	if sh.Group.K == 0 {
		return placement.Outcome{}
	}
	view := rep.versions.View(rep.files.Roster())
	return rep.scheduler.oncePerChange(sh, func() placement.Outcome {
		return rep.compareWith(ctx, sh, place, digest, func(home replica.Site) bool { return !view.Out(home) })
	})
}

func (r *scheduler) oncePerChange(sh upkeep.Shard, compare func() placement.Outcome) placement.Outcome {
	r.mu.Lock()
	state := cmp.Or(r.states[sh], &shardState{changes: 1})
	changes, done := state.changes, state.changes == max(state.compared, state.comparedInReach)
	r.mu.Unlock()
	if done {
		return placement.Outcome{}
	} else if out := compare(); !out.Done() {
		return out
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	state.comparedInReach = changes
	return placement.Outcome{}
}

// compareWith sends a shard's digest to the homes that with picks, and offers all its files to those whose own differs.
func (rep *Repairer) compareWith(ctx context.Context, sh upkeep.Shard, place placement.Place, digest segment.Digest, with func(replica.Site) bool) placement.Outcome {
	here, homes := rep.env.Site(sh.Segment), place.Homes
	digests := map[segment.Need]segment.Digest{}
	if homes.Has(here) {
		digests[segment.Undecided] = digest
	} else if rows, pages := rep.env.DigestOfNeed(sh, segment.FurtherIfRoom), rep.env.DigestOfNeed(sh, segment.FurtherAlways); rows.Files+pages.Files == digest.Files {
		digests[segment.FurtherIfRoom], digests[segment.FurtherAlways] = rows, pages
		maps.DeleteFunc(digests, func(_ segment.Need, d segment.Digest) bool { return d.Files == 0 })
	}
	var differing []int
	var lacking []replica.Site
	for _, slot := range homes.Where(func(home replica.Site) bool { return home != here && with(home) }) {
		same := len(digests) > 0
		for need, digest := range digests {
			reply, err := rep.send(ctx, offer{Group: sh.Group, To: homes.At(slot), Slot: slot, Digest: &digest, Need: need})
			if err != nil {
				return failed(err)
			}
			if same = same && reply.Same; reply.Files < digest.Files {
				lacking = append(lacking, homes.At(slot))
			}
		}
		if !same {
			differing = append(differing, slot)
		}
	}
	if len(differing) > 0 {
		rep.scheduler.setLacking(sh, lacking)
		result, err := rep.spread(ctx, sh, place, homes, differing, ignore)
		if out := result.or(err); !out.Done() {
			return out
		}
	}
	rep.scheduler.setLacking(sh, nil)
	return placement.Outcome{}
}

func (r *scheduler) setLacking(sh upkeep.Shard, homes []replica.Site) {
	r.mu.Lock()
	defer r.mu.Unlock()
	cmp.Or(r.states[sh], &shardState{}).lacking = homes
}
