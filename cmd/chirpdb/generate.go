package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/internal/astro/format"
	"github.com/kestrel-ridge/chirpdb/internal/astro/generate"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

func init() {
	var path, par string
	var files int64
	var config generate.Config
	cmd := &cobra.Command{
		Use:   "generate -o FILE.dada --samples N --dm X",
		Short: "Make up a recording of a dispersed pulsar in noise",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			pulsar, err := newPulsar(cmd.Context(), config, par)
			if err != nil {
				return err
			}
			return writeSeries(cmd.Context(), path, files, pulsar)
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
	f.BoolVar(&config.Real, "real", false, "make real samples, at twice the rate")
	f.StringVar(&par, "par", "", "follow this ephemeris `file`, using tempo2; its DM is the default")
	f.Float64Var(&config.Width, "width", 0, "make faint Gaussian pulses with this deviation in `seconds` (default: impulses, or with --par 1/3000 of a turn)")
	f.StringVar(&config.Telescope, "telescope", "", "the telescope's `name`")
	f.Func("start", "UTC `time` of the first sample (default 2023-02-25T00:00:00Z)", func(text string) error { return config.Start.UnmarshalText([]byte(text)) })
	f.Int64Var(&files, "files", 1, "write so many `files`, NAME.0.dada and so on")
	root.AddCommand(cmd)
}

func newPulsar(ctx context.Context, config generate.Config, parPath string) (*generate.Pulsar, error) {
	if parPath == "" {
		return generate.New(config)
	}
	par, err := readOptionFile(parPath)
	if err != nil {
		return nil, err
	}
	return generate.FromEphemeris(ctx, config, par)
}

// writeSeries writes a recording as one file, or as a recorder would: NAME.0.dada, NAME.1.dada and so on.
func writeSeries(ctx context.Context, path string, files int64, pulsar *generate.Pulsar) error {
	const mostFiles = 10_000
	m := pulsar.Meta()
	if files == 1 {
		return reportWritten(writeFile(ctx, path, format.Export{Meta: m, To: m.Samples, Read: pulsar.Read, Simulated: true}))
	}
	name, dada := strings.CutSuffix(path, ".dada")
	if most := min(m.Samples, mostFiles); !dada || files < 1 || files > most {
		return errs.Invalid.Errorf("--files is %d: ask for 1 to %d, and name a .dada file", files, most)
	}
	for i := range files {
		part := format.Export{Meta: m, From: m.Samples * i / files, To: m.Samples * (i + 1) / files, Read: pulsar.Read, Simulated: true, InSeries: true}
		if err := reportWritten(writeFile(ctx, fmt.Sprintf("%s.%d.dada", name, i), part)); err != nil {
			return err
		}
	}
	return nil
}
