package segment

import (
	"maps"
	"slices"

	"github.com/zeebo/xxh3"
)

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

// count adds an entry to the totals, or with a sign of -1 takes it out. The caller holds s.mu.
func (s *Segment) count(e Entry, sign int) {
	s.total.Files += sign
	s.total.Bytes += int64(sign) * e.Size
	if e.Label == (Label{}) {
		if s.unlabelled[e.Name.Owner] += sign; s.unlabelled[e.Name.Owner] == 0 {
			delete(s.unlabelled, e.Name.Owner)
		}
		return
	}
	d := s.groups[e.Label.Group]
	d = Digest{d.Files + sign, d.Bytes + int64(sign)*e.Size, d.Hash + uint64(sign)*xxh3.HashString(e.Label.Data)}
	if s.groups[e.Label.Group] = d; d.Files == 0 {
		delete(s.groups, e.Label.Group)
	}
}

// index keeps the greatest size given, since mount may meet a file that is still being written.
func (s *Segment) index(name Name, size int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.files[name.Owner] == nil {
		s.files[name.Owner] = map[Name]Entry{}
	}
	e, known := s.files[name.Owner][name]
	if known {
		s.count(e, -1)
	}
	e.Name, e.Size = name, max(size, e.Size)
	s.files[name.Owner][name] = e
	s.count(e, 1)
}

func (s *Segment) forget(name Name) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.rotten, name)
	owned := s.files[name.Owner]
	if e, known := owned[name]; known {
		delete(owned, name)
		s.count(e, -1)
	}
	if len(owned) == 0 {
		delete(s.files, name.Owner)
	}
}

// SetLabels labels those of some files that are here.
func (s *Segment) SetLabels(labels map[Name]Label) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for name, label := range labels {
		if e, known := s.files[name.Owner][name]; known {
			s.count(e, -1)
			e.Label = label
			s.files[name.Owner][name] = e
			s.count(e, 1)
		}
	}
}

// Unlabelled lists the owners who have a file with no label.
func (s *Segment) Unlabelled() []uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.unlabelled))
}

// Owners lists those who have files here.
func (s *Segment) Owners() []uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.files))
}

// Entries returns an owner's finished files.
func (s *Segment) Entries(owner uint64) []Entry {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.files[owner]))
}

// Files returns the names and sizes of an owner's finished files.
func (s *Segment) Files(owner uint64) map[Name]int64 {
	files := map[Name]int64{}
	for _, e := range s.Entries(owner) {
		files[e.Name] = e.Size
	}
	return files
}

// Groups returns the digest of each group that has files here.
func (s *Segment) Groups() map[string]Digest {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.groups)
}

// InGroup returns up to limit of a group's files, in order of name, from just after one. The zero Name starts the list.
func (s *Segment) InGroup(group string, after Name, limit int) (entries []Entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, owned := range s.files {
		for name, e := range owned {
			if e.Label != (Label{}) && e.Label.Group == group && name.compare(after) > 0 {
				entries = append(entries, e)
			}
		}
	}
	slices.SortFunc(entries, func(a, b Entry) int { return a.Name.compare(b.Name) })
	return entries[:min(limit, len(entries))]
}
