package upgrade

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// A version of format 1 is converted as a move that only makes hard links, so no sample is copied, and one
// transaction switches to the result. A crash wastes at most the versions in hand.

// Decode parses a manifest of format 1.
func Decode(data []byte) (*version.Record, *manifest.Page, error) {
	var m struct {
		Version version.Record  `json:"version"`
		Pieces  []replica.Piece `json:"pieces"`
	}
	err := json.Unmarshal(data, &m)
	if err != nil || m.Version.Format != 1 || slices.ContainsFunc(m.Pieces, func(p replica.Piece) bool { return len(p.Copies) != replica.Copies }) {
		return nil, nil, errs.Corrupt.Errorf("it is not a manifest of format 1")
	}
	return &m.Version, &manifest.Page{Pieces: m.Pieces}, nil
}

// old is a version of format 1, whole.
type old struct {
	*version.Version
	unconverted
	listed  []replica.Piece
	batches []version.Batch
}

// list returns the pieces of a version's manifest. If that is out of reach, the one that an earlier conversion wrote may be in lost+found.
func (u *Upgrader) list(ctx context.Context, v *version.Version, file replica.Piece) ([]replica.Piece, error) {
	if file.Size == 0 {
		return nil, nil
	}
	data := make([]byte, file.Size)
	if unread := u.versions.Files.FetchRows(ctx, segment.Job, file, file, data); unread != nil {
		if pieces, err := u.listedInLost(ctx, &v.Record); pieces != nil || err != nil {
			return pieces, err
		}
		return nil, fmt.Errorf("the list of the rows of %s is unavailable, so start its nodes, or purge it and ingest the original: %w", v.Ref(), unread)
	}
	_, page, err := Decode(data)
	if err != nil {
		return nil, fmt.Errorf("reading the list of the rows of %s: %w", v.Ref(), err)
	}
	return page.Pieces, nil
}

func (u *Upgrader) read(ctx context.Context, v *version.Version, fields unconverted) (*old, error) {
	listed, err := u.list(ctx, v, fields.Manifest)
	if err != nil {
		return nil, err
	}
	o := &old{Version: v, unconverted: fields, listed: listed}
	var entries []catalog.Entry // nothing adds to them any more
	for e, err := range u.versions.Catalog.All(ctx, oldBatchesOf(v.Ref()), catalog.ListOptions{}) {
		if err != nil {
			return nil, err
		}
		entries = append(entries, e)
	}
	o.batches, err = version.DecodeBatches(entries)
	return o, err
}

// convert takes a version off the list, by converting it, or by freeing its files if it has been purged.
func (u *Upgrader) convert(ctx context.Context, ref signal.Ref, fields unconverted) error {
	s, key := u.versions, version.RefKey(unconvertedPrefix, ref)
	v, err := s.LoadRecord(ctx, ref)
	if errors.Is(err, errs.NotFound) {
		if listed, err := s.Catalog.Get(ctx, key); err != nil || listed.Rev == 0 {
			return err // another node converted it first, so its holding has the old names
		}
		return s.Commit(ctx, nil, append(version.ReleaseOldNames(ref, fields.Owners), catalog.DeletePrefix(oldBatchesOf(ref)), catalog.Delete(key))...)
	} else if err != nil || v.Format == version.Format {
		return err
	}
	o, err := u.read(ctx, v, fields)
	if err != nil {
		return err
	}
	return s.AsMover(ctx, func(w *version.Mover) error { return u.convertAs(ctx, w, o) })
}

func (u *Upgrader) convertAs(ctx context.Context, w *version.Mover, o *old) error {
	w.UseReserve(ctx) // until it is converted, nothing can be read or dumped to make room
	// The unbroken batches of an open ingest go in its tree, and the rest in its tail.
	inTree, folded, end := slices.Clip(o.listed), 0, o.Samples
	for ; folded < len(o.batches) && o.batches[folded].Pieces[0].Box.From == end; folded++ {
		inTree, end = append(inTree, o.batches[folded].Pieces...), o.batches[folded].Pieces[0].Box.To
	}
	whole := true
	for chunk := range slices.Chunk(inTree, version.Chunk) {
		pieces, err := u.adopt(ctx, w, o, chunk, &whole)
		if err == nil {
			err = w.Add(pieces...)
		}
		if err != nil {
			return err
		}
	}
	v := &version.Version{Record: o.Record}
	v.Format, v.Holding = version.Format, version.HoldingID{Owner: w.Owner}
	ops := []catalog.Op{catalog.Delete(version.LiveKey(w.Owner)), catalog.DeletePrefix(oldBatchesOf(v.Ref())), catalog.Delete(version.RefKey(unconvertedPrefix, v.Ref()))}
	same, grown, err := u.versions.Grow(ctx, &v.Record, v.Bytes)
	if err != nil {
		return err
	}
	if ops = append(ops, grown...); !v.Open {
		if err := v.Finish(w.Builder); err != nil {
			return err
		}
		if v.Checksum != o.Checksum || v.Rows != o.Rows {
			return errs.Corrupt.Errorf("the list of the rows of %s does not match its record", v.Ref())
		}
	}
	held := v.NewHolding()
	if v.Open {
		in := *v.Ingest
		ops = append(ops, catalog.Delete(version.LiveKey(in.Writer)))
		in.Writer = w.Owner
		if held.Tree, err = w.Flush(); err != nil {
			return err
		}
		v.Ingest, v.Held, held.Folded = &in, held, int64(folded)
		for _, b := range o.batches[folded:] {
			if b.Pieces, err = u.adopt(ctx, w, o, b.Pieces, &whole); err != nil {
				return err
			}
			w.Groups.Enter(b.Pieces)
			v.Tail = append(v.Tail, b)
		}
		if err := u.saveTail(ctx, w, o, v.Tail); err != nil {
			return err
		}
	}
	if !whole {
		ops = append(ops, catalog.Put(version.RefKey(version.HurtPrefix, v.Ref()), nil))
	}
	keep := u.versions.KeepOldNames(o.Owners, held)
	//guard:upgrade-extent same
	//guard:upgrade-record o.Same
	return w.Commit(ctx, v.All(), append(same, o.Same), append(ops, keep, v.Put(), held.Put())...)
}

// adopt links pieces' copies, and replaces those that are lost. If a piece has none within reach, or the disks
// have no room for its second, it is listed where it was and clears whole. Repair takes it from there.
func (u *Upgrader) adopt(ctx context.Context, w *version.Mover, o *old, pieces []replica.Piece, whole *bool) ([]replica.Piece, error) {
	found, err := u.versions.Files.Survey(ctx, pieces, replica.ByName, replica.EveryNode)
	if err != nil {
		return nil, err
	}
	orders := make([]replica.Recopy, len(pieces))
	for i, p := range pieces {
		// A node that is only starting must not have its files copied.
		if role := slices.Index(found[i], replica.Away); role >= 0 {
			return nil, errs.Unavailable.Errorf("node %d is out of reach", p.Copies[role].Node)
		}
		p.Gen = placement.FirstGen(o.OnSegments)
		orders[i] = version.InPlace(p, found[i], segment.Interactive) // which may use the room that is kept from results
	}
	made, failures := w.Adopt(ctx, orders)
	for i, err := range failures {
		if err == nil {
			continue
		}
		if !replica.AllGone(found[i]) && !errors.Is(err, errs.Overloaded) {
			return nil, err
		}
		if made[i], err = u.leave(ctx, w, orders[i].From, found[i]); err != nil {
			return nil, err
		}
		*whole = false
	}
	return made, nil
}

// leave gives a piece's copies their new names, and links what it can of them: part of a rotten file may yet be salvaged.
// A stranded copy gets its new name from repair if its disk returns, since a version that is hurt keeps its old names.
func (u *Upgrader) leave(ctx context.Context, w *version.Mover, p replica.Piece, found []replica.Condition) (replica.Piece, error) {
	p.Copies = slices.Clone(p.Copies)
	for role, c := range p.Copies {
		if found[role] != replica.Stranded {
			if err := u.versions.Files.Link(ctx, []replica.Copy{c}, w.Owner)[0]; err != nil && found[role].Readable() {
				return p, err
			}
		}
		p.Copies[role].File = c.File.As(w.Owner)
	}
	return p, nil
}
