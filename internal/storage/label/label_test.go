package label

import (
	"encoding/hex"
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

func named(owner, serial uint64) segment.Name { return segment.Name{Owner: owner, Serial: serial} }

func copyOn(node int, name segment.Name) replica.Copy {
	return replica.Copy{Site: replica.Site{Segment: node, Node: node}, File: name}
}

func pair() replica.Piece {
	p := replica.Blob(0x0504)
	p.Copies = []replica.Copy{copyOn(0, named(7, 1)), copyOn(1, named(7, 2))}
	return p
}

func TestALabelOfCopiesKeepsItsStoredForm(t *testing.T) {
	const head = "0.0-1.1-0 07000000000000000100000000000000000000000000000007000000000000000200000000000000000000000000000004050000000000000300000003"
	p := pair()
	p.Sum = 9
	l := Of(p, version.HoldingID{Owner: 7, Index: 3})
	l.Need = segment.FurtherAlways
	stored := l.In(placement.FirstGroup(p))
	if got := stored.Group + " " + hex.EncodeToString([]byte(stored.Data)); got != head+"00"+"0900000000000000"+"0002008814000000" {
		t.Errorf("it is stored as %s", got)
	}
	if read, ok := Parse(stored); !ok || !reflect.DeepEqual(read, l) || read.Holding() != (version.HoldingID{Owner: 7, Index: 3}) || stored.IsIncomplete() {
		t.Errorf("it is read as %+v", read)
	}
	for bytes, need := range map[int]segment.Need{61: l.Need, 60: segment.Undecided} { // as earlier releases wrote it
		old := segment.Label{Group: stored.Group, Data: stored.Data[:bytes]}
		if read, ok := Parse(old); !ok || read.Need != need || read.Names != l.Names || read.Rows != nil || !old.IsIncomplete() || old.Identity() != stored.Identity() {
			t.Errorf("with %d bytes it is read as %+v", bytes, read)
		}
	}
}

func TestAFileWithNoLabelOrOfFormat1IsInNoGroup(t *testing.T) {
	for _, stored := range []segment.Label{{}, Old} {
		if _, ok := Parse(stored); ok {
			t.Errorf("%+v is in a group", stored)
		}
	}
}

func TestALabelDescribesEveryFileOfItsStripe(t *testing.T) {
	stripe := &replica.Stripe{K: 2}
	var places []replica.Copy
	for role := range 4 {
		places = append(places, copyOn(role, named(7, uint64(10+role))))
		stripe.Members = append(stripe.Members, replica.Member{Copy: places[role], Size: int64(100 + role), Sum: uint64(role), Rows: role < stripe.K})
	}
	stored := Of(stripe.File(0), version.HoldingID{Owner: 7}).In(placement.FirstGroup(stripe.File(0)))
	l, _ := Parse(stored)
	for role, m := range stripe.Members {
		file, entry := l.FileIn(role, places), segment.Entry{Name: m.File, Label: stored}
		if file.Size != m.Size || file.Copies[0] != m.Copy || !slices.Equal(file.Stripe.Members, stripe.Members) {
			t.Errorf("the file of role %d is %+v", role, file)
		}
		if RoleOf(entry) != role || IsMisnamed(entry, role) || !IsMisnamed(entry, (role+1)%4) {
			t.Errorf("the file of role %d is taken for that of %d", role, RoleOf(entry))
		}
	}
}
