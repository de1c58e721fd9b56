package zap

import (
	"encoding/binary"
	"fmt"
	"math"

	"gonum.org/v1/gonum/integrate/quad"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

const (
	phaseBins = 32
	// A pulsar is suspected if pulseBins in a row have most of the impulses and bursts, and lose leastInStep
	// of their time and band; or if those take mostFleeting of everything, as a pulse with a long sweep would.
	pulseBins    = 4
	leastInStep  = 1e-3
	mostFleeting = 0.05
	// Fewer events than this, unless the turns are few too, can share a phase by chance.
	leastEvents = 8
)

// cause is why something is left out.
type cause int

const (
	listed cause = iota
	impulses
	steady
	bursts
	causes
)

// shares is what a result loses to each cause, in whole channels' samples.
type shares [causes]float32

// spreads returns how many samples a blank costs beyond its own, in each result. It returns one 0 for
// all of them unless frames are dropped.
func spreads(r *recipe.Recipe) []int64 {
	if !r.DropsFrames() {
		return []int64{0}
	}
	type key struct{}
	return recipe.Derived(r, key{}, func() (all []int64) {
		for i := range r.Results {
			all = append(all, r.Results[i].DropSpread()*r.Step())
		}
		return all
	})
}

// tally is the proof of a survey's task: what it leaves out.
type tally struct {
	shares  []shares // for each of the spreads
	pulsars []fleeting
}

func newTally(r *recipe.Recipe) tally {
	return tally{make([]shares, len(spreads(r))), make([]fleeting, len(r.FirstOfEachPulsar()))}
}

func tallyBytes(r *recipe.Recipe) int {
	return len(spreads(r))*binary.Size(shares{}) + len(r.FirstOfEachPulsar())*binary.Size(fleeting{})
}

func (t *tally) encode() (flow.Proof, error) {
	proof, err := binary.Append(nil, binary.LittleEndian, t.shares)
	if err != nil {
		return nil, err
	}
	return binary.Append(proof, binary.LittleEndian, t.pulsars)
}

// decode reads a proof whose length has been checked.
func (t *tally) decode(proof flow.Proof) {
	n, _ := binary.Decode(proof, binary.LittleEndian, t.shares)
	_, _ = binary.Decode(proof[n:], binary.LittleEndian, t.pulsars)
}

// fleeting describes the impulses and bursts, to tell whether they are a pulsar's.
type fleeting struct {
	// Loud is the impulses without their margins.
	Loud float32
	// Phases has the impulses and bursts again, by their place in the pulsar's first result, if that is a profile.
	Phases [phaseBins]float32
	// Events counts those, for each channel, and Turns the pulsar's in the first channel.
	Events, Turns float32
}

// taperLoss is the share of noise that a taper takes.
var taperLoss = quad.Fixed(func(x float64) float64 { return 1 - math.Pow(recipe.Ramp(x), 2) }, -0.5, 0.5, 32, nil, 0)

// bandShare returns the share of noise that some stop bands take.
func bandShare(r *recipe.Recipe, stops []band) (share float64) {
	done := 0
	for _, b := range stops {
		if r.DropsFrames() {
			first, end := r.FinesWithin(recipe.Passband{Low: b.From, High: b.To})
			share += float64(max(0, end-max(first, done))) / float64(r.Results[0].Detection.Frame)
			done = max(done, end)
			continue
		}
		beyond := taperLoss / float64(r.Zap.Block)
		share += max(0, min(b.To+beyond, 0.5)-max(b.From-beyond, -0.5))
	}
	return share
}

// addFleeting enters a cell's impulses and bursts, which could be a pulsar's.
func (t *tally) addFleeting(r *recipe.Recipe, c *cell, found verdict) {
	for pulsar, result := range r.FirstOfEachPulsar() {
		t.pulsars[pulsar].add(r, &r.Results[result], c, found)
	}
}

func (t *fleeting) add(r *recipe.Recipe, result *recipe.Result, c *cell, found verdict) {
	const times = 16 // at which a burst is counted
	for _, s := range found.impulses {
		t.Loud += float32(s.To - s.From - 2*r.Zap.Margin)
	}
	if r.Args.Output != signal.Profile {
		return
	}
	d, step := result.Detection, r.Step()
	if c.channel == 0 {
		_, turns, _ := d.Fold.Piece(0)
		t.Turns += float32(float64(turns) / (1 << 64) * float64(c.To-c.From) / float64(step*int64(d.Frame)))
	}
	t.Events += float32(len(found.impulses)+min(len(found.bursts), 1)) / float32(r.Input.NChan)
	add := func(sample int64, u, amount float64) {
		chirp := result.ChirpOf(c.channel, min(int((u+0.5)*float64(d.Frame)), d.Frame-1))
		if at := sample/step - chirp.Shift - int64(chirp.Lag(u)) - result.First; 0 <= at && at < result.Samples {
			phase, _, _ := d.Fold.Piece(at / int64(d.Frame))
			t.Phases[phase/(1<<64/phaseBins)] += float32(amount)
		}
	}
	for _, s := range found.impulses {
		for at := s.From + r.Zap.Margin; at < s.To-r.Zap.Margin; at += r.Zap.Block {
			add(at+r.Zap.Block/2, 0, float64(r.Zap.Block))
		}
	}
	for _, b := range found.bursts {
		u := (b.From + b.To) / 2
		if r.Halved() {
			u = 2*u - 0.5
		}
		for i := range int64(times) {
			add(c.From+(2*i+1)*(c.To-c.From)/(2*times), u, float64(step)*(b.To-b.From)*float64(c.To-c.From)/times)
		}
	}
}

// phased sums the tasks' fleeting for one pulsar, in shares of the whole input.
type phased struct {
	phases             [phaseBins]float64
	all, events, turns float64
}

func (p *phased) add(t *fleeting, scale float64) {
	p.events, p.turns = p.events+float64(t.Events), p.turns+float64(t.Turns)
	for i, amount := range t.Phases {
		p.phases[i], p.all = p.phases[i]+scale*float64(amount), p.all+scale*float64(amount)
	}
}

// peak returns the most that any pulseBins in a row have, and its mean phase.
func (p *phased) peak() (most, middle float64) {
	for first := range p.phases {
		var sum, moment float64
		for i := first; i < first+pulseBins; i++ {
			sum, moment = sum+p.phases[i%phaseBins], moment+(float64(i)+0.5)*p.phases[i%phaseBins]
		}
		if sum > most {
			most, middle = sum, moment/sum/phaseBins
		}
	}
	return most, middle
}

// Report says how much each result of a job left out, given proofs that have passed its Check. It is nil if the job asked for nothing of the kind.
func Report(r *recipe.Recipe, proofs [][]flow.Proof) []recipe.LeftOut {
	if r.Search != nil { // its first filterbank stands for all
		all := Report(r.Search.Filterbank, proofs)
		if len(all) > 0 && all[0].Impulses+all[0].Bursts > 0 && all[0].Warning == "" { // the search never sees those, so it can't tell what they were
			all[0].Warning = "--sk left out impulses or bursts, which is also how a bright pulse looks: search without --sk as well"
		}
		return all[:min(1, len(all))]
	}
	if r.Args.Interference == (recipe.Interference{}) {
		return nil
	}
	t, all := newTally(r), make([]recipe.LeftOut, len(r.Results))
	pulsars, loud := make([]phased, len(t.pulsars)), 0.0
	each := 1 / (float64(r.Input.Samples) * float64(r.Input.NChan))
	for _, p := range proofs[0] {
		t.decode(p)
		for i := range all {
			l, s := &all[i], t.shares[i%len(t.shares)]
			l.Listed, l.Impulses = l.Listed+each*float64(s[listed]), l.Impulses+each*float64(s[impulses])
			l.Steady, l.Bursts = l.Steady+each*float64(s[steady]), l.Bursts+each*float64(s[bursts])
		}
		loud += each * float64(t.pulsars[0].Loud)
		for i := range pulsars {
			pulsars[i].add(&t.pulsars[i], each)
		}
	}

	const remedy = "compare with a job without --sk, and if it is the pulsar, use --zap-band and --zap-time instead"
	for i := range all {
		l := &all[i]
		l.Share = l.Listed + l.Impulses + l.Steady + l.Bursts
		p := &pulsars[r.Results[i].Pulsar]
		switch most, middle := p.peak(); {
		case most > p.all/2 && most*phaseBins/pulseBins > leastInStep && p.events >= min(leastEvents, p.turns/2):
			l.Warning = fmt.Sprintf("--sk may have taken the pulsar for interference, since %.0f%% of the impulses and bursts are near phase %.2f: %s", 100*most/p.all, math.Mod(middle, 1), remedy)
		case loud+l.Bursts > mostFleeting:
			l.Warning = fmt.Sprintf("--sk left out %.0f%% as impulses and bursts, which is also how a bright pulsar looks: %s", 100*(l.Impulses+l.Bursts), remedy)
		}
	}
	return all
}
