package reference

import (
	"context"
	"math"
	"slices"

	"gonum.org/v1/gonum/stat/distuv"
)

const (
	leastBlocks = 32
	// negligible is the share of the power below which only rounding is left.
	negligible = 1e-9
)

// tested is one polarisation of a cell, as --sk sees it.
type tested struct {
	x      []complex128
	level  float64 // of the whole channel, if the job takes a part of it
	powers []float64
	clean  []int64
	absent []stretch
	// swept returns whether a frequency is in a swept gap, for any block. It is nil if there is none.
	swept func(u float64) func(block int64) bool
}

// findings is what the tests find in a cell.
type findings struct {
	blanks  []stretch
	stops   []stopBand
	steady  []bool // by bin
	carrier bool   // those have over 4/5 of some polarisation's power
}

// readCell returns each polarisation of a cell, with its blocks sorted.
func (j *job) readCell(ctx context.Context, channel int, cell stretch, gaps []lost, times []stretch) (pols []*tested, release func(), err error) {
	length := cell.to - cell.from
	all, release := j.buffer(length * int64(len(gaps)))
	for pol := range gaps {
		stream, p := channel*len(gaps)+pol, &tested{x: all[int64(pol)*length:][:length], swept: j.sweptIn(channel, cell, gaps[pol].swept)}
		if err := j.viewSource(stream, nil)(ctx, cell.from, p.x); err != nil {
			return nil, release, err
		}
		if p.level, err = j.channelLevel(ctx, streamBox(stream, cell.from, p.x)); err != nil {
			return nil, release, err
		}
		p.sortBlocks(cell, j.recipe.Zap.Block, touching(gaps[pol].plain, cell.from, cell.to), times)
		pols = append(pols, p)
	}
	return pols, release, nil
}

// test makes the three tests of --sk on a cell.
func (j *job) test(pols []*tested, cell stretch) (found findings) {
	r, block := j.recipe, j.recipe.Zap.Block
	condemn := func(loud []int64) {
		for _, i := range loud {
			found.blanks = append(found.blanks, stretch{max(cell.from+i*block-r.Zap.Margin, 0), min(cell.from+(i+1)*block+r.Zap.Margin, r.Input.Samples)})
		}
		found = findings{blanks: union(found.blanks), steady: make([]bool, block)}
		for _, p := range pols {
			p.clean = slices.DeleteFunc(p.clean, func(i int64) bool { return len(touching(found.blanks, cell.from+i*block, cell.from+(i+1)*block)) > 0 })
			j.condemn(&found, p)
		}
	}
	if condemn(impulses(pols)); found.carrier {
		condemn(j.impulsesBeside(pols, found.steady))
	}
	for _, p := range pols {
		at := cell.from
		for _, g := range append(p.absent, stretch{cell.to, cell.to}) {
			if at < g.from && len(p.clean) < leastBlocks && r.Cells() > 1 {
				found.blanks = append(found.blanks, stretch{at, g.from})
			}
			at = g.to
		}
	}
	return found
}

// sweptIn returns tested.swept for some swept gaps of a channel.
func (j *job) sweptIn(channel int, cell stretch, gaps []stretch) func(float64) func(int64) bool {
	if len(gaps) == 0 {
		return nil
	}
	all, own, block := j.arrivals(channel, 0, nil), j.arrivals(channel, 0, j.recipe.Input.Dedispersed), j.recipe.Zap.Block
	return func(u float64) func(int64) bool {
		late := all.whole - own.whole + int64(math.Round(all.lag(u)-own.lag(u)))
		return func(i int64) bool { return holds(gaps, cell.from+i*block+block/2+late) }
	}
}

// sortBlocks sets the powers, the clean blocks and the absent times.
func (p *tested) sortBlocks(cell stretch, block int64, gaps, times []stretch) {
	const frequencies = 64
	p.powers = make([]float64, (int64(len(p.x))+block-1)/block)
	for i, v := range p.x {
		p.powers[int64(i)/block] += power(v)
	}
	shares := slices.Repeat([]float64{1}, len(p.powers))
	for k := 0.5; k < frequencies && p.swept != nil; k++ {
		swept := p.swept(k/frequencies - 0.5)
		for i := range shares {
			if swept(int64(i)) {
				shares[i] -= 1.0 / frequencies
			}
		}
	}
	var best []float64
	for i, share := range shares {
		at := cell.from + int64(i)*block
		if share == 0 || p.powers[i] <= negligible*p.level*float64(block) {
			p.absent = append(p.absent, stretch{at, at + block})
		} else if at+block <= cell.to && len(touching(gaps, at, at+block))+len(touching(times, at, at+block)) == 0 {
			p.clean, best = append(p.clean, int64(i)), append(best, share)
		}
	}
	if p.absent = union(append(p.absent, gaps...)); len(best) < leastBlocks {
		return
	}
	slices.Sort(best)
	usual := best[len(best)-leastBlocks]
	p.clean = slices.DeleteFunc(p.clean, func(i int64) bool { return shares[i] < usual*15/16 })
	for i, share := range shares {
		if share > usual {
			p.powers[i] *= usual / share
		}
	}
}

// cleanInAll returns the blocks that are clean in each of some polarisations.
func cleanInAll(pols []*tested) []int64 {
	return slices.DeleteFunc(slices.Clone(pols[0].clean), func(i int64) bool {
		return slices.ContainsFunc(pols, func(p *tested) bool { _, clean := slices.BinarySearch(p.clean, i); return !clean })
	})
}

// impulses returns the blocks that have too much power, in all polarisations together or in one that has clean blocks of its own.
func impulses(pols []*tested) (loud []int64) {
	search := func(powers []float64, clean []int64) {
		if len(clean) < leastBlocks {
			return
		}
		var usual []float64
		for _, i := range clean {
			usual = append(usual, powers[i])
		}
		limit := loudest(usual)
		for i, p := range powers {
			if p > limit {
				loud = append(loud, int64(i))
			}
		}
	}
	total, common := make([]float64, len(pols[0].powers)), cleanInAll(pols)
	for _, p := range pols {
		for i, v := range p.powers {
			total[i] += v
		}
		if len(p.clean) != len(common) {
			search(p.powers, p.clean)
		}
	}
	search(total, common)
	return loud
}

// loudest returns the most power that is no impulse, given the usual ones.
func loudest(usual []float64) float64 {
	slices.Sort(usual)
	median := usual[len(usual)/2]
	return median + 6*max((usual[len(usual)/4]-median)/distuv.UnitNormal.Quantile(0.25), median/1024)
}

// channelPower returns what the whole channel's level would give all the bins of one window.
func (p *tested) channelPower(block int64) float64 { return p.level * float64(block*block) * 3 / 8 }

// impulsesBeside returns the clean blocks that are under a window with too much power outside the steady bins.
func (j *job) impulsesBeside(pols []*tested, steady []bool) (loud []int64) {
	clean := cleanInAll(slices.DeleteFunc(slices.Clone(pols), func(p *tested) bool { return len(p.clean) < leastBlocks }))
	if len(clean) < leastBlocks {
		return nil
	}
	n := j.recipe.Zap.Block
	frame, powers := make([]complex128, n), map[int64]float64{} // by half block
	var usual []float64
	var total, channel float64
	for _, i := range clean {
		halves := []int64{2 * i}
		if _, next := slices.BinarySearch(clean, i+1); next {
			halves = append(halves, 2*i+1)
		}
		for _, half := range halves {
			powers[half] = 0
			for _, p := range pols {
				j.hannSpectrum(frame, p.x[half*n/2:])
				for k, v := range frame {
					if total += power(v); !steady[k] {
						powers[half] += power(v)
					}
				}
				channel += p.channelPower(n)
			}
		}
		usual = append(usual, powers[2*i])
	}
	limit := max(loudest(usual), negligible*max(total, channel)/float64(len(powers)))
	for half, p := range powers {
		if p > limit {
			loud = append(loud, half/2, (half+1)/2)
		}
	}
	return loud
}

// hannSpectrum fills frame with the transform of the first samples of x, through the window.
func (j *job) hannSpectrum(frame, x []complex128) {
	for k := range frame {
		frame[k] = x[k] * complex(0.5-0.5*math.Cos(2*math.Pi*float64(k)/float64(len(frame))), 0)
	}
	j.short(frame, int64(len(frame)), forward)
}

// condemn adds the bins of a polarisation whose kurtosis, over some of its clean blocks, is out of bounds.
func (j *job) condemn(found *findings, p *tested) {
	if len(p.clean) < leastBlocks {
		return
	}
	n, blocks := j.recipe.Zap.Block, make([]int64, min(len(p.clean), 128))
	frame, sums, squares := make([]complex128, n), make([]float64, n), make([]float64, n)
	var total, steady float64
	for i := range blocks {
		blocks[i] = p.clean[i*len(p.clean)/len(blocks)]
		j.hannSpectrum(frame, p.x[blocks[i]*n:])
		for k, v := range frame {
			sums[k], squares[k], total = sums[k]+power(v), squares[k]+power(v)*power(v), total+power(v)
		}
	}
	m := float64(len(blocks))
	deviation := math.Sqrt(4 * m * m / ((m - 1) * (m + 2) * (m + 3)))
	for k := -n / 2; k < n/2; k++ {
		if p.swept != nil && 8*len(slices.DeleteFunc(slices.Clone(blocks), p.swept(float64(k)/float64(n)))) < 7*len(blocks) {
			continue
		}
		sum, isReal := sums[modulo(k, n)], !j.recipe.Input.Coding.Complex && k%(n/2) == 0
		sigmas := math.Log(max(0, (m+1)/(m-1)*(m*squares[modulo(k, n)]/(sum*sum)-1))) / deviation
		if sum >= negligible*max(total, m*p.channelPower(n)) && (sigmas < -4 || sigmas > 6 && !isReal) {
			found.stops = append(found.stops, stopBand{(float64(k) - 0.5) / float64(n), (float64(k) + 0.5) / float64(n)})
			if sigmas < 0 {
				found.steady[modulo(k, n)], steady = true, steady+sum
			}
		}
	}
	found.carrier = found.carrier || steady > 0.8*total
}
