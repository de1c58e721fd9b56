package plot

import (
	"context"
	"math"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestEmptyBinsDrawNoPedestal(t *testing.T) {
	// The second sub-integration has three of its eight bins, and the first lacks one channel's last.
	valid := func(stream int, i int64) float64 {
		if i > 10 || i == 7 && stream == 1 {
			return 0
		}
		return 1
	}
	m := signal.Meta{Kind: signal.Profile, Coding: signal.Float32, Samples: 16, Bins: 8, NChan: 2, NPol: 1, FreqMHz: 1400, BWMHz: 2, Rate: 8, Folded: 1.375}
	s := formula(m, func(stream int, i int64) complex128 { return complex(valid(stream, i)*float64(1+2*stream), 0) })
	weights := formula(m, func(stream int, i int64) complex128 { return complex(100*valid(stream, i), 0) })
	s.Weights = func(ctx context.Context, box signal.Box, dst []float32) error {
		return weights.Read(ctx, box, signal.As[byte](dst))
	}
	byBand, byTime, err := s.fold(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for bin, power := range columnMeans(byBand) {
		if power != 2 || math.IsNaN(byTime[1][bin]) != (bin > 2) {
			t.Errorf("bin %d has power %g in all, and %g in the last sub-integration", bin, power, byTime[1][bin])
		}
	}
}

func TestAGapInVoltagesIsNotDrawnAsADip(t *testing.T) {
	gap := signal.Gap{Streams: 1, From: 150, To: 300}
	s := formula(voltages(1000, 1, 1), func(_ int, i int64) complex128 {
		if i >= gap.From && i < gap.To {
			return 0
		}
		return 2
	})
	s.Gaps = func(context.Context, signal.Box) ([]signal.Gap, error) { return []signal.Gap{gap}, nil }
	rows, err := s.power(t.Context(), s.newGrid(10, 1, 1))
	if err != nil {
		t.Fatal(err)
	}
	for column, power := range rows[0] {
		if math.IsNaN(power) != (column == 2) || math.Abs(power-4) > 1e-9 {
			t.Errorf("column %d has power %g", column, power)
		}
	}
}
