// Package label is the format of the record that a segment keeps beside each committed file. A label names the file's
// group, holding and other copies, so that a repair needs no manifest.
package label

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Label is what a segment keeps beside a committed file, so that its group can be copied without
// reading a manifest. All copies of a piece have the same, and so have all the files of a stripe.
type Label struct {
	head
	// K and Members are set for a stripe, whose Names and Size are those of its first parity.
	K       int      `json:"k,omitempty"`
	Members []member `json:"members,omitempty"`
	// Rows is set for a whole copy, unless an earlier release wrote the label.
	Rows *rows `json:"rows,omitempty"`
}

// rows is what the manifest says of a piece's bytes, so that no repair copies others. Sum is 0 if nothing vouches for them.
type rows struct {
	Box signal.Box `json:"box"`
	Sum uint64     `json:"sum"`
}

// append adds their stored form to a label's.
func (r *rows) append(data []byte) []byte {
	b := r.Box
	data = binary.LittleEndian.AppendUint64(data, r.Sum)
	for _, n := range []int64{int64(b.Stream), int64(b.Streams), b.From, b.To, b.Stride, b.Offset, b.Run} {
		data = binary.AppendVarint(data, n)
	}
	return data
}

func parseRows(data []byte) (*rows, error) {
	in, r := bytes.NewReader(data), &rows{}
	err := binary.Read(in, binary.LittleEndian, &r.Sum)
	var n [7]int64
	for i := 0; i < len(n) && err == nil; i++ {
		n[i], err = binary.ReadVarint(in)
	}
	r.Box = signal.Box{Stream: int(n[0]), Streams: int(n[1]), From: n[2], To: n[3], Stride: n[4], Offset: n[5], Run: n[6]}
	return r, err
}

// member describes one file of a stripe. Its site is not stored, since the group's place gives that.
type member struct {
	Name segment.Name `json:"name"`
	Size int64        `json:"size"`
	Sum  uint64       `json:"sum"`
	Rows bool         `json:"rows,omitempty"`
}

// head is the part that every label has.
type head struct {
	// Names are the files' names on the group's first and second homes. They come first, for segment.Label.Piece.
	Names [replica.Copies]segment.Name `json:"names"`
	// Size is the manifest's. The file's own may be less, if a crash tore it.
	Size int64 `json:"size"`
	// Index is that of the holding, among its owner's.
	Index int32 `json:"index"`
	// Need comes last, for segment.Label.Need.
	Need segment.Need `json:"need,omitempty"`
}

// Old marks a file of format 1. It is in no group, and is kept while the catalog says that its owner is Old.
var Old = segment.Label{Group: "old", Data: "old"}

// Of returns the label of a piece that a holding keeps.
func Of(p replica.Piece, id version.HoldingID) Label {
	l := Label{head: head{Size: p.Size, Index: int32(id.Index)}}
	if p.Stripe == nil {
		l.Names = [...]segment.Name{p.Copies[0].File, p.Copies[1].File}
		l.Rows = &rows{p.Box, p.Sum}
		return l
	}
	for _, m := range p.Stripe.Members {
		l.Members = append(l.Members, member{m.File, m.Size, m.Sum, m.Rows})
	}
	l.K, l.Names, l.Size = p.Stripe.K, [...]segment.Name{placement.KeyOf(p), placement.KeyOf(p)}, l.Members[p.Stripe.K].Size
	return l
}

// In returns the label as a segment stores it, for a file of a group.
func (l Label) In(g placement.Group) segment.Label {
	data, _ := binary.Append(nil, binary.LittleEndian, l.head) // its size is fixed
	if l.K > 0 {
		data, _ = binary.Append(append(data, byte(l.K)), binary.LittleEndian, l.Members) // and so is each of theirs
	} else if l.Rows != nil {
		data = l.Rows.append(append(data, 0))
	}
	return segment.Label{Group: g.Whole().String(), Data: string(data)}.With(l.Need)
}

// Parse decodes a stored label. ok is false if the file has none, and so is in no group.
func Parse(stored segment.Label) (l Label, ok bool) {
	n, err := binary.Decode(append([]byte(stored.Data), byte(segment.Undecided)), binary.LittleEndian, &l.head)
	if err == nil && n < len(stored.Data) && stored.Data[n] == 0 {
		l.Rows, err = parseRows([]byte(stored.Data[n+1:]))
	} else if err == nil && n < len(stored.Data) {
		members := []byte(stored.Data[n+1:])
		l.K, l.Members = int(stored.Data[n]), make([]member, len(members)/binary.Size(member{}))
		_, err = binary.Decode(members, binary.LittleEndian, l.Members)
	}
	return l, err == nil
}

// FurtherSlot says how further copies are named: as the files of the group's first home are.
const FurtherSlot = 0

// NameIn returns the name of the file that the home in some slot of the group has.
func (l Label) NameIn(slot int) segment.Name {
	if l.K > 0 {
		return l.Members[slot].Name
	}
	return l.Names[slot]
}

// RoleOf returns a file's position in its stripe, or 0 for a whole copy.
func RoleOf(e segment.Entry) int {
	l, _ := Parse(e.Label)
	return max(0, slices.IndexFunc(l.Members, func(m member) bool { return m.Name == e.Name }))
}

// FileIn describes the file that one slot should have, given the places where it may be read.
// For a stripe, sources must list a place for every file.
func (l Label) FileIn(slot int, sources []replica.Copy) replica.Piece {
	if l.K == 0 {
		file := replica.Blob(l.Size)
		if l.Rows != nil {
			file.Box, file.Sum = l.Rows.Box, l.Rows.Sum
		}
		for _, c := range sources {
			if !slices.Contains(file.Copies, c) {
				file.Copies = append(file.Copies, c)
			}
		}
		return file
	}
	stripe := &replica.Stripe{K: l.K, Elsewhere: sources}
	for _, m := range l.Members {
		first := slices.IndexFunc(sources, func(c replica.Copy) bool { return c.File == m.Name })
		stripe.Members = append(stripe.Members, replica.Member{Copy: sources[first], Size: m.Size, Sum: m.Sum, Rows: m.Rows})
	}
	file := stripe.File(slot)
	file.Copies = stripe.CopiesOf(slot)
	return file
}

// IsMisnamed reports whether a file on the home in some slot has the name that belongs in another.
func IsMisnamed(e segment.Entry, slot int) bool {
	l, _ := Parse(e.Label)
	return e.Name != l.NameIn(slot)
}

// Holding returns the one that keeps the file.
func (l Label) Holding() version.HoldingID {
	return version.HoldingID{Owner: l.Names[0].Owner, Index: int(l.Index)}
}

// Describe returns a labelled file as a piece with no copies. Its Sum is 0 unless the label has one.
func Describe(e segment.Entry) replica.Piece {
	l, _ := Parse(e.Label)
	if l.K == 0 {
		return l.FileIn(0, nil)
	}
	m := l.Members[RoleOf(e)]
	file := replica.Blob(m.Size)
	if m.Name == e.Name {
		file.Sum = m.Sum
	}
	return file
}
