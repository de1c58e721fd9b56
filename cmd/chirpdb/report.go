package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
)

// report prints v if --json was given. Otherwise it calls text, whose
// tab-separated columns are aligned.
func report(v any, text func(w io.Writer)) error {
	if global.json {
		global.reported = true
		out := json.NewEncoder(os.Stdout)
		out.SetIndent("", "  ")
		out.SetEscapeHTML(false)
		return out.Encode(v)
	}
	out := bufio.NewWriter(os.Stdout)
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	text(w)
	return cmp.Or(w.Flush(), out.Flush())
}

func sizeText(n int64) string { return humanize.IBytes(uint64(n)) }

func timeText(t time.Time) string { return t.UTC().Format(time.RFC3339) }

func shapeText(m client.Meta) string {
	switch m.Kind {
	case client.Pulses:
		return fmt.Sprintf("a table with room for %d pulses", m.Samples)
	case client.Series:
		return fmt.Sprintf("%d samples x %d DMs", m.Samples, m.NChan)
	}
	return fmt.Sprintf("%d samples x %d chan x %d pol", m.Samples, m.NChan, m.NPol)
}

func gapsText(s client.SignalInfo) string {
	if s.GapSamples == 0 && s.HasGaps {
		return "just beyond its ends, and they lower the weights there"
	} else if s.GapSamples == 0 {
		return "none"
	}
	percent := 100 * float64(s.GapSamples) / float64(s.Samples) / float64(s.Streams())
	if s.Made != nil {
		return fmt.Sprintf("%d samples over all streams (%.3g%%) fall in gaps of the input", s.GapSamples, percent)
	}
	return fmt.Sprintf("%d samples over all streams (%.3g%%) were lost, and read as zero", s.GapSamples, percent)
}

func spreadText(segments []api.SegmentRows) string {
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

func madeText(p *api.Provenance) string {
	args := p.Args()
	text := fmt.Sprintf("job %s: %s of %s", p.Job, args.Op, p.Input)
	if samples := p.Request.InputSamples; samples > 0 {
		text += fmt.Sprintf(", as far as sample %d", samples)
	}
	if p.Request.Taps != "" {
		text += fmt.Sprintf(" with the taps %s", p.Response)
	} else if p.Response.Name != "" {
		text += fmt.Sprintf(" with the response %s", p.Response)
	}
	if args.Edges != "" && len(args.DMs) > 0 {
		text += ", edges " + args.Edges
	}
	return fmt.Sprintf("%s (definition %d, release %s)", text, args.Definition, cmp.Or(p.Release, "0.2.0"))
}

// countText follows a number with the words that agree with it.
func countText[N int | int64](n N, one, many string) string {
	if n == 1 {
		return "1 " + one
	}
	return fmt.Sprintf("%d %s", n, many)
}
