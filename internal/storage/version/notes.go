package version

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/holding"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// An open ingest has no top page, so its files describe it in case the catalog is lost. A note is a page that the
// ingest's holding keeps while it is open. One note has the record. A plain batch needs none, since its file's
// name has its index and all else follows from its size. Any other batch has a note that lists its pieces.
// A full note has the record and every batch up to some moment, and so stands in for all earlier notes.
const (
	// A note's serial number is these bits and a random number. They include TopBit.
	noteBits = 0xffffff << 40
	// A plain batch's is this bit, its index, and a random number.
	batchBit, batchShift = 1 << 62, 32
)

// IsNote reports whether a file is a note of its owner's. A link to one in lost+found is not.
func IsNote(name segment.Name) bool { return name.Serial&noteBits == noteBits && name.Origin == 0 }

// IsNoted reports whether a version is an open ingest that has notes.
func (r *Record) IsNoted() bool { return r.Open && r.Ingest != nil && r.Ingest.Noted }

func noteKey(name segment.Name) string {
	return fmt.Sprintf("%s%016x", notesOf(name.Owner), name.Serial)
}

// ListNotes returns the changes that enter some notes in their ingest's holding.
func ListNotes(notes []replica.Piece) (ops []catalog.Op) {
	for _, note := range notes {
		ops = append(ops, catalog.PutJSON(noteKey(note.Copies[0].File), note))
	}
	return ops
}

// EndNotes returns the changes that give up the notes of an ingest as it closes, and any other files that it no longer lists.
func EndNotes(owner uint64) []catalog.Op {
	return []catalog.Op{catalog.DeletePrefix(notesOf(owner)), SweepNotice([]uint64{owner})}
}

func decodeNotes(entries []catalog.Entry) (notes []replica.Piece, err error) {
	notes = make([]replica.Piece, len(entries))
	for i, e := range entries {
		err = cmp.Or(err, e.Decode(&notes[i]))
	}
	return notes, err
}

// loadNoted is loadOpen with the notes of the same revision.
func (s *Store) loadNoted(ctx context.Context, v *Version) error {
	found, err := s.Catalog.ListMany(ctx, append(v.openKeys(), notesOf(v.Holding.Owner))...)
	if err != nil {
		return err
	}
	v.Notes, err = decodeNotes(found[len(found)-1])
	return cmp.Or(err, v.takeOpen(found))
}

// RenewNote gives an ingest a full note in place of those that it has, if it is still open.
func (s *Store) RenewNote(ctx context.Context, ref signal.Ref) error {
	return s.UntilCommitted(ctx, func() error {
		v, err := s.LoadKept(ctx, ref)
		if err != nil || !v.IsNoted() {
			return err
		}
		if err := s.Revive(ctx, v); err != nil {
			return err
		}
		return s.putFullNote(ctx, v)
	})
}

// CommitOpening is Commit for the transaction that saves a new ingest v and its holding.
func (s *Store) CommitOpening(ctx context.Context, v *Version, conds []catalog.Cond, ops ...catalog.Op) error {
	rev, err := s.commitRev(ctx, conds, ops...)
	if err != nil {
		return err
	}
	saved := ops[slices.IndexFunc(ops, func(op catalog.Op) bool { return op.Key() == v.Holding.Key(holding.Prefix) })]
	v.Held, err = holding.Decode(catalog.Entry{Key: saved.Key(), Value: saved.Value(), Rev: rev})
	v.justOpened = true
	return err
}

// IsJustOpened reports whether v is as CommitOpening saved it.
func (v *Version) IsJustOpened() bool { return v.justOpened }

// NoteOpening is RenewNote for an ingest that has just begun, or been resumed. A recorder waits for
// each call to the catalog, so what CommitOpening saved is read back only if it has changed.
func (s *Store) NoteOpening(ctx context.Context, v *Version) error {
	if v.justOpened {
		if err := s.putFullNote(ctx, v); !errors.Is(err, ErrRaced) {
			return err
		}
	}
	return s.RenewNote(ctx, v.Ref())
}

// putFullNote replaces an open ingest's Notes with a full one, unless it has changed since it was v.
func (s *Store) putFullNote(ctx context.Context, v *Version) error {
	ops, err := s.writeFullNote(ctx, v)
	if err != nil {
		return err
	}
	//guard:note-writing v.Writing()
	return s.Commit(ctx, v.Writing(), ops...)
}

// writeFullNote stores such a note, and returns the changes that put it in place of the others.
func (s *Store) writeFullNote(ctx context.Context, v *Version) (ops []catalog.Op, err error) {
	page := pageOf(v.Held.Tree, slices.DeleteFunc(v.Tail, func(b Batch) bool { return v.isPlain(b.Pieces) }))
	if page.Note, err = json.Marshal(&v.Record); err != nil {
		return nil, err
	}
	notes, err := s.writeNote(ctx, v, page)
	ops = ListNotes(notes)
	for _, earlier := range v.Notes[:min(len(v.Notes), catalog.MaxOps/2)] {
		ops = append(ops, catalog.Delete(noteKey(earlier.Copies[0].File)))
	}
	return ops, err
}

// NoteBatch writes a batch's note, if it needs one. Commit it with ListNotes.
func (s *Store) NoteBatch(ctx context.Context, v *Version, pieces []replica.Piece) ([]replica.Piece, error) {
	if !v.Ingest.Noted || v.isPlain(pieces) {
		return nil, nil
	}
	return s.writeNote(ctx, v, &manifest.Page{Pieces: pieces})
}

// AnyNoted reports whether one of some batches has a note of its own.
func (r *Record) AnyNoted(batches []Batch) bool {
	return r.Ingest.Noted && slices.ContainsFunc(batches, func(b Batch) bool { return !r.isPlain(b.Pieces) })
}

func (r *Record) isPlain(batch []replica.Piece) bool {
	return !slices.ContainsFunc(batch[0].Copies, func(c replica.Copy) bool {
		_, plain := r.PlainBatch(c.File, batch[0].Size)
		return !plain
	})
}

// writeNote stores a note on two nodes, and returns its one file.
func (s *Store) writeNote(ctx context.Context, v *Version, page *manifest.Page) ([]replica.Piece, error) {
	data := page.Encode()
	name := segment.Name{Owner: v.Ingest.Writer, Serial: noteBits | rand.Uint64()}
	file, roster := replica.Blob(int64(len(data))), s.Files.Roster()
	to := replica.Target{Loose: true}
	if len(v.OnSegments) > 0 || v.Mirrors == api.Paired { // so that the ingest depends on no other nodes than it was given
		first := placement.New(roster, v.Signal, v.Ingest.Batches()).Place(file, v.Ingest.Blocks)[0]
		file.Gen, to = first.Gen, replica.Target{Want: first.Want, Within: first.Within}
	}
	// Other pages go round the segments. If notes took every other turn, those would go to only half of them.
	for _, i := range rand.Perm(len(roster.Sites)) {
		site := roster.Sites[i]
		if !roster.TakesWrites(site) || s.Files.Shunned(site.Segment) || !s.Files.Prompt(site.Node) {
			continue
		}
		if to.Want[0] == nil {
			to.Want[0] = &site
		} else if to.Want[1] == nil && roster.Apart(to.Want[0].Node, site.Node) {
			to.Want[1] = &site
		}
	}
	file, err := s.Files.Write(ctx, segment.Essential, name, file, data, to)
	if err != nil {
		return nil, err
	}
	files := []replica.Piece{file}
	s.Enter(v.Groups, files, placement.ByHand(&v.Signal))
	return files, nil
}

// BatchName returns an unused name for a piece of one of an open ingest's batches.
func (r *Record) BatchName(p replica.Piece) segment.Name {
	in := r.Ingest
	name := segment.Name{Owner: in.Writer, Serial: batchBit | uint64((p.Box.From-in.Base)/in.BatchSamples)<<batchShift | uint64(rand.Uint32())}
	if implied, ok := r.PlainBatch(name, p.Size); ok && implied.Box == p.Box && len(p.Gaps)+len(p.PackedGaps) == 0 {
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
