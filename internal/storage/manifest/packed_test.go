package manifest

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

func TestPackedGapsAreSeenAsPlainOnesAFewAtATime(t *testing.T) {
	var gaps []signal.Gap
	for at := range int64(1 << 16) {
		gaps = append(gaps, signal.Gap{Streams: 1, From: 2 * at, To: 2*at + 1})
	}
	var plain, packed Page
	for range 6 {
		p := replica.Blob(1 << 17)
		p.Copies, p.Gaps = make([]replica.Copy, replica.Copies), gaps
		plain.Pieces = append(plain.Pieces, p)
		p.Gaps, p.PackedGaps = nil, PackGaps(gaps)
		packed.Pieces = append(packed.Pieces, p)
	}
	if plain.Totals() != packed.Totals() || !bytes.Equal(plain.Encode(), packed.Encode()) {
		t.Error("the pages' totals or bytes differ")
	}
	var chunks [][]replica.Piece
	for chunk, err := range Chunks(packed.All(nil), 100) {
		if chunks = append(chunks, chunk); err != nil {
			t.Fatal(err)
		}
	}
	if !reflect.DeepEqual(chunks, [][]replica.Piece{plain.Pieces[:4], plain.Pieces[4:]}) {
		t.Errorf("the %d chunks are not four of the pieces, and then two", len(chunks))
	}
}
