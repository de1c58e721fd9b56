package table

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/errs"
	"github.com/kestrel-ridge/chirpdb/internal/segment"
	"github.com/kestrel-ridge/chirpdb/internal/signal"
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
	if err := checkIngest(r); err != nil {
		return api.Ingest{}, err
	}
	var l *layout
	err := untilSettled(ctx, func() (err error) {
		l, err = s.begin(ctx, caller, r)
		return err
	})
	if err != nil {
		return api.Ingest{}, err
	}
	reply := api.Ingest{Ref: l.Ref(), BatchSamples: l.Ingest.BatchSamples, Saved: []int64{}, Closed: !l.Open}
	reply.Route = s.roster().placer(l.Signal).route(l.Ingest.Scan, l.Ingest.Blocks)
	for _, b := range l.batches {
		reply.Saved = append(reply.Saved, b.index)
	}
	return reply, nil
}

func (s *Store) begin(ctx context.Context, caller api.Caller, r api.IngestRequest) (*layout, error) {
	entries, err := s.catalog.GetMany(ctx, catalog.RestoredKey, headPrefix+r.Name)
	if err != nil || entries[0].Rev != 0 {
		return nil, cmp.Or(err, errReconciling)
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
		if err := l.follow(base, r); err != nil {
			return nil, err
		}
		conds = append(conds, base.same)
	}
	if l.Distribution, err = s.roster().settle(l.Distribution); err != nil {
		return nil, err
	}
	if h, err = h.next(caller, r.Name); err != nil {
		return nil, err
	}
	h.Open, l.Ingest.Asked = true, l.Distribution
	l.Name, l.Version, l.Owner, l.Open, l.Created = r.Name, h.Latest, h.Owner, true, time.Now().UTC()
	tally(&l.Signal, l.listed)
	ops := append(saveOps(l, nil), catalog.PutJSON(sameHead.Key, h).IfRoom(), s.renew(l.Ingest.Writer))
	if len(l.listed) > 0 { // an audit under way has not seen this version share its base's files
		ops = append(ops, catalog.Put(refKey(hurtPrefix, l.Ref()), nil))
	}
	return l, s.commit(ctx, conds, ops...)
}

// renew registers an ingest's writer for another term.
func (s *Store) renew(owner uint64) catalog.Op {
	return catalog.PutJSON(liveKey(owner), writer{time.Now().Add(termPaces * s.pace)})
}

// resumableAs refuses the same source when it is now described differently.
func (v *version) resumableAs(r api.IngestRequest) error {
	differs := difference(v.Meta, r.Meta)
	if in := v.Ingest; differs == "" && (in.Total != r.Meta.Samples || in.Scan == 0 && v.Start != r.Meta.Start) {
		differs = "length or start time"
	}
	if was := v.Ingest.Asked; cmp.Or(r.Key, was.Key) != was.Key || cmp.Or(r.Mirrors, was.Mirrors) != was.Mirrors ||
		len(r.OnSegments) > 0 && !slices.Equal(r.OnSegments, was.OnSegments) {
		differs = "distribution"
	}
	if differs != "" {
		return errs.Exists.Errorf("%s has this source already, with another %s: drop it, or choose another name", v.Ref(), differs)
	}
	return nil
}

// difference names a way in which two signals are not of one kind.
func difference(a, b signal.Meta) string {
	switch {
	case a.Kind != b.Kind || a.Bins != b.Bins:
		return "kind"
	case a.Coding.Bits != b.Coding.Bits || a.Coding.Complex != b.Coding.Complex || !slices.Equal(a.Coding.Levels, b.Coding.Levels):
		return "sample coding"
	case a.NChan != b.NChan || a.NPol != b.NPol:
		return "number of channels or polarisations"
	case a.FreqMHz != b.FreqMHz || a.BWMHz != b.BWMHz:
		return "frequency or bandwidth"
	case a.Rate != b.Rate:
		return "sample rate"
	case *cmp.Or(a.Dedispersed, new(signal.Dedispersion)) != *cmp.Or(b.Dedispersed, new(signal.Dedispersion)):
		return "dedispersion"
	}
	return ""
}

// follow makes l the continuation of base. The two share base's files.
func (l *layout) follow(base *layout, r api.IngestRequest) error {
	if base.Ingest == nil {
		return errs.Invalid.Errorf("%s is the result of a job, and can't be appended to: choose another name", base.Ref())
	}
	if differs := difference(base.Meta, r.Meta); differs != "" {
		return errs.Invalid.Errorf("the new samples have another %s than %s: ingest them under another name", differs, base.Ref())
	}
	// A signal has one time axis, so samples that don't follow on would get wrong times.
	end := base.Start.AddSamples(base.Samples, base.Rate)
	if late := r.Meta.Start.Sub(end); r.Meta.Start != (signal.Time{}) && math.Abs(late) > max(0.5/base.Rate, 1e-12) {
		return errs.Invalid.Errorf("%s ends at %s but the new samples start at %s, %g s later: ingest them under another name, or give --start %[2]s if they do follow on",
			base.Ref(), end, r.Meta.Start, late)
	}
	l.Meta, l.Manifest, l.listed = base.Meta, base.Manifest, base.listed
	l.Key, l.Mirrors = cmp.Or(l.Key, base.Key), cmp.Or(l.Mirrors, base.Mirrors)
	if len(l.OnSegments) == 0 {
		l.OnSegments = base.OnSegments
	}
	l.Ingest.Scan, l.Ingest.Base, l.Ingest.Blocks = base.Ingest.Scan+1, base.Samples, len(base.listed)
	return nil
}

// CloseIngest turns an open ingest whose batches are all saved into a version.
func (s *Store) CloseIngest(ctx context.Context, caller api.Caller, r api.CloseIngest) (info api.SignalInfo, err error) {
	err = untilSettled(ctx, func() error {
		state, err := s.ingestState(ctx, caller, r.Ref, false)
		if err != nil {
			return err
		}
		// Each batch rewrites the live key, so none can slip in after this read.
		entries, err := s.catalog.GetMany(ctx, liveKey(state.Ingest.Writer), epochKey)
		if err != nil {
			return err
		}
		live, epoch := entries[0], entries[1]
		l, err := s.load(ctx, segment.Interactive, r.Ref)
		if err != nil {
			return err
		}
		if l.Open && (live.Rev == 0 || l.Dropped || l.Ingest.Writer != state.Ingest.Writer) {
			s.ingests.Remove(r.Ref)
			return errRaced
		}
		if err := l.complete(r.Samples); err != nil {
			return err
		}
		if l.Open {
			if l, err = s.close(ctx, l, live.Same(), epoch.Same()); err != nil {
				return err
			}
		}
		info = l.info()
		return nil
	})
	return info, err
}

// complete returns an error unless the ingest holds just so many samples.
func (l *layout) complete(samples int64) error {
	sig, pieces := l.visible()
	saved := sig.Samples - l.Ingest.Base
	switch {
	case samples <= 0:
		return errs.Invalid.Errorf("no samples were sent for %s: send some, or drop it", l.Ref())
	case l.Ingest.Total > 0 && samples != l.Ingest.Total:
		return errs.Invalid.Errorf("%s was begun with %d samples, and can't be closed with %d", l.Ref(), l.Ingest.Total, samples)
	case saved < samples:
		return errs.Invalid.Errorf("only the first %d of %d samples of %s are saved: run the same ingest again to send the rest", saved, samples, l.Ref())
	case saved > samples || len(pieces) != len(l.all()):
		return errs.Invalid.Errorf("%s holds batches beyond its first %d samples, so it can't be closed there", l.Ref(), samples)
	}
	return nil
}

func (s *Store) close(ctx context.Context, open *layout, live, epoch catalog.Cond) (*layout, error) {
	h, sameHead, err := s.head(ctx, open.Name)
	if err != nil {
		return nil, err
	}
	l := &layout{version: open.version}
	l.Signal, l.listed = open.visible()
	l.Open, h.Open = false, false
	if err := s.writeManifest(ctx, l.Ingest.Writer, &l.version, l.listed); err != nil {
		return nil, err
	}
	ops := append(saveOps(l, open.unsettled()), catalog.PutJSON(sameHead.Key, h), catalog.DeletePrefix(batchesOf(l.Ref())), catalog.Delete(live.Key))
	return l, s.commit(ctx, []catalog.Cond{open.same, sameHead, live, epoch}, ops...)
}
