package table

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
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
	if was := in.Asked; cmp.Or(r.Key, was.Key) != was.Key || cmp.Or(r.Mirrors, was.Mirrors) != was.Mirrors ||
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
	if end := base.Start.AddSamples(base.Samples, base.Rate); !followsOn(r.Meta, end) {
		return errs.Invalid.Errorf("%s ends at %s but the new samples start at %s, %g s later: ingest them under another name, or give --start %[2]s if they do follow on",
			base.Ref(), end, r.Meta.Start, r.Meta.Start.Sub(end))
	}
	l.Meta, l.Manifest, l.listed = base.Meta, base.Manifest, base.listed
	l.Key, l.Mirrors = cmp.Or(l.Key, base.Key), cmp.Or(l.Mirrors, base.Mirrors)
	if len(l.OnSegments) == 0 {
		l.OnSegments = base.OnSegments
	}
	l.Ingest.Scan, l.Ingest.Base, l.Ingest.Blocks = base.Ingest.Scan+1, base.Samples, len(base.listed)
	return nil
}

// followsOn reports whether samples start within half a sample of end, or don't say when.
func followsOn(m signal.Meta, end signal.Time) bool {
	return m.Start == (signal.Time{}) || math.Abs(m.Start.Sub(end)) <= max(0.5/m.Rate, 1e-12)
}
