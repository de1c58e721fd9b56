package api

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func TestPythonHasEveryOption(t *testing.T) {
	source, err := os.ReadFile("../../python/src/chirpdb/job.py")
	if err != nil {
		t.Fatal(err)
	}
	_, class, _ := strings.Cut(string(source), "class JobOptions(")
	class, _, _ = strings.Cut(class, "\n\n\n")
	python := []string{"dm", "response"} // which are arguments of their own
	for _, match := range regexp.MustCompile(`(?m)^    (\w+): `).FindAllStringSubmatch(class, -1) {
		python = append(python, strings.TrimSuffix(match[1], "_"))
	}
	var declared []string
	for _, o := range new(JobRequest).Options() {
		declared = append(declared, o.Name)
	}
	slices.Sort(python)
	slices.Sort(declared)
	if !slices.Equal(python, declared) {
		t.Errorf("JobOptions in job.py has\n%v, and a job has\n%v", python, declared)
	}
}

func TestSameJobInOtherWords(t *testing.T) {
	request := func(change func(*JobRequest)) JobRequest {
		r := JobRequest{Args: recipe.Args{Op: recipe.Dedisperse, DMs: []float64{1}, Reference: "1400", Output: signal.Filterbank}, Input: "x"}
		change(&r)
		return r
	}
	plain := request(func(*JobRequest) {})
	spelt := request(func(r *JobRequest) {
		r.Placement, r.Method, r.Edges, r.Reference, r.Products = "auto", "auto", recipe.Trim, "1400.0", 1
	})
	if !plain.Same(spelt) {
		t.Errorf("%+v differs from %+v", plain, spelt)
	}
	for _, change := range []func(*JobRequest){
		func(r *JobRequest) { r.DMs = []float64{2} },
		func(r *JobRequest) { r.Edges = recipe.Pad },
		func(r *JobRequest) { r.Edges = "nonsense" },
		func(r *JobRequest) { r.Reference = "1400.5" },
		func(r *JobRequest) { r.Into = "y" },
	} {
		if other := request(change); plain.Same(other) {
			t.Errorf("%+v is taken for %+v", other, plain)
		}
	}
}

func TestAnOptionForgetsItsOtherPulsarsValues(t *testing.T) {
	common := JobRequest{Args: recipe.Args{}.WithFoldings(recipe.Folding{Period: 1}, recipe.Folding{Period: 2})}
	r := common
	if r.ForgetOthers("dm"); len(r.OtherPulsars) != 1 {
		t.Errorf("another option left %v", r.OtherPulsars)
	}
	if r.ForgetOthers("period"); r.Period != 1 || r.OtherPulsars != nil || common.OtherPulsars[0].Period != 2 {
		t.Errorf("it left %v, and in a copy %v", r.OtherPulsars, common.OtherPulsars)
	}
}
