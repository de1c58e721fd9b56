package main

import (
	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/internal/astro/format"
	"github.com/kestrel-ridge/chirpdb/internal/astro/generate"
)

func init() {
	var path string
	var config generate.Config
	cmd := &cobra.Command{
		Use:   "generate -o FILE.dada --samples N --dm X",
		Short: "Make up a recording of a dispersed pulsar in noise",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			pulsar, err := generate.New(config)
			if err != nil {
				return err
			}
			return writeFile(cmd.Context(), path, format.Export{Meta: pulsar.Meta(), To: pulsar.Meta().Samples, Read: pulsar.Read})
		},
	}
	outputFlag(cmd, &path, "the `file` to write: .dada or .npy")
	f := cmd.Flags()
	f.Int64Var(&config.Samples, "samples", 0, "`samples` in each stream")
	f.Float64Var(&config.DM, "dm", 0, "dispersion measure in `pc/cm^3`")
	f.Float64Var(&config.FreqMHz, "freq", 0, "centre of the band in `MHz` (default 1400)")
	f.Float64Var(&config.BWMHz, "bw", 0, "width of the band in `MHz`, negative for lower sideband (default 64)")
	f.IntVar(&config.NPol, "npol", 0, "`polarisations`: 1 (the default) or 2")
	f.IntVar(&config.NChan, "nchan", 0, "`channels` (default 1)")
	f.Float64Var(&config.Period, "period", 0, "`seconds` between pulses (default: up to 8 pulses in the file)")
	f.Uint64Var(&config.Seed, "seed", 0, "the same `seed` gives the same samples")
	f.Float64Var(&config.Brightness, "brightness", 0, "make the pulses fainter, by this `factor` in power (default 1)")
	f.Float64Var(&config.Carrier, "carrier", 0, "add a steady tone of this `power`, over a channel's noise")
	f.Float64Var(&config.Mains, "mains", 0, "add 100 impulses a second, each 100 µs long and of this `power` over the noise")
	f.BoolVar(&config.Float, "float", false, "make 32-bit floats, not 8-bit integers")
	root.AddCommand(cmd)
}
