package manifest

import (
	"encoding/hex"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// sealedPieces returns pieces in order of time, dealt in turn to some stripes of k+m. The first role of each is a filler.
func sealedPieces(random *rand.Rand, stripes, k, m int) (pieces []replica.Piece) {
	all := make([]replica.Stripe, stripes)
	for role := range k + m {
		for i := range all {
			p := randomPiece(random, int64(len(pieces))*10)
			member := replica.Member{Copy: p.Copies[0], Size: p.Size, Sum: random.Uint64(), Rows: 0 < role && role < k}
			if all[i].K, all[i].Members = k, append(all[i].Members, member); member.Rows {
				p.Stripe, p.Role, p.Copies, p.Spare, p.Further = &all[i], role, p.Copies[:1], p.Copies[1:], nil
				pieces = append(pieces, p)
			}
		}
	}
	return pieces
}

func TestStripesMayStraddlePagesAndTheirFilesAreListedOnce(t *testing.T) {
	for _, leaf := range []int{1, 7, 1024} {
		random, s := rand.New(rand.NewPCG(1, 0)), &pageFiles{files: map[segment.Name][]byte{}}
		pieces, b := append(sealedPieces(random, 5, 9, 3), randomPiece(random, 1000)), s.builder(leaf)
		must(0, b.Add(pieces...))
		root := &Page{Children: []Child{must(b.Finish(nil))}}
		if !reflect.DeepEqual(collect(root.All(s.open)), pieces) {
			t.Errorf("leaves of %d changed the pieces", leaf)
		}
		files, names := collect(root.Files(s.open, func(*Child) bool { return true })), map[segment.Name]bool{}
		for _, file := range files {
			names[file.Copies[0].File] = true
		}
		if want := len(s.files) + 5*12 + 1; len(files) != want || len(names) != want {
			t.Errorf("leaves of %d list %d files of %d names, want %d", leaf, len(files), len(names), want)
		}
	}
}

// sealedPage has two pieces of one stripe, and a summary of one of its roles.
func sealedPage() *Page {
	pieces := sealedPieces(rand.New(rand.NewPCG(2, 0)), 1, 3, 1)
	group := placement.Group{First: placement.SlotsOf(pieces[0].Stripe.Sites()...), K: 3, Gen: 5}
	return &Page{Pieces: pieces, Summary: &Summary{Shares: []Share{{Group: group, Rows: 1, Bytes: 9, Role: 2}}}}
}

func TestASealedPageKeepsItsFormat(t *testing.T) {
	const golden = "4348504d02000004040002000014000000b6f69d18004493e71a824b6bcb000608d403120ce831325313c7b5d70100000000000000c0d9e32108687f3f830c31e200dc03700e01000000000000003df91ed8b68bc2ff0000000000000000b6f69d1844a09fc33ccdded202f8036a04f199c7df14101ccbfe92c21c2059b507f394bf6002be018a010600000000000000006ee34d38d2690769fec3ae0248f4003d4a8878ea0002027888010601000000000000003ef91ed8b68bc2ff00040202001436000000fe92c21c02cc9f4e1dab1bb1de000402ce01940104f199c7df14101ccb0002d40312dc03708a8080808080818304f8036abe018a01021200000000"
	if got := hex.EncodeToString(sealedPage().Encode()); got != golden {
		t.Fatalf("it is written as %s", got)
	}
	if page, err := Decode(must(hex.DecodeString(golden))); err != nil || !reflect.DeepEqual(page, sealedPage()) {
		t.Errorf("it is read as %+v: %v", page, err)
	}
}
