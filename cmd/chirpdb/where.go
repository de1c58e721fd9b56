package main

import (
	"context"
	"errors"
	"slices"

	"github.com/spf13/pflag"

	"github.com/kestrel-ridge/chirpdb/client"
)

// nonEmpty is a flag whose absence means everything or everyone. A shell's unset variable must not pass for that.
type nonEmpty string

func (s *nonEmpty) String() string { return string(*s) }
func (s *nonEmpty) Type() string   { return "string" }

func (s *nonEmpty) Set(text string) error {
	if text == "" {
		return errors.New("it is empty: give a value, or leave the option out")
	}
	*s = nonEmpty(text)
	return nil
}

// whereFlags adds the conditions by which signals are found, but for some whose names the command has other uses for.
func whereFlags(f *pflag.FlagSet, w *client.Where, except ...string) {
	fields := w.Fields()
	for _, flag := range [][2]string{
		{"source", "only signals whose source matches this `pattern`, such as 'J19*'"},
		{"observer", "only those whose observer matches this `pattern`"},
		{"project", "only those of this `project`"},
		{"owner", "only this `user`'s"},
		{"kind", "only this `kind`: recording (whatever was ingested), voltage, spectrum, filterbank or profile"},
		{"label", "only the results of the jobs with this `label`"},
		{"near", "only those that point near `RA,DEC`: 19:39:38.6,+21:34:59, or in degrees"},
		{"radius", "the `degrees` that count as near (default 0.1)"},
		{"since", "only those that start at or after this `time`: a UTC date or time, or mjd:NUMBER"},
		{"until", "only those that start before this `time`"},
	} {
		if !slices.Contains(except, flag[0]) {
			f.Var((*nonEmpty)(fields[flag[0]]), flag[0], flag[1])
		}
	}
	f.Var(listFunc{settingsType, func(items []string) error { w.Header = items; return nil }},
		"header", "only those whose header has `KEY=PATTERN`, or KEY at all; may be repeated")
}

// listAll returns every page of a listing.
func listAll(ctx context.Context, c *client.Client, request client.ListRequest) ([]client.Signal, error) {
	signals := []client.Signal{}
	for s, err := range c.List(ctx, request) {
		if err != nil {
			return nil, err
		}
		signals = append(signals, s)
	}
	return signals, nil
}
