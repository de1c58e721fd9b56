package manifest

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

const (
	// Fanout children of one level become one child of the next, as digits carry in a counter.
	// So a list of children stays short, and no page is ever written twice.
	Fanout = 16
	// leafGaps ends a leaf early, so that gaps can't make it large.
	leafGaps = 1 << 14
)

// Builder writes a tree from pieces in order of time. It holds at most a leaf of them.
type Builder struct {
	// Leaf is the most pieces in a leaf.
	Leaf int
	// Write stores an encoded page durably.
	Write func(data []byte, top bool) (replica.Piece, error)
	// Open reads the pages that an append continues, or that a new one sums up.
	Open Opener

	rest Page // what is in no page yet
	gaps int  // in rest.Pieces
}

// Continue starts from the children that Flush returned, or from a top page.
func (b *Builder) Continue(tree []Child) error {
	if len(tree) != 1 || tree[0].Level != Top {
		b.rest.Children = slices.Clone(tree)
		return nil
	}
	top, err := b.Open(tree[0].File)
	if err != nil {
		return err
	}
	b.rest.Children = slices.Clone(top.Children)
	return b.Add(top.Pieces...)
}

// Add appends pieces, which must start no earlier than those before them.
func (b *Builder) Add(pieces ...replica.Piece) error {
	for _, p := range pieces {
		p, err := unpacked(p)
		if err != nil {
			return err
		}
		//guard:list-only-synced p.Unsynced()
		if p.Unsynced() {
			return errs.Internal.Errorf("box %+v can't be listed, since a copy of it has not been synced", p.Box)
		}
		if len(b.rest.Pieces) >= b.Leaf || b.gaps >= leafGaps {
			if _, err := b.Flush(); err != nil {
				return err
			}
		}
		b.rest.Pieces, b.gaps = append(b.rest.Pieces, p), b.gaps+len(p.Gaps)
	}
	return nil
}

// Totals adds up all the pieces so far.
func (b *Builder) Totals() Totals { return b.rest.Totals() }

// Flush puts every piece in a leaf, and returns children that list them all.
func (b *Builder) Flush() ([]Child, error) {
	page := &Page{Pieces: b.rest.Pieces}
	b.rest.Pieces, b.gaps = nil, 0
	for level := 0; len(page.Pieces)+len(page.Children) > 0; level++ {
		child, err := b.write(page, level)
		if err != nil {
			return nil, err
		}
		all := append(b.rest.Children, child)
		page, b.rest.Children = &Page{}, all
		if first := len(all) - Fanout; first >= 0 && all[first].Level == level {
			page.Children, b.rest.Children = all[first:], all[:first:first]
			page.Summary = b.summarise(page)
		}
	}
	return b.rest.Children, nil
}

// summarise sums up an inner page that is to follow the builder's children. It returns nil if a child
// can't be read: that must not stop an ingest, and readers then go through the children themselves.
// Nor does it sum up a transpose's stripes that have many gaps, which would all be edges.
func (b *Builder) summarise(page *Page) *Summary {
	t := Tally{Within: signal.Box{Streams: math.MaxInt32, To: math.MaxInt64}, earlier: b.Totals().To, hasPast: len(b.rest.Children) > 0}
	all := func(Totals) bool { return true }
	if t.addPage(page, b.Open, all, all) != nil {
		return nil
	}
	return t.Finish(t.sum.LastFrom)
}

// Finish writes a top page. It may be called again, with another note.
func (b *Builder) Finish(note []byte) (Child, error) {
	return b.write(&Page{Note: note, Children: b.rest.Children, Pieces: b.rest.Pieces}, Top)
}

func (b *Builder) write(page *Page, level int) (Child, error) {
	file, err := b.Write(page.Encode(), level == Top)
	return Child{file, level, page.Totals()}, err
}

// Sorted returns pieces in the order of a manifest.
func Sorted(pieces []replica.Piece) []replica.Piece {
	return slices.SortedStableFunc(slices.Values(pieces), func(a, b replica.Piece) int {
		return cmp.Or(cmp.Compare(a.Box.From, b.Box.From), cmp.Compare(a.Box.Offset, b.Box.Offset), cmp.Compare(a.Box.Stream, b.Box.Stream))
	})
}
