// Package tempo2 runs the program of that name, to turn a pulsar's ephemeris into a predictor.
package tempo2

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/polyco"
)

// tempo2 lengthens its clock tables a row at a time. With glibc's defaults
// each row is a system call, and those take most of a run.
var mallocSettings = []string{"MALLOC_MMAP_MAX_=0", "MALLOC_TOP_PAD_=67108864"}

// Predict returns the predictor of the first attempt that stays near enough to tempo2's own phases.
func Predict(ctx context.Context, attempts ...polyco.Attempt) (string, error) {
	var missed error
	for _, a := range attempts {
		predictor, worst := "", 0.0
		for _, request := range a.Runs() {
			made, misfit, err := run(ctx, a.Par, request)
			if err != nil {
				return "", err
			}
			predictor, worst = predictor+made, max(worst, misfit)
		}
		if worst <= a.Within {
			return predictor, nil
		}
		missed = errs.Invalid.Errorf("tempo2's finest predictor, for %q, misses the ephemeris by %.2g s, and only %.2g s would keep the pulse sharp: "+
			"check that its EPHEM covers the date, fold a shorter time or a narrower band, at least 11 minutes from any glitch, or give a --predictor of your own", a.Pred, worst, a.Within)
	}
	return "", missed
}

// run returns a predictor, and the most seconds by which it differs from tempo2's own phases.
func run(ctx context.Context, par, request string) (predictor string, misfit float64, err error) {
	dir, err := os.MkdirTemp("", "chirpdb-tempo2-") // it writes files of fixed names
	if err != nil {
		return "", 0, err
	}
	defer os.RemoveAll(dir)
	if err := os.WriteFile(filepath.Join(dir, "pulsar.par"), []byte(par), 0o600); err != nil {
		return "", 0, err
	}
	cmd := exec.CommandContext(ctx, "tempo2", "-npsr", "1", "-f", "pulsar.par", "-pred", request)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), mallocSettings...)
	said, err := cmd.CombinedOutput()
	made, readErr := os.ReadFile(filepath.Join(dir, "t2pred.dat"))
	match := misfitLine.FindSubmatch(said)
	switch {
	case ctx.Err() != nil:
		return "", 0, ctx.Err()
	case errors.Is(err, exec.ErrNotFound):
		return "", 0, errs.Invalid.Errorf("--par needs the program tempo2, which is not on this machine's PATH: install it (conda-forge has it), or give --predictor or --polyco as well")
	case errorLine.Match(said):
		said = errorLine.Find(said)
	case err == nil && readErr == nil && match != nil:
		misfit, err = strconv.ParseFloat(string(match[1]), 64)
		return string(made), misfit, err
	}
	return "", 0, errs.Invalid.Errorf("tempo2 made no predictor for %q: %s; check the ephemeris, its TZRSITE and the site", request, complaints(string(said), err))
}

var (
	// misfitLine matches tempo2's test of its predictor, unless a phase was not a number.
	misfitLine = regexp.MustCompile(`RMS error = \d\S* s MAV= (\d[\d.e+-]*) s`)
	// errorLine matches one of tempo2's errors. After many of them it carries on, and exits with 0.
	errorLine = regexp.MustCompile(`(?m)^.*\b(ERROR|Error)\b.*$`)
)

// complaints returns the last lines of tempo2's output, without its banner and warnings.
func complaints(said string, failure error) string {
	const most = 4
	var lines []string
	if failure != nil {
		lines = append(lines, failure.Error())
	}
	for line := range strings.Lines(said) {
		if line = strings.TrimSpace(line); line != "" && !noise.MatchString(line) {
			lines = append(lines, line)
		}
	}
	return strings.Join(lines[max(0, len(lines)-most):], "; ")
}

var noise = regexp.MustCompile(`(?i)warning|warranty|free software|GPL|TROP|Calculating|Updating TOA|^[*]{3}`)

// AtOnce returns how many runs are worth making together. Each takes a core, and some hundreds of MB.
func AtOnce() int { return min(runtime.GOMAXPROCS(0), 8) }
