package main

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
)

// oneBurst returns the first seconds of a crowd, on its least recordings.
func oneBurst(rate float64) Case {
	c := suites["crowd"](1, 0)
	c.Traffic.Rate, c.Traffic.Span, c.Traffic.Burst, c.Traffic.Log2 = rate, 4, 4, 26
	return c
}

func TestACrowdsSlowestJobsTakeAtMostThreeTimesAsLongAsAlone(t *testing.T) {
	jobs := must(simulate(oneBurst(8)))
	for _, r := range jobs {
		if spent := r.Queued + r.Path.Total(); r.Path.Computing <= 0 || spent > r.Seconds || r.Idle <= 0 || r.Idle >= 1 {
			t.Errorf("its path has %.2f s, and the nodes were idle for %.2f of the time: %v", spent, r.Idle, r)
		}
	}
	var text strings.Builder
	if err := report(&text, jobs, 1); err != nil || len(jobs) != 32 || !(alone.of(jobs) > 0) {
		t.Fatalf("%d jobs ended, and the report is %s (%v)", len(jobs), &text, err)
	}
	var broken error
	if overAlone.of(jobs) > 3 {
		broken = fmt.Errorf("the model gives\n%s", &text)
	}
	knownbug.Expect(t, "In a crowd, jobs wait for each other while nodes idle", broken)
}

func TestACrowdRepeatsExactly(t *testing.T) {
	first, second := must(simulate(oneBurst(2))), must(simulate(oneBurst(2)))
	for i := range first {
		first[i].Real = second[i].Real
	}
	if !reflect.DeepEqual(first, second) {
		t.Errorf("%v\nand then %v", first, second)
	}
}
