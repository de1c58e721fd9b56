package version

import (
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// GapPiece describes a piece of an ingest that is all gap.
func (r *Record) GapPiece(from, to int64) replica.Piece {
	gap := signal.Gap{Streams: r.Streams(), From: from, To: to}
	return replica.Piece{Box: gap.Box(), Size: int64(r.Streams()) * r.Coding.Bytes(to-from), Gaps: []signal.Gap{gap}, Scan: r.Ingest.Scan}
}

// MostHoles returns how many missing batches may be stored as gaps, among so many saved ones.
// Clients have up to 256 under way. Far more missing than saved is a wrong batch number.
func MostHoles(saved int) int { return 512 + 10*saved }

// AcceptsLossOf reports whether a version was made by accepting a loss, and has gaps in place of some samples of an earlier one.
func (r *Record) AcceptsLossOf(earlier *Record) bool {
	return r.Ingest.Source == "" && r.Samples == earlier.Samples && r.Checksum != earlier.Checksum
}
