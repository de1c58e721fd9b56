// Package zap leaves interference out of a job, so that methods need know nothing of
// --zap-band, --zap-time and --sk.
//
// It puts a stage before a method's own. Its tasks survey the input (survey.go, cell.go, guard.go, depth.go), and keep
// as tiles what is to be left out: blanks in time, and notches in frequency (marks.go). The method's
// tasks then read the input filtered and blanked (read.go), and find blanks among its gaps. Or, if the
// recipe drops frames, they read it only blanked, and package detect drops those near the marks.
// For a search the survey also finds dropouts (dropouts.go), which the method takes for gaps.
//
// # The definition
//
// The input is cut into blocks of B samples, where B is 256, or 512 for real and 2-bit samples. Each test is made within a cell of
// 1,024, 2,048 or 4,096 blocks of one channel: the fewest that last 2.5 ms, or else 4,096. It needs 32 clean blocks, which meet no gap
// or blank and are not all zeros.
//
//  1. Impulses. Let m and q be the median and lower quartile of the clean blocks' powers, summed over polarisations. A block is blanked
//     if its power is over m + 6 max((m - q) / 0.67449, m / 1024). So are up to two blocks on each side, as far as they last at most 260 µs.
//  2. Kurtosis. Of a polarisation's n blocks that are still clean, take M = min(n, 128): numbers floor(i n / M). They go through the
//     window sin(pi k / B)^2 and a transform. From one bin's powers p, SK = (M + 1) / (M - 1) * (M sum(p^2) / sum(p)^2 - 1), whose
//     deviation is s = 2 M / sqrt((M - 1) (M + 2) (M + 3)). The bin is steady if ln SK < -4 s, and has bursts if ln SK > 6 s.
//     Either makes it a stop band of the cell, in all polarisations.
//  3. Impulses beside a carrier. If the steady bins have over 4/5 of the power, test 1 is repeated without them, and then test 2.
//
// By filter, the input is filtered and its blanks are then set to zero. The response is 0 in a stop band, and ramp(1/2 - B d) at d cycles
// a sample from it, with the ramp of docs/numerics.md. A blank counts as a gap. Stop bands lower the weights of power, but not of voltages.
// By frames, blanks are set to zero, and each frame whose sweep meets a blank or a stop band is dropped, with 8 on each side. That is the
// default if an input channel makes 64 channels or more, and their longest sweep plus 17 frames is at most 0.5 ms, unless the job folds
// by --par, has a response with echoes, or searches samples of over 8 bits.
//
// # Finer rules
//
// Cells and clean blocks:
//   - The last cell also takes what is left over. The tests take 2-bit samples at their fixed levels.
//   - If a polarisation has under 32 clean blocks, the cell is blanked outside that one's gaps and zeros, unless it is
//     the only cell.
//   - Near a swept gap, a block's share is that of 64 evenly spaced frequencies which are outside the gap at its
//     middle. With no share it counts as zeros. Let w be the 32nd greatest share of the blocks that are otherwise
//     clean. Those with under 15/16 of w are not clean, and the power of one with more than w is scaled down to w's. A
//     bin that is in the gap in over 1/8 of test 2's blocks is not tested.
//
// The tests:
//   - Test 1 sorts the n blocks that are clean in all polarisations. m and q are numbers n/2 and n/4, from 0 and
//     rounded down. A polarisation that has further clean blocks is also tested by itself.
//   - Test 2 passes over bins with under 1e-9 of the power, and finds no bursts in the two real bins of real samples.
//   - Test 3 takes test 2's window and transform every B/2 samples, wherever they lie within blocks that are clean in
//     every tested polarisation. A window's power is summed over polarisations, and over the bins that are steady in
//     none. The limit is that of test 1, from the windows that are blocks, and at least 1e-9 of a window's mean power
//     in all bins. The blocks under a louder window are blanked as in test 1.
//   - A statistic that is near its limit in float32 is taken again in float64, so all nodes and the reference decide
//     alike. A band within a channel is itself made in float32, and there they can differ on a statistic within that
//     rounding of its limit. So that rounding is never tested, a block with under 1e-9 of the whole channel's mean
//     power counts as zeros, and the other limits of 1e-9 are of that power if it is the greater.
//
// What is left out:
//   - Listed bands are stop bands of every cell. A channel that one covers is blanked, and oversampled channels each
//     lose what they hold of it. Stop bands repeat each cycle a sample, and are joined if no more than 2.001/B apart.
//   - Listed times are rounded to samples, and are zero before any filter. Each then grows by the delay of --rm and --feed-delay, and
//     with a band within a channel by 512 of the band's samples on both sides.
//   - A cell's mean spectrum is that of test 2's window, over its clean blocks: 128 evenly spaced, or 16 for each bin in a stop
//     band that holds no listed one, if that is more. Each bin gains 1e-9 of the whole. A bin within 1.001/B of a stop band is in it.
//   - A carrier spreads where it starts or stops. So a cell with a stop band guards each block within g blocks of a gap, a listed time
//     or an end. Of a gap that spares a polarisation, only the ends count, and a dropout counts only in its own cell. In a polarisation's
//     mean spectrum, take the median of all free bins, and of the nearest 8 on each side of a stop band. A stopped bin's excess is over
//     the greater of the last two, in units of B times the least of the three. g is 0 if the excesses sum to at most 1, and otherwise 1.
//     Divide each by (1/2 + its distance inside the band, in bins)^2: g is 2, 3 or 4 if they then sum to over 20, 800 or 130,000.
//     A cell takes the greatest g, or 4 if no block is clean.
//   - A gap has no guard if its length, up to 64, times the greatest sum of excesses is at most 64. If frames are dropped, both are 24.
//     In a search, the sum is first divided by a quarter of the channels that an input channel makes, if that is over 1.
//   - In a band within a channel, a job that has gaps or leaves anything out also blanks a block beside each break, if the channel's mean power
//     outside gaps is over twice the band's. It blanks 2 if that is over 100 times, and 4 if over 1e8. It also goes by the ringing in the gaps: see recipe/carriers.go.
//   - A guard is a blank. But if frames are dropped it is not set to zero, the cell's impulses have guards too, and each g after the first
//     stands for 6 frames.
//   - The filter takes the whole input, zero beyond its ends, through each cell's response. 2-bit levels are set first.
//     In floats, and from definition 5 on in 16 bits, dropouts are zero before it, and before a band within a channel is taken.
//     Either runs in float64 where its input has over 100,000 times the power of the quietest block that it leaves (precise.go).
//   - In a filterbank or profile, a stop band takes the share of a channel's noise that the response removes from its
//     window. That loss is spread evenly over the part of the channel's band that it covers, measured in noise.
//   - If an input channel makes under 64 channels, the share of a stop band that holds no listed one is multiplied by its depth: the noise
//     under it over the channel's. The first is the mean, weighted by their numbers, of the medians of the channel's nearest free bins on each
//     side: 8, or half as many as the stop band has there. The second is the mean of its free bins and those so filled. Channels that are
//     added take the mean of theirs, and one with no stop band has the mean power of 128 clean blocks. Polarisations are summed.
//   - A profile's bin is 0, with its weight, if that is under 0.02 of what a sub-integration without losses gives it.
//
// The report neither adds gaps and trimmed ends to its shares, nor takes them away. Where frames are dropped, the
// shares depend on the DM, and the job has the first result's. The warning about one phase needs over 0.1% of the
// profile to be taken, and the one about 5% of the input does not count the blocks on each side of an impulse.
package zap

import (
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/packed"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/weight"
)

// program is the survey, and then the stages of the inner program.
type program struct {
	inner   flow.Program
	recipe  *recipe.Recipe
	cleaned *recipe.Recipe // the inner program's
	survey  *survey
	filter  *filter // nil if the input is at most blanked
	stages  []flow.Stage
}

// Program builds a program for the cleaned input as if that were stored, and returns one
// that reads the recipe's own. If nothing is to be left out, it only builds the program.
func Program(r *recipe.Recipe, shape flow.Shape, build func(*recipe.Recipe, flow.Shape) (flow.Program, error)) (flow.Program, error) {
	if r.Zap == nil {
		return build(r, shape)
	}
	cleaned := *r
	p := &program{recipe: r, cleaned: &cleaned, survey: newSurvey(r, shape)}
	cleaned.Notches = func(ctx context.Context, box signal.Box) ([]recipe.Notch, error) {
		return marksOf(ctx).notches(ctx, box)
	}
	if !r.DropsFrames() || r.FindsDropouts() {
		cleaned.Gaps = func(ctx context.Context, box signal.Box) ([]signal.Gap, error) { return marksOf(ctx).gaps(ctx, box) }
	}
	// The filter also sets 2-bit levels, which must not depend on the blanks.
	if !r.DropsFrames() && (canNotch(r) || r.FollowsPower()) {
		p.filter = newFilter(r, shape.Seed)
		cleaned.Input.Coding = signal.Coding{Bits: 32, Complex: r.Input.Coding.Complex}
		if len(shape.Stored) > 0 {
			shape.Stored = slices.Clone(shape.Stored)
			shape.Stored[0] = p.filter.boxes(shape.Stored[0])
		}
	}
	first, marksBytes := p.survey.stage(), int64(0)
	if r.FindsDropouts() {
		marksBytes = usualDropoutBytes
	}
	if least := max(first.Memory, 2*(p.filter.memory()+marksBytes)); shape.TaskMemory > 0 {
		if least > shape.TaskMemory {
			return nil, errs.Invalid.Errorf("leaving out interference takes %d MiB, and a task may have %d MiB: give the nodes more memory", least>>20+1, shape.TaskMemory>>20)
		}
		shape.TaskMemory -= p.filter.memory() + marksBytes
	}
	var err error
	if p.inner, err = build(p.cleaned, shape); err != nil {
		return nil, err
	}
	p.stages = append([]flow.Stage{first}, p.inner.Stages()...)
	for i := 1; i < len(p.stages); i++ {
		if p.stages[i].Memory += marksBytes; p.filter != nil {
			p.filter.charge(&p.stages[i])
		}
	}
	return p, nil
}

func canNotch(r *recipe.Recipe) bool {
	for channel := 0; channel < r.Input.NChan && !r.Args.SK; channel++ {
		if bands, _ := r.ListedBands(channel); len(bands) > 0 {
			return true
		}
	}
	return r.Args.SK
}

func (p *program) Stages() []flow.Stage { return p.stages }

// surveyed returns the survey's tasks whose marks a later task can depend on. It fetches just those that it
// turns out to need. One that reads the input and only keeps tiles depends on no time that it doesn't read. Of
// any other, only the method knows which times lie behind its weights and gaps, so it waits for them all.
func (p *program) surveyed(t flow.Task) (needs []flow.Need) {
	if stage := &p.stages[t.Stage]; stage.ReadBytes == 0 || stage.StoreBytes > 0 {
		return []flow.Need{{To: p.stages[0].Tasks}}
	}
	var reach int64 // of a narrowed view's transforms
	if p.recipe.Narrows() && p.recipe.SilencesDropouts() {
		reach = p.recipe.View.Narrowing.Out
	}
	for _, read := range p.Reads(t) {
		if read.Input == 0 {
			needs = append(needs, p.survey.during(read.Box.From-reach, read.Box.To+reach))
		}
	}
	return needs
}

func (p *program) Needs(t flow.Task) []flow.Need {
	if t.Stage == 0 {
		return nil
	}
	needs := p.surveyed(t)
	for _, need := range p.inner.Needs(flow.Task{Stage: t.Stage - 1, Index: t.Index}) {
		need.Stage++
		needs = append(needs, need)
	}
	return needs
}

func (p *program) Reads(t flow.Task) []flow.Read {
	if t.Stage == 0 {
		return p.survey.reads(t.Index)
	}
	reads := slices.Clone(p.inner.Reads(flow.Task{Stage: t.Stage - 1, Index: t.Index}))
	for i, read := range reads {
		if read.Input == 0 && p.filter != nil {
			reads[i].Box = p.filter.source(read.Box)
		}
	}
	return reads
}

func (p *program) Run(ctx context.Context, t flow.Task, outer flow.Env) (flow.Proof, error) {
	if t.Stage == 0 {
		return p.survey.run(ctx, t.Index, outer)
	}
	m := &marks{program: p, env: outer, needs: p.surveyed(t), tiles: map[int][]mark{}}
	return p.inner.Run(context.WithValue(ctx, marksKey{}, m), flow.Task{Stage: t.Stage - 1, Index: t.Index}, env{outer, m, &reader{filter: p.filter}})
}

func (p *program) Check(proofs [][]flow.Proof) error {
	if slices.ContainsFunc(proofs[0], func(one flow.Proof) bool { return len(one) != tallyBytes(p.recipe) }) {
		return proof.Failed("a task's proof is cut short")
	}
	return p.inner.Check(proofs[1:])
}

// env is the world of one of the inner program's tasks.
type env struct {
	flow.Env
	marks  *marks
	reader *reader
}

func (e env) Fetch(ctx context.Context, parts []flow.Part) ([][]byte, error) {
	parts = slices.Clone(parts)
	for i := range parts {
		parts[i].Stage++
	}
	return e.Env.Fetch(ctx, parts)
}

// Stream and Store fetch the marks that Inherited will need, since a task can't fetch while it stores.
func (e env) Stream(ctx context.Context, result int, box signal.Box, form packed.Form) (flow.Writer, error) {
	if _, err := Inherited(ctx, e.marks.recipe, result, box); err != nil {
		return nil, err
	}
	return e.Env.Stream(ctx, result, box, form)
}

func (e env) Store(ctx context.Context, result int, box signal.Box, data []byte) error {
	if _, err := Inherited(ctx, e.marks.recipe, result, box); err != nil {
		return err
	}
	return e.Env.Store(ctx, result, box, data)
}

// Inherited is weight.Inherited, given the context with which a task stores a box. Voltages keep
// the blanks as gaps. A filterbank or profile has no need to, since it stores its weights.
func Inherited(ctx context.Context, r *recipe.Recipe, result int, box signal.Box) ([]signal.Gap, error) {
	if r.Zap != nil && !r.StoresWeights() {
		r = marksOf(ctx).cleaned
	}
	return weight.Inherited(ctx, r, result, box)
}
