package replica

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// Stripe is some sealed pieces, and the Reed-Solomon parity of their files. Any K members give all the others.
// Its pieces share it, so it must not be changed.
type Stripe struct {
	K int `json:"k"`
	// Members are in order of role: K of data, and then the parity, which is as long as the longest of those.
	Members []Member `json:"members"`
	// Elsewhere has more places that may have a member's file, or a link to it. It is never stored.
	Elsewhere []Copy `json:"elsewhere,omitempty"`
}

// Member is one file of a stripe.
type Member struct {
	Copy
	Size int64 `json:"size"`
	// Sum is that of its bytes as a Blob. A file that is made again gets fresh page checksums, so only this shows a wrong decoding.
	Sum uint64 `json:"sum"`
	// Rows says that it is a piece of the manifest. Any other member of data is a filler: one zero byte.
	Rows bool `json:"rows,omitempty"`
}

// MostMembers bounds the width of a stripe.
const MostMembers = 64

// Valid reports whether a stripe is well formed.
func (st *Stripe) Valid() bool {
	isEmpty := func(m Member) bool { return m.Size <= 0 }
	return 0 < st.K && st.K < len(st.Members) && len(st.Members) <= MostMembers && !slices.ContainsFunc(st.Members, isEmpty)
}

// UnwrittenStripe returns one for a piece that was lost when its recording was sealed afresh. That has role 0, and a name to be restored under.
// The other members never exist, so nothing can be decoded from it. No member has a Sum.
func UnwrittenStripe(k int, homes []Site, name segment.Name, size int64) *Stripe {
	st := &Stripe{K: k}
	for role, home := range homes {
		st.Members = append(st.Members, Member{Copy: Copy{Site: home, File: name}, Size: size, Rows: role < k})
		name = NewName(name.Owner)
	}
	return st
}

// IsUnwritten reports whether a piece is in an UnwrittenStripe.
func (p Piece) IsUnwritten() bool { return p.Stripe != nil && p.Stripe.Members[p.Stripe.K].Sum == 0 }

// Parity returns how many members may be lost.
func (st *Stripe) Parity() int { return len(st.Members) - st.K }

// Sites returns the site of each member.
func (st *Stripe) Sites() []Site {
	sites := make([]Site, len(st.Members))
	for role, m := range st.Members {
		sites[role] = m.Site
	}
	return sites
}

// At returns a new stripe, with the same files on other sites.
func (st *Stripe) At(sites []Site) *Stripe {
	moved := &Stripe{K: st.K, Members: slices.Clone(st.Members)}
	for role := range moved.Members {
		moved.Members[role].Site = sites[role]
	}
	return moved
}

// File describes one member as a Blob, which can be read, surveyed and restored as any sealed piece can.
func (st *Stripe) File(role int) Piece {
	m := st.Members[role]
	file := Blob(m.Size)
	file.Sum, file.Copies, file.Stripe, file.Role = m.Sum, []Copy{m.Copy}, st, role
	return file
}

// Companions returns the files of a stripe that are no pieces of the manifest, if p is its first that is.
// So a pass over a version's pieces and their companions meets each file once.
func (p Piece) Companions() (files []Piece) {
	if p.Stripe == nil || p.IsUnwritten() || slices.IndexFunc(p.Stripe.Members, func(m Member) bool { return m.Rows }) != p.Role {
		return nil
	}
	for role, m := range p.Stripe.Members {
		if !m.Rows {
			file := p.Stripe.File(role)
			file.Gen = p.Gen
			files = append(files, file)
		}
	}
	return files
}

// PartialStripes is the stripes of which a list has some pieces and not all. It has a bit for each role that is missing.
//
// Invariant: a manifest leaves it empty. Otherwise nothing would keep the files of the missing pieces, or their Companions.
type PartialStripes map[segment.Name]uint64

// Add takes the list's next piece.
func (partial PartialStripes) Add(p Piece) {
	if p.Stripe == nil || p.IsUnwritten() || !p.Stripe.Members[p.Role].Rows {
		return
	}
	name := p.Stripe.Name()
	if partial[name] == 0 {
		for role, m := range p.Stripe.Members {
			if m.Rows {
				partial[name] |= 1 << role
			}
		}
	}
	if partial[name] &^= 1 << p.Role; partial[name] == 0 {
		delete(partial, name)
	}
}

// Has reports whether a sealed piece's stripe is among them.
func (partial PartialStripes) Has(p Piece) bool { return partial[p.Stripe.Name()] != 0 }

// Name returns that of the first parity, which is in no other stripe.
func (st *Stripe) Name() segment.Name { return st.Members[st.K].File }

// OnDistinctNodes reports whether no node has two members.
func (st *Stripe) OnDistinctNodes() bool {
	return Margin(st.K, st.Sites(), func(int) bool { return true }) == st.Parity()
}

// isFiller reports whether a member's bytes are known without reading it.
func (st *Stripe) isFiller(role int) bool { return role < st.K && !st.Members[role].Rows }

// CopiesOf returns every place that may have a member's file.
func (st *Stripe) CopiesOf(role int) []Copy {
	copies := []Copy{st.Members[role].Copy}
	for _, c := range st.Elsewhere {
		if c.File.First() == copies[0].File.First() && !slices.Contains(copies, c) {
			copies = append(copies, c)
		}
	}
	return copies
}

// Has reports whether some bytes are the member's.
func (m Member) Has(data []byte) bool {
	return int64(len(data)) == m.Size && Blob(m.Size).SumOf(data) == m.Sum
}
