package segment

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/zeebo/xxh3"
)

// The methods here use the index. After a mount they wait while Status.Indexing is
// set, and on a failed disk they find nothing.

// Label is what the caller knows of a committed file. A file that loses its label is only labelled again.
// Data begins with the name of its piece's first copy, as three little-endian numbers. Any Need is the byte at needAt, and the caller may add more after that.
type Label struct{ Group, Data string }

// Need says whether a file is also to be on the further homes of its group.
type Need uint8

// The needs.
const (
	Undecided Need = iota
	NoFurther
	// FurtherIfRoom is for rows, whose further copies give way to all else, and FurtherAlways for the pages that list them.
	FurtherIfRoom
	FurtherAlways
)

// Further reports whether the file should have further copies.
func (n Need) Further() bool { return n >= FurtherIfRoom }

// needAt is the length of the Data of a label whose need is undecided.
const needAt = 60

// Need returns the file's.
func (l Label) Need() Need {
	if len(l.Data) > needAt {
		return Need(l.Data[needAt])
	}
	return Undecided
}

// With returns the label with another need.
func (l Label) With(n Need) Label {
	rest := l.Data[min(len(l.Data), needAt+1):]
	if l.Data = l.Data[:min(len(l.Data), needAt)]; n != Undecided || rest != "" {
		l.Data += string(rune(n)) + rest
	}
	return l
}

// remarkAt is where a remark begins: a zero byte just after the need, and whatever follows. It describes the file, and does not identify it.
const remarkAt = needAt + 1

func (l Label) hasRemark() bool { return len(l.Data) > remarkAt && l.Data[remarkAt] == 0 }

// Identity returns the label without its need or any remark, which each node adds in its own time.
func (l Label) Identity() Label {
	if l.hasRemark() {
		l.Data = l.Data[:remarkAt]
	}
	return l.With(Undecided)
}

// IsIncomplete reports whether the label is a whole copy's, and lacks its need or its remark.
func (l Label) IsIncomplete() bool {
	return len(l.Identity().Data) == needAt && (l.Need() == Undecided || !l.hasRemark())
}

// Piece returns the name by which the file lies in a range of its group. It is the same for both copies, and for all links to them.
func (l Label) Piece() Name {
	var key [keySize]byte
	copy(key[:], l.Data)
	word := binary.LittleEndian.Uint64
	return Name{word(key[:]), word(key[8:]), word(key[16:])}.First()
}

// Entry is a file, with the bytes of its data. Its label is zero until it is given one.
type Entry struct {
	Name  Name
	Size  int64
	Label Label
}

// Room returns about how much of a disk the file takes.
func (e Entry) Room() int64 {
	const blockSize = 4 << 10 // the most that a file system adds, as a rule
	return ImageSize(e.Size) + blockSize
}

// Digest sums up the files of a group.
type Digest struct {
	Files int
	Bytes int64
	Room  int64
	Hash  uint64 // the sum of the hashes of their labels' identities
}

// with adds an entry, or with a sign of -1 takes it out.
func (d Digest) with(e Entry, sign int) Digest {
	return Digest{d.Files + sign, d.Bytes + int64(sign)*e.Size, d.Room + int64(sign)*e.Room(), d.Hash + uint64(sign)*xxh3.HashString(e.Label.Identity().Data)}
}

// totals sums up the rows of an index.
type totals struct {
	all      Digest
	repeated int64 // those of its bytes that links count again
	groupTotals
	further               map[Need]groupTotals // the same, of only the files with a need of further copies
	unlabelled, undecided map[uint64]int       // files, by owner
}

type groupTotals struct {
	groups map[string]Digest
	ranges map[string]map[Range]Digest // by group: those that have been asked for
}

func newTotals() totals {
	none := func() groupTotals { return groupTotals{map[string]Digest{}, map[string]map[Range]Digest{}} }
	return totals{Digest{}, 0, none(), map[Need]groupTotals{FurtherIfRoom: none(), FurtherAlways: none()}, map[uint64]int{}, map[uint64]int{}}
}

// stored returns the bytes of all the files, each counted once however many names it has.
func (t *totals) stored() int64 { return t.all.Bytes - t.repeated }

// count adds an entry, or with a sign of -1 takes it out.
func (t *totals) count(e Entry, sign int) {
	t.all.Files += sign
	t.all.Bytes += int64(sign) * e.Size
	tally := func(files map[uint64]int) {
		if files[e.Name.Owner] += sign; files[e.Name.Owner] == 0 {
			delete(files, e.Name.Owner)
		}
	}
	if e.Label == (Label{}) {
		tally(t.unlabelled)
		return
	}
	if e.Label.IsIncomplete() {
		tally(t.undecided)
	}
	if further, ok := t.further[e.Label.Need()]; ok {
		further.add(e, sign)
	}
	t.add(e, sign)
}

func (t groupTotals) add(e Entry, sign int) {
	group := e.Label.Group
	for names, d := range t.ranges[group] {
		if names.Has(e.Label.Piece()) {
			t.ranges[group][names] = d.with(e, sign)
		}
	}
	if t.groups[group] = t.groups[group].with(e, sign); t.groups[group].Files == 0 {
		delete(t.groups, group)
		delete(t.ranges, group)
	}
}

// digest returns that of a range of a group, unless it has yet to be summed.
func (t groupTotals) digest(group string, names Range) (_ Digest, known bool) {
	if whole := t.groups[group]; names == (Range{}) || whole.Files == 0 {
		return whole, true
	}
	d, known := t.ranges[group][names]
	return d, known
}

// SetLabels labels those of some files that are here.
func (s *Segment) SetLabels(labels map[Name]Label) {
	_, _ = withIndex(s, func(db *database) (none struct{}, err error) { // a failure shows in Status
		relabelled := false
		for name, label := range labels {
			err = s.change(db, name, func(e *Entry, known bool) bool {
				relabelled = relabelled || e.Label != Label{} && e.Label.Identity() != label.Identity()
				e.Label = label
				return known
			})
			if err != nil {
				return none, err
			}
		}
		if relabelled { // a crash may lose a label, but must not bring back an old one
			err = db.sync()
		}
		return none, err
	})
}

// Unlabelled lists the owners who have a file with no label.
func (s *Segment) Unlabelled() []uint64 {
	return fromTotals(s, func() []uint64 { return slices.Collect(maps.Keys(s.totals.unlabelled)) })
}

// Undecided lists up to n of the owners who have a file whose label IsIncomplete.
func (s *Segment) Undecided(n int) []uint64 {
	return fromTotals(s, func() (owners []uint64) {
		for owner := range s.totals.undecided {
			if owners = append(owners, owner); len(owners) == n {
				break
			}
		}
		return owners
	})
}

// of returns the totals of only the files with one need of further copies. With any other need it takes all.
func (t *totals) of(need Need) groupTotals {
	if further, ok := t.further[need]; ok {
		return further
	}
	return t.groupTotals
}

// Groups returns the digest of each group that has files here.
func (s *Segment) Groups() map[string]Digest { return s.FurtherGroups(Undecided) }

// FurtherGroups is Groups for only the files with one need of further copies. With any other need it takes all.
func (s *Segment) FurtherGroups(need Need) map[string]Digest {
	return fromTotals(s, func() map[string]Digest { return maps.Clone(s.totals.of(need).groups) })
}

// Digest returns that of a range of a group. The first call for a range since the mount goes through the group's files.
func (s *Segment) Digest(group string, names Range) Digest {
	return s.FurtherDigest(Undecided, group, names)
}

// FurtherDigest is Digest for only the files with one need of further copies. With any other need it takes all.
func (s *Segment) FurtherDigest(need Need, group string, names Range) (digest Digest) {
	known := false
	if s.ifSettled(func() { digest, known = s.totals.of(need).digest(group, names) }); known {
		return digest
	}
	digest, _ = withIndex(s, func(db *database) (Digest, error) {
		sums := s.totals.of(need)
		d, ok := sums.digest(group, names)
		if ok {
			return d, nil
		}
		err := db.inGroup(group, Name{}, func(e Entry) bool {
			if names.Has(e.Label.Piece()) && (!need.Further() || e.Label.Need() == need) {
				d = d.with(e, 1)
			}
			return true
		})
		s.mu.Lock()
		defer s.mu.Unlock()
		if sums.ranges[group] == nil {
			sums.ranges[group] = map[Range]Digest{}
		}
		sums.ranges[group][names] = d // after an error, all totals are made again
		return d, err
	})
	return digest
}

// InGroup returns up to limit of the files in a range of a group, in order of their own names, from just after one. The zero Name starts the list.
func (s *Segment) InGroup(group string, names Range, after Name, limit int) []Entry {
	entries, _ := withIndex(s, func(db *database) (entries []Entry, err error) {
		err = db.inGroup(group, after, func(e Entry) bool {
			if e.Label != (Label{}) && names.Has(e.Label.Piece()) && len(entries) < limit {
				entries = append(entries, e)
			}
			return len(entries) < limit
		})
		return entries, err
	})
	return entries
}

// Owners lists those who have files here. It reads the whole index.
func (s *Segment) Owners() []uint64 {
	owners, _ := s.owners()
	return owners
}

func (s *Segment) owners() ([]uint64, error) {
	return withIndex(s, func(db *database) (owners []uint64, err error) {
		err = db.all(func(e Entry) {
			if len(owners) == 0 || owners[len(owners)-1] != e.Name.Owner {
				owners = append(owners, e.Name.Owner)
			}
		})
		return owners, err
	})
}

// Entries returns an owner's finished files.
func (s *Segment) Entries(owner uint64) []Entry {
	entries, _ := s.entries(owner)
	return entries
}

func (s *Segment) entries(owner uint64) ([]Entry, error) {
	return withIndex(s, func(db *database) (entries []Entry, err error) {
		err = db.between(Name{Owner: owner}, Name{owner, math.MaxUint64, math.MaxUint64}, func(e Entry) { entries = append(entries, e) })
		return entries, err
	})
}

// Files returns the names and sizes of an owner's finished files.
func (s *Segment) Files(owner uint64) map[Name]int64 {
	files := map[Name]int64{}
	for _, e := range s.Entries(owner) {
		files[e.Name] = e.Size
	}
	return files
}

// LabelOf returns a file's label, which is zero if it has none.
func (s *Segment) LabelOf(name Name) Label {
	label, _ := withIndex(s, func(db *database) (label Label, err error) { // a failure shows in Status
		err = db.between(name, name, func(e Entry) { label = e.Label })
		return label, err
	})
	return label
}
