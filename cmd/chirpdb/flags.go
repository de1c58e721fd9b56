package main

import (
	"errors"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// sizeFlag is a number of bytes, such as 512MiB.
type sizeFlag int64

func (s *sizeFlag) Type() string   { return "size" }
func (s *sizeFlag) String() string { return strconv.FormatInt(int64(*s), 10) }

func (s *sizeFlag) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	if err != nil || n > math.MaxInt64 {
		return errors.New("write a size such as 512MiB or 8GiB")
	}
	*s = sizeFlag(n)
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

func repairFlag(f *pflag.FlagSet, d *time.Duration) {
	f.DurationVar(d, "repair-after", time.Minute, "rebuild a node's copies once it has been down this long")
}

func outputFlag(cmd *cobra.Command, path *string, usage string) {
	cmd.Flags().StringVarP(path, "output", "o", "", usage)
	require(cmd, "output")
}

func require(cmd *cobra.Command, flag string) {
	_ = cmd.MarkFlagRequired(flag) // fails only for a flag that does not exist
}

// sampleRange is the part of a signal chosen by --start and --samples.
type sampleRange struct {
	start, samples int64
	set            *pflag.FlagSet
}

func (r *sampleRange) flags(f *pflag.FlagSet) {
	r.set = f
	f.Int64Var(&r.start, "start", 0, "the first `sample`, counting from 0")
	f.Int64Var(&r.samples, "samples", 0, "how many `samples` of each stream (default: to the end)")
}

func (r *sampleRange) of(s client.Signal) (from, to int64, err error) {
	n := r.samples
	if !r.set.Changed("samples") {
		n = s.Samples - r.start
	}
	if r.start < 0 || n < 1 || n > s.Samples-r.start {
		return 0, 0, errs.Invalid.Errorf("%s has %d samples, and the range asked for is not within them; change --start or --samples", s.Ref(), s.Samples)
	}
	return r.start, r.start + n, nil
}
