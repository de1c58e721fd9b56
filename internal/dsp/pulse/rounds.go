package pulse

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// Interference lifts every track that crosses it, so a rejected candidate takes with it the hits of any pulse on those tracks.
// The patch that gave the candidate most (patches.go) is therefore cleared, and the block is searched in another round.
// Later rounds only add to the pulses of earlier ones, since a patch may have taken a part of those.

const mostRounds = 3

// Findings is what one block of one batch gave.
type Findings struct {
	Pulses   []Hit
	Rejected int
	Crowded  bool
	// Unseen has the stretches in which a pulse may have been missed.
	Unseen Stretches
}

// Search returns the pulses of one of the work's batches, in the block that starts at a sample.
func (s *Searcher) Search(batch recipe.Batch, block int64) (found Findings, _ error) {
	own := Work{s.PulseSearch, batch, block, block + recipe.SearchBlock}
	found.Unseen = s.hiddenByBlanks(own)
	live := s.liveChannels(own)
	if live == 0 {
		return found, nil
	}
	first := round{judge: s.newJudge(own, s.newBoxcars(live)), found: &found, number: 1, room: s.patchRoom()}
	if err := first.run(); err != nil {
		return found, err
	}
	for i := range found.Pulses {
		found.Pulses[i].Crowded = found.Crowded
	}
	found.Unseen = recipe.Joined(found.Unseen, 0)
	return found, nil
}

// round is one search of a block.
type round struct {
	*judge
	found  *Findings
	number int
	// left has the hits that are yet to be judged or dropped.
	left []Hit
	// patches are those that the next round does without, and room is how many more levels they may hold.
	patches []patch
	room    int64
	// postponed has the times of the dropped hits that only the next round can judge.
	postponed Stretches
}

// run adds the findings of this round and of those after it.
func (r *round) run() error {
	if err := r.findCandidates(); err != nil {
		return err
	}
	found := r.found
	for len(r.left) > 0 && len(found.Pulses) < recipe.MostInBlock && found.Rejected < recipe.MostRejected {
		best := slices.MinFunc(r.left, brighter)
		genuine, err := r.genuine(&best)
		switch {
		case err != nil:
			return err
		case genuine:
			r.accept(best)
		default:
			r.reject(best)
		}
	}
	r.withdrawDoubted()
	found.Crowded = len(r.left) > 0
	if found.Crowded || len(r.patches) == 0 {
		found.Unseen = append(found.Unseen, r.postponed...)
		for _, h := range r.left {
			found.Unseen.add(h.stretch(r.PulseSearch))
		}
		return nil
	}
	defer r.clearPatches(r.patches)()
	next := round{judge: r.judge, found: found, number: r.number + 1, room: r.room}
	return next.run()
}

func (r *round) findCandidates() error {
	r.hits = r.hits[:0]
	err := r.Series(r.block.Batch, r.block.From, func(trial int, series []int32) { r.findHits(r.boxcars, trial, r.block.From, series) })
	r.left = r.hits
	for _, pulse := range r.found.Pulses {
		r.dropViews(pulse)
	}
	return err
}

func (r *round) accept(pulse Hit) {
	r.extend(&pulse, r.block.From)
	r.found.Pulses = append(r.found.Pulses, pulse)
	r.dropViews(pulse)
}

// dropViews drops the hits that a pulse explains.
func (r *round) dropViews(pulse Hit) {
	r.left = slices.DeleteFunc(r.left, func(h Hit) bool {
		explained := explains(r.PulseSearch, pulse, h)
		if explained && mayBeAnother(r.PulseSearch, pulse, h) {
			r.found.Unseen.add(h.stretch(r.PulseSearch))
		}
		return explained
	})
}

func (r *round) reject(candidate Hit) {
	r.found.Rejected++
	own := candidate.stretch(r.PulseSearch)
	dropped := own
	r.left = slices.DeleteFunc(r.left, func(h Hit) bool {
		repeated := repeats(r.PulseSearch, candidate, h)
		if repeated {
			other := h.stretch(r.PulseSearch)
			dropped.From, dropped.To = min(dropped.From, other.From), max(dropped.To, other.To)
		}
		return repeated
	})
	if !r.Thorough || r.number == mostRounds {
		r.found.Unseen.add(dropped)
		return
	}
	p, fresh := r.blame(candidate, r.patches)
	if p.area() > r.room {
		r.found.Unseen.add(dropped)
		return
	}
	r.postponed.add(dropped)
	if fresh {
		r.patches, r.room = append(r.patches, p), r.room-p.area()
		r.found.Unseen = append(append(r.found.Unseen, own), r.block.hides(p)...)
	}
}

// withdrawDoubted takes back the pulses that may be stairs, if fainter candidates have since shown trains there.
// The hits that those explained may lie anywhere along the block's tracks.
func (r *round) withdrawDoubted() {
	r.found.Pulses = slices.DeleteFunc(r.found.Pulses, func(h Hit) bool {
		doubted := r.amongTrains(r.doubtful[h.place()]) || r.isRecurrence(h)
		if doubted {
			r.found.Unseen.add(h.stretch(r.PulseSearch))
			r.postponed.add(r.block.times())
		}
		return doubted
	})
}
