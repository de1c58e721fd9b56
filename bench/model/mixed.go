package main

import (
	"fmt"
	"math/rand/v2"

	"github.com/kestrel-ridge/chirpdb/bench"
)

// mixed returns some users' jobs on 75 nodes.
func mixed(seed uint64, i, users, repeats int) Case {
	load := []string{"none", "hog", "unseen"}[i%3]
	return Case{
		Name: fmt.Sprintf("%03d/%s", i, load), Seed: seed<<32 + uint64(i), Nodes: 75, Load: load, Log2: 26, Layout: "even",
		Users: users, Repeats: repeats, Caches: true, Mixed: true,
	}
}

// mix draws jobs that are about as common as in bench mixed. They don't depend on how the earlier ones ran.
type mix struct {
	random *rand.Rand
	inputs map[string]*input
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// draw returns the next job of a case, and its input.
func (m *mix) draw(c Case) (Case, *input) {
	rank := oneOf(m.random, 0, 0, 0, 0, 1, 1, 2, 3)
	c.Log2, c.Layout, c.Fold = oneOf(m.random, 26, 26, 26, 26, 28, 28, 30), []string{"hashed", "even", "even", "paired"}[rank], m.random.IntN(7) < 4
	c.DM = min(oneOf(m.random, 0.1, 2.645, 10, 71, 71, 479), float64(c.samples())/3/bench.Band{}.SweepPerDM())
	c.Name += fmt.Sprintf("/2^%d/dm%.3g/%s", c.Log2, c.DM, c.Layout)
	name := fmt.Sprint(c.Log2, "/", rank)
	if m.inputs[name] == nil {
		m.inputs[name] = place(c, name, m.random)
	}
	return c, m.inputs[name]
}
