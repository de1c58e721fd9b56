package main

import (
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func TestAJobsHelpListsEachFlagOnce(t *testing.T) {
	for _, op := range []recipe.Op{recipe.Dedisperse, recipe.Filter, recipe.FFT, recipe.IFFT, recipe.Search} {
		cmd := transformCommand(op, string(op), "")
		usage := cmd.UsageString()
		cmd.Flags().VisitAll(func(f *pflag.Flag) {
			if n := strings.Count(usage, "\n      --"+f.Name+" "); n != 1 {
				t.Errorf("the help of %s has --%s %d times: give it one place in jobFlagGroups", op, f.Name, n)
			}
		})
	}
}
