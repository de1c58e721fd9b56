package segment

import (
	"maps"
	"math"
	"slices"

	"github.com/zeebo/xxh3"
)

// The methods here use the index. After a mount they wait while Status.Indexing is
// set, and on a failed disk they find nothing.

// Label is what the caller knows of a committed file. A file that loses its label is only labelled again.
type Label struct{ Group, Data string }

// Entry is a file, with the bytes of its data. Its label is zero until it is given one.
type Entry struct {
	Name  Name
	Size  int64
	Label Label
}

// Digest sums up the files of a group.
type Digest struct {
	Files int
	Bytes int64
	Hash  uint64 // the sum of the hashes of their labels' Data
}

// totals sums up the rows of an index.
type totals struct {
	all        Digest
	groups     map[string]Digest
	unlabelled map[uint64]int // files, by owner
}

func newTotals() totals { return totals{groups: map[string]Digest{}, unlabelled: map[uint64]int{}} }

// count adds an entry, or with a sign of -1 takes it out.
func (t *totals) count(e Entry, sign int) {
	t.all.Files += sign
	t.all.Bytes += int64(sign) * e.Size
	if e.Label == (Label{}) {
		if t.unlabelled[e.Name.Owner] += sign; t.unlabelled[e.Name.Owner] == 0 {
			delete(t.unlabelled, e.Name.Owner)
		}
		return
	}
	d := t.groups[e.Label.Group]
	d = Digest{d.Files + sign, d.Bytes + int64(sign)*e.Size, d.Hash + uint64(sign)*xxh3.HashString(e.Label.Data)}
	if t.groups[e.Label.Group] = d; d.Files == 0 {
		delete(t.groups, e.Label.Group)
	}
}

// SetLabels labels those of some files that are here.
func (s *Segment) SetLabels(labels map[Name]Label) {
	_, _ = withIndex(s, func(db *database) (none struct{}, err error) { // a failure shows in Status
		relabelled := false
		for name, label := range labels {
			err = s.change(db, name, func(e *Entry, known bool) bool {
				relabelled = relabelled || e.Label != Label{} && e.Label != label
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
	owners, _ := withIndex(s, func(*database) ([]uint64, error) { return slices.Collect(maps.Keys(s.totals.unlabelled)), nil })
	return owners
}

// Groups returns the digest of each group that has files here.
func (s *Segment) Groups() map[string]Digest {
	groups, _ := withIndex(s, func(*database) (map[string]Digest, error) { return maps.Clone(s.totals.groups), nil })
	return groups
}

// Digest returns that of one group.
func (s *Segment) Digest(group string) Digest {
	digest, _ := withIndex(s, func(*database) (Digest, error) { return s.totals.groups[group], nil })
	return digest
}

// InGroup returns up to limit of a group's files, in order of name, from just after one. The zero Name starts the list.
func (s *Segment) InGroup(group string, after Name, limit int) []Entry {
	entries, _ := withIndex(s, func(db *database) (entries []Entry, err error) {
		err = db.inGroup(group, after, func(e Entry) bool {
			if e.Label != (Label{}) && len(entries) < limit {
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
