package maintain

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// label is what a segment keeps beside a committed file, so that its group can be copied without
// reading a manifest. All copies of a piece have the same, and so have all the files of a stripe.
type label struct {
	labelHead
	// K and Members are set for a stripe, whose Names and Size are those of its first parity.
	K       int           `json:"k,omitempty"`
	Members []labelMember `json:"members,omitempty"`
}

// labelMember is a replica.Member without its site, which the group's place gives.
type labelMember struct {
	Name segment.Name `json:"name"`
	Size int64        `json:"size"`
	Sum  uint64       `json:"sum"`
	Rows bool         `json:"rows,omitempty"`
}

// labelHead is the part that every label has.
type labelHead struct {
	// Names are the files' names on the group's first and second homes. They come first, for segment.Label.Piece.
	Names [replica.Copies]segment.Name `json:"names"`
	// Size is the manifest's. The file's own may be less, if a crash tore it.
	Size int64 `json:"size"`
	// Index is that of the holding, among its owner's.
	Index int32 `json:"index"`
	// Need comes last, for segment.Label.Need.
	Need segment.Need `json:"need,omitempty"`
}

// oldLabel marks a file of format 1. It is in no group, and is kept while its owner is Old.
var oldLabel = segment.Label{Group: "old", Data: "old"}

func labelOf(p replica.Piece, id version.HoldingID) label {
	l := label{labelHead: labelHead{Size: p.Size, Index: int32(id.Index)}}
	if p.Stripe == nil {
		l.Names = [...]segment.Name{p.Copies[0].File, p.Copies[1].File}
		return l
	}
	for _, m := range p.Stripe.Members {
		l.Members = append(l.Members, labelMember{m.File, m.Size, m.Sum, m.Rows})
	}
	l.K, l.Names, l.Size = p.Stripe.K, [...]segment.Name{placement.KeyOf(p), placement.KeyOf(p)}, l.Members[p.Stripe.K].Size
	return l
}

func (l label) in(g placement.Group) segment.Label {
	data, _ := binary.Append(nil, binary.LittleEndian, l.labelHead) // its size is fixed
	if l.K > 0 {
		data, _ = binary.Append(append(data, byte(l.K)), binary.LittleEndian, l.Members) // and so is each of theirs
	}
	return segment.Label{Group: g.Whole().String(), Data: string(data)}.With(l.Need)
}

// parseLabel reports whether a file is in a group.
func parseLabel(stored segment.Label) (l label, ok bool) {
	n, err := binary.Decode(append([]byte(stored.Data), byte(segment.Undecided)), binary.LittleEndian, &l.labelHead)
	if err == nil && n < len(stored.Data) {
		members := []byte(stored.Data[n+1:])
		l.K, l.Members = int(stored.Data[n]), make([]labelMember, len(members)/binary.Size(labelMember{}))
		_, err = binary.Decode(members, binary.LittleEndian, l.Members)
	}
	return l, err == nil
}

// furtherSlot is the slot whose names the files have on further homes.
const furtherSlot = 0

// nameIn returns the file's name in a slot of its group.
func (l label) nameIn(slot int) segment.Name {
	if l.K > 0 {
		return l.Members[slot].Name
	}
	return l.Names[slot]
}

// roleOf returns that of a file in its stripe, or 0 for a whole copy.
func roleOf(e segment.Entry) int {
	l, _ := parseLabel(e.Label)
	return max(0, slices.IndexFunc(l.Members, func(m labelMember) bool { return m.Name == e.Name }))
}

// fileIn describes the file of a slot, given where to look for it. For a stripe, sources must list a place for every member.
func (l label) fileIn(slot int, sources []replica.Copy) replica.Piece {
	if l.K == 0 {
		file := replica.Blob(l.Size)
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

// placesOf returns the copies of a piece, and those of the other files in any stripe that it is in.
func placesOf(p replica.Piece) []replica.Copy {
	places := slices.Clone(p.Copies)
	for _, file := range siblingsOf(p) {
		places = append(places, file.Copies...)
	}
	return places
}

// siblingsOf describes the other files of a piece's stripe, each as plain bytes that no decoding gives.
func siblingsOf(p replica.Piece) (files []replica.Piece) {
	for role := 0; p.Stripe != nil && role < len(p.Stripe.Members); role++ {
		if role != p.Role {
			file := p.Stripe.File(role)
			file.Copies, file.Stripe = p.Stripe.CopiesOf(role), nil
			files = append(files, file)
		}
	}
	return files
}

// samePieces reports whether two shares of a group have the same pieces. The files of one stripe differ in size.
func samePieces(g placement.Group, a, b segment.Digest) bool {
	return a == b || g.K > 0 && a.Files == b.Files && a.Hash == b.Hash
}

// isMisnamed reports whether a file has the name for another slot.
func isMisnamed(e segment.Entry, slot int) bool {
	l, _ := parseLabel(e.Label)
	return e.Name != l.nameIn(slot)
}

func (l label) holding() version.HoldingID {
	return version.HoldingID{Owner: l.Names[0].Owner, Index: int(l.Index)}
}

// share is one segment's files of a group.
type share struct {
	segment int
	group   placement.Group
}

// batchesOf yields a share's files, as many at a time as an offer takes.
func (k *Keeper) batchesOf(sh share) iter.Seq[[]segment.Entry] {
	return func(yield func([]segment.Entry) bool) {
		for after := (segment.Name{}); ; {
			entries := k.files.Local()[sh.segment].InGroup(sh.group.Whole().String(), sh.group.Range, after, offerFiles)
			if len(entries) == 0 {
				return
			}
			if after = entries[len(entries)-1].Name; !yield(entries) {
				return
			}
		}
	}
}

func (k *Keeper) digestOf(sh share) segment.Digest { return k.digestOfNeed(sh, segment.Undecided) }

// digestOfNeed sums up only the files with one need of further copies, or with any other need all.
func (k *Keeper) digestOfNeed(sh share, need segment.Need) segment.Digest {
	return k.files.Local()[sh.segment].FurtherDigest(need, sh.group.Whole().String(), sh.group.Range)
}

// standing is where a share's group is, and what the share has.
type standing struct {
	place  placement.Place
	digest segment.Digest
}

// shares yields this node's shares of some groups.
func (k *Keeper) shares(groups *placement.Groups) iter.Seq2[share, standing] {
	return k.sharesOfNeed(groups, segment.Undecided)
}

// sharesOfNeed is to shares as digestOfNeed is to digestOf.
func (k *Keeper) sharesOfNeed(groups *placement.Groups, need segment.Need) iter.Seq2[share, standing] {
	return func(yield func(share, standing) bool) {
		for id, seg := range k.files.Local() {
			for text, digest := range seg.FurtherGroups(need) {
				whole, err := placement.ParseGroup(text)
				if err != nil {
					continue
				}
				for _, part := range groups.Parts(whole) {
					sh := share{id, part.Group}
					if part.Group != whole {
						digest = k.digestOfNeed(sh, need)
					}
					if digest.Files > 0 && !yield(sh, standing{part.Place, digest}) {
						return
					}
				}
			}
		}
	}
}
