package recipe

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/polyco"
)

// A job that folds several pulsars gives what a job for each would. Its results are in order of DM,
// and those at one DM differ only in their folds, so methods make their voltages and power once.

const (
	// MaxPulsars is the most that one job folds.
	MaxPulsars = 64
	// PulsarName stands for each pulsar's name in that of a result.
	PulsarName = "{pulsar}"
)

// Folding has the options of Args that say which pulsar to fold.
type Folding struct {
	Period    float64 `json:"period,omitempty"`
	Polyco    string  `json:"polyco,omitempty"`
	Predictor string  `json:"predictor,omitempty"`
	Par       string  `json:"par,omitempty"`
	Pulsar    string  `json:"pulsar,omitempty"`
}

// Folding returns the options of the first pulsar.
func (a Args) Folding() Folding { return Folding{a.Period, a.Polyco, a.Predictor, a.Par, a.Pulsar} }

// WithFoldings returns the arguments for some pulsars in place of theirs. There must be one at least.
func (a Args) WithFoldings(all ...Folding) Args {
	f := all[0]
	if a.Period, a.Polyco, a.Predictor, a.Par, a.Pulsar, a.OtherPulsars = f.Period, f.Polyco, f.Predictor, f.Par, f.Pulsar, nil; len(all) > 1 {
		a.OtherPulsars = all[1:]
	}
	return a
}

// EachPulsar returns the arguments of each pulsar's own job, once. One that has only a name takes the first one's predictions.
func (a Args) EachPulsar() []Args {
	each := []Args{a.WithFoldings(a.Folding())}
	for _, f := range a.OtherPulsars {
		if f == (Folding{Pulsar: f.Pulsar}) {
			f.Polyco, f.Predictor = a.Polyco, a.Predictor
		}
		if len(each) <= MaxPulsars && !slices.ContainsFunc(each, func(earlier Args) bool { return earlier.Folding() == f }) { // one too many is enough for the refusal
			each = append(each, a.WithFoldings(f))
		}
	}
	return each
}

// CheckPulsars refuses too many pulsars.
func (a Args) CheckPulsars() error {
	if len(a.OtherPulsars) >= MaxPulsars {
		return errs.Invalid.Errorf("%d pulsars are more than the %d that one job folds: split them over several jobs", 1+len(a.OtherPulsars), MaxPulsars)
	}
	return nil
}

// settlePulsars is settle for any number of pulsars. If there are several, it returns each one's
// own arguments, and as the job's those of the first with the DMs of all.
func (a Args) settlePulsars(input signal.Meta) (job Args, own []Args, err error) {
	own = a.EachPulsar()
	if len(own) == 1 {
		job, err = own[0].settleForScan(input)
		return job, nil, err
	} else if err := a.CheckPulsars(); err != nil {
		return a, nil, err
	}
	var dms []float64
	for i := range own {
		if own[i], err = own[i].settleForScan(input); err != nil {
			return a, nil, ofPulsar(i, err)
		}
		if own[i].Output != signal.Profile || len(own[i].DMs) != len(own[0].DMs) {
			return a, nil, errs.Invalid.Errorf("pulsar %d is not given as the first is: give each the same of --par, --predictor, --polyco and --period", i+1)
		}
		if i == 0 || len(own[i].DMs) == 1 && !slices.Contains(dms, own[i].DMs[0]) { // all have the job's, or each its ephemeris's
			dms = append(dms, own[i].DMs...)
		}
	}
	job = own[0]
	job.DMs = dms
	job, err = job.settle()
	return job, own, err
}

func ofPulsar(i int, err error) error { return fmt.Errorf("pulsar %d of those given: %w", i+1, err) }

// foldAll finishes the profiles of every pulsar. There is one result for each DM so far.
func (r *Recipe) foldAll() error {
	if r.pulsars == nil {
		return r.fold()
	}
	atDM := make([][]Result, len(r.Results))
	for i := range r.pulsars {
		own, places, err := r.foldOne(&r.pulsars[i])
		if err != nil {
			return ofPulsar(i, err)
		}
		for k, place := range places {
			own[k].Pulsar, own[k].Repeats = i, len(atDM[place]) > 0
			atDM[place] = append(atDM[place], own[k])
		}
	}
	r.Results = slices.Concat(atDM...)
	return nil
}

// foldOne returns the profiles of one of several pulsars, and the number of each one's DM. It completes the pulsar's arguments.
func (r *Recipe) foldOne(a *Args) (_ []Result, places []int, _ error) {
	if a.AxisDMs = r.Args.AxisDMs; a.predicted() && a.Pulsar == "" { // the recording's SOURCE can't name them all
		unnamed := r.Input
		unnamed.Header = withKey(unnamed.Header, "SOURCE", "")
		blocks, err := a.phaseBlocks(unnamed)
		if err != nil {
			return nil, nil, err
		}
		a.Pulsar = blocks[0].Pulsar
	}
	own := *r
	own.Args, own.Results = *a, nil
	for place, result := range r.Results {
		if len(a.DMs) == 0 || slices.Contains(a.DMs, r.Args.DMs[place]) {
			result.Detection, result.trial = new(*result.Detection), len(places)
			own.Results, places = append(own.Results, result), append(places, place)
		}
	}
	err := own.fold()
	*a = own.Args
	return own.Results, places, err
}

// HeaderFor returns a signal's header as it describes a pulsar that is folded in it. The SOURCE and RM of another are not that one's.
func HeaderFor(pulsar string, m signal.Meta) map[string]string {
	if !polyco.IsAnother(pulsar, m.Stated("SOURCE")) {
		return m.Header
	}
	header := withKey(m.Header, "SOURCE", pulsar)
	delete(header, "RM")
	return header
}

// asked returns the arguments of the job that would fold only the pulsar of result i, and the result's number in that.
func (r *Recipe) asked(i int) (Args, int) {
	if result := &r.Results[i]; r.pulsars != nil {
		own := &r.pulsars[result.Pulsar]
		a := r.Args.WithFoldings(own.Folding()) // the job's have every default that the pulsars share
		a.DMs, a.PredictedDM, a.Bins = own.DMs, own.PredictedDM, own.Bins
		return a, result.trial
	}
	return r.Args, i
}

// FirstOfEachPulsar returns the number of each pulsar's first result. A job that folds none has one.
func (r *Recipe) FirstOfEachPulsar() []int {
	first := make([]int, max(1, len(r.pulsars)))
	for i := len(r.Results) - 1; i >= 0 && r.pulsars != nil; i-- {
		first[r.Results[i].Pulsar] = i
	}
	return first
}

// OrderGiven returns the results' numbers as a job lists them: each pulsar at its first DM, then each at its second, and so on.
func (r *Recipe) OrderGiven() []int {
	order := make([]int, len(r.Results))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int {
		return cmp.Or(r.Results[a].trial-r.Results[b].trial, r.Results[a].Pulsar-r.Results[b].Pulsar)
	})
	return order
}

// Sharing returns the end of the results from i on that have the same voltages and power.
func (r *Recipe) Sharing(i int) (end int) {
	end = i + 1
	for end < len(r.Results) && r.Results[end].Repeats {
		end++
	}
	return end
}

// Detections returns how many of the results have voltages of their own.
func (r *Recipe) Detections() int { return min(max(1, len(r.Args.DMs)), len(r.Results)) }

// Name names result i of a user's job on the signal input. into is the name that they chose, or is empty.
// With several pulsars it gains each one's name, unless it has a place for that.
func (r *Recipe) Name(i int, into, input, user string, veil Veil) string {
	args, trial := r.asked(i)
	if r.Realigned {
		args.DMs = nil
	} else if stated := (Args{Op: args.Op, Par: args.Par}); args.PredictedDM && args.Par != "" && len(args.DMs) == 1 {
		args.DMs = stated.Canonical().DMs // so that each night's result has the same name
	}
	if kind := r.Results[i].Meta.Kind; kind.Detected() {
		args.Output = kind // as when a filterbank's spectrum is transformed back
	}
	if d := r.Results[i].Detection; d != nil && d.Fold != nil {
		pulsar := "p" + strconv.FormatFloat(args.Period, 'f', -1, 64)
		if d.Fold.blocks != nil {
			ephemeris, _ := polyco.ParseEphemeris(args.Par) // nil if there is none
			pulsar = cmp.Or(ephemeris.Pulsar(), d.Fold.blocks[0].Pulsar)
		}
		into, input = withPulsar(into, input, pulsar, r.pulsars != nil, veil)
	}
	return Target(into, input, args, trial, user, veil)
}

// withPulsar returns what Target takes, for a pulsar that is folded alone or among several.
func withPulsar(into, input, pulsar string, several bool, veil Veil) (string, string) {
	if several && into != "" && !strings.Contains(into, PulsarName) {
		into += "." + veil.cover("p", pulsar)
	} else if several {
		input += "." + veil.cover("p", pulsar)
	}
	return strings.ReplaceAll(into, PulsarName, pulsar), input
}

// ProfileNames guesses Name for a fold by one ephemeris, before it has a predictor: if it is its job's only one, and if it is not.
func (a Args) ProfileNames(into, input, user string, veil Veil) (names []string) {
	ephemeris, _ := polyco.ParseEphemeris(a.Par) // nil if there is none
	for _, several := range []bool{false, true} {
		into, input := withPulsar(into, input, ephemeris.Pulsar(), several, veil)
		names = append(names, Target(into, input, a.Canonical(), 0, user, veil))
	}
	return slices.Compact(names)
}
