package table

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	formats "github.com/kestrel-ridge/chirpdb/internal/astro/format"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// Limits on what is ingested.
const (
	maxStreams     = 1 << 20
	maxSamples     = 1 << 50
	maxSourceBytes = 128
	maxHeaderBytes = 64 << 10
)

// ingest is the part of a version's record that only ingested versions have.
type ingest struct {
	Source string `json:"source"`
	// Asked is the distribution at the start. The rows may have moved since.
	Asked api.Distribution `json:"asked"`
	// Scan counts the ingests before this one, which left Base samples in Blocks pieces.
	Scan   int   `json:"scan,omitempty"`
	Base   int64 `json:"base,omitempty"`
	Blocks int   `json:"blocks,omitempty"`
	// Total is the samples promised, or 0 if unknown.
	Total        int64 `json:"total,omitempty"`
	BatchSamples int64 `json:"batch_samples"`
	// Writer owns the files of new batches. It is released when the ingest has
	// been idle for a while, so that the files of failed batches can go, and the
	// next batch then registers another.
	Writer uint64 `json:"writer,omitempty"`
}

// batchSamples returns a power of two that makes a batch about 8 MiB: less for a
// short source, so that it still spreads, and more if rows would be tiny.
func batchSamples(m signal.Meta) int64 {
	const usual, least, most, leastRow, leastBatches = 8 << 20, 256 << 10, 64 << 20, 16 << 10, 64
	perEight := int64(m.Streams()) * m.Coding.Bytes(8)
	size := int64(usual)
	if m.Samples > 0 && m.Samples/8 < usual*leastBatches/perEight {
		size = max(least, m.Samples/8*perEight/leastBatches)
	}
	size = min(max(size, int64(m.Streams())*leastRow), most)
	return 8 << (bits.Len64(uint64(max(1, size/perEight))) - 1)
}

func checkIngest(r api.IngestRequest) error {
	m, c := r.Meta, r.Meta.Coding
	header := 0
	for key, value := range m.Header {
		header += len(key) + len(value)
	}
	finite := func(x float64) bool { return !math.IsNaN(x - x) }
	switch {
	case r.Source == "" || len(r.Source) > maxSourceBytes:
		return errs.Invalid.Errorf("an ingest needs a fingerprint of its source, of 1 to %d bytes", maxSourceBytes)
	case !slices.Contains([]signal.Kind{signal.Voltage, signal.Spectrum, signal.Filterbank, signal.Profile}, m.Kind):
		return errs.Invalid.Errorf("%.40q is not a kind of signal: use voltage, spectrum, filterbank or profile", m.Kind)
	case m.NChan < 1 || m.NPol < 1 || m.NChan > maxStreams/m.NPol:
		return errs.Invalid.Errorf("%d channels of %d polarisations are not 1 to %d streams", m.NChan, m.NPol, maxStreams)
	case m.Samples < 0 || m.Samples > maxSamples/int64(m.Streams()):
		return errs.Invalid.Errorf("%d samples in each of %d streams are not 0 to 2^50 in all", m.Samples, m.Streams())
	case !slices.Contains([]int{1, 2, 4, 8, 16, 32}, c.Bits):
		return errs.Invalid.Errorf("values of %d bits can't be stored: use 1, 2, 4, 8, 16 or 32", c.Bits)
	case c.Levels != nil && (c.Bits > 8 || len(c.Levels) != 1<<c.Bits):
		return errs.Invalid.Errorf("%d levels don't suit values of %d bits", len(c.Levels), c.Bits)
	case !finite(m.FreqMHz) || !finite(m.BWMHz) || !finite(m.Rate) || m.Rate <= 0:
		return errs.Invalid.Errorf("the frequency (%g MHz) and bandwidth (%g MHz) must be finite, and the sample rate (%g Hz) positive", m.FreqMHz, m.BWMHz, m.Rate)
	case header > maxHeaderBytes:
		return errs.Invalid.Errorf("the header has %d bytes, and at most %d can be kept", header, maxHeaderBytes)
	}
	return signal.CheckName(r.Name)
}

// BeginIngest opens a version for batches, or finds the one that the same source
// opened before.
func (s *Store) BeginIngest(ctx context.Context, caller api.Caller, r api.IngestRequest) (api.Ingest, error) {
	if err := cmp.Or(checkIngest(r), formats.TakeDedispersion(&r.Meta)); err != nil {
		return api.Ingest{}, err
	}
	var l *layout
	err := untilSettled(ctx, func() (err error) {
		l, err = s.begin(ctx, caller, r)
		return err
	})
	if last, ok := errors.AsType[otherLast](err); ok {
		return api.Ingest{Ref: signal.Ref{Name: r.Name}, Last: int64(last)}, nil
	} else if errors.Is(err, errs.Exists) || errors.Is(err, errs.Invalid) {
		return s.offerHealing(ctx, caller, r, err)
	} else if err != nil {
		return api.Ingest{}, s.makeRoom(ctx, err, 1)
	}
	reply := api.Ingest{Base: l.Ingest.Base, Ref: l.Ref(), BatchSamples: l.Ingest.BatchSamples, Saved: []int64{}, Closed: !l.Open}
	reply.Route = s.roster().placer(l.Signal).route(l.Ingest.Scan, l.Ingest.Blocks)
	for _, b := range l.batches {
		reply.Saved = append(reply.Saved, b.index)
	}
	look := byName // a resumed ingest is in a hurry, but a whole one comes again only if something is in doubt
	if reply.Closed {
		look = byReread
	}
	reply.Stored, err = s.stretches(ctx, l.since(reply.Base), reply.Base, look)
	return reply, err
}

// otherLast is a name's highest number, when the request expected another.
type otherLast int64

func (otherLast) Error() string { return "the name has had other versions" }

func (s *Store) begin(ctx context.Context, caller api.Caller, r api.IngestRequest) (*layout, error) {
	entries, err := s.catalog.GetMany(ctx, catalog.RestoredKey, headPrefix+r.Name)
	if err != nil {
		return nil, err
	}
	var h head
	if err := entries[1].Decode(&h); err != nil {
		return nil, err
	}
	sameHead := entries[1].Same()
	conds := []catalog.Cond{sameHead}
	l := &layout{version: version{Format: format}}
	l.Meta, l.Distribution = r.Meta, r.Distribution
	l.Samples = 0
	l.Ingest = &ingest{Source: r.Source, Total: r.Meta.Samples, BatchSamples: batchSamples(r.Meta), Writer: rand.Uint64()}
	if h.Latest != 0 {
		base, err := s.load(ctx, segment.Interactive, signal.Ref{Name: r.Name, Version: h.Latest})
		if errors.Is(err, errs.NotFound) {
			return nil, errRaced
		} else if err != nil {
			return nil, err
		}
		if in := base.Ingest; in != nil && in.Source == r.Source && caller.Owns(h.Owner) && (r.Append || in.Scan == 0) {
			return base, base.resumableAs(r)
		}
		if !r.Append {
			return nil, errs.Exists.Errorf("signal %s exists: choose another name, drop it, or add to it with --append", r.Name)
		}
		if _, err := h.next(caller, r.Name); err != nil {
			return nil, err
		}
		if err := s.roomToAppend(ctx, base); err != nil {
			return nil, err
		}
		if err := l.follow(base, r, s.roster()); err != nil {
			return nil, err
		}
		conds = append(conds, base.same)
	}
	if r.Last != nil && *r.Last != h.Last {
		return nil, otherLast(h.Last)
	}
	if h.Latest == 0 && r.Append {
		return nil, errs.NotFound.Errorf("there is no signal %s to append to: check the name, or leave out --append to begin one", r.Name)
	}
	if l.Distribution, err = s.roster().settle(l.Distribution); err != nil {
		return nil, err
	}
	if h, err = h.after(entries[0]).next(caller, r.Name); err != nil {
		return nil, err
	}
	h.Open, l.Ingest.Asked = true, l.Distribution
	l.Name, l.Version, l.Owner, l.Open, l.Created = r.Name, h.Latest, h.Owner, true, s.clock.Now()
	if l.Samples == l.Ingest.Base {
		return l, s.open(ctx, l, h, conds)
	}
	return l, s.asMover(ctx, func(w *mover) error {
		if err := w.bridge(ctx, l); err != nil {
			return err
		}
		return s.open(ctx, l, h, append(conds, w.live()))
	})
}

// open commits a new ingest.
func (s *Store) open(ctx context.Context, l *layout, h head, conds []catalog.Cond) error {
	tally(&l.Signal, l.listed)
	ops := append(saveOps(l, nil), catalog.PutJSON(headPrefix+l.Name, h).IfRoom(), s.renew(l.Ingest.Writer))
	if len(l.listed) > 0 { // an audit under way has not seen this version share its base's files
		ops = append(ops, catalog.Put(refKey(hurtPrefix, l.Ref()), nil))
	}
	return s.commit(ctx, conds, ops...)
}

// renew registers an ingest's writer for another term.
func (s *Store) renew(owner uint64) catalog.Op {
	return catalog.PutJSON(liveKey(owner), writer{s.clock.Now().Add(termPaces * s.pace)})
}
