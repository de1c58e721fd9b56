package replica

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// Copies is how many different nodes hold each piece when it is committed.
const Copies = 2

// Site is a segment and the node that hosts it.
type Site struct {
	Segment int `json:"segment"`
	Node    int `json:"node"`
}

// Copy is one file of a piece.
type Copy struct {
	Site
	File segment.Name `json:"file"`
	// Receipt is zero unless this is a job's new copy, which its disk has yet to be asked to sync. Secure does that.
	Receipt segment.Receipt `json:"receipt,omitempty"`
}

// Piece is a stored box of samples: one row for each of its streams.
type Piece struct {
	Box  signal.Box `json:"box"`
	Size int64      `json:"size"` // bytes
	// Sum adds up the rows' checksums, so it doesn't depend on how rows are
	// grouped into pieces, and a version's checksum is the sum of its pieces'.
	Sum  uint64       `json:"sum"`
	Gaps []signal.Gap `json:"gaps,omitempty"`
	// PackedGaps stands for Gaps, in a fifth of the memory, in the tail of an open ingest.
	// Package manifest unpacks it in whatever it yields, lists or counts.
	PackedGaps []byte `json:"packed_gaps,omitempty"`
	// Scan counts the ingests into this signal before the one that made it.
	Scan int `json:"scan,omitempty"`
	// Gen is the generation of the placement group that the piece was written to. It is only carried here.
	Gen    uint32 `json:"gen,omitempty"`
	Copies []Copy `json:"copies"` // the first is the primary
	// Further is the sites that are to be given more copies once it has been committed. Like Gen, it is only carried here.
	Further []Site `json:"further,omitempty"`

	// Stripe is nil unless the piece is sealed. Its one copy is then the member of that stripe with its Role.
	Stripe *Stripe `json:"stripe,omitempty"`
	Role   int     `json:"role,omitempty"`
	// Spare is the copies that it had before it was sealed, which may have been moved or freed.
	Spare []Copy `json:"spare,omitempty"`
	// SpareIsLeft is set by a reader that is not to count on those. It is never stored.
	SpareIsLeft bool `json:"spare_is_left,omitempty"`
}

// Blob describes plain bytes as a piece of one row.
func Blob(size int64) Piece { return Piece{Box: signal.Box{Streams: 1, To: size}, Size: size} }

// RowSize returns the bytes of one row.
func (p Piece) RowSize() int64 { return p.Size / int64(p.Box.Streams) }

// Part describes the rows of streams [from, to), without their sum or copies.
func (p Piece) Part(from, to int) Piece {
	part := Piece{Box: p.Box, Size: p.RowSize() * int64(to-from), Scan: p.Scan, Gen: p.Gen}
	part.Box.Stream, part.Box.Streams = from, to-from
	part.Gaps = signal.ClipGaps(nil, p.Gaps, signal.Box{Stream: from, Streams: to - from, From: math.MinInt64, To: math.MaxInt64})
	return part
}

// Span returns where the rows of a part lie in p.
func (p Piece) Span(part Piece) segment.Span {
	from := int64(part.Box.Stream-p.Box.Stream) * p.RowSize()
	return segment.Span{From: from, To: from + part.Size}
}

// OnNode reports whether a node has one of some copies.
func OnNode(held []Copy, node int) bool {
	return slices.ContainsFunc(held, func(c Copy) bool { return c.Node == node })
}

// rowSummer computes a piece's Sum from its bytes, written in order.
type rowSummer struct {
	piece  Piece
	hash   xxh3.Hasher
	stream int   // counted from the piece's first
	at     int64 // within the row
	sum    uint64
}

func (r *rowSummer) Write(data []byte) (int, error) {
	for rest, size := data, r.piece.RowSize(); len(rest) > 0; {
		if r.at == 0 {
			r.hash.Reset()
		}
		n := min(int64(len(rest)), size-r.at)
		_, _ = r.hash.Write(rest[:n]) // it never fails
		if rest, r.at = rest[n:], r.at+n; r.at == size {
			r.endRow()
		}
	}
	return len(data), nil
}

func (r *rowSummer) endRow() {
	r.sum += r.piece.Box.RowChecksum(r.stream, r.hash.Sum64())
	r.stream, r.at = r.stream+1, 0
}

// SumOf returns the Sum that p would have if it held data.
func (p Piece) SumOf(data []byte) uint64 {
	r := rowSummer{piece: p}
	_, _ = r.Write(data) // it never fails
	return r.sum
}

// NewName returns an unused name. The top two bits of its serial number are clear, for the caller to mark files with.
func NewName(owner uint64) segment.Name {
	return segment.Name{Owner: owner, Serial: rand.Uint64() >> 2}
}

// OwnerID returns the owner in the names of a job's files.
func OwnerID(job string) uint64 { return xxh3.HashString(job) }
