package main

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-ridge/chirpdb/bench"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// planningSeconds is what a job takes of a core of the node that it is submitted to (journal/simulated-grid.md).
const planningSeconds = 21e-3 / 0.5

// Traffic is a phase of bursts in bench mixed. Its times are in seconds.
type Traffic struct {
	// Crowd is that command's flag. Without it, the script is that of the sixty users in docs/performance.md.
	Crowd             bool
	Rate, Span, Burst float64
	Folds             float64 // the share of a crowd's jobs
	Recordings, Log2  int     // how many a crowd has, and the size of the largest
	Large             []int   // the sizes of any further ones, of over 2^30 samples
}

// scripted returns some traffic from sixty users, on 75 rented machines of which a tenth are hogged.
func scripted(seed uint64, i int, t Traffic) Case {
	return Case{
		Name: fmt.Sprintf("%03d", i), Seed: seed + uint64(i), Nodes: 75, Seats: 6, Load: "hog", Rough: true,
		Users: 60, Caches: true, Traffic: &t,
	}
}

func (c *Case) offers() []bench.Offer {
	script := bench.NewScript(c.Seed, []int{26, 28, 30}, 3, []string{bench.Hashed, bench.Even, bench.Paired}, 0.25)
	if c.Traffic.Crowd {
		script = bench.NewCrowd(c.Seed, c.Nodes, append([]int{26, c.Traffic.Log2}, c.Traffic.Large...), c.Traffic.Recordings, c.Traffic.Folds)
	}
	return script.Offers(c.Users, c.Traffic.Rate, duration(c.Traffic.Span), duration(c.Traffic.Burst))
}

// play runs a case's traffic. Its slowest jobs are then run again one at a time, with no hogs.
func play(c Case) ([]Result, error) {
	w, offers := newWorld(c), c.offers()
	hogs := slices.DeleteFunc(w.Up(), func(node int) bool { return !bench.Hogged(node) })
	for _, m := range w.machines {
		m.tunnelTraffic()
	}
	w.afflict(hogs)
	w.watchProcessors()
	// The traffic's own stream places the recordings and picks the desks, so that no change to the scheduler alters them.
	random, inputs := rand.New(rand.NewPCG(c.Seed, 2)), map[*bench.Recording]*input{}
	jobs := make([]job, len(offers))
	for i, o := range offers {
		if inputs[o.Input] == nil {
			inputs[o.Input] = placeRecording(c, fmt.Sprint("r", len(inputs)), o.Input, random)
		}
		j := job{world: w, Case: c, user: fmt.Sprint(o.User), input: inputs[o.Input], args: o.Args, desk: c.Seats + random.IntN(c.Nodes-c.Seats)}
		if o.Op == recipe.Filter {
			j.input = j.input.withResponse()
		}
		j.Name, j.Log2, j.result.Number = fmt.Sprintf("%s/%03d/%s/%v", c.Name, i, o.Op, o.Input), o.Input.Log2, i
		jobs[i] = j
		w.after(o.At.Seconds(), func() { w.arrive(j) })
	}
	if err := w.run(len(jobs)); err != nil {
		return nil, err
	}
	for i := range w.results {
		w.explain(&w.results[i])
	}
	for _, node := range hogs {
		w.relieve(w.machines[node])
	}
	results := slices.Clone(w.results)
	for _, r := range slowest(results) {
		w.arrive(jobs[r.Number])
		if err := w.run(len(w.results) + 1); err != nil {
			return nil, err
		}
		r.Alone = w.results[len(w.results)-1].Seconds
	}
	return results, nil
}

// arrive has a copy of a job planned at its desk, and then offered to the admitter.
func (w *world) arrive(j job) {
	j.submitted = w.now
	planning := new(activity)
	w.ask(planning, &w.machines[j.desk].cpu, planningSeconds)
	planning.await(func() { w.offer(&j) })
}
