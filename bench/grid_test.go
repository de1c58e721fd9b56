package bench

import (
	"errors"
	"io"
	"slices"
	"testing"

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
	for _, placement := range GridPlans {
		if !slices.ContainsFunc(out.Forced, func(t Trial) bool { return t.Jobs[0].Placement == placement }) {
			t.Errorf("%s was not tried: %v", placement, out)
		}
	}
	g.seed++ // other data, against the same sample
	if _, err := g.Run(t.Context(), at); !errors.Is(err, errs.Corrupt) {
		t.Errorf("a different result gave %v", err)
	}
}
