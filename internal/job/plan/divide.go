package plan

import "math"

// nothing is the largest fraction that is only rounding.
const nothing = 1e-12

// usage is seconds of each of a node's resources. The two directions of its link are
// independent. It is not an array, which the compiler would keep out of registers.
type usage struct{ processors, disks, in, out float64 }

// plus returns u + times × o.
func (u usage) plus(times float64, o usage) usage {
	return usage{u.processors + times*o.processors, u.disks + times*o.disks, u.in + times*o.in, u.out + times*o.out}
}

func (u usage) link() float64 { return greater(u.in, u.out) }

func (u usage) most() float64 { return greater(greater(u.processors, u.disks), u.link()) }

// joint returns the node-seconds that a usage takes from other jobs. On a busy cluster both processors and links
// are scarce, so neither hides wholly behind the other (journal/three-hundred-machines.md).
func (u usage) joint() float64 { return greater(math.Hypot(u.processors, u.out), u.disks) }

// burden is what a stage asks of one node: serving + share × own.
type burden struct {
	// own is the whole stage's tasks, were they all to run here. serving is what the
	// node does for others' tasks: sending rows and tiles, and taking second copies.
	own, serving usage
	// later is the same as own for the next stage, if that will have the same shares.
	later usage
	// starved is the least time of own, given the node's part of what the holders can send.
	starved float64
}

// capacity returns the share of the stage that the node can do in some seconds, and
// that share's derivative.
func (b *burden) capacity(seconds float64) (share, slope float64) {
	slope = 1 / (b.starved + nothing)
	share = seconds * slope
	limit := func(own, serving float64) {
		if own <= nothing*serving { // only rounding, whose slope would make divide's steps too small to add
			return
		}
		// The second test picks the lesser slope where the two meet, as all do at the start.
		if left := seconds - serving; left < share*own || left == share*own && own*slope > 1 {
			slope = 1 / own
			share = left * slope
		}
	}
	own := b.own.plus(1, b.later)
	limit(own.processors, b.serving.processors)
	limit(own.disks, b.serving.disks)
	limit(own.in, b.serving.in)
	limit(own.out, b.serving.out)
	return share, slope
}

// divide shares a stage among some nodes so that they end together, as they do when
// tasks are pulled. It solves Σ capacity(seconds) = 1 by Newton's method, from a time
// that no node's serving exceeds. From there the sum is concave, so no step overshoots.
func (p *pricer) divide(nodes []int, seconds float64) {
	for step := 0; ; step++ {
		var total, slopes float64
		for _, i := range nodes {
			share, slope := p.burdens[i].capacity(seconds)
			p.share[i], total, slopes = share, total+share, slopes+slope
		}
		if total > 0.999 || step > 4*len(nodes) { // each step passes a corner, and a node has four
			for _, i := range nodes {
				p.share[i] /= total
			}
			return
		}
		seconds += (1 - total) / slopes
	}
}

// lesser and greater are min and max without their care for NaN and negative
// zero, which is most of the cost of pricing a large cluster.
func lesser(a, b float64) float64 {
	if a < b {
		return a
	}
	return b
}

func greater(a, b float64) float64 {
	if a > b {
		return a
	}
	return b
}
