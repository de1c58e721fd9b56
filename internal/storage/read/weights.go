package read

import (
	"cmp"
	"context"
	"errors"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
)

// ReadWeights fills dst with the weight of each sample of a box, in the box's
// layout. The box must lie within the signal.
func (snap *Snapshot) ReadWeights(ctx context.Context, box signal.Box, dst []float32) error {
	if box.Streams == 0 {
		return nil
	}
	n := box.Len()
	dst = dst[:int64(box.Streams)*n]
	if !snap.StoresWeights() || snap.Kind == signal.Spectrum {
		signal.FillOnes(dst)
	} else {
		// Each channel's row is read to the front, and then copied to its products from the last back.
		stored := snap.WeightsOf(box)
		if err := snap.Read(ctx, stored, signal.As[byte](dst)); err != nil {
			return err
		}
		for i := box.Streams - 1; i >= 0; i-- {
			copy(dst[int64(i)*n:][:n], dst[int64((box.Stream+i)/snap.NPol-box.Stream/snap.NPol)*n:])
		}
	}
	if !snap.HasGaps() {
		return nil
	}
	if err := snap.CheckGapsPlaced(ctx); err != nil {
		return err
	}
	return weight.Apply(ctx, snap.Meta, snap.Gaps, box, dst)
}

// CheckGapsPlaced refuses voltages that were filtered by a definition which left their gaps in place, unless the
// response is known to be real. It also refuses what such a definition made from them, as far as the inputs are still stored.
func (snap *Snapshot) CheckGapsPlaced(ctx context.Context) error {
	const longestChain = 16 // loaded records could name each other
	if snap.Kind != signal.Voltage || snap.gapsPlaced.Load() {
		return nil
	}
	for s, steps := snap, 0; s != nil && s.Made != nil && !s.Made.Args().MovesGaps() && s.HasGaps() && steps < longestChain; steps++ {
		made := s.Made
		response, err := snap.source(ctx, made.Response, made.ResponseChecksum)
		if err != nil {
			return err
		}
		if made.Response.Name != "" && (response == nil || response.Coding.Complex) {
			return errs.Invalid.Errorf("%s was filtered by definition %d, which left its gaps in place, and its response is complex or gone, so the weights of %s can't be known: run the filter again, or read only the samples", s.Ref(), made.Args().Definition, snap.Ref())
		}
		if s, err = snap.source(ctx, made.Input, made.InputChecksum); err != nil {
			return err
		}
	}
	snap.gapsPlaced.Store(true)
	return nil
}

// source returns a version that a result was made from, or nil if it is gone.
func (snap *Snapshot) source(ctx context.Context, ref signal.Ref, checksum string) (*Snapshot, error) {
	if ref.Name == "" {
		return nil, nil
	}
	found, err := New(snap.store).Peek(ctx, ref.String())
	if errors.Is(err, errs.NotFound) || err == nil && cmp.Or(checksum, found.Checksum) != found.Checksum {
		return nil, nil
	}
	return found, err
}

// HasGaps reports whether the version has any gap.
func (snap *Snapshot) HasGaps() bool { return snap.totals.Gapped }

// Weighted reports whether any sample may have a weight other than 1.
func (snap *Snapshot) Weighted() bool {
	return (snap.StoresWeights() || snap.HasGaps()) && snap.Kind != signal.Spectrum
}

// StoresWeights reports whether any rows of weights are stored.
func (snap *Snapshot) StoresWeights() bool { return snap.totals.Streams > snap.Streams() }

// Gaps is the version's signal.GapReader. The pieces at the ends hold any gaps that lie beyond them.
func (snap *Snapshot) Gaps(ctx context.Context, box signal.Box) (gaps []signal.Gap, _ error) {
	if snap.IsJoin() {
		return snap.joinedGaps(ctx, box)
	}
	for p, err := range snap.gappedPieces(ctx, box.From, box.To) {
		if err != nil {
			return nil, err
		}
		own := snap.GapBounds(p.Box.From, p.Box.To) // which shrink if the signal is appended to
		for _, g := range signal.ClipGaps(nil, p.Gaps, box.Clip(own.From, own.To)) {
			if g, ok := snap.Counted(g); ok {
				gaps = append(gaps, g)
			}
		}
	}
	return signal.MergeGaps(gaps), nil
}

// gappedPieces yields those that may hold gaps of [from, to).
func (snap *Snapshot) gappedPieces(ctx context.Context, from, to int64) pieces {
	from, to = min(from, snap.Samples-1), max(to, 1)
	return snap.search(ctx, func(t manifest.Totals) bool { return t.Gapped && t.From < to && t.To > from })
}
