package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "info NAME",
		Short: "Describe a signal, and say where its rows are",
		Args:  cobra.ExactArgs(1),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) error {
			info, err := c.Inspect(ctx, args[0])
			if err != nil {
				return err
			}
			return report(info, func(w io.Writer) { describe(w, info) })
		}),
	})
}

func describe(w io.Writer, s client.SignalInfo) {
	fmt.Fprintf(w, "signal\t%s\n", s.Ref())
	if s.Open {
		fmt.Fprintf(w, "open\tstill being ingested; this is its unbroken beginning\n")
	}
	fmt.Fprintf(w, "owner\t%s, since %s\n", s.Owner, timeText(s.Created))
	if fmt.Fprintf(w, "id\t%s\n", s.ID); len(s.Sources) > 0 {
		fmt.Fprintf(w, "sources\t%s\n", strings.Join(s.Sources, " "))
	}
	describeAccess(w, s.Embargoes)
	if s.Withheld {
		fmt.Fprintf(w, "withheld\tits own start, rate, header, DM, options and gaps, since you may not read it. The start below is its recording's\n")
	}
	if !s.Expires.IsZero() {
		fmt.Fprintf(w, "expires\t%s\n", timeText(s.Expires))
	}
	if !s.LastUsed.IsZero() {
		fmt.Fprintf(w, "last used\t%s\n", timeText(s.LastUsed))
	}
	fmt.Fprintf(w, "kind\t%s, %s\n", s.Kind, codingText(s.Coding))
	fmt.Fprintf(w, "shape\t%s\n", shapeText(s.Meta))
	fmt.Fprintf(w, "band\t%g MHz at %g MHz\n", s.BWMHz, s.FreqMHz)
	if s.Mirrored() {
		fmt.Fprintf(w, "mirrored\tmade from real samples: frequency 0 is a channel's edge, and negative frequencies are its mirror image\n")
	}
	fmt.Fprintf(w, "start\t%s\n", s.Start)
	if s.Kind != client.Pulses && !s.Withheld {
		fmt.Fprintf(w, "rate\t%g Hz, for %g s\n", s.Rate, s.Seconds())
	}
	if s.Kind.FromSearch() && s.Made != nil && !s.Withheld {
		fmt.Fprintf(w, "searched\t%.9g s, in %d channels, at DM %.100s\n", s.Seconds(), s.Made.Request.Channels, s.Made.Request.DMText())
	}
	if bins := int64(s.Bins); s.Kind == client.Profile && bins > 0 && s.Samples > bins && !s.Withheld {
		fmt.Fprintf(w, "subints\t%d of %g s; the last is %.9g s\n", s.Samples/bins, s.SecondsBefore(bins), s.Seconds()-s.SecondsBefore(s.Samples-bins))
	}
	if d := s.Dedispersed; d != nil && d.ReferenceMHz != 0 {
		fmt.Fprintf(w, "dedispersed\tat DM %g, to %g MHz\n", d.DM, d.ReferenceMHz)
	} else if d != nil {
		fmt.Fprintf(w, "dedispersed\tat DM %g, to each channel's centre\n", d.DM)
	}
	if s.Made != nil {
		fmt.Fprintf(w, "made by\t%s\n", madeText(s.Made))
		if s.Made.Tolerance != 0 {
			fmt.Fprintf(w, "stored at\t%d bits a number, with a tolerance of %g\n", s.Form(), s.Made.Tolerance)
		}
		if s.Made.LeftOut != nil {
			fmt.Fprintf(w, "left out\t%s\n", s.Made.LeftOut)
		}
		describeUnlisted(w, s.Made.Unlisted, "\t")
	}
	if e := s.Extracted; e != nil && e.Input.Name != "" {
		fmt.Fprintf(w, "extracted\tfrom %s\n", e.Input)
	}
	describeKepts(w, s)
	if !s.Withheld {
		fmt.Fprintf(w, "gaps\t%s\n", gapsText(s))
	}
	describeGaps(w, s)
	fmt.Fprintf(w, "rows\t%d, %s, checksum %s\n", s.Rows, sizeText(s.Bytes), s.Checksum)
	fmt.Fprintf(w, "first copies\t%s\n", spreadText(s.Segments))
	if s.Seal != nil {
		fmt.Fprintf(w, "sealed\t%s\n", s.Seal)
	} else if len(s.MirrorSegments) > 0 || !s.IsJoin() {
		fmt.Fprintf(w, "second copies\t%s\n", spreadText(s.MirrorSegments))
	}
	if len(s.ThirdSegments) > 0 {
		fmt.Fprintf(w, "third copies\t%s\n", spreadText(s.ThirdSegments))
	} else if s.Seal == nil && s.Made == nil && !s.IsJoin() {
		fmt.Fprintf(w, "sealed\tno\n")
	}
	if s.Survives != nil {
		fmt.Fprintf(w, "survives\t%s\n", survivesText(s))
	}
	for _, key := range slices.Sorted(maps.Keys(s.Header)) {
		// A recording's header may hold anything, a terminal's control codes too.
		fmt.Fprintf(w, "header\t%q\n", key+"="+s.Header[key])
	}
}

func survivesText(s client.SignalInfo) string {
	switch n := *s.Survives; {
	case s.Unreadable != "":
		return "-1: it lacks a member"
	case n < 0:
		return "-1: some rows are out of reach. If they are lost for good, " + api.Remedy(s.Ref(), s.Made != nil)
	case n == 1:
		return "1 more lost node"
	default:
		return fmt.Sprint(n, " more lost nodes")
	}
}

// describeGaps gives the places of the first few gaps, and says what the weights are.
func describeGaps(w io.Writer, s client.SignalInfo) {
	shown := s.Gaps[:min(len(s.Gaps), 10)]
	for _, g := range shown {
		fmt.Fprintf(w, "gap\tsamples %d to %d (%.9g to %.9g s)", g.From, g.To, s.SecondsBefore(g.From), s.SecondsBefore(g.To))
		if g.Streams < s.Streams() {
			fmt.Fprintf(w, " of streams %d to %d", g.Stream, g.Stream+g.Streams-1)
		}
		if g.Swept {
			fmt.Fprint(w, " at the reference frequency")
		}
		fmt.Fprintln(w)
	}
	if more := s.GapCount - len(shown); more > 0 {
		fmt.Fprintf(w, "gap\tand %d more, which gaps() lists in SQL\n", more)
	}
	switch {
	case s.Weighted && s.Kind == client.Profile:
		fmt.Fprintf(w, "weights\tthe valid spectra in each bin; values are means over those\n")
	case s.Weighted && s.Kind == client.Filterbank:
		fmt.Fprintf(w, "weights\tthe valid share of each sample; values are means over that\n")
	case s.Weighted:
		fmt.Fprintf(w, "weights\tthe valid share of each sample's band\n")
	}
}

func codingText(c client.Coding) string {
	if c.Complex {
		return fmt.Sprintf("%d-bit complex", c.Bits)
	}
	return fmt.Sprintf("%d-bit real", c.Bits)
}
