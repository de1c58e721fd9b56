package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/astro/format"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// exportTable writes a table of pulses.
func exportTable(ctx context.Context, c *client.Client, s client.Signal, part *partFlags, path string) (written, error) {
	if part.set.Changed("bits") || part.set.Changed("products") {
		return written{}, errs.Invalid.Errorf("%s is a table of pulses: leave out --bits and --products", s.Ref())
	}
	table, _, _, err := part.tableOf(ctx, c, s)
	if err != nil {
		return written{}, err
	}
	note, err := table.Write(path)
	if err != nil {
		return written{}, err
	}
	if s.Made.Unlisted != nil {
		note = strings.TrimSuffix(s.Made.Unlisted.Warning+"; "+note, "; ")
	}
	return writtenFile(path, note)
}

// exportSeries writes a .dat for some of a search's DMs, or else for all. Several are named after their DMs.
func exportSeries(ctx context.Context, s client.Signal, export format.Export, dms []float64, path string) (written, error) {
	if s.Made == nil {
		return written{}, errs.Invalid.Errorf("%s was ingested, so its DMs are not known: export it as .npy", s.Ref())
	}
	searched, err := s.Made.Args().Searched(s.Meta)
	if err != nil {
		return written{}, err
	}
	if len(dms) == 0 {
		dms = searched.DMs
	}
	trials := make([]int, len(dms))
	for i, dm := range dms {
		var found bool
		if trials[i], found = slices.BinarySearch(searched.DMs, dm); !found {
			return written{}, errs.Invalid.Errorf("%s has no series at DM %g: give one of %.100s", s.Ref(), dm, s.Made.Request.DMText())
		}
	}
	if len(trials) == 1 {
		return writeFile(ctx, path, export.Trial(searched, trials[0]))
	}
	bar := newProgress("writing " + path)
	defer bar.Close()
	paths, files := format.TrialPaths(path, searched.DMs), []string{}
	notes, err := format.WriteAll(ctx, func(yield func(string, format.Export) bool) {
		for _, trial := range trials {
			if !yield(paths[trial], export.Trial(searched, trial)) {
				return
			}
			files = append(files, paths[trial])
			bar.Set(int64(len(files)), int64(len(trials)))
		}
	})
	if err != nil {
		return written{}, fmt.Errorf("none of the %d series was written: %w", len(trials), err)
	}
	if bar.Close(); notes != "" {
		fmt.Fprintln(os.Stderr, "note:", notes)
	}
	return written{Files: files, Note: notes}, nil
}
