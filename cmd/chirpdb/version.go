package main

import (
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

// release is also the Python package's __version__, and names the archives of `make dist`.
const release = "0.2.0"

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "version",
		Short: "Print the version, and which FFT kernels are in use",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			v := map[string]string{"version": release, "go": runtime.Version(), "kernels": fft.Kernels()}
			return report(v, func(w io.Writer) {
				fmt.Fprintf(w, "chirpdb %s (%s)\nkernels: %s\n", v["version"], v["go"], v["kernels"])
			})
		},
	})
}
