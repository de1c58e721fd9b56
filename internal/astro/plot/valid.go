package plot

import (
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
)

// cells holds sums of power and of weights, by row and column. A cell that has no
// weight has no mean: it is NaN, which is drawn grey or not at all.
type cells struct{ power, weights [][]float64 }

func newCells(rows, columns int) (c cells) {
	for range rows {
		c.power, c.weights = append(c.power, make([]float64, columns)), append(c.weights, make([]float64, columns))
	}
	return c
}

// add takes cells with as many columns, or with those of several turns.
func (c cells) add(o cells) {
	for r, row := range c.power {
		for i := range o.power[r] {
			row[i%len(row)] += o.power[r][i]
			c.weights[r][i%len(row)] += o.weights[r][i]
		}
	}
}

func (c cells) means() [][]float64 {
	rows := make([][]float64, len(c.power))
	for r, row := range c.power {
		for i, power := range row {
			rows[r] = append(rows[r], power/c.weights[r][i]) // 0/0 is NaN
		}
	}
	return rows
}

// known returns the values that are not NaN, or one 0 if there are none.
func known(values ...[]float64) []float64 {
	if all := slices.DeleteFunc(slices.Concat(values...), math.IsNaN); len(all) > 0 {
		return all
	}
	return []float64{0}
}

// levelled returns a row with its mean in place of each NaN.
func levelled(row []float64) []float64 {
	row, level := slices.Clone(row), mean(row)
	for i, v := range row {
		if math.IsNaN(v) {
			row[i] = level
		}
	}
	return row
}

// lostShares returns, by column and fine channel, the share of a stream that gaps
// took from count columns, which follow each other from a sample on.
func lostShares(gaps weight.Gaps, g grid, stream int, from int64, count int) []float64 {
	lost, half := make([]float64, count*g.fine), 0.5/float64(g.fine)
	var bands []recipe.Passband
	var channels []int
	for channel := range g.fine {
		centre := float64(channel-g.fine/2) / float64(g.fine) // of a bin of a plain transform
		bands, channels = append(bands, recipe.Passband{Low: max(centre-half, -0.5), High: centre + half}), append(channels, channel)
		if centre-half < -0.5 { // it holds both edges
			bands, channels = append(bands, recipe.Passband{Low: 0.5 - half, High: 0.5}), append(channels, channel)
		}
	}
	for i, loss := range gaps.Losses(stream, bands...) {
		first, end := loss.Span()
		for c := max(first-from, 0) / g.taken; c < int64(count) && from+c*g.taken < end; c++ {
			part := (bands[i].High - bands[i].Low) * float64(g.fine)
			lost[int(c)*g.fine+channels[i]] += part * loss.Of(from+c*g.taken, from+(c+1)*g.taken) / float64(g.taken)
		}
	}
	return lost
}
