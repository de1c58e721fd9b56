package main

import (
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "version",
		Short: "Print the version, and which FFT kernels are in use",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			v := map[string]string{"version": api.Release, "go": runtime.Version(), "kernels": fft.Kernels()}
			return report(v, func(w io.Writer) {
				fmt.Fprintf(w, "chirpdb %s (%s)\nkernels: %s\n", v["version"], v["go"], v["kernels"])
			})
		},
	})
}
