package upgrade

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/holding"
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
	// patient says to wait for a node that is down, as it may be only starting. degraded says that some copy has been left behind.
	patient, degraded bool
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
func (u *Upgrader) convert(ctx context.Context, ref signal.Ref, fields unconverted, patient bool) error {
	s := u.versions
	v, err := u.loadUnconverted(ctx, ref)
	if err != nil {
		return err
	} else if v == nil {
		key := version.RefKey(unconvertedPrefix, ref)
		ops := append(version.ReleaseOldNames(ref, fields.Owners), catalog.DeletePrefix(oldBatchesOf(ref)), catalog.Delete(key))
		//guard:upgrade-purged catalog.Exists(key)
		if err := s.Commit(ctx, []catalog.Cond{catalog.Exists(key)}, ops...); !errors.Is(err, version.ErrRaced) {
			return err
		}
		return nil // another node has converted it, so its holding has the old names
	}
	o, err := u.read(ctx, v, fields)
	if err != nil {
		return err
	}
	o.patient = patient
	return s.AsMover(ctx, version.ToUpgrade(&o.Signal), func(w *version.Mover) error { return u.convertAs(ctx, w, o) })
}

// loadUnconverted returns nil if a version has been converted or purged. A load may have taken a purged one's number.
func (u *Upgrader) loadUnconverted(ctx context.Context, ref signal.Ref) (*version.Version, error) {
	v, err := u.versions.LoadRecord(ctx, ref)
	if errors.Is(err, errs.NotFound) || err == nil && v.Format == version.Format {
		return nil, nil //nolint:nilnil // there is none
	}
	return v, err
}

func (u *Upgrader) convertAs(ctx context.Context, w *version.Mover, o *old) error {
	// The unbroken batches of an open ingest go in its tree, and the rest in its tail.
	inTree, folded, end := slices.Clip(o.listed), 0, o.Samples
	for ; folded < len(o.batches) && o.batches[folded].Pieces[0].Box.From == end; folded++ {
		inTree, end = append(inTree, o.batches[folded].Pieces...), o.batches[folded].Pieces[0].Box.To
	}
	for chunk := range slices.Chunk(inTree, version.Chunk) {
		pieces, err := u.adopt(ctx, w, o, chunk)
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
		if err := v.Finish(w.Builder, u.versions.Clock.Now()); err != nil {
			return err
		}
		if v.Checksum != o.Checksum || v.Rows != o.Rows {
			return errs.Corrupt.Errorf("the list of the rows of %s does not match its record", v.Ref())
		}
		ops = append(ops, u.versions.AskSeal(&v.Record)...)
	}
	held := new(v.NewHolding())
	if v.Open {
		in := *v.Ingest
		ops = append(ops, catalog.Delete(version.LiveKey(in.Writer)))
		in.Writer = w.Owner
		if held.Tree, err = w.Flush(); err != nil {
			return err
		}
		v.Ingest, v.Held, held.Folded = &in, held, int64(folded)
		for _, b := range o.batches[folded:] {
			if b.Pieces, err = u.adopt(ctx, w, o, b.Pieces); err != nil {
				return err
			}
			w.Enter(b.Pieces)
			v.Tail = append(v.Tail, b)
		}
		if err := u.saveTail(ctx, w, o, v.Tail); err != nil {
			return err
		}
	}
	if o.degraded {
		ops = append(ops, version.MarkDegraded(v.Ref()))
	}
	keep := u.versions.KeepOldNames(o.Owners, held)
	created, err := holding.Create(*held)
	if err != nil {
		return err
	}
	//guard:upgrade-extent same
	//guard:upgrade-record o.Same
	return w.Commit(ctx, v.All(), append(same, o.Same), append(slices.Concat(ops, created), keep, v.Put())...)
}

// adopt links pieces' copies, and replaces those that are lost. A piece is listed where it was, and left to repair, if it has
// no copy that still counts, or one of its nodes is down, or the disks have no room for its second.
func (u *Upgrader) adopt(ctx context.Context, w *version.Mover, o *old, pieces []replica.Piece) ([]replica.Piece, error) {
	files := u.versions.Files
	found, err := files.Survey(ctx, pieces, replica.ByName, replica.EveryNode)
	if err != nil {
		return nil, err
	}
	pieces = slices.Clone(pieces)
	var orders []replica.Recopy
	var ordered, left []int // indexes of pieces
	for i := range pieces {
		p := &pieces[i]
		p.Gen = placement.FirstGen(o.OnSegments)
		switch away := slices.Index(found[i], replica.Away); {
		case replica.AllGone(found[i]): // their sound pages may make one copy. A read of this class takes no link of a stripe for theirs
			orders, ordered = append(orders, version.InPlace(*p, found[i], segment.Background)), append(ordered, i)
		case away < 0:
			orders, ordered = append(orders, version.InPlace(*p, found[i], segment.Interactive)), append(ordered, i) // which may use the room that is kept from results
		case o.patient || files.Roster().IsLive(p.Copies[away].Node) || replica.ReadableCopies(found[i]) == 0:
			return nil, errs.Unavailable.Errorf("node %d is out of reach", p.Copies[away].Node)
		default: // its files are not copied, since it may soon return
			left = append(left, i)
		}
	}
	made, failures := w.Adopt(ctx, orders)
	for k, i := range ordered {
		switch err := failures[k]; {
		case err == nil:
			pieces[i] = made[k]
		case replica.AllGone(found[i]) || errors.Is(err, errs.Overloaded):
			left = append(left, i)
		default:
			return nil, err
		}
	}
	o.degraded = o.degraded || len(left) > 0
	return pieces, u.leave(ctx, w, pieces, found, left)
}

// leave gives the copies of the pieces at some indexes their new names, and links what it can of them: part of a rotten file may yet be salvaged.
// A copy that is out of reach gets its new name from repair if its disk returns, since a version that is degraded keeps its old names.
func (u *Upgrader) leave(ctx context.Context, w *version.Mover, pieces []replica.Piece, found [][]replica.Condition, left []int) error {
	var readable, damaged []replica.Copy
	for _, i := range left {
		p := &pieces[i]
		p.Copies = slices.Clone(p.Copies)
		for role, c := range p.Copies {
			if found[i][role].Readable() {
				readable = append(readable, c)
			} else if found[i][role] == replica.Gone {
				damaged = append(damaged, c)
			}
			p.Copies[role].File = c.File.As(w.Owner)
		}
	}
	return cmp.Or(u.versions.Files.Link(ctx, slices.Concat(readable, damaged), w.Owner)[:len(readable)]...)
}
