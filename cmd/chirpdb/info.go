package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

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
			info, err := c.Info(ctx, args[0])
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
	if !s.Expires.IsZero() {
		fmt.Fprintf(w, "expires\t%s\n", timeText(s.Expires))
	}
	fmt.Fprintf(w, "kind\t%s, %s\n", s.Kind, codingText(s.Coding))
	fmt.Fprintf(w, "shape\t%s\n", shape(s.Meta))
	fmt.Fprintf(w, "band\t%g MHz at %g MHz\n", s.BWMHz, s.FreqMHz)
	fmt.Fprintf(w, "start\t%s\n", s.Start)
	fmt.Fprintf(w, "rate\t%g Hz, for %g s\n", s.Rate, float64(s.Samples)/s.Rate)
	if d := s.Dedispersed; d != nil && d.ReferenceMHz != 0 {
		fmt.Fprintf(w, "dedispersed\tat DM %g, to %g MHz\n", d.DM, d.ReferenceMHz)
	} else if d != nil {
		fmt.Fprintf(w, "dedispersed\tat DM %g, to each channel's centre\n", d.DM)
	}
	if s.Made != nil {
		fmt.Fprintf(w, "made by\tjob %s: %s of %s\n", s.Made.Job, s.Made.Request.Op, s.Made.Input)
	}
	fmt.Fprintf(w, "gaps\t%s\n", gaps(s))
	fmt.Fprintf(w, "rows\t%d, %s, checksum %s\n", s.Rows, sizeText(s.Bytes), s.Checksum)
	fmt.Fprintf(w, "first copies\t%s\n", spread(s.Segments))
	fmt.Fprintf(w, "second copies\t%s\n", spread(s.MirrorSegments))
	for _, key := range slices.Sorted(maps.Keys(s.Header)) {
		// A recording's header may hold anything, a terminal's control codes too.
		fmt.Fprintf(w, "header\t%q\n", key+"="+s.Header[key])
	}
}

func timeText(t time.Time) string { return t.UTC().Format(time.RFC3339) }

func shape(m client.Meta) string {
	return fmt.Sprintf("%d samples x %d chan x %d pol", m.Samples, m.NChan, m.NPol)
}

func codingText(c client.Coding) string {
	if c.Complex {
		return fmt.Sprintf("%d-bit complex", c.Bits)
	}
	return fmt.Sprintf("%d-bit real", c.Bits)
}

func gaps(s client.SignalInfo) string {
	if s.GapSamples == 0 {
		return "none"
	}
	percent := 100 * float64(s.GapSamples) / float64(s.Samples) / float64(s.Streams())
	return fmt.Sprintf("%d samples over all streams (%.3g%%) were lost by the recorder, and read as zero", s.GapSamples, percent)
}

func spread(segments []api.SegmentRows) string {
	const fewSegments = 8
	nodes := map[int]bool{}
	var numbers []string
	for _, s := range segments {
		nodes[s.Node] = true
		numbers = append(numbers, fmt.Sprint(s.Segment))
	}
	text := fmt.Sprintf("on %d segments of %d nodes", len(segments), len(nodes))
	if len(segments) > 0 && len(segments) <= fewSegments {
		text += ": " + strings.Join(numbers, ", ")
	}
	return text
}
