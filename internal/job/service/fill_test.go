package service

import (
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func TestAJobThatMeetsFillStartsAgainAndTakesItForAGap(t *testing.T) {
	for _, method := range []string{"subbands", "transpose"} {
		t.Run(method, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				c := newCluster(t, 2, 1<<30)
				const from, to = 700_001, 702_049
				copy(c.input.Data[2*from:], slices.Repeat([]byte{0x80}, 2*(to-from)))
				c.record("filled")
				request := c.request()
				request.Input, request.Method, request.DMs, request.IfStale = "filled", method, []float64{0}, true
				c.expectStale(request, "out@1")

				out, err := c.nodes[0].Store.Open(t.Context(), "out")
				c.must(err)
				defer out.Close()
				gaps, err := out.Gaps(t.Context(), out.Range(0, out.Samples))
				c.must(err)
				if len(gaps) != 1 || gaps[0].From != from || gaps[0].To != to {
					t.Errorf("the result's gaps are %+v", gaps)
				}
				values := make([]float32, 2*(to-from))
				c.must(out.Read(t.Context(), out.Range(from, to), signal.As[byte](values)))
				if slices.Min(values) < -0.01 {
					t.Errorf("the fill reads as %g", slices.Min(values))
				}
				if l := out.Made.LeftOut; l == nil || !strings.HasPrefix(l.Warning, "0.195% of the input") {
					t.Errorf("the result says that it left out %v", l)
				}
			})
		})
	}
}
