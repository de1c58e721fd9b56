package plan

import (
	"fmt"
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

func TestBothX86WidthsComputeTwinsOfJobsThatTheyRoundAlike(t *testing.T) {
	for anyWidth, want := range map[bool]string{true: Computed, false: Sent} {
		r := evenJob.on(machines(16), Blocks)
		r.AnyWidth = anyWidth
		for i := range r.Nodes {
			r.Nodes[i].Rates = load.Rates{Compute: 0.44, Handle: 4.4e8, Wire: 1.8e8, Read: 1e9, Write: 1e9}
			r.Nodes[i].Kernels = []string{"x86 512-bit", "x86 256-bit"}[i%2]
		}
		c, e, err := best(r)
		if err != nil || e.SecondCopy != want || anyWidth && (c.Kernels != "x86" || len(c.Nodes) != 16) {
			t.Errorf("want %s, got %v, %q on %v\n%s", want, err, c.Kernels, c.Nodes, e.Text())
		}
	}
}

func TestTheSecondCopyIsComputedOnlyIfTwinsCanPartByRack(t *testing.T) {
	for _, c := range []struct {
		inFirstRack, width int
		asked, want        string
	}{{8, 0, "", Computed}, {12, 0, "", Sent}, {12, 0, Computed, Computed}, {8, 2, "", Sent}} {
		r := evenJob.on(machines(16), Blocks)
		r.Racks, r.SecondCopy, r.Width = map[int]string{}, c.asked, c.width
		for i := range r.Nodes {
			r.Nodes[i].Rates = load.Rates{Compute: 0.44, Handle: 4.4e8, Wire: 1.8e8, Read: 1e9, Write: 1e9}
			if r.Racks[i] = fmt.Sprint(i < c.inFirstRack); c.width > 0 && i >= c.width { // so that a narrow job gets one rack
				r.Nodes[i].CPU = 0.3
			}
		}
		if _, e, err := best(r); err != nil || e.SecondCopy != c.want {
			t.Errorf("%+v: got %v\n%s", c, err, e.Text())
		}
	}
}
