package main

import (
	"maps"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
)

// programme is a sparse linear programme in variables that are not negative.
// Those of 1,000 nodes have some 20,000 of them, which is too many for gonum's dense simplex.
type programme struct {
	variables int
	rows      []constraint
}

type (
	variable int
	terms    map[variable]float64 // a sum, by its coefficients
)

type constraint struct {
	variables    []variable
	coefficients []float64
	limit        float64
	exact        bool
}

func (p *programme) variable() variable {
	p.variables++
	return variable(p.variables - 1)
}

func (p *programme) atMost(sum terms, limit float64) {
	row := constraint{variables: slices.Sorted(maps.Keys(sum)), limit: limit}
	for _, v := range row.variables {
		row.coefficients = append(row.coefficients, sum[v])
	}
	p.rows = append(p.rows, row)
}

func (p *programme) exactly(sum terms, value float64) {
	p.atMost(sum, value)
	p.rows[len(p.rows)-1].exact = true
}

// excess returns the row's sum less its limit.
func (c *constraint) excess(x []float64) float64 {
	sum := -c.limit
	for k, v := range c.variables {
		sum += c.coefficients[k] * x[v]
	}
	return sum
}

const (
	// tolerance is the relative gap between the primal and dual values at which a solve ends.
	tolerance = 2e-3
	// A solve makes rounds of roundSteps, and each starts from the mean of the last.
	roundSteps, mostRounds = 200, 100
)

// minimise returns the least value of a variable, which must be positive. It uses the primal-dual
// hybrid gradient method, with each step scaled by the sum of its row or column.
func (p *programme) minimise(goal variable) float64 {
	x, y := make([]float64, p.variables), make([]float64, len(p.rows))
	columnSums, rowSums := slices.Clone(x), slices.Clone(y)
	for i, row := range p.rows {
		for k, v := range row.variables {
			columnSums[v] += math.Abs(row.coefficients[k])
			rowSums[i] += math.Abs(row.coefficients[k])
		}
	}
	gradient, ahead := slices.Clone(x), slices.Clone(x)
	balance := columnSums[goal] // how much larger the primal steps are than the dual
	for range mostRounds {
		meanX, meanY, lastX, lastY := make([]float64, len(x)), make([]float64, len(y)), slices.Clone(x), slices.Clone(y)
		for range roundSteps {
			clear(gradient)
			gradient[goal] = 1
			for i := range p.rows {
				if row := &p.rows[i]; y[i] != 0 {
					for k, v := range row.variables {
						gradient[v] += row.coefficients[k] * y[i]
					}
				}
			}
			for v := range x {
				next := max(0, x[v]-balance*gradient[v]/columnSums[v])
				x[v], ahead[v] = next, 2*next-x[v]
			}
			for i := range p.rows {
				if y[i] += p.rows[i].excess(ahead) / (balance * rowSums[i]); !p.rows[i].exact {
					y[i] = max(0, y[i])
				}
			}
			floats.AddScaled(meanX, 1.0/roundSteps, x)
			floats.AddScaled(meanY, 1.0/roundSteps, y)
		}
		x, y = meanX, meanY
		if p.gap(x, y, goal)+math.Abs(x[goal]-lastX[goal]) < tolerance*x[goal] {
			break
		}
		if dx, dy := distance(x, lastX, columnSums), distance(y, lastY, rowSums); dx > 0 && dy > 0 {
			balance = math.Sqrt(balance * dx / dy)
		}
	}
	return x[goal]
}

// gap returns how far the goal is from the dual's value, plus the price of the rows that x breaks.
func (p *programme) gap(x, y []float64, goal variable) float64 {
	var dual, broken float64
	for i := range p.rows {
		dual -= y[i] * p.rows[i].limit
		broken += max(0, y[i]*p.rows[i].excess(x))
	}
	return math.Abs(x[goal]-dual) + broken
}

func distance(a, b, weights []float64) float64 {
	var sum float64
	for i := range a {
		sum += weights[i] * (a[i] - b[i]) * (a[i] - b[i])
	}
	return math.Sqrt(sum)
}
