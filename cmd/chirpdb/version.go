package main

import (
	"fmt"
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/internal/fft"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "version",
		Short: "Print the version, and which FFT kernels are in use",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			v := map[string]string{"version": version(), "go": runtime.Version(), "kernels": fft.Kernels()}
			return report(v, func(w io.Writer) {
				fmt.Fprintf(w, "chirpdb %s (%s)\nkernels: %s\n", v["version"], v["go"], v["kernels"])
			})
		},
	})
}

// version is the tag or commit that go build recorded.
func version() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "unknown"
}
