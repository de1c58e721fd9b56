package bench

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
)

// Period is that of every fold, in seconds: Vela's.
const Period = 0.0894

// receiver is a real set-up, and the DMs of pulsars that are observed with it.
type receiver struct {
	Band
	dms []float64
}

// receivers take turns. Half of them are one wide band, where sweeps run from 2^20 to 2^30 samples.
var receivers = []receiver{
	{Band{1382, 400, 1, 1}, []float64{2.645, 10, 67.77, 71.015, 71.015, 478.66, 1778}}, // Parkes
	{Band{816, 544, 1024, 2}, []float64{86.88, 26.764}},                                // MeerKAT
	{Band{1382, 400, 1, 2}, []float64{2.645, 10, 67.77, 71.015, 478.66}},               // Parkes
	{Band{320, 16, 1, 2}, []float64{14.198, 56.77}},                                    // Effelsberg
	{Band{768, 128, 1, 2}, []float64{2.645, 56.77}},                                    // Parkes, ultra-wide band
	{Band{327, 50, 16, 2}, []float64{71.015, 2.645}},                                   // Arecibo
	{Band{1400, 400, 1, 1}, []float64{2.645, 10, 71.015, 71.015, 478.66}},
	{Band{600, 400, 4096, 1}, []float64{500, 56.77}},      // CHIME, in finer channels
	{Band{1400, 64, 1, 2}, []float64{71.015, 2.645}},      // B1937+21
	{Band{149, 78.125, 400, 2}, []float64{56.77, 26.764}}, // LOFAR
}

// Script is the signals and requests of a mixed load. It depends only on its arguments.
type Script struct {
	seed    uint64
	crowd   bool // NewCrowd drew it
	signals []*Recording
	chains  []*chain
}

// Recording is one of a script's signals.
type Recording struct {
	Observation
	Log2   int // of the samples in all its streams, rounded
	Layout string
	// Holders are the nodes that it is packed on, each with one segment. If there are none, its Layout chooses.
	Holders []int

	stored   *Stored
	response string // the name of the signal that filters it
}

// chain is one or more jobs that a user runs in turn, each on the result of the one before.
type chain struct {
	signal *Recording
	weight float64
	steps  []*step
}

type step struct {
	client.Args
	checked *Sample
	alone   float64 // seconds, on an idle cluster

	mu   sync.Mutex
	seen []window // one of each result that it gave under load
}

// chainsPerSignal is how many different things users ask of one signal.
const chainsPerSignal = 3

// MostDM limits a sweep that is given as a share of a long signal. Much longer ones can't be removed accurately.
const MostDM = 3000

// NewScript draws some signals of each size, which is the base-2 logarithm of the samples in
// all streams. A job of four times the size is half as common. Within a size, popularity
// falls off as 1/rank, every second signal has an awkward length, and the layouts take turns.
// Each signal also has a chain for each of some sweeps, which are shares of its length.
func NewScript(seed uint64, log2s []int, signalsPerSize int, layouts []string, sweeps ...float64) *Script {
	s, random := &Script{seed: seed}, rand.New(rand.NewPCG(seed, 0))
	smallest := slices.Min(log2s)
	for size, log2 := range log2s {
		for rank := range signalsPerSize {
			signal, dms := drawSignal(random, log2, 2*size+rank, rank%2 == 1)
			if signal.Layout = layouts[rank%len(layouts)]; log2 > 30 { // three disks might not hold it
				signal.Layout = Even
			}
			s.signals = append(s.signals, signal)
			weight := math.Exp2(float64(smallest-log2)/2) / float64(1+rank)
			for i := range chainsPerSignal {
				s.chains = append(s.chains, &chain{signal, weight, signal.drawSteps(random, dms, len(s.signals)+i)})
			}
			for i, sweep := range sweeps {
				dm := min(sweep*float64(signal.Samples)/signal.SweepPerDM(), MostDM)
				steps := signal.drawSteps(random, []float64{dm}, len(s.signals)+chainsPerSignal+i)
				for _, step := range steps {
					step.Edges = "pad" // trimming would leave little or nothing
				}
				s.chains = append(s.chains, &chain{signal, weight, steps})
			}
			// The reference computes these whole, so they are on small signals.
			if log2 == smallest && rank < 2 {
				if rank == 0 {
					s.chains = append(s.chains, &chain{signal, weight / 2, []*step{{Args: client.Args{Op: client.Filter}}}})
				}
				s.chains = append(s.chains, &chain{signal, weight / 2, []*step{{Args: client.Args{Op: client.FFT}}, {Args: client.Args{Op: client.IFFT}}}})
			}
		}
	}
	return s
}

// drawSignal takes the first receiver from turn on that has DMs whose sweeps fit the signal, and returns those too.
func drawSignal(random *rand.Rand, log2, turn int, awkward bool) (*Recording, []float64) {
	for ; ; turn++ {
		r := receivers[turn%len(receivers)]
		samples := int64(1) << log2 / int64(r.NChan*r.NPol)
		if awkward { // a prime
			for samples -= random.Int64N(samples / 4); !big.NewInt(samples).ProbablyPrime(0); {
				samples--
			}
		}
		dms := slices.DeleteFunc(slices.Clone(r.dms), func(dm float64) bool { return dm*r.SweepPerDM() > float64(samples)/2 })
		if len(dms) > 0 {
			// The pulsar's own DM is small, since a pulse that crosses the whole band slowly is dear to generate.
			o := Observation{Band: r.Band, Samples: samples, DM: min(slices.Min(dms), r.DMFor(1<<log2/8)), Seed: random.Uint64()}
			return &Recording{Observation: o, Log2: log2}, dms
		}
	}
}

// drawSteps draws a dedispersion. Its output takes turns, so that even a short script has them all.
func (s *Recording) drawSteps(random *rand.Rand, dms []float64, turn int) []*step {
	dm := oneOf(random, dms...)
	a := client.Args{Op: client.Dedisperse, DMs: []float64{dm}, Edges: oneOf(random, "trim", "trim", "trim", "pad", "wrap")}
	if s.NChan > 1 {
		a.Reference = "channel"
	}
	detected := a
	detected.Channels = s.NChan
	// Leave a channel enough samples to be of use, and a turn enough spectra.
	if finer := oneOf(random, 1, 64, 512, 512, 4096); finer > s.NChan && finer%s.NChan == 0 && s.Samples/int64(finer/s.NChan) >= 1024 {
		detected.Channels = finer
	}
	fold := detected
	fold.Output, fold.Period, fold.Products = client.Profile, Period, s.NPol*s.NPol
	switch turn % 6 {
	case 0, 3:
		return []*step{{Args: fold}}
	case 1:
		detected.Output, detected.DMs = client.Filterbank, []float64{dm * 0.97, dm * 0.98, dm * 0.99, dm}[oneOf(random, 0, 3):]
		return []*step{{Args: detected}}
	case 2:
		return []*step{{Args: a}, {Args: fold}}
	}
	return []*step{{Args: a}}
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// draw returns an index below n, each as likely as its weight.
func draw(random *rand.Rand, n int, weight func(int) float64) (chosen int) {
	total := 0.0
	for i := range n {
		if total += weight(i); random.Float64()*total < weight(i) {
			chosen = i
		}
	}
	return chosen
}

func (s *Script) drawChain(random *rand.Rand) *chain {
	return s.chains[draw(random, len(s.chains), func(i int) float64 { return s.chains[i].weight })]
}

// arrival is a user's starting a chain.
type arrival struct {
	at    time.Duration
	user  int
	chain *chain
}

// arrivals returns the chains that some users start in a span, at a mean rate a second. Users' shares
// fall off as 1/rank. Unless burst is 0, every second one comes in the middle of its period of that
// length, as scripts that fire on the minute do. The chains and users are the same either way.
func (s *Script) arrivals(users int, rate float64, span, burst time.Duration) (all []arrival) {
	if s.crowd {
		return s.crowdArrivals(users, rate, span, burst)
	}
	random := rand.New(rand.NewPCG(s.seed, 1))
	for at := time.Duration(0); ; {
		if at += time.Duration(random.ExpFloat64() / rate * float64(time.Second)); at >= span {
			slices.SortStableFunc(all, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
			return all
		}
		a := arrival{at, draw(random, users, func(i int) float64 { return 1 / float64(i+1) }), s.drawChain(random)}
		if burst > 0 && len(all)%2 == 1 {
			a.at = at.Truncate(burst) + burst/2
		}
		all = append(all, a)
	}
}

// floodChain is what a flood repeats: the first single job on the most popular of the largest signals up to 2^30.
func (s *Script) floodChain() *chain {
	chosen := s.chains[0]
	for _, c := range s.chains {
		if len(c.steps) == 1 && c.signal.Log2 <= 30 && c.signal.Log2 > chosen.signal.Log2 {
			chosen = c
		}
	}
	return chosen
}

func (s *Recording) String() string {
	return fmt.Sprintf("2^%d (%d x %d x %d at %g MHz, %s)", s.Log2, s.NChan, s.NPol, s.Samples, s.FreqMHz, s.Layout)
}
