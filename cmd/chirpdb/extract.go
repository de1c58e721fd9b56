package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
)

func init() {
	var r client.ExtractRequest
	cmd := &cobra.Command{
		Use:   "extract NAME",
		Short: "Copy a stretch of a recording into a new recording",
		Long: `Copy a stretch of a recording into a new, independent recording, with its original bits,
gaps, start and header. It is as private as its source, which can then be dropped.
A burst sweeps through the band: give its --dm to keep all of it.
SQL's EXTRACT takes a query of many bursts.`,
		Args: cobra.ExactArgs(1),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) error {
			r.Input = args[0]
			info, err := c.Extract(ctx, r)
			if err != nil {
				return err
			}
			return report(info, func(w io.Writer) { describeBriefly(w, info) })
		}),
	}
	f := cmd.Flags()
	f.Var((*nonEmpty)(&r.From), "from", "begin at this `time`: seconds from the first sample, ISO 8601 UTC, or mjd:NUMBER")
	f.Var((*positiveFlag)(&r.Duration), "duration", "take only so many `seconds` (default: to the end)")
	f.Float64Var(&r.DM, "dm", 0, "also take the stretch's sweep at this dispersion `measure`")
	f.Var((*nonEmpty)(&r.Reference), "reference", "with --dm, the `frequency` at which the stretch is timed: band (its centre, the default), or MHz")
	f.Var((*nonEmpty)(&r.Into), "into", "the new recording's `name`, where {} stands for NAME and {source} for its SOURCE (default: NAME.extract_CODE.USER)")
	for _, name := range []string{"dm", "duration"} {
		f.Lookup(name).Annotations = map[string][]string{jobOption: nil} // so that a second value is refused
	}
	root.AddCommand(cmd)
}
