package upkeep

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

func TestAnInboxGivesEachItemOnce(t *testing.T) {
	var box Inbox[int]
	for _, n := range []int{1, 2, 3, 2, 1} {
		box.Add(n)
	}
	first, rest := box.Take(2), box.Take(9)
	if len(first) != 2 || len(rest) != 1 || !slices.Equal(Union(first, rest), []int{1, 2, 3}) || box.Take(9) != nil {
		t.Errorf("it gave %v and then %v", first, rest)
	}
}

func TestASurveyGoesByChunksAndEndsAtTheFirstError(t *testing.T) {
	look := Surveyor(func(_ context.Context, _ *placement.Groups, listed []replica.Piece, _ replica.Depth) ([]replica.Piece, [][]replica.Condition, error) {
		return listed, make([][]replica.Condition, len(listed)), nil
	})
	pieces := (&manifest.Page{Pieces: make([]replica.Piece, 2*version.Chunk+1)}).All(nil)
	for stop, want := range map[error][]int{nil: {version.Chunk, version.Chunk, 1}, ErrEnough: {version.Chunk}} {
		var sizes []int
		err := look.All(t.Context(), nil, pieces, replica.ByName, func(chunk Surveyed) error {
			sizes = append(sizes, len(chunk.Found))
			return stop
		})
		if !errors.Is(err, stop) || !slices.Equal(sizes, want) {
			t.Errorf("it went by chunks of %v, and gave %v", sizes, err)
		}
	}
}

func TestThePlacesOfASealedPieceAreThoseOfItsWholeStripe(t *testing.T) {
	stripe := &replica.Stripe{K: 2, Members: make([]replica.Member, 3)}
	for role := range stripe.Members {
		stripe.Members[role].Node, stripe.Members[role].File.Serial = role, uint64(role)
	}
	var nodes []int
	for _, c := range PlacesOf(stripe.File(1)) {
		nodes = append(nodes, c.Node)
	}
	if !slices.Equal(nodes, []int{1, 0, 2}) || SiblingsOf(stripe.File(1))[0].Stripe != nil {
		t.Errorf("they are on nodes %v", nodes)
	}
}
