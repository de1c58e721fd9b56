package placement

import (
	"cmp"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// A group that is too large for a move splits into ranges of its pieces' names. The names of one ingest's
// pieces are neighbours, in order of time, so a range keeps its runs. No file, label or manifest changes.

// Slice is some of a group's pieces that no split parts: those from one name up to the next slice's.
type Slice struct {
	From segment.Name `json:"from"`
	// Bytes counts every link to a file, as a segment does. Room is what the files take on a disk.
	Bytes int64 `json:"bytes"`
	Room  int64 `json:"room"`
	// Role is that of the first file in its stripe, if it is in one.
	Role int `json:"role,omitempty"`
}

// Gather sorts a group's files, each given as a slice, and joins them into slices of at least grain bytes, or else into one.
func Gather(files []Slice, grain int64) (all []Slice) {
	slices.SortFunc(files, func(a, b Slice) int { return a.From.Compare(b.From) })
	left := Sum(files).Bytes
	for i, f := range files {
		if i > 0 && f.From == files[i-1].From {
			f.Room = 0 // a link
		} else if i == 0 || all[len(all)-1].Bytes >= grain && left >= grain {
			all = append(all, Slice{From: f.From, Role: f.Role})
		}
		last := &all[len(all)-1]
		last.Bytes, last.Room, left = last.Bytes+f.Bytes, last.Room+f.Room, left-f.Bytes
	}
	return all
}

// Sum adds up the sizes of some slices.
func Sum(all []Slice) (sum Slice) {
	for _, s := range all {
		sum.Bytes, sum.Room = sum.Bytes+s.Bytes, sum.Room+s.Room
	}
	return sum
}

// Nowhere is Fit's answer for a slice that no disk takes.
const Nowhere = -1

// leastShare bounds the records that a trickle of room can make: a split places at least a group's size over this.
const leastShare = 64

// Fit deals a group's slices to some disks, and returns each one's index in rooms. It returns nil
// if the group should stay whole, since they don't all fit. With partly, the last of them may go Nowhere instead.
//
// Invariant: each disk gets one unbroken range, within its room. The disks are the fewest that have twice the room
// needed, or else all. They take equal shares of their room if they can, so that none is left full.
func Fit(all []Slice, rooms []int64, partly bool) []int {
	roomiest := make([]int, len(rooms))
	for i := range roomiest {
		roomiest[i] = i
	}
	slices.SortStableFunc(roomiest, func(a, b int) int { return cmp.Compare(rooms[b], rooms[a]) })
	size, ample := Sum(all).Room, int64(0)
	for _, disk := range roomiest {
		if ample < 2*size {
			ample += rooms[disk]
		}
	}
	// deal spreads the slices over so much of the room. With none, it fills each disk in turn.
	deal := func(over int64) (to []int, left int64) {
		left = size
		for _, disk := range roomiest {
			room := rooms[disk]
			due := float64(room) * float64(left) / float64(max(over, left, 1))
			for taken := int64(0); len(to) < len(all) && float64(taken) < due && taken+all[len(to)].Room <= room; to = append(to, disk) {
				taken, left = taken+all[len(to)].Room, left-all[len(to)].Room
			}
			over -= room
		}
		return to, left
	}
	to, left := deal(ample)
	if left > 0 {
		to, left = deal(0)
	}
	if left > 0 && (!partly || (size-left)*leastShare < size) {
		return nil
	}
	return append(to, slices.Repeat([]int{Nowhere}, len(all)-len(to))...)
}

// Part is a range of a group that is to go to the same homes.
type Part struct {
	Move
	Room int64
}

// Cut splits a group on some homes wherever two neighbouring slices have different goals.
//
// Invariant: each name in the group's range is in exactly one part's, even if no slice had it.
func Cut(g Group, homes Slots, all []Slice, goals []Slots) (parts []Part) {
	for i, s := range all {
		if i == 0 || goals[i] != goals[i-1] {
			if i > 0 {
				parts[len(parts)-1].Group.Range.To, g.Range.From = s.From, s.From
			}
			parts = append(parts, Part{Move: Move{Group: g, From: homes, To: goals[i]}})
		}
		last := &parts[len(parts)-1]
		last.Bytes, last.Room = last.Bytes+s.Bytes, last.Room+s.Room
	}
	return parts
}

// Split returns the places of a group's parts, which are all where it is. The first takes over its record, and the others have none yet.
func (p Place) Split(parts []Part) map[Group]Place {
	places := map[Group]Place{parts[0].Group: p}
	p.Rev = 0
	for _, part := range parts[1:] {
		places[part.Group] = p
	}
	return places
}
