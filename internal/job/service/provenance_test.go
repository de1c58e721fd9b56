package service

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func (c *testCluster) run(request api.JobRequest) api.Job {
	c.t.Helper()
	job, err := c.nodes[0].Submit(c.t.Context(), alice, request)
	c.must(err)
	job = c.wait(0, job.ID)
	c.must(job.Err())
	return job
}

func (c *testCluster) describe(name string) api.Signal {
	c.t.Helper()
	snap, err := c.nodes[0].Store.Peek(c.t.Context(), name)
	c.must(err)
	return snap.Signal
}

func (c *testCluster) values(name string) []float32 {
	c.t.Helper()
	snap, err := c.nodes[0].Store.Peek(c.t.Context(), name)
	c.must(err)
	all := snap.Range(0, snap.Samples)
	data := make([]byte, snap.BoxBytes(all))
	c.must(snap.Read(c.t.Context(), all, data))
	return signal.As[float32](data)
}

// remake sends a result's recorded request again, and requires the same values.
func (c *testCluster) remake(name string) {
	c.t.Helper()
	request := c.describe(name).Made.Request
	request.Into = "again"
	c.run(request)
	want, got := c.values(name), c.values("again")
	if len(got) != len(want) {
		c.t.Fatalf("%s has %d values, and made again %d", name, len(want), len(got))
	}
	var wrong, norm float64
	for i, v := range want {
		wrong, norm = wrong+float64((got[i]-v)*(got[i]-v)), norm+float64(v*v)
	}
	if !(wrong <= 1e-11*norm) {
		c.t.Errorf("%s made again differs by %g of its energy", name, wrong/norm)
	}
}

func TestARecordMakesItsResultAgain(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 1<<30)
		dedisperse := recipe.Args{Op: recipe.Dedisperse, DMs: []float64{1, 500}, Edges: recipe.Pad}
		c.run(api.JobRequest{Args: dedisperse, Input: "raw", Into: "padded"})
		c.remake("padded.dm1") // at the length that the other DM needed

		c.run(api.JobRequest{Args: recipe.Args{Op: recipe.FFT}, Input: "raw", Into: "bandpass"})
		filter := recipe.Args{Op: recipe.Filter, DMs: []float64{1}, Output: signal.Filterbank}
		c.run(api.JobRequest{Args: filter, Input: "raw", Response: "bandpass", Into: "paper"})
		c.run(api.JobRequest{Args: recipe.Args{Op: recipe.FFT}, Input: "padded.dm500", Into: "bandpass"})
		c.remake("paper")
		made := c.describe("paper").Made
		if r := made.Request; r.Input != "raw@1" || r.Response != "bandpass@1" || r.Edges != recipe.Trim || r.Average != 1024 || r.Definition != recipe.Definition ||
			made.InputChecksum != c.describe("raw").Checksum || made.ResponseChecksum != c.describe("bandpass@1").Checksum || made.Release != api.Release {
			t.Errorf("the record is %+v", made)
		}

		var polyco strings.Builder
		for hour := 0; polyco.Len() < 89_000; hour++ {
			fmt.Fprintf(&polyco, "0000+00 1-JAN-70 0 %.11f 10 0 0\n0.5 100 7 60 12 1400\n%s", 40587+float64(hour)/24, strings.Repeat(strings.Repeat("  0.00000000000000000e+00", 3)+"\n", 4))
		}
		fold := recipe.Args{Op: recipe.Dedisperse, Output: signal.Profile, Polyco: polyco.String(), Bins: 16}
		for dm := range 64 {
			fold.DMs = append(fold.DMs, float64(dm))
		}
		c.run(api.JobRequest{Args: fold, Input: "raw", Into: "folded"})
		c.remake("folded.dm63")
		if text, err := json.Marshal(c.describe("folded.dm63").Made); err != nil || len(text) > 1024 {
			t.Errorf("one result's record has %d bytes: %v", len(text), err)
		}

		// Blocks 0.1 ms apart are all used, and each is ahead of the last, so no result's record can leave any out.
		polyco.Reset()
		for i := range 600 {
			fmt.Fprintf(&polyco, "0000+00 1-JAN-70 0 40587.%012d 10 0 0\n%.8f 100 7 60 3 1400\n%s\n", 1157*i, 0.5+(100*1157e-12*86400+9e-5)*float64(i), strings.Repeat("  0.00000000000000000e+00", 3))
		}
		fold.Polyco, fold.Edges = polyco.String(), recipe.Wrap
		c.run(api.JobRequest{Args: fold, Input: "raw", Into: "wrapped"}) // 64 copies of the polyco would not fit one commit
		c.remake("wrapped.dm63")
		if kept := strings.Count(c.describe("wrapped.dm63").Made.Request.Polyco, "0000+00"); kept != 600 {
			t.Errorf("the record has %d of the 600 blocks", kept)
		}

		many := recipe.Args{Op: recipe.Dedisperse, Output: signal.Filterbank}
		for i := range recipe.MaxDMs {
			many.DMs = append(many.DMs, float64(i)/16)
		}
		_, err := c.nodes[0].Submit(t.Context(), alice, api.JobRequest{Args: many, Input: "raw", Into: strings.Repeat("n", 150)})
		if !errors.Is(err, errs.Invalid) || !strings.Contains(err.Error(), "DMs to a job") {
			t.Errorf("a job whose names are too long for one commit: %v", err)
		}
	})
}

// The recipe puts the first and third together, since they share a DM.
func TestSeveralPulsarsResultsAreInTheOrderGiven(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, dms := newCluster(t, 2, 1<<30), []float64{1, 2, 1}
		day, seconds := c.describe("raw").Start.MJD()
		var pulsars []recipe.Folding
		for i, dm := range dms {
			name := fmt.Sprintf("J002%d-7204", i)
			pulsars = append(pulsars, recipe.Folding{
				Pulsar: name, Par: fmt.Sprintf("PSRJ %s\nF0 600\nDM %g\n", name, dm),
				Polyco: fmt.Sprintf("%s b c %.9f\n3.25 600 x 12 3 1440\n0.5 -2 0.02\n", name, float64(day)+seconds/86400),
			})
		}
		c.run(api.JobRequest{Args: recipe.Args{Op: recipe.FFT}, Input: "raw", Into: pulsars[1].Pulsar}) // so that the versions differ
		fold := recipe.Args{Op: recipe.Dedisperse, Output: signal.Profile}.WithFoldings(pulsars...)
		job := c.run(api.JobRequest{Args: fold, Input: "raw", Into: recipe.PulsarName})
		for i, pulsar := range pulsars {
			listed, stored := job.Results[i], c.describe(pulsar.Pulsar)
			if listed.Signal != stored.Name || listed.Version != stored.Version {
				t.Errorf("result %d is %+v, want %s", i, listed, stored.Ref())
			}
			if r := stored.Made.Request; r.Pulsar != stored.Name || r.Into != stored.Name || stored.Dedispersed.DM != dms[i] {
				t.Errorf("%s is of %s at DM %g, and to be remade as %s", stored.Name, r.Pulsar, stored.Dedispersed.DM, r.Into)
			}
			c.remake(stored.Name)
		}

		// A job that release 0.4.0.dev0 submitted lists them as the recipe does, by DM.
		d, err := c.nodes[0].draft(t.Context(), alice, api.JobRequest{Args: fold, Input: "raw", Into: "old." + recipe.PulsarName}, toQueue)
		c.must(err)
		d.InOrderGiven, d.Results[1], d.Results[2] = false, d.Results[2], d.Results[1]
		c.must(c.nodes[0].enqueue(t.Context(), d))
		c.must(c.wait(0, d.ID).Err())
		for _, pulsar := range pulsars {
			if made := c.describe("old." + pulsar.Pulsar).Made; made.Request.Pulsar != pulsar.Pulsar {
				t.Errorf("the old job stored %s as %s", made.Request.Pulsar, pulsar.Pulsar)
			}
		}
	})
}
