package collect

import (
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/storage/label"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// committed returns a file of an owner, labelled for its first holding.
func committed(owner uint64) upkeep.File {
	p, name := replica.Blob(1), segment.Name{Owner: owner, Serial: 1}
	p.Copies = []replica.Copy{{File: name}, {Site: replica.Site{Segment: 1, Node: 1}, File: name}}
	return upkeep.File{Entry: segment.Entry{Name: name, Label: label.Of(p, version.HoldingID{Owner: owner}).In(placement.FirstGroup(p))}}
}

func TestOnlyACommittedFileWhoseHoldingIsMissingIsAnOrphan(t *testing.T) {
	owner := func(index int) *version.Owner {
		return &version.Owner{ID: 7, Holdings: map[version.HoldingID]*version.Holding{{Owner: 7, Index: index}: {}}}
	}
	unlabelled := upkeep.File{Entry: segment.Entry{Name: committed(7).Name}}
	if isOrphan(committed(7), owner(0)) || !isOrphan(committed(7), owner(1)) || isOrphan(unlabelled, &version.Owner{ID: 7}) {
		t.Error("a file is wrongly taken for an orphan, or for none")
	}
}

func TestTheCatalogIsAskedWhatItFreedOnlyOfOwnersThatCommitted(t *testing.T) {
	unlabelled := upkeep.File{Entry: segment.Entry{Name: committed(8).Name}}
	q := inquiryAbout(map[uint64][]upkeep.File{7: {committed(7)}, 8: {unlabelled}})
	if !slices.Equal(upkeep.Union(q.Owners), []uint64{7, 8}) || !slices.Equal(q.Committed, []uint64{7}) {
		t.Errorf("the inquiry is %+v", q)
	}
}
