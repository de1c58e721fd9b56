package main

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/list"
)

// sizeFlag is a number of bytes, such as 512MiB.
type sizeFlag int64

func (s *sizeFlag) Type() string   { return "size" }
func (s *sizeFlag) String() string { return strconv.FormatInt(int64(*s), 10) }

func (s *sizeFlag) Set(text string) error {
	n, ok := api.ParseSize(text)
	if !ok {
		return errors.New("write a size such as 512MiB or 1.5GB, with no comma")
	}
	*s = sizeFlag(n)
	return nil
}

// headerFlag is a list of KEY=VALUE. Keys are stored in upper case.
func headerFlag(header *map[string]string) listValue {
	return listFunc{settingsType, func(items []string) error {
		*header = map[string]string{}
		return list.AddSettings(*header, items)
	}}
}

// positiveFlag is a number above 0.
type positiveFlag float64

func (p *positiveFlag) Type() string   { return "float" }
func (p *positiveFlag) String() string { return strconv.FormatFloat(float64(*p), 'g', -1, 64) }

func (p *positiveFlag) Set(text string) error {
	v, err := strconv.ParseFloat(text, 64)
	if err != nil || !(v > 0) {
		return errors.New("give a positive number, or leave the option out")
	}
	*p = positiveFlag(v)
	return nil
}

// secondsFlag is a positive duration, such as 90m or 7d.
type secondsFlag float64

func (s *secondsFlag) Type() string   { return "duration" }
func (s *secondsFlag) String() string { return strconv.FormatFloat(float64(*s), 'g', -1, 64) }

func (s *secondsFlag) Set(text string) error {
	scale := 1.0
	if days, ok := strings.CutSuffix(text, "d"); ok {
		text, scale = days+"h", 24
	}
	d, err := time.ParseDuration(text)
	if err != nil || d <= 0 {
		return errors.New("write a positive duration such as 90s, 30m, 12h or 7d")
	}
	*s = secondsFlag(d.Seconds() * scale)
	return nil
}

func distributionFlags(f *pflag.FlagSet, d *api.Distribution) {
	f.StringVar(&d.Key, "distributed-by", "", "the `key` that places rows: block (the default), stream or scan")
	f.IntSliceVar(&d.OnSegments, "on-segments", nil, "put first copies only on these `segments`")
	f.StringVar(&d.Mirrors, "mirrors", "", "the `kind` of second copies: scattered or paired")
}

func repairFlags(f *pflag.FlagSet, after, tick *time.Duration) {
	f.DurationVar(after, "repair-after", time.Minute, "rebuild a node's copies once it has been down this long")
	f.DurationVar(tick, "tick", 0, "for tests: the pace of all work in the background (default 2s)")
	f.Lookup("tick").Hidden = true
}

func outputFlag(cmd *cobra.Command, path *string, usage string) {
	cmd.Flags().StringVarP(path, "output", "o", "", usage)
	require(cmd, "output")
}

func require(cmd *cobra.Command, flag string) {
	_ = cmd.MarkFlagRequired(flag) // fails only for a flag that does not exist
}

// nameUnless takes one name, or none if a label is given.
func nameUnless(label *string) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if *label != "" {
			return cobra.ExactArgs(0)(cmd, args)
		}
		return cobra.ExactArgs(1)(cmd, args)
	}
}
