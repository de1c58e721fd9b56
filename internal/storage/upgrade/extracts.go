package upgrade

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Earlier releases did not move the recording's start when an extract was amended, and its joins, extracts and dumps took the old one.
// Each is worked out afresh from the versions behind it, so the order of the records does not matter, and nor does a repeat.

// placeAmendedExtracts gives each of those the recording's start that it would now get.
func (u *Upgrader) placeAmendedExtracts(ctx context.Context) error {
	return u.rewrite(ctx, version.RecordPrefix, func(e catalog.Entry) ([]catalog.Op, error) {
		var r version.Record
		if err := e.Decode(&r); err != nil || r.Extracted == nil {
			return nil, err
		}
		had := *r.Extracted
		if err := u.newPlacer().place(ctx, &r); err != nil || *r.Extracted == had {
			return nil, err
		}
		return []catalog.Op{r.Put()}, nil
	})
}

// placeDumped does the same for a dump of this cluster, if the version that was dumped is still there.
func (u *Upgrader) placeDumped(ctx context.Context, r *version.Record) error {
	if r.Extracted == nil {
		return nil
	}
	original, err := u.newPlacer().load(ctx, r.Ref())
	if isCopyOf(r, original) {
		moveStart(r, &original.Signal)
	}
	return err
}

// placer remembers the versions that it has placed. One that is gone, or is being placed, is nil.
type placer struct {
	versions *version.Store
	placed   map[signal.Ref]*version.Record
}

func (u *Upgrader) newPlacer() placer { return placer{u.versions, map[signal.Ref]*version.Record{}} }

// load returns a version's record as it should be, or nil.
func (p placer) load(ctx context.Context, ref signal.Ref) (*version.Record, error) {
	if r, seen := p.placed[ref]; seen || ref.Version == 0 {
		return r, nil
	}
	p.placed[ref] = nil
	v, err := p.versions.LoadRecord(ctx, ref)
	if errors.Is(err, errs.NotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	r := v.Record
	p.placed[ref], err = &r, p.place(ctx, &r)
	return &r, err
}

// place corrects a record, unless a version that this needs is gone.
func (p placer) place(ctx context.Context, r *version.Record) error {
	if r.Extracted == nil {
		return nil
	} else if r.IsJoin() {
		return p.placeJoin(ctx, r)
	}
	if r.LoadedFrom.Cluster != "" {
		return nil
	}
	original, err := p.load(ctx, r.LoadedFrom.Ref)
	if err != nil {
		return err
	} else if isCopyOf(r, original) {
		moveStart(r, &original.Signal)
		return nil
	}
	input, err := p.load(ctx, r.Extracted.Input)
	if input != nil && input.Extracted != nil && slices.Contains(r.IDs(), input.ID) && isCutFrom(r, input) {
		moveStart(r, &input.Signal)
	}
	return err
}

// placeJoin takes a join or an amendment for an amendment of the plain join of its members.
func (p placer) placeJoin(ctx context.Context, r *version.Record) error {
	var members []api.Signal
	for _, m := range r.Members {
		member, err := p.load(ctx, m.Ref)
		if err != nil || member == nil || member.Checksum != m.Checksum || member.Made != nil {
			return err
		}
		members = append(members, member.Signal)
	}
	earliest := slices.MinFunc(members, func(a, b api.Signal) int { return cmp.Compare(a.Start.Sub(b.Start), 0) })
	plain, right := members[0], r.Signal
	plain.Start, plain.Extracted = earliest.Start, api.ExtractionOf(members)
	if right.Amends(&plain); right.Extracted != nil {
		moveStart(r, &right)
	}
	return nil
}

// isCopyOf reports whether r has the samples and times of an extract, which may be nil.
func isCopyOf(r, original *version.Record) bool {
	return original != nil && original.Extracted != nil &&
		r.Checksum == original.Checksum && r.Start == original.Start && r.Rate == original.Rate
}

// isCutFrom reports whether an extract's times still lie within its input's. Those of a loaded amendment may not.
func isCutFrom(r, input *version.Record) bool {
	first := r.Start.Sub(input.Start) * input.Rate
	return r.Rate == input.Rate && first > -0.5 && first+float64(r.Samples) < float64(input.Samples)+0.5
}

// moveStart gives r the recording's start of another extract. One that has been moved could place a burst, and so is private.
func moveStart(r *version.Record, like *api.Signal) {
	if start := like.Extracted.RecordingStart; start != r.Extracted.RecordingStart {
		r.Extracted, r.PrivateStart = &api.Extraction{Input: r.Extracted.Input, RecordingStart: start}, true
	}
}
