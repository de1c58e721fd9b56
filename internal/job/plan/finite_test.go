package plan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

var everyKindOfJob = map[string]recipe.Args{
	"voltage":    {Op: recipe.Dedisperse, DMs: []float64{3}},
	"filterbank": {Op: recipe.Dedisperse, DMs: []float64{3, 4}, Output: signal.Filterbank, Channels: 64},
	"profile":    {Op: recipe.Dedisperse, DMs: []float64{3}, Output: signal.Profile, Channels: 64, Period: 0.002},
	"fft":        {Op: recipe.FFT},
	"padded":     {Op: recipe.Dedisperse, DMs: []float64{300}, Edges: recipe.Pad},
	"search":     {Op: recipe.Search, DMRange: "0:20:1", Channels: 64},
	"series":     {Op: recipe.Search, DMs: []float64{3, 4}, Channels: 64, Output: signal.Series},
}

func oneOf[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// degraded returns a job on a random recording, sealed or in two copies, and a cluster of which any nodes but one may be down.
func degraded(t *testing.T, args recipe.Args, random *rand.Rand) Request {
	n, channels := oneOf(random, 3, 8, 15, 40), oneOf(random, 1, 1, 4)
	meta := signal.Meta{
		Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: int64(4+random.IntN(3)) << (16 + random.IntN(9)), NChan: channels, NPol: 1,
		FreqMHz: 1400, BWMHz: 16, Rate: 16e6 / float64(channels),
	}
	rec, err := recipe.Resolve(args, meta, nil)
	if err != nil {
		t.Fatal(err)
	}
	up := random.Perm(n)[random.IntN(oneOf(random, min(4, n), n)):]
	r := Request{Seed: 1, Placement: oneOf(random, Auto, Auto, Auto, Stay, Spread, Cache, Rebalance), Uses: random.IntN(3), Caching: Caching{Reuses: random.IntN(2), Widest: n}}
	r.Nodes = slices.DeleteFunc(oneOf(random, machines(n), unequal(n, 4, random), unequal(n, 100, random)), func(p load.Report) bool { return !slices.Contains(up, p.Node) })
	cores, machine := oneOf(random, 1, 2, 16), uint64(random.IntN(2))
	for i := range r.Nodes {
		p := &r.Nodes[i]
		p.Cores, p.Machine, p.Pool, p.PoolCores = cores, machine, machine, 4
	}

	var stored []signal.Box
	sealed, pieces := random.IntN(3) > 0, int64(1+random.IntN(oneOf(random, 6, 40)))
	for k := range pieces {
		box := signal.Box{Streams: channels, From: k * meta.Samples / pieces, To: (k + 1) * meta.Samples / pieces}
		p := Piece{Bytes: 2 * box.Len() * int64(channels), Nodes: [2]int{random.IntN(n), oneOf(random, up...)}}
		if sealed && slices.Contains(up, p.Nodes[0]) {
			p.Nodes[1] = p.Nodes[0]
		} else if sealed {
			p.Nodes[0], p.Sources = p.Nodes[1], up[:min(9, len(up))]
		}
		stored, r.Pieces = append(stored, box), append(r.Pieces, p)
	}
	r.Caching.Homes = func(ids []int) (homes [][2]int) {
		for k := range stored {
			homes = append(homes, [2]int{ids[k%len(ids)], ids[(k+1)%len(ids)]})
		}
		return homes
	}
	r.Stages = func(name string, shape flow.Shape) ([]flow.Stage, error) {
		m, _ := method.Named(name)
		shape.Stored = [][]signal.Box{stored}
		program, err := m.Program(rec, shape)
		if err != nil {
			return nil, err
		}
		return program.Stages(), nil
	}
	return r
}

// notFinite returns the path to a number within a value that is infinite or NaN, or nothing.
func notFinite(v reflect.Value) string {
	switch v.Kind() {
	case reflect.Float32, reflect.Float64:
		if f := v.Float(); math.IsNaN(f) || math.IsInf(f, 0) {
			return fmt.Sprint(" is ", f)
		}
	case reflect.Struct:
		for i := range v.NumField() {
			if path := notFinite(v.Field(i)); path != "" {
				return "." + v.Type().Field(i).Name + path
			}
		}
	case reflect.Slice, reflect.Array, reflect.Map:
		for key, element := range v.Seq2() {
			if path := notFinite(element); path != "" {
				return fmt.Sprintf("[%v]%s", key, path)
			}
		}
	}
	return ""
}

// sharedOut returns the sum of the nodes' shares in a stage of the last plan priced.
func (p *pricer) sharedOut(stage int) (sum float64) {
	for _, i := range p.active {
		sum += p.keepers[stage][i]
	}
	return sum
}

// A job's record is JSON, so one figure that is not finite refuses the job, even in a plan that would lose.
func TestEveryFigureIsFiniteWhicheverNodesAreDown(t *testing.T) {
	for kind, args := range everyKindOfJob {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(400) {
				check := func(figures any, err error) {
					t.Helper()
					if err != nil {
						t.Fatalf("seed %d: %v", seed, err)
					}
					if path := notFinite(reflect.Indirect(reflect.ValueOf(figures))); path != "" {
						t.Fatalf("seed %d: %T%s", seed, figures, path)
					}
				}
				s, err := New(degraded(t, args, rand.New(rand.NewPCG(seed, 1))))
				check(nil, err)
				alternatives, err := s.Alternatives(t.Context())
				check(alternatives, err)
				for alt := range alternatives.Plans {
					choice, err := s.Fit(alternatives, alt, s.ids(s.found[alt].nodes))
					check(choice, err)
					for stage := range choice.Stages {
						if sum := s.sharedOut(stage); math.Abs(sum-1) > 1e-9 {
							t.Fatalf("seed %d: the shares of stage %q sum to %v", seed, choice.Stages[stage].Name, sum)
						}
					}
					check(s.Explain(choice, make([]Price, len(s.found))), nil)
				}
			}
		})
	}
}
