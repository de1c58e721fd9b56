package recipe

import (
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

var errListAndRange = errs.Invalid.Errorf("there is both a list of DMs and a range: give one")

// settleDMs expands a range, and checks the list.
func (a Args) settleDMs() (Args, error) {
	shared := a.Timed()
	if a.DMRange != "" {
		if len(a.DMs) > 0 {
			return a, errListAndRange
		}
		dms, err := expandDMs(a.DMRange, MaxDMs)
		if err != nil {
			return a, err
		}
		a.DMs, a.DMRange, shared = dms, "", true
	}
	if len(a.AxisDMs) > 0 && len(a.DMs) == 0 {
		return a, errs.Invalid.Errorf("--axis-dm means nothing without a DM: give --dm, or leave it out")
	}
	for _, dms := range [][]float64{a.DMs, a.AxisDMs} {
		if err := checkDMs(dms); err != nil {
			return a, err
		}
	}
	if len(a.AxisDMs) > 0 || shared && len(a.DMs) > 1 {
		// Delays are linear in the DM, so the extremes stand for all.
		all := slices.Concat(a.DMs, a.AxisDMs)
		a.AxisDMs = slices.Compact([]float64{slices.Min(all), slices.Max(all)})
	}
	return a, nil
}

// expandDMs lists LO:HI:STEP in exact decimal arithmetic, so that each DM is the
// number that a user would write.
func expandDMs(text string, most int) (dms []float64, err error) {
	var parts []*big.Rat
	for field := range strings.SplitSeq(text, ":") {
		v, err := strconv.ParseFloat(field, 64)
		number, ok := new(big.Rat).SetString(strconv.FormatFloat(v, 'g', -1, 64))
		if err != nil || !ok || len(parts) == 3 {
			parts = nil
			break
		}
		parts = append(parts, number)
	}
	if len(parts) != 3 || parts[0].Cmp(parts[1]) > 0 || parts[2].Sign() <= 0 {
		return nil, errs.Invalid.Errorf("the range of DMs is %q: give LO:HI:STEP, with LO no more than HI and a positive STEP, as in 340:360:0.5", text)
	}
	for dm, high, step := parts[0], parts[1], parts[2]; dm.Cmp(high) <= 0; dm.Add(dm, step) {
		if len(dms) == most {
			return nil, errs.Invalid.Errorf("the range %s has more than the %d DMs that one job takes: use a larger step, or split it over several jobs", text, most)
		}
		v, _ := dm.Float64()
		dms = append(dms, v)
	}
	return dms, nil
}

func checkDMs(dms []float64) error {
	if len(dms) > MaxDMs {
		return errs.Invalid.Errorf("%d DMs are more than the %d that one job takes: split them over several jobs", len(dms), MaxDMs)
	}
	for i, dm := range dms {
		if !(math.Abs(dm) <= MaxDM) {
			return errs.Invalid.Errorf("the DM is %g: give a finite number of pc/cm^3 from %g to %g", dm, -MaxDM, MaxDM)
		}
		if slices.Contains(dms[:i], dm) {
			return errs.Invalid.Errorf("DM %g is listed twice: list each once", dm)
		}
	}
	return nil
}
