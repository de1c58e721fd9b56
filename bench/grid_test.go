package bench

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

func TestGridForcesEachPlanAndCatchesAWrongResult(t *testing.T) {
	c := clustertest.Start(t, 4, 1).Client()
	g := Grid{Client: c, Plans: GridPlans, Widths: []int{2}, Packed: 3, Repeats: 1, Log: io.Discard}
	at := Case{Log2: 20, Coding: "8bit", Layout: "paired", Job: "fold"}
	out, err := g.Run(t.Context(), at)
	if err != nil {
		t.Fatal(err)
	}
	for _, placement := range gridPlacements {
		if !slices.ContainsFunc(out.Forced, func(t Trial) bool { return t.Jobs[0].Placement == placement }) {
			t.Errorf("%s was not tried: %v", placement, out)
		}
	}
	g.seed++ // other data, against the same sample
	if _, err := g.Run(t.Context(), at); !errors.Is(err, errs.Corrupt) {
		t.Errorf("a different result gave %v", err)
	}
}

func TestGridForcesMethodsAndCopiesUnderASweepLongerThanTheSignal(t *testing.T) {
	c := clustertest.Start(t, 4, 2).Client()
	g := Grid{Client: c, Plans: []string{"transpose", "computed"}, Packed: 2, Repeats: 1, Log: io.Discard}
	out, err := g.Run(t.Context(), Case{Log2: 20, Coding: "8bit", Layout: Hashed, Job: "voltages", Sweep: 1.2})
	if err != nil {
		t.Fatal(err)
	}
	if sweep := out.Chosen.Jobs[0].Request.DMs[0] * (Band{}).SweepPerDM() / (1 << 20); math.Abs(sweep-1.2) > 0.01 {
		t.Errorf("the sweep was %g lengths", sweep)
	}
	if !slices.ContainsFunc(out.Forced, func(t Trial) bool { return t.Jobs[0].Method == "transpose" }) ||
		!slices.ContainsFunc(out.Forced, func(t Trial) bool { return t.Jobs[0].SecondCopy == "computed" }) {
		t.Errorf("a plan was not tried: %v", out)
	}
	if tail := out.Chosen.Tail(); tail <= 0 || tail > 1 {
		t.Errorf("the tail is %g of the job", tail)
	}
}

func TestAHashedLayoutHasUnequalShares(t *testing.T) {
	nodes := make([]client.Node, 6)
	for i := range nodes {
		nodes[i].Segments = []int{10 * i, 10*i + 1, 10*i + 2, 10*i + 3}
	}
	if d, err := Distribution(Hashed, nodes, 3); err != nil || !slices.Equal(d.OnSegments, []int{0, 1, 2, 20, 21, 40}) {
		t.Errorf("got %v and %v", d, err)
	}
}

func TestTheTailBeginsWhenTheMedianNodeEnds(t *testing.T) {
	timeline := []client.Span{{Node: 0, End: 1}, {Node: 1, End: 4}, {Node: 2, End: 6}, {Node: 2, End: 2}, {Node: 2, End: 9, Wasted: true}, {Node: 3, End: 9}}
	for granted, want := range map[int]float64{3: 0.4, 4: 0.5, 7: 0.9} {
		if got := Tail(client.Job{Nodes: granted, Seconds: 10}, timeline); math.Abs(got-want) > 1e-9 {
			t.Errorf("on %d nodes it is %g, not %g", granted, got, want)
		}
	}
}

func TestAHogStartsDuringAJobAndEndsWithIt(t *testing.T) {
	c := clustertest.Start(t, 3, 1).Client()
	input, err := Observation{Samples: 1 << 22, DM: 1}.Ingest(t.Context(), c, nil)
	if err != nil {
		t.Fatal(err)
	}
	watching, stop := context.WithCancel(t.Context())
	defer stop()
	done := make(chan error, 1)
	go func() {
		done <- InMidJob(watching, c, 0.1, func(job context.Context) error { <-job.Done(); stop(); return nil })
	}()
	for len(done) == 0 { // it may miss a short job
		job, err := c.Run(t.Context(), Case{Log2: 22, Job: "fold"}.request(input), nil)
		if err = errors.Join(err, DropResults(t.Context(), c, job)); err != nil {
			t.Fatal(err)
		}
	}
	if err := <-done; err != nil || watching.Err() == nil {
		t.Errorf("it ended with %v, before it had loaded a job", err)
	}
}
