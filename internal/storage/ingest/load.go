package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strconv"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/astro/dump"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// maxAddedHeaderBytes is room for the keys that jobs add to their input's header.
const maxAddedHeaderBytes = 1 << 10

// maxEmbargoBytes is room for the names of a user and a project.
const maxEmbargoBytes = 256

// maxOriginBytes is room for a signal's name and a cluster's ID.
const maxOriginBytes = 512

// CheckHead refuses a description that no cluster could have written.
func CheckHead(h dump.Head, name string) error {
	sig, in := h.Signal, cmp.Or(h.Recording, &dump.Recording{BatchSamples: 1})
	source := cmp.Or(in.Source, "none") // a result has none, and nor has a recording whose loss was accepted
	if err := checkIngest(api.IngestRequest{Name: name, Meta: sig.Meta, Source: source, Project: sig.Project, PublicFrom: &sig.PublicFrom}, maxHeaderBytes+maxAddedHeaderBytes); err != nil {
		return err
	}
	for _, e := range append([]api.Embargo{{Access: sig.Access}}, sig.Embargoes...) { // each may get a record that is kept for ever
		if len(e.Owner)+len(e.Project) > maxEmbargoBytes {
			return dump.Damaged("the owner or project of one of its embargoes is too long")
		}
	}
	if len(h.Cluster)+len(sig.Name) > maxOriginBytes {
		return dump.Damaged("the name of its signal or cluster is too long")
	}
	if sig.IsJoin() { // it would read its members, with none of their terms
		return errs.Invalid.Errorf("this describes a join, and has no rows: give its .join file to `chirpdb load` by name, beside the dumps of its members")
	}
	within := func(n int64) bool { return n >= 0 && n <= sig.Samples }
	if sig.Samples < 1 || sig.Bins < 0 || h.Pieces < 1 || h.Pieces > maxSamples || (h.Recording == nil) == (sig.Made == nil) || sig.Made != nil && sig.Extracted != nil ||
		!within(int64(in.Scan)) || !within(in.Base) || in.Blocks < 0 || in.Total < 0 || in.BatchSamples < 1 || in.BatchSamples > maxSamples {
		return dump.Damaged("its description contradicts itself")
	}
	if !sig.Kind.FromSearch() || sig.Kind == signal.Series && sig.Made == nil { // series can be ingested too
		return nil
	}
	if sig.Made != nil && sig.Coding.Bits == 32 && !sig.Coding.Complex {
		if _, err := sig.Made.Args().Searched(sig.Meta); err == nil {
			return nil
		}
	}
	return dump.Damaged("it does not describe the search that made it")
}

// passedOn reports whether a dump may be of a result that its cluster did not make. A load from elsewhere has no maker, and only IDs of its own name.
func passedOn(h dump.Head) bool {
	sig := h.Signal
	return sig.Made != nil && sig.Maker == "" && !slices.ContainsFunc(h.IDs, func(id string) bool {
		name := access.NameOf(id)
		return name == sig.Made.Input.Name && name != sig.Name
	})
}

// BeginLoad reads the first two lines of a dump, and opens a load for its pieces.
func (in *Ingester) BeginLoad(ctx context.Context, caller api.Caller, o api.LoadOptions, body io.Reader) (api.Load, error) {
	s := in.versions
	h, _, err := dump.NewReader(body).Head()
	if err != nil {
		return api.Load{}, err
	}
	v := version.Record{Format: version.Format, Signal: h.Signal}
	v.Name, v.Open, v.Expires = cmp.Or(o.Name, v.Name), false, time.Time{}
	if err := CheckHead(h, v.Name); err != nil {
		return api.Load{}, err
	}
	if v.LoadedFrom.Ref = h.Signal.Ref(); h.Cluster != in.Cluster {
		v.LoadedFrom.Cluster, v.LoadedFrom.PassedOn = h.Cluster, passedOn(h)
	}
	holder := ""
	if !caller.Admin {
		holder = caller.Name
	}
	if v.Owner = cmp.Or(o.Owner, holder, v.Owner, caller.Name); !caller.Owns(v.Owner) {
		return api.Load{}, errs.Denied.Errorf("only an administrator may store a signal as %.40s's, and %s is not one", v.Owner, caller.Name)
	}
	if err := s.CheckTerms(ctx, v.Owner, ""); errors.Is(err, errs.NotFound) {
		return api.Load{}, errs.NotFound.Errorf("there is no user %.40q to own %s: add them, or name another with --owner", v.Owner, v.Name)
	} else if err != nil {
		return api.Load{}, err
	}
	if o.Owner == "" && v.Owner != caller.Name {
		if err := in.checkOwnerKnown(ctx, h); err != nil {
			return api.Load{}, err
		}
	}
	o.Key, o.Mirrors = cmp.Or(o.Key, v.Key), cmp.Or(o.Mirrors, v.Mirrors)
	if v.Distribution, err = placement.Settle(s.Files.Roster(), o.Distribution); err != nil {
		return api.Load{}, err
	}
	if r := h.Recording; r != nil {
		v.Ingest = &version.Ingest{Source: r.Source, Asked: v.Distribution, Scan: r.Scan, Base: r.Base, Blocks: r.Blocks, Total: r.Total, BatchSamples: r.BatchSamples}
	}
	if h.Cluster == in.Cluster && len(h.IDs) > 0 {
		if err := in.UpgradeDump(ctx, &h); err != nil {
			return api.Load{}, err
		}
		v.ID, v.Sources, v.Original, v.Embargoes = h.IDs[0], h.IDs[1:], h.Original, h.Signal.Embargoes
		v.Extracted, v.PrivateStart = h.Signal.Extracted, h.Signal.PrivateStart
	}
	if err := in.renameProjects(ctx, &v.Signal, h.Cluster); err != nil {
		return api.Load{}, err
	}
	for i := range v.Embargoes {
		e := &v.Embargoes[i]
		// Whoever holds a dump can read it, so it makes no embargo that keeps them out.
		// Of another cluster's users, an administrator's load says only who the owner is here.
		if holder != "" || v.ID == "" && e.Owner == h.Signal.Owner {
			e.Owner = v.Owner
		} else if v.ID == "" {
			e.Owner = ""
		}
		if v.ID == "" && len(h.IDs) > 0 && e.Signal == h.IDs[0] {
			e.Signal = v.ID
		}
	}
	l := &version.Loading{User: caller.Name, Record: v, Pieces: h.Pieces, Origin: fmt.Sprintf("from a dump of %.220s, checksum %.16s", h.Signal.Ref(), v.Checksum)}
	if err := s.RegisterLoad(ctx, l); err != nil {
		return api.Load{}, err
	}
	return api.Load{ID: fmt.Sprintf("%016x", l.Writer), Route: placement.New(s.Files.Roster(), v.Signal, l.Pieces).Route(0, 0)}, nil
}

// loading returns one of the caller's loads, which may have ended since this node first read it.
func (in *Ingester) loading(ctx context.Context, caller api.Caller, id string) (*version.Loading, error) {
	writer, err := strconv.ParseUint(id, 16, 64)
	if err != nil {
		return nil, errs.Invalid.Errorf("%.40q is not the ID of a load", id)
	}
	l, ok := in.loads.Get(writer)
	if !ok {
		if l, err = in.versions.Loading(ctx, writer); err != nil {
			return nil, err
		}
		in.loads.Add(writer, l)
	}
	return l, version.MustOwn(caller, l.User, "the load")
}

// ended returns the error for a load that a transaction found to have ended.
func (in *Ingester) ended(ctx context.Context, l *version.Loading) error {
	in.loads.Remove(l.Writer)
	_, err := in.versions.Loading(ctx, l.Writer)
	return cmp.Or(err, version.ErrRaced)
}

// LoadPiece stores the index-th piece of a dump, whose line and samples are the whole of body.
// That may be segment.Checked, with the checksum of the samples alone. It returns their size, and is safe to repeat.
func (in *Ingester) LoadPiece(ctx context.Context, caller api.Caller, id string, index int64, body io.Reader) (int64, error) {
	s, r := in.versions, dump.NewReader(body)
	l, err := in.loading(ctx, caller, id)
	if err != nil {
		return 0, err
	}
	p, _, err := r.Piece()
	if err != nil {
		return 0, err
	} else if index < 0 || index > maxSamples {
		return 0, errs.Invalid.Errorf("a dump has no piece %d", index)
	} else if err := p.Check(l.Record.Signal); err != nil {
		return 0, err
	}
	b := &saving{whole: replica.Piece{Box: p.Box, Size: p.Size, Gaps: p.Gaps, Scan: p.Scan}, crc: crcOf(body)}
	groups, err := s.GroupsSince(ctx, 0) // if these are stale, the commit finds out
	if err != nil {
		return 0, err
	}
	var parts []replica.Piece
	err = s.Files.ReceiveBatch(ctx, fmt.Sprint("piece ", index), p.Size, r, func(data []byte) (err error) {
		b.data = data
		placed := in.place(l.Record.Signal, l.Pieces, b.whole, int(index))
		if err := b.vouch(placed); err != nil {
			return err
		}
		parts, err = in.writePartsAs(ctx, l.Record.Class(), l.Writer, placed, b.rows)
		return s.MakeRoom(ctx, err)
	})
	if err != nil {
		return 0, err
	}
	var sum uint64
	for _, part := range parts {
		sum += part.Sum
	}
	if dump.Checksum(sum) != p.Checksum {
		return 0, dump.Damaged("samples %d to %d do not match their checksum", p.Box.From, p.Box.To)
	}
	if err := s.SaveLoaded(ctx, l, index, parts, groups); errors.Is(err, version.ErrRaced) {
		return 0, in.ended(ctx, l)
	} else if err != nil {
		return 0, err
	}
	if byCount, byGaps := s.FoldDue(index, parts); byCount || byGaps {
		if err := s.FoldLoaded(ctx, l); err != nil && !errors.Is(err, version.ErrRaced) && ctx.Err() == nil {
			slog.Warn("a load's pieces could not be put in pages yet", "signal", l.Record.Name, "error", err)
		}
	}
	return p.Size, nil
}

// FinishLoad makes the version, if every piece has been stored. It is safe to repeat.
func (in *Ingester) FinishLoad(ctx context.Context, caller api.Caller, id string) (api.SignalInfo, error) {
	s := in.versions
	l, err := in.loading(ctx, caller, id)
	if err == nil {
		if err = s.CommitLoad(ctx, l); errors.Is(err, version.ErrNotWhole) {
			return api.SignalInfo{}, dump.Damaged("%s", err.Error())
		} else if errors.Is(err, version.ErrRaced) {
			err = in.ended(ctx, l)
		}
	}
	writer, unparsed := strconv.ParseUint(id, 16, 64)
	if unparsed != nil {
		return api.SignalInfo{}, err
	}
	// The version tells whether this call, or an earlier one, has made it.
	held, unread := s.Holding(ctx, version.HoldingID{Owner: writer})
	if errors.Is(unread, version.ErrRaced) || unread == nil && held.Open {
		return api.SignalInfo{}, s.MakeRoom(ctx, cmp.Or(err, version.ErrRaced))
	} else if unread != nil {
		return api.SignalInfo{}, unread
	}
	in.loads.Remove(writer)
	info, err := in.reader.Info(ctx, held.Ref.String())
	if err := cmp.Or(err, version.MustOwn(caller, info.Owner, "the load")); err != nil {
		return api.SignalInfo{}, err
	}
	return info, nil
}

// AbandonLoad ends a load that has not been finished, and so deletes its files.
func (in *Ingester) AbandonLoad(ctx context.Context, caller api.Caller, id string) error {
	l, err := in.loading(ctx, caller, id)
	if err != nil {
		return err
	}
	in.loads.Remove(l.Writer)
	return in.versions.ReleaseLoad(ctx, l)
}
