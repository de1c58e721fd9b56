package main

import (
	"context"
	"crypto/rand"
	"strings"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/astro/format"
	"github.com/kestrel-ridge/chirpdb/internal/astro/plot"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// drawTable draws a table of pulses, or one of them.
func (o *plotOptions) drawTable(ctx context.Context, c *client.Client, s client.Signal) (*plot.Figure, error) {
	table, from, to, err := o.part.tableOf(ctx, c, s)
	numbered, row := o.part.set.Changed("pulse"), o.pulse-table.First
	switch {
	case err != nil:
		return nil, err
	case o.kind != "" && o.kind != "pulse" || o.unzoomed:
		return nil, errs.Invalid.Errorf("%s is a table of pulses: leave out --kind and --no-zoom to draw it, or give --pulse NUMBER to draw one", s.Ref())
	case o.kind == "" && !numbered:
		return plot.Table(s.Ref().String(), table, from, to), nil
	case len(table.Rows) == 0:
		return nil, errs.NotFound.Errorf("%s has no pulse to draw", s.Ref())
	case !numbered:
		row = plot.Brightest(table.Rows)[0]
	case row < 0 || row >= len(table.Rows):
		return nil, errs.NotFound.Errorf("there is no pulse %d: give a number from %d to %d", o.pulse, table.First, table.First+len(table.Rows)-1)
	}
	return drawCandidate(ctx, c, s, table, row)
}

// drawCandidate has the cluster dedisperse the pulse's surroundings, since its sweep may be gigabytes of the recording.
func drawCandidate(ctx context.Context, c *client.Client, s client.Signal, table format.PulseTable, row int) (*plot.Figure, error) {
	input, err := c.Info(ctx, s.Made.Input.String())
	if err == nil && !s.Made.HasInputsRows(&input.Signal) {
		err = errs.NotFound.Errorf("it is now another signal")
	} else if err == nil {
		err = s.CheckDescription(&input.Signal, nil)
	}
	if err != nil {
		return nil, errs.From(err).Kind.Errorf("a pulse is drawn from the signal that was searched, %s: %w", s.Made.Input, err)
	}
	job, err := c.Submit(ctx, surroundings(s, table, table.Rows[row]))
	if err == nil {
		job, err = await(ctx, c, job)
	}
	if err != nil {
		return nil, err
	}
	defer func() { _, _ = c.Purge(ctx, job.Signal) }()
	info, err := c.Info(ctx, job.Signal)
	if err != nil {
		return nil, err
	}
	cutOut, err := bandOf(c, info, "")
	if err != nil {
		return nil, err
	}
	cutOut.Name = s.Ref().String()
	return plot.Candidate(ctx, table, row, cutOut)
}

// surroundings returns the job that makes a short-lived filterbank around a pulse, in the channels that were searched.
func surroundings(s client.Signal, table format.PulseTable, p client.Pulse) client.JobRequest {
	const stepsInPulse, steps, keepSeconds = 2, 64, 600
	searched, m := s.Made.Args(), table.Filterbank
	together := max(1, int(p.Width*m.Rate+0.5)/stepsInPulse)
	seconds := steps * float64(together) / m.Rate
	return client.JobRequest{
		Input: s.Made.Input.String(), InputSamples: s.Made.Request.InputSamples, Into: "plot." + strings.ToLower(rand.Text()), Keep: keepSeconds,
		Args: client.Args{
			Op: client.Dedisperse, DMs: []float64{p.DM}, Edges: recipe.Pad, Reference: searched.Reference,
			Selection: recipe.Selection{From: m.Start.AddSeconds(p.Time - seconds/2).String(), Duration: seconds, Band: searched.Band},
			Output:    client.Filterbank, Channels: searched.Channels, Average: searched.Average * together, Interference: searched.Interference,
		},
	}
}
