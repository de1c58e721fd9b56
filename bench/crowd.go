package bench

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
)

const (
	inBursts    = 0.45 // the share of a crowd's jobs that comes in bursts
	burstLength = 3 * time.Second
	filterShare = 0.03
	largeShare  = 0.02 // of the jobs, for all recordings of over 2^30 samples together
)

// crowdSweeps are the recordings' sweeps in turn, as shares of their lengths.
var crowdSweeps = []float64{0.22, 0.4, 0.12, 0.005, 0.3, 0.02, 0.08}

// Hogged reports whether a crowd expects other work on a node, which is so of every tenth.
// The most popular recordings lie on those nodes. The rule needs no message to tell a machine that it is one.
func Hogged(node int) bool { return node%10 == 7 }

// NewCrowd draws the recordings of a busy observatory, whose popularity falls off by Zipf's law. Most are packed on one to three
// of the nodes, and every sixth has over a hundred channels. Their sizes lie between the least and the most of those log2s that
// are up to 30, and each larger one adds an even recording. Sizes and sweeps go by rank, so all seeds bring about as much work.
// A share of the dedispersions are folds, and the rest store voltages.
func NewCrowd(seed uint64, nodes int, log2s []int, recordings int, folds float64) *Script {
	s, random := &Script{seed: seed, crowd: true}, rand.New(rand.NewPCG(seed, 0))
	usual := slices.DeleteFunc(slices.Clone(log2s), func(log2 int) bool { return log2 > 30 })
	least, most := 30.0, 30.0
	if len(usual) > 0 {
		least, most = float64(slices.Min(usual)), float64(slices.Max(usual))
	}
	hogged := slices.DeleteFunc(random.Perm(nodes), func(node int) bool { return !Hogged(node) })
	total := 0.0
	for rank := range recordings {
		r := drawRecording(random, rank, least, most)
		if rank%8 != 7 {
			count := min(1+random.IntN(3), nodes)
			r.Holders, hogged = hogged[:min(count, len(hogged))], hogged[min(count, len(hogged)):]
			others := slices.DeleteFunc(random.Perm(nodes), func(node int) bool { return slices.Contains(r.Holders, node) })
			r.Holders, r.Layout = slices.Concat(r.Holders, others)[:count], []string{Paired, Paired, Scattered, Paired}[rank%4]
		}
		sweep, weight := crowdSweeps[rank%len(crowdSweeps)], math.Pow(float64(rank+1), -1.1)
		if r.NChan >= 100 {
			sweep = 0.01
		}
		s.add(random, r, sweep*float64(r.Samples)/r.SweepPerDM(), weight, folds)
		total += weight
	}
	// The reference computes a filter whole, so it is on the smallest popular recording.
	popular := slices.DeleteFunc(slices.Clone(s.signals[:min(5, recordings)]), func(r *Recording) bool { return r.NChan >= 100 })
	smallest := slices.MinFunc(popular, func(a, b *Recording) int { return cmp.Compare(a.Log2, b.Log2) })
	s.chains = append(s.chains, &chain{smallest, filterShare * total, []*step{{Args: client.Args{Op: client.Filter}}}})
	for _, log2 := range log2s[len(usual):] {
		r := &Recording{Observation: Observation{Band: Band{}.filled(), Samples: 1 << log2, Seed: random.Uint64()}, Log2: log2, Layout: Even}
		s.add(random, r, 71, largeShare*total/float64(len(log2s)-len(usual)), folds)
	}
	return s
}

func drawRecording(random *rand.Rand, rank int, least, most float64) *Recording {
	band := Band{oneOf(random, 600.0, 820, 1400), oneOf(random, 50.0, 100, 200), 1, oneOf(random, 1, 2)}
	log2 := least + (most-least)*math.Mod(0.75+0.618*float64(rank), 1)
	switch {
	case rank%6 == 5:
		band.NChan, band.NPol, log2 = 100+4*random.IntN(51), 2, most
		band.BWMHz = float64(band.NChan) / 2
	case rank%5 == 4:
		band.NChan = 4
	}
	samples := int64(math.Exp2(log2)) / int64(band.NChan*band.NPol) &^ 1023
	return &Recording{Observation: Observation{Band: band, Samples: samples, Seed: random.Uint64()}, Log2: int(math.Round(log2)), Layout: Even}
}

// add adds a recording, with two requests for voltages and one for a fold, each within a tenth of some DM.
func (s *Script) add(random *rand.Rand, r *Recording, dm, weight, folds float64) {
	// The pulsar's own DM is small, since a pulse that crosses the whole band slowly is dear to generate.
	r.DM = min(dm, r.DMFor(r.Samples*int64(r.NChan)/64))
	s.signals = append(s.signals, r)
	for i, share := range []float64{(1 - folds) / 2, (1 - folds) / 2, folds} {
		a := client.Args{
			Op: client.Dedisperse, DMs: []float64{min(dm*(0.9+0.2*random.Float64()), MostDM)},
			Edges: []string{"trim", "pad", "trim"}[i], Reference: "channel",
		}
		if i == 2 {
			a.Output, a.Period, a.Channels = client.Profile, Period, r.NChan*max(1, 64/r.NChan)
		}
		s.chains = append(s.chains, &chain{r, weight * share, []*step{{Args: a}}})
	}
}

// crowdArrivals has a fixed number of arrivals, in which each chain has very nearly its share, so that seeds differ little in their load.
// Unless burst is 0, there is a burst in each period of that length, and half of its jobs are on one of the three most popular recordings.
func (s *Script) crowdArrivals(users int, rate float64, span, burst time.Duration) []arrival {
	random := rand.New(rand.NewPCG(s.seed, 1))
	all := make([]arrival, int(math.Round(rate*span.Seconds())))
	for i, k := range random.Perm(len(all)) {
		all[i] = arrival{time.Duration(random.Int64N(int64(span))), random.IntN(users), chainAt(s.chains, (float64(k)+random.Float64())/float64(len(all)))}
	}
	if burst > 0 {
		bursts := max(1, int(span/burst))
		size := int(inBursts * float64(len(all)) / float64(bursts))
		for k := range bursts {
			start := time.Duration((float64(k) + 0.3 + 0.4*random.Float64()) * float64(span) / float64(bursts))
			target := s.signals[k%min(3, len(s.signals))]
			onTarget := slices.DeleteFunc(slices.Clone(s.chains), func(c *chain) bool { return c.signal != target })
			for i := range size {
				a := &all[k*size+i]
				if a.at = start + time.Duration(random.Int64N(int64(burstLength))); i%2 == 1 && a.chain.signal.Log2 <= 30 {
					a.chain = chainAt(onTarget, random.Float64())
				}
			}
		}
	}
	slices.SortStableFunc(all, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	return all
}

// chainAt returns the chain that lies some share of the way through the chains' weights.
func chainAt(chains []*chain, share float64) *chain {
	total := 0.0
	for _, c := range chains {
		total += c.weight
	}
	left := share * total
	for _, c := range chains {
		if left -= c.weight; left < 0 {
			return c
		}
	}
	return chains[len(chains)-1]
}

// Offer is a job that a script submits.
type Offer struct {
	At    time.Duration
	User  int
	Input *Recording
	client.Args
}

// Offers returns the first job of each arrival, for models of a cluster. The arguments are as in Mixed.
func (s *Script) Offers(users int, rate float64, span, burst time.Duration) (offers []Offer) {
	for _, a := range s.arrivals(users, rate, span, burst) {
		offers = append(offers, Offer{a.at, a.user, a.chain.signal, a.chain.steps[0].Args})
	}
	return offers
}
