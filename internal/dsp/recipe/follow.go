package recipe

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/polyco"
)

// predicted reports whether the phase comes from a polyco or a predictor.
func (a Args) predicted() bool { return a.Polyco != "" || a.Predictor != "" }

// settleEphemeris fills in what an ephemeris or a predictor implies.
func (a Args) settleEphemeris() (Args, error) {
	if a.Par != "" || a.Predictor != "" {
		a.Output = cmp.Or(a.Output, signal.Profile)
	}
	if a.Par == "" {
		return a, nil
	}
	ephemeris, err := polyco.ParseEphemeris(a.Par)
	if err != nil || len(a.DMs) > 0 || a.DMRange != "" || len(a.OtherPulsars) > 0 {
		return a, err
	}
	dm, err := ephemeris.DM()
	if err == nil {
		a.DMs = []float64{dm}
	}
	return a, err
}

// NeedsPredictor reports whether a client must run tempo2 before it submits the job. Nodes run no other programs.
func (a Args) NeedsPredictor() bool { return a.Par != "" && !a.predicted() && a.Period == 0 }

// Tempo2Request returns a job's ephemeris, and the ways in which tempo2 may make its predictor.
func Tempo2Request(args Args, input signal.Meta) (*polyco.Model, []polyco.Attempt, error) {
	r, err := resolveEdges(args, input, nil)
	if err != nil {
		return nil, nil, err
	}
	return r.tempo2Request()
}

func (r *Recipe) tempo2Request() (*polyco.Model, []polyco.Attempt, error) {
	model, err := polyco.Understand(r.Args.Par)
	if err != nil {
		return nil, nil, err
	}
	check := model.Check
	if !r.Args.checksEphemeris() {
		check = model.CheckAsWritten
	}
	in, scan, half := r.Input, r.scan(), math.Abs(r.Input.BWMHz)/2
	attempts, err := model.Attempts(cmp.Or(r.Args.Site, in.Header["TELESCOPE"]), scan, in.FreqMHz-half, in.FreqMHz+half)
	return model, attempts, cmp.Or(err, check(scan))
}

// checksEphemeris is false for the definitions that gave tempo2 any ephemeris as it stood.
func (a Args) checksEphemeris() bool { return a.Definition > 2 }

// checkEphemeris refuses an ephemeris of which tempo2 may have made a wrong predictor for the job. Earlier definitions trust the predictor.
func (r *Recipe) checkEphemeris(par string) error {
	if r.Args.Definition < strictDefinition {
		return nil
	}
	model, err := polyco.Understand(par)
	if err != nil {
		return err
	}
	if err := model.CheckAsWritten(r.scan()); err != nil || r.Args.Definition < filledDefinition {
		return err
	}
	blocks, err := r.Args.phaseBlocks(r.Input)
	if err != nil {
		return err
	}
	return model.CheckSpin(blocks[0])
}

// scan returns the times that the job folds, at the band's centre. The phase may drift by a bin, or by less if they are few.
func (r *Recipe) scan() polyco.Scan {
	const mostDrift = 0.01                                // turns
	in, first, last := r.Input, math.Inf(1), math.Inf(-1) // in seconds after the input's start
	for _, result := range r.Results {
		start := float64(result.First)/r.rate() + delayTo(result.Meta, in.FreqMHz)
		first, last = min(first, start), max(last, start+float64(result.Samples)/r.rate())
	}
	return polyco.Scan{
		From: in.Start.AddSamples(int64(first), 1), To: in.Start.AddSamples(int64(last), 1), Seconds: last - first,
		Tolerance: min(mostDrift, 1/float64(max(1, cmp.Or(r.Args.Bins, defaultBins)))),
	}
}

// askForPredictor refuses a job that has only an ephemeris, and says how to make its predictor.
func (r *Recipe) askForPredictor() error {
	model, attempts, err := r.tempo2Request()
	if err != nil {
		return err
	}
	edits := model.Edits()
	if edits != "" {
		edits = fmt.Sprintf("in FILE and in par %.600s, and ", edits)
	}
	return errs.Invalid.Errorf("nodes don't run tempo2, so an ephemeris needs its predictor too: use the command or Python, which make it, or %sgive as predictor the t2pred.dat of tempo2 -f FILE -pred \"%s\"",
		edits, strings.Join(attempts[0].Runs(), `" followed by that of -pred "`))
}

// phaseBlocks returns the polyco's or predictor's blocks for a signal's pulsar and site, in time order.
func (a Args) phaseBlocks(m signal.Meta) ([]polyco.Block, error) {
	blocks, err := a.allBlocks(m)
	if err != nil || a.Definition == FirstDefinition && a.Predictor == "" {
		return blocks, err
	}
	if blocks, err = polyco.ForPulsar(blocks, a.Pulsar, m); err != nil {
		return nil, err
	}
	ephemeris, _ := polyco.ParseEphemeris(a.Par)                   // nil if there is none
	chosen := !a.checksEphemeris() && a.Pulsar == blocks[0].Pulsar // those definitions matched names more loosely
	if err := ephemeris.CheckPulsar(blocks[0]); err != nil && !chosen {
		return nil, err
	}
	return polyco.ForSite(blocks, a.Site, m)
}

// AsFolded returns the arguments in a profile's record, with the pulsar and site of the blocks that its job chose.
// They choose those blocks again, however strictly its release matched names.
func (a Args) AsFolded(profile signal.Meta) Args {
	if !a.predicted() || a.Definition == FirstDefinition {
		return a
	}
	if blocks, err := a.allBlocks(profile); err == nil {
		a.Site, a.Par = blocks[0].Site, ""
		if a.Pulsar == "" || a.Definition < strictDefinition { // or else the profile's header has the name as it was given
			a.Pulsar = blocks[0].Pulsar
		}
	}
	return a
}

// ToFoldAgain returns the arguments in a result's record, for a job that repeats it. They keep any ephemeris, which an archive needs.
// They name the blocks' pulsar and site only if that is now needed to choose those, since an archive takes that name.
func (a Args) ToFoldAgain(input, result signal.Meta) Args {
	if _, err := a.phaseBlocks(input); err != nil {
		folded := a.AsFolded(result)
		a.Pulsar, a.Site = folded.Pulsar, folded.Site
	}
	return a
}

// allBlocks returns the polyco's or predictor's blocks, in time order.
func (a Args) allBlocks(m signal.Meta) (blocks []polyco.Block, err error) {
	if a.Predictor != "" {
		blocks, err = polyco.ParsePredictor(a.Predictor, m.FreqMHz)
	} else {
		blocks, err = polyco.Parse(a.Polyco)
	}
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(blocks, func(a, b polyco.Block) int { return cmp.Compare(a.Mid.Sub(b.Mid), 0) })
	if a.Definition == FirstDefinition && a.Predictor == "" {
		// It counted no leap seconds, so each block moves by those between it and the input.
		leaps := func(t signal.Time) int64 { return t.Elapsed() - t.Unix }
		for i, b := range blocks {
			blocks[i].Doppler, blocks[i].Mid = 0, b.Mid.AddSamples(leaps(m.Start)-leaps(b.Mid), 1)
		}
	}
	return blocks, nil
}

// delayTo returns how much later, by its DM, a pulse arrives at some frequency than a result shows it.
func delayTo(m signal.Meta, mhz float64) float64 {
	d := m.Dedispersed
	if d == nil {
		return 0
	}
	reference := cmp.Or(d.ReferenceMHz, m.FreqMHz)
	return d.Constant * d.DM * (1/(mhz*mhz) - 1/(reference*reference))
}

// schedule gives each of m's samples to the nearest block that covers it. Sample 0 is some seconds after m.Start.
func schedule(blocks []polyco.Block, m signal.Meta, seconds float64) (used []foldBlock) {
	var done int64
	for i, b := range blocks {
		// The result shows arrivals at its reference frequency, and the block
		// predicts them at its own. In the barycentre's frame both frequencies are
		// 1 + Doppler times as high, and the delay between them is as many times
		// as long once it is back at the site.
		offset := m.Start.Sub(b.Mid) + seconds + delayTo(m, b.FreqMHz)/(1+b.Doppler)
		end := m.Samples
		if i+1 < len(blocks) {
			apart := blocks[i+1].Mid.Sub(b.Mid)
			change := apart / 2
			if next := apart - blocks[i+1].Span/2; next <= b.Span/2 {
				change = max(next, min(change, b.Span/2)) // they overlap, and one may be much the shorter
			} else {
				change = (next + b.Span/2) / 2
			}
			end = int64(max(0, min(math.Ceil((change-offset)/(1/m.Rate)), float64(end))))
		}
		if end > done {
			used, done = append(used, foldBlock{Block: b, offset: offset, end: end}), end
		}
	}
	return used
}

// follow schedules the frames of m, and checks that the blocks cover them.
func (f *Fold) follow(blocks []polyco.Block, m signal.Meta, seconds float64) error {
	// Neighbouring blocks meet only to the digits of their MJDs.
	const slackSeconds = 1
	f.blocks = schedule(blocks, m, seconds)
	var first int64
	for _, b := range f.blocks {
		for _, frame := range []int64{first, b.end - 1} {
			if !(math.Abs(b.offset+float64(float64(frame)*f.seconds)) <= b.Span/2+slackSeconds) {
				return errs.Invalid.Errorf("the %s doesn't cover %s: its nearest block spans %.4g minutes around %s; make one for the time of this observation",
					b.Kind(), m.Start.AddSamples(frame, m.Rate), b.Span/60, b.Mid)
			}
		}
		first = b.end
	}
	return nil
}

// checkHandovers refuses a schedule whose phase jumps from one block to the next, which would split the pulse.
func (f *Fold) checkHandovers(m signal.Meta) error {
	for i := 1; i < len(f.blocks); i++ {
		a, b := &f.blocks[i-1], &f.blocks[i]
		seconds := float64(float64(a.end) * f.seconds)
		_, before := a.Phase(a.offset + seconds)
		_, after := b.Phase(b.offset + seconds)
		jump := math.Abs(math.Remainder(after-before, 1))
		if most, remedy := allowedJump(a.Block, b.Block); jump > most {
			return errs.Invalid.Errorf("the %s's phase jumps by %.2g of a turn between two blocks, at %s: %s", b.Kind(), jump, m.Start.AddSamples(a.end, m.Rate), remedy)
		}
	}
	return nil
}

// allowedJump returns by how many turns two blocks may differ where one follows the other, and what to do if they differ by more.
func allowedJump(a, b polyco.Block) (turns float64, remedy string) {
	const (
		rivals     = 1e-4 // blocks that can't be of one run must agree closely
		neighbours = 0.02 // two fits, each out by the most that --par accepts
	)
	overlap := (a.Span+b.Span)/2 - b.Mid.Sub(a.Mid)
	switch {
	case min(a.FreqMHz, b.FreqMHz) < 0.999*max(a.FreqMHz, b.FreqMHz): // a frequency may follow the site's motion
		return rivals, fmt.Sprintf("they are for %g and %g MHz, so keep those of one frequency", a.FreqMHz, b.FreqMHz)
	case overlap > 0.4*max(a.Span, b.Span):
		return rivals, "they are for much the same time, so keep those of one run"
	}
	return neighbours, "keep those of one run, and if they are, make shorter blocks"
}

// plainBlocks returns the blocks of a schedule.
func plainBlocks(scheduled []foldBlock) (blocks []polyco.Block) {
	for _, b := range scheduled {
		blocks = append(blocks, b.Block)
	}
	return blocks
}
