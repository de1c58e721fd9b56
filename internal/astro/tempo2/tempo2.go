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

// Predict returns the predictor for the text of a par file. The requests are those of polyco.Requests, or empty.
func Predict(ctx context.Context, par string, requests ...string) (string, error) {
	var all strings.Builder
	for _, request := range requests {
		if request == "" {
			continue
		}
		predictor, err := run(ctx, par, request)
		if err != nil {
			return "", err
		}
		all.WriteString(predictor)
	}
	return all.String(), nil
}

func run(ctx context.Context, par, request string) (string, error) {
	ephemeris, err := polyco.ParseEphemeris(par)
	if err != nil {
		return "", err
	}
	dir, err := os.MkdirTemp("", "chirpdb-tempo2-") // it writes files of fixed names
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	par = strings.TrimPrefix(par, "\ufeff") // tempo2 would take a byte-order mark for part of the first name
	if err := os.WriteFile(filepath.Join(dir, "pulsar.par"), []byte(par), 0o600); err != nil {
		return "", err
	}
	cmd := exec.CommandContext(ctx, "tempo2", "-npsr", "1", "-f", "pulsar.par", "-pred", request)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), mallocSettings...)
	said, err := cmd.CombinedOutput()
	predictor, readErr := os.ReadFile(filepath.Join(dir, "t2pred.dat"))
	switch {
	case ctx.Err() != nil:
		return "", ctx.Err()
	case errors.Is(err, exec.ErrNotFound):
		return "", errs.Invalid.Errorf("--par needs the program tempo2, which is not on this machine's PATH: install it (conda-forge has it), or give --predictor or --polyco as well")
	case err != nil || readErr != nil:
		return "", errs.Invalid.Errorf("tempo2 made no predictor for %q: %s; check the ephemeris, its TZRSITE and the site", request, complaints(string(said), err))
	}
	if turns := misfitIn(string(said)) * ephemeris.SpinHz(); turns > worstMisfit {
		return "", errs.Invalid.Errorf("tempo2's predictor for %q misses the ephemeris by %.2g turns, which would smear the pulse: check the site and the time, since this happens at the horizon, or give a --predictor of your own", request, turns)
	}
	return string(predictor), nil
}

const worstMisfit = 0.01 // turns, as a root mean square

var misfit = regexp.MustCompile(`RMS error = (\S+) s`)

// misfitIn returns the seconds by which tempo2 says that its fit is out, or 0.
func misfitIn(said string) (seconds float64) {
	if match := misfit.FindStringSubmatch(said); match != nil {
		seconds, _ = strconv.ParseFloat(match[1], 64)
	}
	return seconds
}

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
