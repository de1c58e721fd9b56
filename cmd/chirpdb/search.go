package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sort"
	"strings"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/astro/format"
	"github.com/kestrel-ridge/chirpdb/internal/astro/plot"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func init() {
	root.AddCommand(transformCommand(recipe.Search, "search NAME... --dm LO:HI:STEP", "Find single pulses over a range of DMs, and store a table of them"))
}

// listBrightest shows the best of what a finished search found. The job is done even if its table can't be read now.
func listBrightest(ctx context.Context, w io.Writer, c *client.Client, job client.Job) {
	const most = 10
	ref := client.Ref{Name: job.Signal, Version: job.Version}
	info, err := c.Info(ctx, ref.String())
	var pulses []client.Pulse
	if err == nil {
		pulses, err = c.Pulses(ctx, info.Signal)
	}
	if err != nil {
		fmt.Fprintf(w, "the table is stored, but could not be read: %v\n", err)
		return
	}
	fmt.Fprintf(w, "\npulses found: %d\n", len(pulses))
	if len(pulses) > 0 {
		fmt.Fprintln(w, "PULSE\tTIME\tDM\tS/N\tWIDTH")
	}
	for _, i := range plot.Brightest(pulses)[:min(len(pulses), most)] {
		fmt.Fprintf(w, "%d\t%.6f\t%g\t%.1f\t%.3g\n", i, pulses[i].Time, pulses[i].DM, pulses[i].SNR, pulses[i].Width)
	}
	if len(pulses) > most {
		fmt.Fprintf(w, "and %d fainter, which `chirpdb export %s -o pulses.csv` lists\n", len(pulses)-most, ref)
	}
}

// describeUnlisted gives each line a heading, and puts something between the two.
func describeUnlisted(w io.Writer, u *recipe.Unlisted, between string) {
	if u != nil && u.Rejected > 0 {
		fmt.Fprintf(w, "rejected%s%d candidates, as interference. --keep-interference lists them; if they are many, --sk or --zap-band may uncover fainter pulses\n", between, u.Rejected)
	}
	if u != nil && u.Unseen != "" {
		fmt.Fprintf(w, "unseen%s%s\n", between, describeUnseen(u))
	}
	if u != nil && u.Warning != "" {
		fmt.Fprintf(w, "warning%s%s\n", between, u.Warning)
	}
}

// describeUnseen names the first few stretches.
func describeUnseen(u *recipe.Unlisted) string {
	const most = 16
	stretches := strings.Split(u.Unseen, ",")
	text := "gaps, interference or bright pulses may have hidden a pulse at " + strings.Join(stretches[:min(len(stretches), most)], ",") + " s"
	if len(stretches) > most {
		text += fmt.Sprintf(", and in %d more stretches that --json lists: %.3g s in all", len(stretches)-most, u.UnseenSeconds)
	}
	return text
}

// tableOf returns the pulses of a table that lie in the chosen time, and that time in seconds from the table's start.
func (p *partFlags) tableOf(ctx context.Context, c *client.Client, s client.Signal) (t format.PulseTable, from, to float64, err error) {
	if slices.ContainsFunc([]string{"band", "start", "samples"}, p.set.Changed) {
		return t, 0, 0, errs.Invalid.Errorf("%s is a table of pulses: choose a part of it with --from and --duration, or with pulses() in SQL", s.Ref())
	}
	if t.Searched, err = s.Made.Args().Searched(s.Meta); err != nil {
		return t, 0, 0, err
	}
	m := t.Filterbank
	first, end, err := p.Samples(m)
	if err != nil {
		return t, 0, 0, err
	}
	rows, err := c.Pulses(ctx, s)
	// A pulse whose sweep runs off the signal may have a time beyond its ends.
	before := func(sample int64) int {
		return sort.Search(len(rows), func(i int) bool { return sample == 0 || sample < m.Samples && rows[i].Time >= m.SecondsBefore(sample) })
	}
	t.First, t.Rows, t.RecordingStart = before(first), rows[before(first):before(end)], s.RecordingStart()
	return t, m.SecondsBefore(first), m.SecondsBefore(end), err
}
