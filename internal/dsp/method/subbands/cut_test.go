package subbands

import (
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestBoxesAreJoinedOnlyWithNeighboursInTheirRun(t *testing.T) {
	var boxes []signal.Box
	for i := range int64(11) {
		boxes = append(boxes, signal.Box{Streams: 2, From: i, To: i + 1})
	}
	byStream := []signal.Box{{Streams: 1, To: 1}, {Stream: 1, Streams: 1, To: 1}, {Streams: 1, From: 1, To: 2}, {Stream: 1, Streams: 1, From: 1, To: 2}}
	for _, c := range []struct {
		boxes      []signal.Box
		runs, most int
		lengths    []int64
	}{
		{boxes, 2, 4, []int64{3, 3, 3, 2}},
		{boxes, 3, 4, []int64{4, 4, 3}},
		{boxes[:2], 0, 4, []int64{1, 1}},
		{boxes[:2], 5, 4, []int64{1, 1}},
		{slices.Concat(boxes[:2], boxes[5:7]), 1, 4, []int64{2, 2}},
		{byStream, 1, 4, []int64{1, 1, 1, 1}},
	} {
		var lengths []int64
		for _, box := range joinBoxes(c.boxes, c.runs, c.most) {
			lengths = append(lengths, box.Len())
		}
		if !slices.Equal(lengths, c.lengths) {
			t.Errorf("%d boxes in %d runs were joined into lengths %v, not %v", len(c.boxes), c.runs, lengths, c.lengths)
		}
	}
}
