package maintain

import (
	"encoding/binary"
	"iter"

	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// label is what a segment keeps beside a committed file, so that its group can be copied without
// reading a manifest. All copies of a piece have the same.
type label struct {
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
	return label{[replica.Copies]segment.Name{p.Copies[0].File, p.Copies[1].File}, p.Size, int32(id.Index), segment.Undecided}
}

func (l label) in(g placement.Group) segment.Label {
	data, _ := binary.Append(nil, binary.LittleEndian, l) // its size is fixed
	return segment.Label{Group: g.Whole().String(), Data: string(data)}.With(l.Need)
}

// parseLabel reports whether a file is in a group.
func parseLabel(stored segment.Label) (l label, ok bool) {
	_, err := binary.Decode(append([]byte(stored.Data), byte(segment.Undecided)), binary.LittleEndian, &l)
	return l, err == nil
}

// furtherSlot is the slot whose names the files have on further homes.
const furtherSlot = 0

// nameIn returns the file's name in a slot of its group.
func (l label) nameIn(slot int) segment.Name { return l.Names[slot] }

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
