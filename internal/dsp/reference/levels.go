package reference

import (
	"context"
	"math"

	"gonum.org/v1/gonum/stat/distuv"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// levelBlock is how many 2-bit values of one real part share their levels.
const levelBlock = 512

// followingPower returns a source of 2-bit samples with levels that follow their power.
func followingPower(fixed source, in signal.Meta) source {
	return func(ctx context.Context, from int64, dst []complex128) error {
		start := from / levelBlock * levelBlock
		end := min(in.Samples, (from+int64(len(dst))+levelBlock-1)/levelBlock*levelBlock)
		samples := make([]complex128, end-start)
		if err := fixed(ctx, start, samples); err != nil {
			return err
		}
		for rest := signal.As[float64](samples); len(rest) > 0; {
			block := rest[:min(len(rest), 2*levelBlock)]
			setLevels(block, in.Coding)
			setLevels(block[1:], in.Coding)
			rest = rest[len(block):]
		}
		copy(dst, samples[from-start:])
		return nil
	}
}

// setLevels gives every other value of a block its level. Zeros are gaps.
func setLevels(block []float64, c signal.Coding) {
	a, b := math.Abs(float64(c.Levels[0])), math.Abs(float64(c.Levels[1]))
	fixedLow, fixedHigh := min(a, b), max(a, b)
	var low, valid float64
	for i := 0; i < len(block); i += 2 {
		if math.Abs(block[i]) == fixedLow {
			low++
		}
		if block[i] != 0 {
			valid++
		}
	}
	share := 0.5
	if valid >= 2 {
		share = max(1, min(low, valid-1)) / valid
	}
	normal := distuv.UnitNormal
	threshold := normal.Quantile(5.0/6) * math.Sqrt((2*fixedLow*fixedLow+fixedHigh*fixedHigh)/3)
	z := normal.Quantile((1 + share) / 2)
	lowPower := share - 2*z*normal.Prob(z) // of a unit Gaussian, within z
	lowLevel, highLevel := threshold/z*math.Sqrt(lowPower/share), threshold/z*math.Sqrt((1-lowPower)/(1-share))
	for i := 0; i < len(block); i += 2 {
		switch math.Abs(block[i]) {
		case fixedLow:
			block[i] = math.Copysign(lowLevel, block[i])
		case fixedHigh:
			block[i] = math.Copysign(highLevel, block[i])
		}
	}
}
