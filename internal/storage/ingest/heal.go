package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// stretches groups the pieces that start in [base, end) by their first sample, counted
// from base, and marks for resending those with a piece that has no copy to be read.
func (in *Ingester) stretches(ctx context.Context, v *version.Version, base, end int64) (all []api.Stretch, _ error) {
	var sum uint64
	for listed, err := range manifest.Chunks(v.All().During(in.proving(ctx, v), base, end), version.Chunk) {
		if err != nil {
			return nil, err
		}
		lost, err := in.lost(ctx, v, listed)
		if err != nil {
			return nil, err
		}
		for i, p := range listed {
			if from := p.Box.From - base; len(all) == 0 || all[len(all)-1].From != from {
				all, sum = append(all, api.Stretch{From: from, To: p.Box.To - base, Blank: true}), 0
			}
			last := &all[len(all)-1]
			sum += p.Sum
			last.Checksum, last.Resend, last.Blank = fmt.Sprintf("%016x", sum), last.Resend || lost[i], last.Blank && blank(p)
		}
	}
	return all, nil
}

// lost rereads some pieces, and reports which must be stored again before their source may be deleted. The others each have a copy that has just been read.
// An open ingest does not wait for nodes that are down, since its recorder can't.
func (in *Ingester) lost(ctx context.Context, v *version.Version, listed []replica.Piece) ([]bool, error) {
	located, found, err := in.versions.SurveyCopies(ctx, v.Groups, listed, replica.ByReread)
	if err != nil {
		return nil, err
	}
	lost, roster := make([]bool, len(listed)), in.versions.Files.Roster()
	for i, p := range located {
		waits := !v.Open || slices.ContainsFunc(p.Copies, func(c replica.Copy) bool { return roster.IsLive(c.Node) })
		if lost[i] = replica.ReadableCopies(found[i]) == 0; lost[i] && !mayBeLost(found[i]) && waits {
			return nil, replica.UnavailableRows(v.Ref(), p, errs.Unavailable.Errorf("no copy is within reach, so they can't be compared with the source"))
		}
	}
	return lost, nil
}

// proving returns an opener that rereads each page. This node may remember one that is lost, and without which no other could find the rows.
func (in *Ingester) proving(ctx context.Context, v *version.Version) manifest.Opener {
	open := in.versions.Opener(ctx, segment.Interactive, v.Groups)
	return func(file replica.Piece) (*manifest.Page, error) {
		_, found, err := in.versions.SurveyCopies(ctx, v.Groups, []replica.Piece{file}, replica.ByReread)
		if err == nil && replica.ReadableCopies(found[0]) == 0 {
			err = errs.Unavailable.Errorf("the list of the rows of %s is unavailable, so keep the source: see `chirpdb cluster status`, and if the list is lost for good, drop that version and ingest the source again", v.Ref())
		}
		if err != nil {
			return nil, err
		}
		return open(file)
	}
}

// mayBeLost reports whether a piece should be stored again. With one copy gone and the other
// out of reach, nothing shows that the rows are safe, and the source may soon be deleted.
func mayBeLost(copies []replica.Condition) bool {
	return replica.ReadableCopies(copies) == 0 && slices.Max(copies) >= replica.Stranded
}

// blank reports whether a piece is one gap, stored as zeros.
func blank(p replica.Piece) bool {
	if len(p.Gaps) != 1 || p.Gaps[0].Inherited || p.Gaps[0].Box() != p.Box {
		return false
	}
	return p.SumOf(make([]byte, p.Size)) == p.Sum
}

// healGaps stores a version's lost blank pieces again, and reports whether there were any. Those
// before a late append, or in place of a batch that never came, have no original to restore them.
func (in *Ingester) healGaps(ctx context.Context, v *version.Version) (healed bool, _ error) {
	blanks := func(yield func(replica.Piece, error) bool) {
		for p, err := range v.All().Search(in.versions.Opener(ctx, segment.Interactive, v.Groups), func(t manifest.Totals) bool { return t.Gapped }) {
			if err != nil || blank(p) && !yield(p, nil) { // a page that can't be read must not stop the healing of another scan
				return
			}
		}
	}
	for listed, err := range manifest.Chunks(blanks, version.Chunk) {
		if err != nil {
			return false, err
		}
		_, found, err := in.versions.SurveyCopies(ctx, v.Groups, listed, replica.ByReread)
		if err != nil {
			return false, err
		}
		for i, p := range listed {
			if !mayBeLost(found[i]) {
				continue
			}
			whole := v.GapPiece(p.Box.From, p.Box.To)
			if err := in.healEverywhere(ctx, v, &saving{whole: whole, data: make([]byte, whole.Size)}); err != nil {
				return false, err
			}
			healed = true
		}
	}
	return healed, nil
}

// offerHealing takes an ingest that was refused. A recording that comes back from an archive has a new
// fingerprint, so if a scan with the source's description has lost pieces, it asks for all of that scan.
func (in *Ingester) offerHealing(ctx context.Context, caller api.Caller, r api.IngestRequest, refusal error) (api.Ingest, error) {
	latest, err := in.versions.Resolve(ctx, r.Name)
	if err != nil {
		return api.Ingest{}, refusal
	}
	v, err := in.versions.Underlying(ctx, latest)
	if err != nil {
		return api.Ingest{}, refusal
	}
	offer, err := in.offerHealingOf(ctx, caller, v, r, refusal, in.mayRepeat(latest, r))
	if latest.IsAmendment() && errors.Is(err, refusal) { // the source may have either description
		amended := *v
		amended.Meta = latest.Meta
		offer, err = in.offerHealingOf(ctx, caller, &amended, r, err, false)
	}
	if err == nil {
		offer.Ref = latest.Ref() // the version with the rows may be in the trash
	} else if errors.Is(err, refusal) && v.Ingest != nil && caller.Owns(v.Owner) {
		return in.offerHealingBefore(ctx, caller, latest.Ref(), v, r, err)
	}
	return offer, err
}

// offerHealingBefore is offerHealing for the kept versions before one, if they have files that no later one shares. A seal or a move may have parted them.
func (in *Ingester) offerHealingBefore(ctx context.Context, caller api.Caller, latest signal.Ref, v *version.Version, r api.IngestRequest, refusal error) (api.Ingest, error) {
	s, shared, newest := in.versions, map[version.HoldingID]bool{}, v
	for ref, err := range s.Before(ctx, v.Ref()) {
		if err != nil {
			break
		}
		for held, err := range s.Chain(ctx, v.Holding) {
			if err != nil || shared[held.ID] {
				break
			}
			shared[held.ID] = true
		}
		earlier, err := s.Load(ctx, ref)
		if err != nil || shared[earlier.Holding] || earlier.IsJoin() || earlier.Open || earlier.Dropped && !earlier.InTrash {
			continue
		}
		v = earlier
		offer, err := in.offerHealingOf(ctx, caller, v, r, refusal, false)
		if err == nil && newest.AcceptsLossOf(&v.Record) { // the name would still read zeros, though the ingest had succeeded
			return api.Ingest{}, errs.Exists.Errorf("%s has gaps in place of the lost rows of %s, since their loss was accepted: drop %[1]s, and ingest this again", newest.Ref(), ref)
		}
		if offer.Ref = ref; v.Dropped { // which takes no batch
			offer.Ref = latest
		}
		if err == nil {
			return offer, nil
		}
	}
	return api.Ingest{}, refusal
}

// offerHealingOf is offerHealing for one version. If repeat is set, it asks for that one's last scan even if none of it is lost.
func (in *Ingester) offerHealingOf(ctx context.Context, caller api.Caller, v *version.Version, r api.IngestRequest, refusal error, repeat bool) (api.Ingest, error) {
	if v.Ingest == nil || !caller.Owns(v.Owner) || !mayRestore(v.Meta, r.Meta) {
		return api.Ingest{}, refusal
	}
	if v.HasPrivateDescription() && in.versions.MayRead(ctx, caller, v.Signal) != nil { // an offer would confirm its start
		return api.Ingest{}, refusal
	}
	if repeat && !r.Append { // this node may remember a page that is lost, and the source must then make a new version
		if copies, err := in.versions.LostPage(ctx, v.All(), v.Groups); copies != nil && err == nil {
			return api.Ingest{}, refusal
		}
	}
	scans, err := in.scansLike(ctx, v, r)
	if err == nil {
		scans = append(scans, in.scansAfterGap(ctx, v, r)...)
	}
	if err != nil || len(scans) == 0 {
		return api.Ingest{}, refusal
	}
	gaps, err := in.healGaps(ctx, v)
	if err != nil {
		return api.Ingest{}, err
	}
	for _, scan := range scans {
		stored, err := in.stretches(ctx, v, scan.base, scan.end)
		if err != nil {
			return api.Ingest{}, err
		}
		lost := slices.ContainsFunc(stored, func(st api.Stretch) bool { return !st.Blank && (st.Resend || gaps && len(scans) == 1) })
		if !lost && (!repeat || scan.base != v.Ingest.Base) {
			continue
		}
		batch := stored[0].To
		for i, st := range stored {
			stored[i].From, stored[i].To, stored[i].Resend = st.From+scan.skipped, st.To+scan.skipped, !st.Blank
		}
		return api.Ingest{BatchSamples: batch, Saved: []int64{}, Closed: true, Route: []int{in.versions.Node}, Base: scan.base - scan.skipped, Stored: stored, Intact: !lost}, nil
	}
	if gaps {
		return api.Ingest{}, fmt.Errorf("the lost gaps of %s are stored again, but %w", v.Ref(), refusal)
	}
	return api.Ingest{}, refusal
}

// mayRepeat reports whether a request may be the one that made a version, with its source as another release reads it. Only the samples can then tell.
func (in *Ingester) mayRepeat(v *version.Version, r api.IngestRequest) bool {
	was := v.Ingest
	if was == nil || v.Open || v.IsJoin() || r.RestoreFrom > 0 || r.Append != (was.Scan > 0) || r.Append && r.Meta.Start == (signal.Time{}) {
		return false
	}
	if was.Release == api.Release && r.LeadingGap == 0 || !mayRestore(v.Meta, r.Meta) {
		return false
	}
	// scansLike compares the start and the length, without any gaps at the ends.
	if r.Meta.Samples, r.Meta.Dedispersed = was.Total, v.Dedispersed; r.LeadingGap > 0 {
		r.Meta.Start = v.Start.AddSamples(was.Base, v.Rate)
	}
	return resumableAs(&v.Record, r) == nil && in.sameTerms(v.Signal, r) == nil
}

// mayRestore reports whether a source is enough like a signal for their checksums to be compared. An earlier release stored
// zeros for what a file left out of a dedispersion, and this one reads it as the band's centre and the usual constant.
func mayRestore(stored, source signal.Meta) bool {
	if was := stored.Dedispersed; was != nil && source.Dedispersed != nil {
		is := *source.Dedispersed
		if was.ReferenceMHz == 0 && is.ReferenceMHz == source.FreqMHz {
			is.ReferenceMHz = 0
		}
		if was.Constant == 0 {
			is.Constant = 0
		}
		source.Dedispersed = &is
	}
	return difference(stored, source) == ""
}

// replaceable returns the recording under a name's latest version, if its manifest is lost and a source may be its original.
// Nothing else says which files are its pieces, so the source makes a new version, which must have the same checksum.
func (in *Ingester) replaceable(ctx context.Context, caller api.Caller, latest *version.Version, r api.IngestRequest) (*version.Version, error) {
	if latest.Open || r.Append || !caller.Owns(latest.Owner) {
		return nil, nil
	}
	v, err := in.versions.Underlying(ctx, latest)
	if err != nil {
		return nil, err
	}
	like := func(v *version.Version) bool {
		return mayRestore(v.Meta, r.Meta) && math.Abs(v.Start.Sub(r.Meta.Start)) < 1e-12 && (r.Meta.Samples == 0 || r.Meta.Samples == v.Samples)
	}
	if oneSource := v.Ingest != nil && v.Ingest.Scan == 0 && v.Ingest.Source != ""; !oneSource || !like(latest) && !like(v) {
		return nil, nil
	}
	if copies, err := in.versions.LostPage(ctx, v.All(), v.Groups); copies == nil || err != nil {
		return nil, err
	} else if !like(latest) || undoesAmendment(r.Meta.Header, v.Header, latest.Header) {
		return nil, errs.Conflict.Errorf("%s has been amended, and its lost rows come back as a new version: give the amendment's options too", latest.Ref())
	}
	return v, nil
}

// undoesAmendment reports whether a source's header lacks any change by which a recording's original header became the amended one.
func undoesAmendment(source, original, amended map[string]string) bool {
	for _, header := range []map[string]string{original, amended} {
		for key := range header {
			if original[key] != amended[key] && source[key] != amended[key] {
				return true
			}
		}
	}
	return false
}

// scanned is the samples [base, end) that one ingest stored, after it had skipped some of its source's.
type scanned struct{ base, end, skipped int64 }

// scansAfterGap is scansLike for what follows a source's leading gap, since earlier releases stored only that.
func (in *Ingester) scansAfterGap(ctx context.Context, v *version.Version, r api.IngestRequest) []scanned {
	m, gap := &r.Meta, r.LeadingGap
	if gap <= 0 || gap >= cmp.Or(m.Samples, maxSamples) || m.Start == (signal.Time{}) {
		return nil
	}
	m.Start, m.Samples = m.Start.AddSamples(gap, m.Rate), max(0, m.Samples-gap)
	like, _ := in.scansLike(ctx, v, r) // a page that can't be read leaves the ingest refused
	for i := range like {
		like[i].skipped = gap
	}
	return like
}

// scansLike returns the scans that a source may be the original of. They have its start time, and
// are no longer. A shorter one may have been closed early.
func (in *Ingester) scansLike(ctx context.Context, v *version.Version, r api.IngestRequest) (like []scanned, _ error) {
	m := r.Meta
	longest, from, to := cmp.Or(m.Samples, v.Samples), int64(0), v.Samples
	if m.Start != (signal.Time{}) { // then only one scan can match
		at := int64(math.Round(m.Start.Sub(v.Start) * v.Rate))
		from, to = at-2, min(to, at+longest+2)
	}
	number, last := -1, scanned{}
	consider := func() {
		if number >= 0 && last.base >= r.RestoreFrom && last.end-last.base <= longest && followsOn(m, v.Start.AddSamples(last.base, v.Rate)) {
			like = append(like, last)
		}
	}
	for p, err := range v.All().During(in.versions.Opener(ctx, segment.Interactive, v.Groups), from, to) {
		if err != nil {
			return nil, err
		}
		if p.Scan != number {
			consider()
			number, last.base = p.Scan, p.Box.From
		}
		last.end = p.Box.To
	}
	consider()
	return like, nil
}

// heal compares samples with what a version holds there, and stores again any piece that may have no copy left.
func (in *Ingester) heal(ctx context.Context, b *saving) error {
	v, err := in.versions.Load(ctx, b.Ref)
	if err == nil {
		v, err = in.versions.Underlying(ctx, v)
	}
	if err != nil {
		return err
	}
	if err := in.compare(ctx, v, b); err != nil {
		return err
	}
	return in.healEverywhere(ctx, v, b)
}

// healEverywhere stores some rows of a version again where they are lost. The files keep their names, so that mends
// every version that shares them. Other versions of the name may have the same rows in files of their own, and are mended too.
func (in *Ingester) healEverywhere(ctx context.Context, v *version.Version, b *saving) error {
	s, seen := in.versions, map[segment.Name]bool{}
	if err := in.healVersion(ctx, v, b, seen); err != nil {
		return err
	}
	for r, err := range s.Records(ctx, v.Name) {
		if err != nil {
			return err
		}
		if other, err := s.Load(ctx, r.Ref()); err == nil && r.Ingest != nil && r.Streams() == v.Streams() {
			_ = in.healVersion(ctx, other, b, seen) // a fault in another version must not stop this one's healing
		}
	}
	return nil
}

// healVersion begins again if the version has been given new files meanwhile, since those may list the rows as lost.
func (in *Ingester) healVersion(ctx context.Context, v *version.Version, b *saving, seen map[segment.Name]bool) error {
	return version.UntilSettled(ctx, func() error {
		err := in.healFiles(ctx, v, b, seen)
		if !errors.Is(err, version.ErrRaced) {
			return err
		}
		now, unread := in.versions.Load(ctx, v.Ref())
		if clear(seen); unread == nil {
			v = now
		}
		return cmp.Or(unread, err)
	})
}

func (in *Ingester) healFiles(ctx context.Context, v *version.Version, b *saving, seen map[segment.Name]bool) error {
	pieces, err := in.piecesAt(ctx, v, b.whole.Box.From)
	if err != nil {
		return err
	}
	restored := false
	for _, p := range pieces {
		name := p.Copies[0].File
		if seen[name] || p.RowSize() != b.whole.RowSize() || p.SumOf(b.rows(p)) != p.Sum {
			continue
		}
		seen[name] = true
		_, found, err := in.versions.SurveyCopies(ctx, v.Groups, []replica.Piece{p}, replica.ByReread)
		if err == nil && replica.ReadableCopies(found[0]) == 0 {
			restored = true
			err = version.UntilSettled(ctx, func() error { return in.rewrite(ctx, v, p, b.rows(p)) })
			if p.IsUnwritten() {
				in.healOlder(ctx, v, p, b.rows(p))
			}
		}
		if err != nil {
			return err
		}
	}
	if !restored {
		return nil
	}
	return in.versions.NoteRestored(ctx, v)
}
