// Package manifest lists a version's pieces in a tree of immutable pages.
//
// A leaf holds pieces in order of time. An inner page holds children, each with the totals of
// what lies under it, so a search opens only the pages that it needs. A top page ends a version:
// it holds the children and the pieces that have yet to fill a page, and a copy of the version's
// record. An append shares every page but the top one.
//
// A page is written after everything that it lists. So a page never lists the files of an
// owner that began after its own.
package manifest

import (
	"iter"
	"math"
	"slices"
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// Totals describes some pieces together.
type Totals struct {
	From   int64  `json:"from"`
	To     int64  `json:"to"`
	Pieces int64  `json:"pieces"`
	Rows   int64  `json:"rows"`
	Bytes  int64  `json:"bytes"`
	Sum    uint64 `json:"sum"`
	Stride int64  `json:"stride,omitempty"` // the largest
	// Streams is one more than the highest stream. Stored weights come after the signal's streams.
	Streams int  `json:"streams"`
	Gapped  bool `json:"gapped,omitempty"`
}

func (t *Totals) add(o Totals) {
	if t.Pieces == 0 {
		t.From = o.From
	}
	t.From, t.To = min(t.From, o.From), max(t.To, o.To)
	t.Pieces, t.Rows, t.Bytes, t.Sum = t.Pieces+o.Pieces, t.Rows+o.Rows, t.Bytes+o.Bytes, t.Sum+o.Sum
	t.Stride, t.Streams, t.Gapped = max(t.Stride, o.Stride), max(t.Streams, o.Streams), t.Gapped || o.Gapped
}

func totalsOf(p *replica.Piece) Totals {
	b := p.Box
	return Totals{b.From, b.To, 1, int64(b.Streams), p.Size, p.Sum, b.Stride, b.Stream + b.Streams, len(p.Gaps)+len(p.PackedGaps) > 0}
}

// Top is the Level of a top page. Leaves are at level 0.
const Top = -1

// Child points to a page.
type Child struct {
	File  replica.Piece `json:"file"`
	Level int           `json:"level"`
	Totals
}

// Page lists the pieces under its children, and then its own. Once it is shared it must not be changed.
type Page struct {
	Note     []byte // in a top page, the version's record
	Children []Child
	Pieces   []replica.Piece
	Summary  *Summary // in an inner page, unless a child was out of reach when it was written, or it has too many edges
}

// Totals adds up everything in and under the page.
func (p *Page) Totals() (t Totals) {
	for _, c := range p.Children {
		t.add(c.Totals)
	}
	for i := range p.Pieces {
		t.add(totalsOf(&p.Pieces[i]))
	}
	return t
}

// Memory returns about how many bytes the page takes when decoded.
func (p *Page) Memory() int64 {
	const copies = replica.Copies*int(unsafe.Sizeof(replica.Copy{})) + int(unsafe.Sizeof(replica.Site{}))
	n := int(unsafe.Sizeof(*p)) + len(p.Note) + len(p.Children)*(int(unsafe.Sizeof(Child{}))+copies)
	stripes := map[*replica.Stripe]bool{}
	for i := range p.Pieces {
		piece := &p.Pieces[i]
		n += int(unsafe.Sizeof(*piece)) + copies + len(piece.Gaps)*int(unsafe.Sizeof(signal.Gap{})) + len(piece.Spare)*int(unsafe.Sizeof(replica.Copy{}))
		if st := piece.Stripe; st != nil && !stripes[st] {
			stripes[st] = true
			n += int(unsafe.Sizeof(*st)) + len(st.Members)*int(unsafe.Sizeof(replica.Member{}))
		}
	}
	if s := p.Summary; s != nil {
		n += len(s.Shares)*int(unsafe.Sizeof(Share{})) + len(s.Edges)*int(unsafe.Sizeof(signal.Gap{}))
	}
	return int64(n)
}

// Opener reads a page.
type Opener func(file replica.Piece) (*Page, error)

// Search yields, in order, the pieces that want accepts. want is also asked about the totals of each
// child, and must accept them if it would accept any piece under it. The search ends at the first error.
func (p *Page) Search(open Opener, want func(Totals) bool) iter.Seq2[replica.Piece, error] {
	return p.walk(open, search{enter: func(c *Child) bool { return want(c.Totals) }, take: want})
}

// During yields the pieces whose span of time meets [from, to).
func (p *Page) During(open Opener, from, to int64) iter.Seq2[replica.Piece, error] {
	return p.Search(open, func(t Totals) bool { return t.From < to && t.To > from })
}

// All yields every piece.
func (p *Page) All(open Opener) iter.Seq2[replica.Piece, error] {
	return p.Search(open, func(Totals) bool { return true })
}

// Files yields the files of the pages that enter accepts, each before all that it lists. That includes the parity and fillers of stripes.
func (p *Page) Files(open Opener, enter func(*Child) bool) iter.Seq2[replica.Piece, error] {
	return p.walk(open, search{enter: enter, take: func(Totals) bool { return true }, pages: true})
}

type search struct {
	enter func(*Child) bool
	take  func(Totals) bool
	pages bool // yield the pages' own files too, and the pieces' companions
}

func (p *Page) walk(open Opener, s search) iter.Seq2[replica.Piece, error] {
	return func(yield func(replica.Piece, error) bool) { p.visit(open, s, yield) }
}

func (p *Page) visit(open Opener, s search, yield func(replica.Piece, error) bool) bool {
	for i := range p.Children {
		c := &p.Children[i]
		if !s.enter(c) {
			continue
		}
		if s.pages && !yield(c.File, nil) {
			return false
		}
		below, err := open(c.File)
		if err != nil {
			yield(replica.Piece{}, err)
			return false
		}
		if !below.visit(open, s, yield) {
			return false
		}
	}
	for i := range p.Pieces {
		if s.take(totalsOf(&p.Pieces[i])) {
			if piece, err := unpacked(p.Pieces[i]); !yield(piece, err) || err != nil {
				return false
			}
		}
		if s.pages && slices.ContainsFunc(p.Pieces[i].Companions(), func(file replica.Piece) bool { return !yield(file, nil) }) {
			return false
		}
	}
	return true
}

// Chunks gathers pieces into slices of up to n, or of fewer if their gaps would take over about 10 MB. It ends at the first error.
func Chunks(pieces iter.Seq2[replica.Piece, error], n int) iter.Seq2[[]replica.Piece, error] {
	return gather(pieces, n, 1<<18)
}

// Laps is Chunks with exactly n pieces in each slice but the last.
func Laps(pieces iter.Seq2[replica.Piece, error], n int) iter.Seq2[[]replica.Piece, error] {
	return gather(pieces, n, math.MaxInt)
}

func gather(pieces iter.Seq2[replica.Piece, error], n, mostGaps int) iter.Seq2[[]replica.Piece, error] {
	return func(yield func([]replica.Piece, error) bool) {
		var chunk []replica.Piece
		gaps := 0
		for p, err := range pieces {
			if err != nil {
				yield(nil, err)
				return
			}
			if chunk, gaps = append(chunk, p), gaps+len(p.Gaps); len(chunk) == n || gaps >= mostGaps {
				if !yield(chunk, nil) {
					return
				}
				chunk, gaps = nil, 0
			}
		}
		if len(chunk) > 0 {
			yield(chunk, nil)
		}
	}
}

// Under yields the pieces of the pages that enter accepts.
func (p *Page) Under(open Opener, enter func(*Child) bool) iter.Seq2[replica.Piece, error] {
	return p.walk(open, search{enter: enter, take: func(Totals) bool { return true }})
}
