package zap

import (
	"math"
	"slices"
	"sort"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// The tests take the usual power, and the kurtosis, from clean blocks. Zeros would pull both far from those of noise.

// sweptFrequencies is at how many frequencies a block's share of the band is sampled, near a swept gap.
const sweptFrequencies = 64

// findClean sets a polarisation's clean blocks and absent times, given its powers.
func (c *cell) findClean(p *polarisation, block int64, times []span) {
	shares := c.unswept(p, block)
	p.clean, p.absent = make([]int, 0, len(p.powers)), slices.Clone(p.gaps)
	for i, power := range p.powers {
		switch from := c.From + int64(i)*block; {
		case power <= leastBin*p.level*float64(block) || shares != nil && shares[i] == 0:
			p.absent = append(p.absent, span{From: from, To: from + block})
		case from+block <= c.To:
			p.clean = append(p.clean, i)
		}
	}
	p.absent = recipe.Joined(p.absent, 0)
	if p.clean = c.apartFrom(c.apartFrom(p.clean, block, p.gaps), block, times); shares == nil || len(p.clean) < recipe.LeastBlocks {
		return
	}
	// A long sweep can leave no block whole. So the clean ones are those that have nearly as much of the band as the
	// best few, and the power of any that has more is scaled down.
	var best []int
	for _, i := range p.clean {
		best = append(best, shares[i])
	}
	slices.Sort(best)
	usual := best[len(best)-recipe.LeastBlocks]
	p.clean = slices.DeleteFunc(p.clean, func(i int) bool { return 16*shares[i] < 15*usual })
	for i, share := range shares {
		p.powers[i] *= float64(usual) / float64(max(share, usual))
	}
}

// apartFrom keeps, in place, those of some blocks that meet none of some times. Both are in order.
func (c *cell) apartFrom(blocks []int, block int64, times []span) []int {
	if len(times) == 0 {
		return blocks
	}
	return slices.DeleteFunc(blocks, func(i int) bool { return meets(times, c.From+int64(i)*block, block) })
}

// meets reports whether some times, in order and apart, have any of n samples from one on.
func meets(times []span, from, n int64) bool {
	at := sort.Search(len(times), func(i int) bool { return times[i].To > from })
	return at < len(times) && times[at].From < from+n
}

// cleanInAll returns the blocks that are clean in each of some polarisations.
func cleanInAll(pols []polarisation) []int {
	common := pols[0].clean
	for _, p := range pols[1:] {
		if !slices.Equal(common, p.clean) {
			common = slices.DeleteFunc(slices.Clone(common), func(i int) bool { _, clean := slices.BinarySearch(p.clean, i); return !clean })
		}
	}
	return common
}

// arrival returns the time, among swept gaps, of a frequency in the middle of the cell's first block.
func (c *cell) arrival(block int64, u float64) int64 {
	return c.From + block/2 + c.sweep.Shift + int64(math.Round(c.sweep.Lag(u)))
}

// unswept returns how many of the sweptFrequencies each block has outside swept gaps, or nil if none is near.
func (c *cell) unswept(p *polarisation, block int64) []int {
	if len(p.swept) == 0 {
		return nil
	}
	shares := make([]int, len(p.powers))
	for k := range sweptFrequencies {
		first := c.arrival(block, (float64(k)+0.5)/sweptFrequencies-0.5)
		for i := range shares {
			if !meets(p.swept, first+int64(i)*block, 1) {
				shares[i]++
			}
		}
	}
	return shares
}

// sweptAway reports whether swept gaps take one of n bins from over an eighth of some blocks. Its kurtosis is then that of a burst.
func (c *cell) sweptAway(p *polarisation, n int, blocks []int, bin int) bool {
	if len(p.swept) == 0 {
		return false
	}
	first, lost := c.arrival(int64(n), float64((bin+n/2)%n-n/2)/float64(n)), 0
	for _, i := range blocks {
		if meets(p.swept, first+int64(i*n), 1) {
			lost++
		}
	}
	return 8*lost > len(blocks)
}
