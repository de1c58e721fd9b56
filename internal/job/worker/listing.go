package worker

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/read"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// mostListed bounds the pieces of an input that a job keeps in mind, at about 250 bytes each.
const mostListed = 1 << 17

// Listing has the pieces of an input that are to be read, in order of time. It only
// tells where tasks are best run, so it may end early.
type Listing struct {
	Pieces []replica.Piece // without their gaps
	// Scale is how many pieces each of those stands for. It is 1 if all are listed.
	Scale float64
	// reach has, for each piece, the latest end of any piece up to it.
	reach []int64
}

// extend adds the pieces that meet a span of time, which must be later than those before.
func (l *Listing) extend(ctx context.Context, input *read.Snapshot, from, to int64) error {
	var reach int64
	listed := int64(-1) // the start of the last piece that an earlier call found
	if n := len(l.Pieces); n > 0 {
		reach, listed = l.reach[n-1], l.Pieces[n-1].Box.From
	}
	l.Scale = 1
	for piece, err := range input.Pieces(ctx, from, to) {
		switch {
		case err != nil:
			return err
		case len(l.Pieces) == mostListed:
			l.Scale = max(1, float64(to-from)/float64(reach-from)) + 1.0/mostListed
			return nil
		case piece.Box.From > listed:
			reach, piece.Gaps = max(reach, piece.Box.To), nil
			l.Pieces, l.reach = append(l.Pieces, piece), append(l.reach, reach)
		}
	}
	return nil
}

// boxes returns those in which a span of the input is stored. If they are too many to
// list, it returns fewer, each as long as a whole number of the first.
func (l *Listing) boxes(input *read.Snapshot, span signal.Box) (boxes []signal.Box) {
	if l.Scale > 1 {
		first := l.Pieces[0].Box
		each := (first.To - first.From) * ((span.To-first.From-1)/(first.To-first.From)/mostListed + 1)
		for from := first.From; from < span.To; from += each {
			boxes = append(boxes, input.Range(from, min(from+each, span.To)))
		}
		return boxes
	}
	for _, piece := range l.Pieces {
		if box := input.SamplesIn(piece.Box); box.Streams > 0 {
			boxes = append(boxes, box)
		}
	}
	return boxes
}
