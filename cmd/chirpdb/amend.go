package main

import (
	"context"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/astro/format"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

func init() {
	var r client.AmendRequest
	cmd := &cobra.Command{
		Use:   "amend NAME",
		Short: "Put right a recording's frequency, sideband, start or header",
		Long: `Make a new version of a recording's rows, as if it had been ingested with these options.
It copies no samples. What is not given stays as it is, and so do earlier versions and results.`,
		Args: cobra.ExactArgs(1),
	}
	f := cmd.Flags()
	cmd.RunE = connected(func(ctx context.Context, c *client.Client, args []string) error {
		for name, value := range map[string]float64{"freq": r.FreqMHz, "bw": r.BWMHz, "sample-rate": r.Rate} {
			if f.Changed(name) && (value == 0 || math.IsNaN(value-value)) {
				return errs.Invalid.Errorf("--%s can't be %g: give its value, or leave the option out", name, value)
			}
		}
		r.Signal = args[0]
		info, err := c.Amend(ctx, r)
		if err != nil {
			return err
		}
		if note := format.RateNote(info.Meta); note != "" && info.Kind == client.Voltage && (r.BWMHz != 0 || r.Rate != 0) {
			fmt.Fprintf(os.Stderr, "note: %s; if one is wrong, amend it with --bw or --sample-rate\n", note)
		}
		return report(info, func(w io.Writer) { describeBriefly(w, info) })
	})
	f.Float64Var(&r.FreqMHz, "freq", 0, "centre of the whole band in `MHz`")
	f.Float64Var(&r.BWMHz, "bw", 0, "width of the whole band in `MHz`, negative for lower sideband")
	f.Float64Var(&r.Rate, "sample-rate", 0, "samples a second in one channel, in `Hz`")
	f.Var((*nonEmpty)(&r.Start), "start", "UTC `time` of the first sample, as in 2013-07-02T01:39:20.25Z")
	f.Var(headerFlag(&r.Header), "header", "set header `keys`, as in SOURCE=B1937+21,TELESCOPE=GBT; KEY= removes one")
	root.AddCommand(cmd)
}
