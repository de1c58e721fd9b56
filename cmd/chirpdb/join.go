package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "join NAME MEMBER...",
		Short: "Make one observation of several recorders' bands",
		Long: `Make one observation of several recordings, given in any order. It copies no samples.
Its channels are theirs, in order of frequency. A missing band or a late start is a gap.
Joining other members under the same name makes a new version.`,
		Args: cobra.MinimumNArgs(2),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) error {
			info, err := c.Join(ctx, args[0], args[1:]...)
			if err != nil {
				return err
			}
			return report(info, func(w io.Writer) { describeBriefly(w, info) })
		}),
	})
}

func describeBriefly(w io.Writer, s client.SignalInfo) {
	fmt.Fprintf(w, "%s: %s, %g MHz at %g MHz, from %s\n", s.Ref(), shapeText(s.Meta), s.BWMHz, s.FreqMHz, s.Start)
	if s.GapSamples > 0 {
		fmt.Fprintf(w, "Gaps: %s\n", gapsText(s))
	}
}

func describeKepts(w io.Writer, s client.SignalInfo) {
	if s.Unreadable != "" {
		fmt.Fprintf(w, "unreadable\t%s\n", s.Unreadable)
	}
	if s.IsAmendment() {
		fmt.Fprintf(w, "amends\t%s, whose rows it reads\n", s.Members[0].Ref)
		return
	}
	for _, m := range s.Members {
		fmt.Fprintf(w, "member\t%s: channels %d to %d, samples %d to %d", m.Ref, m.Channel, m.Channel+m.NChan-1, m.First, m.First+m.Samples)
		if m.Flipped {
			fmt.Fprint(w, ", from the other sideband")
		}
		fmt.Fprintln(w)
	}
}
