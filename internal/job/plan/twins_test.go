package plan

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
)

func TestTheSecondCopyIsComputedOnlyWhereThatPays(t *testing.T) {
	tunnels := load.Rates{Compute: 0.44, Handle: 4.4e8, Wire: 1.8e8, Read: 1e9, Write: 1e9}
	fast := load.Rates{Compute: 0.44, Handle: 4e9, Wire: 3e9, Read: 4e9, Write: 4e9}
	for name, c := range map[string]struct {
		job   job
		rates load.Rates
		older int // nodes with other kernels
		want  string
	}{
		"a dear wire":   {evenJob, tunnels, 0, Computed},
		"packed":        {packedJob, tunnels, 0, Computed},
		"one odd node":  {evenJob, tunnels, 1, Computed},
		"mixed kernels": {evenJob, tunnels, 8, Sent},
		"a cheap wire":  {evenJob, fast, 0, Sent},
		"folded":        {foldedJob, tunnels, 0, Sent},
	} {
		nodes := machines(16)
		for i := range nodes {
			if nodes[i].Rates = c.rates; i < c.older {
				nodes[i].Kernels = "older"
			}
		}
		_, e, err := best(c.job.on(nodes, Blocks))
		if err != nil || e.SecondCopy != c.want {
			t.Errorf("%s: want %s, got %v\n%s", name, c.want, err, e.Text())
		}
	}
}

func TestTheSecondCopyIsSentWhereRacksAreNamedUnlessTheJobSaysOtherwise(t *testing.T) {
	nodes := machines(16)
	for i := range nodes {
		nodes[i].Rates = load.Rates{Compute: 0.44, Handle: 4.4e8, Wire: 1.8e8, Read: 1e9, Write: 1e9}
	}
	for _, c := range []struct {
		racks       bool
		asked, want string
	}{{false, "", Computed}, {true, "", Sent}, {true, Computed, Computed}} {
		r := evenJob.on(nodes, Blocks)
		r.Racks, r.SecondCopy = c.racks, c.asked
		if _, e, err := best(r); err != nil || e.SecondCopy != c.want {
			t.Errorf("%+v: got %v\n%s", c, err, e.Text())
		}
	}
}
