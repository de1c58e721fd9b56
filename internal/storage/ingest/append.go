package ingest

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// resumableAs refuses the same source when it is now described differently.
func resumableAs(v *version.Record, r api.IngestRequest) error {
	differs := difference(v.Meta, r.Meta)
	in := v.Ingest
	moved := v.Start != r.Meta.Start
	if in.Scan > 0 {
		moved = !followsOn(r.Meta, v.Start.AddSamples(in.Base, v.Rate))
	}
	if differs == "" && (in.Total != r.Meta.Samples || moved) {
		differs = "length or start time"
	}
	if stored, _ := upperKeys(v.Header); !r.Append && !maps.Equal(stored, r.Meta.Header) { // an earlier release kept their case
		differs = "header"
	}
	if was := in.Asked; cmp.Or(r.Key, was.Key) != was.Key || cmp.Or(r.Mirrors, was.Mirrors) != was.Mirrors ||
		len(r.OnSegments) > 0 && !slices.Equal(r.OnSegments, was.OnSegments) {
		differs = "distribution"
	}
	if differs != "" {
		return errs.Exists.Errorf("%s has this source already, with another %s: drop it, or choose another name", v.Ref(), differs)
	}
	if !v.Open && v.Samples-in.Base < in.Total || in.Missing > 0 {
		return cutShort(v)
	}
	return nil
}

// appendedBefore returns the version that added a source to a recording, if the latest still has those rows. Otherwise it returns nil.
func (in *Ingester) appendedBefore(ctx context.Context, latest *version.Version, source string) (*version.Version, error) {
	made, err := in.versions.WithSource(ctx, latest.Name, source)
	for _, v := range made {
		own, err1 := in.piecesAt(ctx, v, v.Ingest.Base)
		kept, err2 := in.piecesAt(ctx, latest, v.Ingest.Base)
		if err := cmp.Or(err1, err2); err != nil {
			return nil, err
		} else if len(kept) > 0 && (&manifest.Page{Pieces: own}).Totals().Sum == (&manifest.Page{Pieces: kept}).Totals().Sum {
			return v, nil
		}
	}
	return nil, err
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
	case a.FreqMHz != b.FreqMHz || !sameButForRounding(a.BWMHz, b.BWMHz):
		return "frequency or bandwidth"
	case !sameButForRounding(a.Rate, b.Rate):
		return "sample rate"
	case dedispersionOf(a) != dedispersionOf(b):
		return "dedispersion"
	}
	return ""
}

// sameButForRounding reports whether two numbers may be two calculations of one. Such rates part by 36 ps an hour at most.
func sameButForRounding(a, b float64) bool { return math.Abs(a-b) <= 1e-14*math.Abs(a) }

// dedispersionOf gives the usual constant to a signal that states a DM and none.
func dedispersionOf(m signal.Meta) signal.Dedispersion {
	d := *cmp.Or(m.Dedispersed, new(signal.Dedispersion))
	if m.Dedispersed != nil && d.Constant == 0 {
		d.Constant = recipe.DispersionConstant
	}
	return d
}

// followsOn reports whether samples start within half a sample of end, or don't say when.
func followsOn(m signal.Meta, end signal.Time) bool {
	return m.Start == (signal.Time{}) || math.Abs(m.Start.Sub(end)) <= max(0.5/m.Rate, 1e-12)
}

// missingBefore returns how many samples were lost between a version's end and the start of new ones.
func missingBefore(v *version.Record, m signal.Meta) (int64, error) {
	// A gap is stored as zeros. One far longer than the recording is a wrong time, or another observation.
	const leastBytes, ratio = 64 << 20, 10
	if m.Start == (signal.Time{}) {
		return 0, nil
	}
	end := v.Start.AddSamples(v.Samples, v.Rate)
	late := m.Start.Sub(end)
	most := float64(8*leastBytes/(v.Coding.SampleBits()*int64(v.Streams())) + ratio*(v.Samples+m.Samples))
	switch {
	case late < 0 && !followsOn(m, end):
		return 0, errs.Invalid.Errorf("%s ends at %s but the new samples start at %s, %g s earlier: if they are not stored already, ingest them under another name", v.Ref(), end, m.Start, -late)
	case late*v.Rate > most:
		return 0, errs.Invalid.Errorf("%s ends at %s but the new samples start at %s, %g s later, and a gap here may last %.3g s at most: ingest them under another name", v.Ref(), end, m.Start, late, most/v.Rate)
	}
	missing := max(0, int64(math.Round(late*v.Rate)))
	nearest := v.Start.AddSamples(v.Samples+missing, v.Rate)
	if shift := nearest.Sub(m.Start); math.Abs(shift) > roundedSeconds {
		return 0, errs.Invalid.Errorf("the new samples start at %s, between two samples of %s, and appending would move them by %.3g s: ingest them under another name, or if their time is only rounded, give --start %s", m.Start, v.Ref(), shift, nearest)
	}
	return missing, nil
}

// checkProfileFollows refuses bins that would get other times or phases if they were stored from
// a sample on, or whose weights would not compare with those of the bins before.
func checkProfileFollows(base *version.Record, r api.IngestRequest, first int64) error {
	if whole := float64(base.Samples) / base.Rate; base.Folded != 0 && math.Abs(base.Seconds()-whole) > 1e-9*whole {
		return errs.Invalid.Errorf("%s ends in a short sub-integration, or a long one, which nothing can follow: choose another name", base.Ref())
	}
	if base.Kind != signal.Profile || base.Bins <= 0 {
		return nil
	}
	if bin := int(first % int64(base.Bins)); bin != firstBin(r) {
		return wrongPhase(r, bin)
	}
	switch counted := base.Root.Streams > base.Streams(); {
	case counted && !r.Weights:
		return errs.Invalid.Errorf("the weights of %s count each bin's spectra, and the new samples have none: in Python, give like= the profile that they were made from, or else ingest them under another name", base.Ref())
	case r.Weights && !counted:
		return errs.Invalid.Errorf("the weights of the new samples count each bin's spectra, and %s has none: store it again with its weights, or ingest them under another name", base.Ref())
	}
	return nil
}

func firstBin(r api.IngestRequest) int { return *cmp.Or(r.FirstBin, new(0)) }

// wrongPhase is the refusal of a profile whose first sample would be stored as another bin than its own.
func wrongPhase(r api.IngestRequest, bin int) error {
	if r.FirstBin == nil {
		return errs.Invalid.Errorf("this profile would be stored from bin %d of %d on, and the request does not say at which it begins: upgrade the client, or give first_bin", bin, r.Meta.Bins)
	}
	return errs.Invalid.Errorf("this profile begins at bin %d of %d, and would be stored from bin %d on, so its bins would get the wrong phases: take whole sub-integrations, and start them where one does", *r.FirstBin, r.Meta.Bins, bin)
}

// follow makes v the continuation of base. The two share base's files.
// If the new samples start later than base ends, v.Ingest.Base lies beyond v.Samples.
func follow(v, base *version.Record, r api.IngestRequest, roster *replica.Roster) error {
	if base.Ingest == nil {
		return errs.Invalid.Errorf("%s is the result of a job, and can't be appended to: choose another name", base.Ref())
	}
	if base.IsAmendment() {
		return errs.Invalid.Errorf("%s is an amendment, and can't be appended to: drop %[1]s, append to the recording as it was, and amend it again", base.Ref())
	} else if base.IsJoin() {
		return errs.Invalid.Errorf("%s is a join, and can't be appended to: append to its members, and join them again", base.Ref())
	}
	if differs := difference(base.Meta, r.Meta); differs != "" {
		return errs.Invalid.Errorf("the new samples have another %s than %s: ingest them under another name", differs, base.Ref())
	}
	if key := cmp.Or(otherOrigin(base.Meta, r.Meta), unremoved(base.Meta, r)); key != "" {
		return errs.Invalid.Errorf("the new samples have %s %.60q, but %s has %.60q: ingest them under another name, or if theirs is wrong, give --header %[1]s=%.60[4]q", key, r.Meta.Header[key], base.Ref(), base.Header[key])
	}
	known := r.Meta
	known.Samples = cmp.Or(known.Samples, min(max(r.LeastSamples, 0), maxSamples/int64(known.Streams())))
	missing, err := missingBefore(base, known)
	if err != nil {
		return err
	}
	if err := checkProfileFollows(base, r, base.Samples+missing); err != nil {
		return err
	}
	v.Meta, v.Key, v.Mirrors = base.Meta, cmp.Or(v.Key, base.Key), cmp.Or(v.Mirrors, base.Mirrors)
	if len(v.OnSegments) == 0 {
		// Segments that have been drained since are left out. If all have, the new rows go anywhere.
		v.OnSegments = slices.DeleteFunc(slices.Clone(base.OnSegments), func(id int) bool { _, ok := roster.Site(id); return !ok })
	}
	v.Derived = base.Derived.Appending(r, base.Samples+missing)
	v.Ingest.Scan, v.Ingest.Base, v.Ingest.Blocks = base.Ingest.Scan+1, base.Samples+missing, int(base.Root.Pieces)
	return nil
}

// bridge fills the gap before an append's first sample, and returns the tree with that. The gap counts as a scan of its own.
func (in *Ingester) bridge(ctx context.Context, w *version.Mover, v *version.Record, tree []manifest.Child) ([]manifest.Child, error) {
	const writesAtOnce = 16
	if err := w.Continue(tree); err != nil {
		return nil, err
	}
	scan, step := v.Ingest, batchSamples(v.Meta)
	zeros := make([]byte, int64(v.Streams())*v.Coding.Bytes(step))
	placer := placement.New(in.versions.Files.Roster(), v.Signal, 0)
	for v.Samples < scan.Base {
		var parts []placement.Placed
		for ; v.Samples < scan.Base && len(parts) < writesAtOnce; scan.Blocks++ {
			whole := v.GapPiece(v.Samples, min(v.Samples+step, scan.Base))
			parts, v.Samples = append(parts, placer.Place(whole, scan.Blocks)...), whole.Box.To
		}
		pieces, err := in.writeParts(ctx, w.Owner, parts, func(part replica.Piece) []byte { return zeros[:part.Size] })
		if err == nil {
			err = w.Add(pieces...)
		}
		if err != nil {
			return nil, err
		}
	}
	scan.Scan++
	return w.Flush()
}
