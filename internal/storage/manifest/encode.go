package manifest

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// A page is the magic, and then its note, children and pieces, each after their number, and then any summary.
// Integers are varints, and hashes and names take 8 bytes. The segment adds the checksums.
const magic = "CHPM\x02"

// Each piece names its scheme of redundancy, so that a page can one day list others, and a reader refuses one that it doesn't know.
const (
	mirrored = 0 // two whole copies
	widened  = 1 // those, and then the sites of further ones
	striped  = 2 // a member of a stripe, and then any spare copies
)

// codec goes through a page's fields in one order, to write them or to read them.
type codec struct {
	data    []byte // written so far, or left to read
	reading bool
	failed  bool
	name    segment.Name // the last, whose fields the next mostly repeats
	// stripes has those that have been coded. A writer finds their numbers by the names of their last members.
	stripes []*replica.Stripe
	numbers map[segment.Name]int
}

// Encode returns the page as it is stored. Each of its pieces must have two copies, or be a member of its stripe.
func (p *Page) Encode() []byte {
	c := codec{data: []byte(magic), numbers: map[segment.Name]int{}}
	c.page(p)
	return c.data
}

// IsPage reports whether a file starts as a page does.
func IsPage(data []byte) bool { return bytes.HasPrefix(data, []byte(magic)) }

// Decode parses a page. Its memory is in proportion to the data.
func Decode(data []byte) (*Page, error) {
	if !IsPage(data) {
		return nil, errs.Corrupt.Errorf("it is not a page of a manifest")
	}
	c, p := codec{data: data[len(magic):], reading: true}, &Page{}
	if c.page(p); c.failed || len(c.data) > 0 {
		return nil, errs.Corrupt.Errorf("the page is damaged, or was written by a later release")
	}
	return p, nil
}

func (c *codec) page(p *Page) {
	if list(c, &p.Note, 1); c.reading {
		c.data = c.data[copy(p.Note, c.data):]
	} else {
		c.data = append(c.data, p.Note...)
	}
	const leastPiece = 23 // bytes
	for i := range list(c, &p.Children, leastPiece) {
		child := &p.Children[i]
		c.piece(&child.File)
		integers(c, &child.Level, &child.Streams)
		integers(c, &child.From, &child.To, &child.Pieces, &child.Rows, &child.Bytes, &child.Stride)
		c.word(&child.Sum)
		c.flags(&child.Gapped)
	}
	for i := range list(c, &p.Pieces, leastPiece) {
		c.piece(&p.Pieces[i])
	}
	if c.reading && len(c.data) > 0 {
		p.Summary = &Summary{}
	}
	if p.Summary != nil && !c.summary(p.Summary) {
		p.Summary = nil
	}
}

// summary reports false if it has passed over one with too many edges to hold. An earlier release's has all the gaps of a transpose's stripes.
func (c *codec) summary(s *Summary) bool {
	for i := range list(c, &s.Shares, 7) {
		c.share(&s.Shares[i])
	}
	integers(c, &s.GapCount, &s.GapSamples, &s.LastFrom)
	if edges, _ := binary.Varint(c.data); c.reading && edges > mergedAtOnce {
		c.data = nil
		return false
	}
	c.gaps(&s.Edges)
	if c.reading && len(c.data) == 0 { // the first summaries had no flags, and some added up their gaps' sizes
		s.Overcounts = s.GapSamples > 0
	} else if s.GapSamples > 0 {
		c.flags(&s.Overcounts)
	}
	return true
}

// share codes two homes, and then the generation. The bytes above that count the further homes and the other
// homes, and give K and the role. So they are all zero for a plain pair.
func (c *codec) share(s *Share) {
	g := &s.Group
	pair, rest := g.First.Cut(min(g.First.Len(), replica.Copies))
	c.slots(&pair, replica.Copies)
	packed := int64(g.Gen) | int64(g.Further.Len())<<32 | int64(rest.Len())<<40 | int64(g.K)<<48 | int64(s.Role)<<56
	integers(c, &packed)
	byteAt := func(shift int) int { return int(uint8(packed >> shift)) }
	c.slots(&g.Further, byteAt(32))
	if c.slots(&rest, byteAt(40)); c.reading {
		g.First, g.Gen, g.K, s.Role = pair.And(rest), uint32(packed), byteAt(48), byteAt(56)
	}
	integers(c, &s.Rows, &s.Bytes)
}

// slots codes so many sites.
func (c *codec) slots(s *placement.Slots, n int) {
	sites := append(s.Sites(), make([]replica.Site, n-s.Len())...)
	for i := range sites {
		integers(c, &sites[i].Segment, &sites[i].Node)
	}
	if c.reading {
		*s = placement.SlotsOf(sites...)
	}
}

func (c *codec) piece(p *replica.Piece) {
	scheme, box := mirrored, &p.Box
	if p.Stripe != nil {
		scheme = striped
	} else if len(p.Further) > 0 {
		scheme = widened
	}
	integers(c, &scheme, &box.Stream, &box.Streams, &p.Scan)
	integers(c, &box.From, &box.To, &box.Stride, &box.Offset, &box.Run, &p.Size)
	integers(c, &p.Gen)
	c.word(&p.Sum)
	if c.reading {
		c.failed = c.failed || scheme < mirrored || scheme > striped || box.Streams <= 0 || p.Size <= 0
	}
	if scheme == striped {
		c.sealed(p)
	} else {
		if c.reading {
			p.Copies = make([]replica.Copy, replica.Copies)
		}
		for i := range p.Copies {
			c.copy(&p.Copies[i])
		}
	}
	if scheme == widened {
		for i := range list(c, &p.Further, 2) {
			integers(c, &p.Further[i].Segment, &p.Further[i].Node)
		}
	}
	if p.PackedGaps != nil {
		c.data = append(c.data, p.PackedGaps...)
	} else {
		c.gaps(&p.Gaps)
	}
}

func (c *codec) copy(held *replica.Copy) {
	integers(c, &held.Segment, &held.Node)
	c.file(&held.File)
}

// sealed codes a piece's stripe, role and spare copies. Its own copy is that member.
func (c *codec) sealed(p *replica.Piece) {
	c.stripe(&p.Stripe)
	integers(c, &p.Role)
	for i := range list(c, &p.Spare, 3) {
		c.copy(&p.Spare[i])
	}
	if !c.reading {
		return
	}
	if c.failed = c.failed || p.Role < 0 || p.Role >= p.Stripe.K; !c.failed {
		m := p.Stripe.Members[p.Role]
		p.Copies, c.failed = []replica.Copy{m.Copy}, m.Size != p.Size || !m.Rows
	}
}

// stripe codes a stripe's number in the page, and after its first mention the stripe itself. So a page needs no other.
func (c *codec) stripe(st **replica.Stripe) {
	number := len(c.stripes)
	if !c.reading {
		number = c.numberOf(*st)
	}
	integers(c, &number)
	if c.failed = c.failed || number < 0 || number > len(c.stripes); c.failed {
		return
	}
	if number == len(c.stripes) {
		c.stripes = append(c.stripes, cmp.Or(*st, &replica.Stripe{}))
		c.members(c.stripes[number])
	}
	if c.reading {
		*st = c.stripes[number]
	}
}

// numberOf returns the number of a stripe that is to be written, which is the next if it is new.
func (c *codec) numberOf(st *replica.Stripe) int {
	name := st.Members[len(st.Members)-1].File
	if n, ok := c.numbers[name]; !ok || c.stripes[n].K != st.K || !slices.Equal(c.stripes[n].Members, st.Members) {
		c.numbers[name] = len(c.stripes)
	}
	return c.numbers[name]
}

func (c *codec) members(st *replica.Stripe) {
	integers(c, &st.K)
	for i := range list(c, &st.Members, 13) {
		m := &st.Members[i]
		c.copy(&m.Copy)
		integers(c, &m.Size)
		c.word(&m.Sum)
		c.flags(&m.Rows)
	}
	c.failed = c.failed || c.reading && !st.Valid()
}

// PackedGaps is some gaps as a page stores them, in a quarter of their memory and an eighth of their JSON.
type PackedGaps []byte

// PackGaps returns nil if there are none.
func PackGaps(gaps []signal.Gap) PackedGaps {
	var c codec
	if len(gaps) > 0 {
		c.gaps(&gaps)
	}
	return c.data
}

// Unpack is the inverse of PackGaps.
func (p PackedGaps) Unpack() (gaps []signal.Gap, _ error) {
	c := codec{data: p, reading: true}
	if len(p) > 0 {
		c.gaps(&gaps)
	}
	if c.failed || len(c.data) > 0 {
		return nil, errs.Corrupt.Errorf("a list of gaps is damaged")
	}
	return gaps, nil
}

// unpacked returns a piece with any PackedGaps as its Gaps.
func unpacked(p replica.Piece) (_ replica.Piece, err error) {
	if p.PackedGaps != nil {
		p.Gaps, err = PackedGaps(p.PackedGaps).Unpack()
		p.PackedGaps = nil
	}
	return p, err
}

func (c *codec) gaps(gaps *[]signal.Gap) {
	for i := range list(c, gaps, 5) {
		g := &(*gaps)[i]
		integers(c, &g.Stream, &g.Streams)
		integers(c, &g.From, &g.To)
		c.flags(&g.Inherited, &g.Swept, &g.Weighed, &g.Alternate)
	}
}

// file codes only the fields of a name that differ from the last one's.
func (c *codec) file(name *segment.Name) {
	owner, serial, origin := name.Owner != c.name.Owner, name.Serial != c.name.Serial, name.Origin != c.name.Origin
	if c.flags(&owner, &serial, &origin); !c.reading {
		c.name = *name
	}
	if owner {
		c.word(&c.name.Owner)
	}
	if serial {
		c.word(&c.name.Serial)
	}
	if origin {
		c.word(&c.name.Origin)
	}
	if c.reading {
		*name = c.name
	}
}

// list codes the length of a slice whose elements take at least so many bytes each, and returns it.
func list[T any](c *codec, s *[]T, least int) int {
	n := len(*s)
	if integers(c, &n); c.reading && n != 0 {
		if c.failed = c.failed || n < 0 || n > len(c.data)/least; c.failed {
			return 0
		}
		*s = make([]T, n)
	}
	return n
}

func integers[T int | int64 | uint32](c *codec, values ...*T) {
	for _, v := range values {
		if !c.reading {
			c.data = binary.AppendVarint(c.data, int64(*v))
		} else if x, n := binary.Varint(c.data); n > 0 {
			*v, c.data = T(x), c.data[n:]
		} else {
			c.failed = true
		}
	}
}

func (c *codec) word(v *uint64) {
	switch {
	case !c.reading:
		c.data = binary.LittleEndian.AppendUint64(c.data, *v)
	case len(c.data) >= 8:
		*v, c.data = binary.LittleEndian.Uint64(c.data), c.data[8:]
	default:
		c.failed = true
	}
}

func (c *codec) flags(values ...*bool) {
	set := 0
	for i, v := range values {
		if *v {
			set |= 1 << i
		}
	}
	if integers(c, &set); c.reading {
		for i, v := range values {
			*v = set&(1<<i) != 0
		}
	}
}
