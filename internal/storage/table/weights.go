package table

import (
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
)

// HasGaps reports whether the version has any gap.
func (snap *Snapshot) HasGaps() bool { return len(snap.summary().withGaps) > 0 }

// Weighted reports whether any sample may have a weight other than 1.
func (snap *Snapshot) Weighted() bool { return snap.summary().weighted }

// Gaps is the version's signal.GapReader.
func (snap *Snapshot) Gaps(_ context.Context, box signal.Box) ([]signal.Gap, error) {
	return snap.summary().gaps(box), nil
}

// ReadWeights fills dst with the weight of each sample of a box, in the box's
// layout. The box must lie within the signal.
func (snap *Snapshot) ReadWeights(ctx context.Context, box signal.Box, dst []float32) error {
	if box.Streams == 0 {
		return nil
	}
	n := box.Len()
	dst = dst[:int64(box.Streams)*n]
	if !snap.summary().stored {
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
	return weight.Apply(ctx, snap.Meta, snap.Gaps, box, dst)
}

// validity says where in a version's pieces its gaps and weights are.
type validity struct {
	samples  int64
	withGaps []*Piece // in time order
	reach    []int64  // for each of those, the latest end of any up to it
	stored   bool     // some pieces hold weights
	weighted bool
}

func validityOf(m signal.Meta, pieces []Piece) *validity {
	v := &validity{samples: m.Samples}
	var reach int64
	for i := range pieces {
		p := &pieces[i]
		if len(p.Gaps) > 0 {
			reach = max(reach, p.Box.To)
			v.withGaps, v.reach = append(v.withGaps, p), append(v.reach, reach)
		}
		v.stored = v.stored || p.Box.Stream+p.Box.Streams > m.Streams()
	}
	v.weighted = v.stored || len(v.withGaps) > 0 && m.Kind != signal.Spectrum
	return v
}

// gaps returns those in a box. The pieces at the ends hold any that lie beyond them.
func (v *validity) gaps(box signal.Box) (gaps []signal.Gap) {
	first, _ := slices.BinarySearch(v.reach, min(box.From, v.samples-1)+1)
	for _, p := range v.withGaps[first:] {
		if p.Box.From >= max(box.To, 1) {
			break
		}
		gaps = signal.ClipGaps(gaps, p.Gaps, box)
	}
	return signal.MergeGaps(gaps)
}
