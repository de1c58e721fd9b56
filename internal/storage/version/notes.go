package version

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// An open ingest has no top page, so its files describe it in case the catalog is lost. A note is a page that no manifest
// lists, and that is kept while its owner is open. One note has the record. A plain batch needs none, since its file's
// name has its index and all else follows from its size. Any other batch has a note that lists its pieces.
// A full note has the record and every batch up to some moment, and so stands in for all earlier notes.
const (
	// A note's serial number is these bits and a random number. They include TopBit.
	noteBits = 0xffffff << 40
	// A plain batch's is this bit, its index, and a random number.
	batchBit, batchShift = 1 << 62, 32
)

// IsNote reports whether a file is a note.
func IsNote(name segment.Name) bool { return name.Serial&noteBits == noteBits }

// IsNoted reports whether a version is an open ingest that has notes.
func (r *Record) IsNoted() bool { return r.Open && r.Ingest != nil && r.Ingest.Noted }

// FullNote returns the note that has an open ingest's record, its pages, and those batches of its tail that are not plain.
func (v *Version) FullNote() ([]byte, error) {
	record, err := json.Marshal(&v.Record)
	page := pageOf(v.Held.Tree, slices.DeleteFunc(slices.Clone(v.Tail), func(b Batch) bool { return v.isPlain(b.Pieces) }))
	page.Note = record
	return page.Encode(), err
}

// NoteOpening writes the full note of an ingest that has just begun, or been resumed.
func (s *Store) NoteOpening(ctx context.Context, v *Version) error {
	if !v.IsNoted() {
		return nil
	}
	data, err := v.FullNote()
	if err == nil {
		_, err = s.WriteNote(ctx, v.Ingest.Writer, data)
	}
	return err
}

// NoteBatch writes a batch's note, if it needs one.
func (s *Store) NoteBatch(ctx context.Context, r *Record, pieces []replica.Piece) error {
	if !r.Ingest.Noted || r.isPlain(pieces) {
		return nil
	}
	_, err := s.WriteNote(ctx, r.Ingest.Writer, (&manifest.Page{Pieces: pieces}).Encode())
	return err
}

func (r *Record) isPlain(batch []replica.Piece) bool {
	return !slices.ContainsFunc(batch[0].Copies, func(c replica.Copy) bool {
		_, plain := r.PlainBatch(c.File, batch[0].Size)
		return !plain
	})
}

// WriteNote stores an encoded note on two nodes.
func (s *Store) WriteNote(ctx context.Context, owner uint64, data []byte) (replica.Piece, error) {
	name := segment.Name{Owner: owner, Serial: noteBits | rand.Uint64()}
	// Other pages go round the segments. If notes took every other turn, those would go to only half of them.
	var to replica.Target
	roster := s.Files.Roster()
	for _, i := range rand.Perm(len(roster.Sites)) {
		site := roster.Sites[i]
		if !roster.TakesWrites(site) || s.Files.Shunned(site.Segment) {
			continue
		}
		if to.Want[0] == nil {
			to.Want[0] = &site
		} else if roster.Apart(to.Want[0].Node, site.Node) {
			to.Want[1] = &site
			break
		}
	}
	return s.Files.Write(ctx, segment.Essential, name, replica.Blob(int64(len(data))), data, to)
}

// BatchName returns an unused name for a piece of one of an open ingest's batches.
func (r *Record) BatchName(p replica.Piece) segment.Name {
	in := r.Ingest
	name := segment.Name{Owner: in.Writer, Serial: batchBit | uint64((p.Box.From-in.Base)/in.BatchSamples)<<batchShift | uint64(rand.Uint32())}
	if implied, ok := r.PlainBatch(name, p.Size); ok && implied.Box == p.Box && len(p.Gaps) == 0 {
		return name
	}
	return replica.NewName(in.Writer)
}

// PlainBatch returns the piece that a file is, without its sum or copies, if its name is that of a plain batch of this ingest.
func (r *Record) PlainBatch(name segment.Name, size int64) (p replica.Piece, ok bool) {
	in := r.Ingest
	samples := size * 8 / (int64(r.Streams()) * r.Coding.Bytes(8))
	if !in.Noted || name.Serial&(TopBit|batchBit) != batchBit || name.Origin != 0 || samples < 1 || samples > in.BatchSamples {
		return p, false
	}
	from := in.Base + int64((name.Serial&^batchBit)>>batchShift)*in.BatchSamples
	return replica.Piece{Box: r.Range(from, from+samples), Size: size, Scan: in.Scan}, int64(r.Streams())*r.Coding.Bytes(samples) == size
}
