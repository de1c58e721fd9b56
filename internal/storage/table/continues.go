package table

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// resumableAs refuses the same source when it is now described differently.
func (v *version) resumableAs(r api.IngestRequest) error {
	differs := difference(v.Meta, r.Meta)
	in := v.Ingest
	moved := v.Start != r.Meta.Start
	if in.Scan > 0 {
		moved = !followsOn(r.Meta, v.Start.AddSamples(in.Base, v.Rate))
	}
	if differs == "" && (in.Total != r.Meta.Samples || moved) {
		differs = "length or start time"
	}
	if !r.Append && !maps.Equal(v.Header, r.Meta.Header) {
		differs = "header"
	}
	if was := in.Asked; cmp.Or(r.Key, was.Key) != was.Key || cmp.Or(r.Mirrors, was.Mirrors) != was.Mirrors ||
		len(r.OnSegments) > 0 && !slices.Equal(r.OnSegments, was.OnSegments) {
		differs = "distribution"
	}
	if differs != "" {
		return errs.Exists.Errorf("%s has this source already, with another %s: drop it, or choose another name", v.Ref(), differs)
	}
	if !v.Open && v.Samples-in.Base < in.Total {
		return v.cutShort()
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
// If the new samples start later than base ends, l.Ingest.Base lies beyond l.Samples.
func (l *layout) follow(base *layout, r api.IngestRequest, sites *roster) error {
	if base.Ingest == nil {
		return errs.Invalid.Errorf("%s is the result of a job, and can't be appended to: choose another name", base.Ref())
	}
	if differs := difference(base.Meta, r.Meta); differs != "" {
		return errs.Invalid.Errorf("the new samples have another %s than %s: ingest them under another name", differs, base.Ref())
	}
	missing, err := base.missingBefore(r.Meta)
	if err != nil {
		return err
	}
	l.Meta, l.Manifest, l.listed = base.Meta, base.Manifest, base.listed
	l.Key, l.Mirrors = cmp.Or(l.Key, base.Key), cmp.Or(l.Mirrors, base.Mirrors)
	if len(l.OnSegments) == 0 {
		// Segments that have been drained since are left out. If all have, the new rows go anywhere.
		l.OnSegments = slices.DeleteFunc(slices.Clone(base.OnSegments), func(id int) bool { _, ok := sites.site(id); return !ok })
	}
	l.Ingest.Scan, l.Ingest.Base, l.Ingest.Blocks = base.Ingest.Scan+1, base.Samples+missing, len(base.listed)
	return nil
}

// followsOn reports whether samples start within half a sample of end, or don't say when.
func followsOn(m signal.Meta, end signal.Time) bool {
	return m.Start == (signal.Time{}) || math.Abs(m.Start.Sub(end)) <= max(0.5/m.Rate, 1e-12)
}

// missingBefore returns how many samples were lost between a version's end and the start of new ones.
func (v *version) missingBefore(m signal.Meta) (int64, error) {
	// A gap is stored as zeros. One far longer than the recording is a wrong time, or another observation.
	const leastBytes, ratio = 64 << 20, 10
	end := v.Start.AddSamples(v.Samples, v.Rate)
	if followsOn(m, end) {
		return 0, nil
	}
	late := m.Start.Sub(end)
	most := float64(8*leastBytes/(v.Coding.SampleBits()*int64(v.Streams())) + ratio*(v.Samples+m.Samples))
	switch {
	case late < 0:
		return 0, errs.Invalid.Errorf("%s ends at %s but the new samples start at %s, %g s earlier: if they are not stored already, ingest them under another name", v.Ref(), end, m.Start, -late)
	case late*v.Rate > most:
		return 0, errs.Invalid.Errorf("%s ends at %s but the new samples start at %s, %g s later, and a gap here may last %.3g s at most: ingest them under another name", v.Ref(), end, m.Start, late, most/v.Rate)
	}
	return int64(math.Round(late * v.Rate)), nil
}

// bridge fills the gap before an append's first sample. The gap counts as a scan of its own.
func (w *mover) bridge(ctx context.Context, l *layout) error {
	s, in := w.store, l.Ingest
	step := batchSamples(l.Meta)
	zeros := make([]byte, int64(l.Streams())*l.Coding.Bytes(step))
	place := s.roster().placer(l.Signal)
	var parts []placed
	for from := l.Samples; from < in.Base; from += step {
		to := min(from+step, in.Base)
		gap := signal.Gap{Streams: l.Streams(), From: from, To: to}
		parts = append(parts, place.place(Piece{Box: gap.Box(), Size: int64(l.Streams()) * l.Coding.Bytes(to-from), Gaps: []signal.Gap{gap}, Scan: in.Scan}, in.Blocks)...)
		in.Blocks++
	}
	pieces := make([]Piece, len(parts))
	group, each := errgroup.WithContext(ctx)
	group.SetLimit(readWidth)
	for i, part := range parts {
		group.Go(func() (err error) {
			pieces[i], err = s.write(each, segment.Interactive, newName(w.owner), part.Piece, zeros[:part.Size], part.target)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	in.Scan++
	l.Samples, l.listed = in.Base, slices.Concat(l.listed, pieces)
	return s.writeManifest(ctx, w.owner, &l.version, l.listed)
}
