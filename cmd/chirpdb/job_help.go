package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// jobFlagGroups is the order of a job's flags in its help, with the common ones first.
var jobFlagGroups = []struct{ title, names string }{
	{"Common flags", "dm response taps output channels average sigma max-width into keep explain detach"},
	{"Folding", "period polyco predictor par pulsar site bins subint turns"},
	{"A part of the signal", "from duration band so-far"},
	{"Interference", "zap-band zap-time sk zap-by zero-dm keep-interference"},
	{"Polarisation", "products rm feed-gain feed-phase feed-delay"},
	{"The result", "edges reference bits most coherent-step axis-dm transform-length definition"},
	{"Many jobs at once", "if-stale label prefix extracts source observer project owner near radius since until header"},
	{"How it runs", "key placement method width checkpoint"},
}

// showJobUsage lists a command's flags in those groups.
func showJobUsage(cmd *cobra.Command) error {
	text := fmt.Sprintf("Usage:\n  %s\n", cmd.UseLine())
	for _, group := range jobFlagGroups {
		var some pflag.FlagSet
		for name := range strings.FieldsSeq(group.names) {
			if flag := cmd.LocalFlags().Lookup(name); flag != nil {
				some.AddFlag(flag)
			}
		}
		if some.HasFlags() {
			text += fmt.Sprintf("\n%s:\n%s", group.title, some.FlagUsages())
		}
	}
	_, err := fmt.Fprintf(cmd.OutOrStderr(), "%s\nGlobal flags:\n%s", text, cmd.InheritedFlags().FlagUsages())
	return err
}
