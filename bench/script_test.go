package bench

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func TestASeedFixesTheArrivals(t *testing.T) {
	of := func(seed uint64, burst time.Duration) []arrival {
		return NewScript(seed, []int{26, 28}, 4, Layouts).arrivals(60, 0.5, time.Hour, burst)
	}
	steady, bursts := of(1, 0), of(1, time.Minute)
	if !reflect.DeepEqual(steady, of(1, 0)) || reflect.DeepEqual(steady, of(2, 0)) {
		t.Error("the arrivals are not a function of the seed")
	}
	together := 0
	for _, a := range bursts {
		if a.at%time.Minute == time.Minute/2 {
			together++
		}
	}
	if n := len(steady); n < 1700 || n > 1900 || len(bursts) != n || together != n/2 {
		t.Errorf("%d steady arrivals; with bursts %d, of which %d together", n, len(bursts), together)
	}
}

func TestEveryScriptIsValid(t *testing.T) {
	for seed := range uint64(6) {
		for _, c := range slices.Concat(
			NewScript(seed, []int{22, 24, 26, 28, 30, 33}, 4, Layouts, 0.25, 1.2).chains,
			NewCrowd(seed, 75, []int{26, 30, 33}, 12, 0.2).chains, NewCrowd(seed, 3, []int{22, 24}, 12, 0.2).chains,
		) {
			pulsar, err := c.signal.generator()
			if err != nil {
				t.Fatalf("%v: %v", c.signal, err)
			}
			input := pulsar.Meta()
			for _, s := range c.steps {
				if s.Op == client.Filter {
					continue
				}
				r, err := recipe.Resolve(s.Args, input, nil)
				if err != nil {
					t.Fatalf("seed %d, %v, %+v: %v", seed, c.signal, s.Args, err)
				}
				input = r.Results[0].Meta
			}
		}
	}
}
