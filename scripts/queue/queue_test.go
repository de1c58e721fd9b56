package main

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestEveryTaskRunsOnceAndTimedOnesKeepTheirCores(t *testing.T) {
	for _, cores := range []int{1, 2, 32} {
		synctest.Test(t, func(t *testing.T) {
			q, random := newQueue(cores), rand.New(rand.NewPCG(1, 2))
			var mu sync.Mutex
			var order []float64
			reserved, runs := 0, make([]int, 200)
			for i := range runs {
				k := task{seconds: float64(1 + random.IntN(50)), cores: 1 + random.IntN(6), timed: i%4 == 0}
				k.run = func() {
					mu.Lock()
					if runs[i]++; k.timed {
						if reserved > 0 && reserved+k.cores > cores {
							t.Errorf("a task took %d of %d cores, of which %d were reserved", k.cores, cores, reserved)
						}
						reserved, order = reserved+k.cores, append(order, -k.seconds)
						defer func() { mu.Lock(); reserved -= k.cores; mu.Unlock() }()
					}
					mu.Unlock()
					time.Sleep(time.Duration(k.seconds) * time.Second)
				}
				q.add(k)
			}
			late := false
			q.add(task{cores: 1, run: func() { q.add(task{cores: 1, run: func() { late = true }}) }})
			q.run()
			if slices.Min(runs) != 1 || slices.Max(runs) != 1 || !late || cores == 1 && !slices.IsSorted(order) {
				t.Errorf("on %d cores the tasks ran %v times, the timed ones in the order %v, and one that was added late: %v", cores, runs, order, late)
			}
		})
	}
}

func TestEveryTestIsDealtOnce(t *testing.T) {
	for n := range 200 {
		var tests, dealt []string
		for i := range n {
			tests = append(tests, fmt.Sprintf("Test%03d%*s", i, i*i%90, ""))
		}
		for _, h := range hands(tests, 20, func(test string) float64 { return float64(len(test)) / 10 }) {
			if dealt = append(dealt, h.tests...); len(h.tests) == 0 {
				t.Fatalf("of %d tests, a hand has none, and so would run them all", n)
			}
		}
		if slices.Sort(dealt); !slices.Equal(dealt, tests) {
			t.Fatalf("%v were dealt as %v", tests, dealt)
		}
	}
}

func TestNoFailureIsMissed(t *testing.T) {
	const passes = "=== RUN   TestA\n--- PASS: TestA (0.10s)\n"
	ended := errors.New("exit status 2")
	for what, c := range map[string]struct {
		output string
		err    error
		fails  bool
	}{
		"both pass":          {passes + "--- PASS: TestB (1.00s)\n", nil, false},
		"one skips":          {passes + "--- SKIP: TestB (1.00s)\n", nil, false},
		"one fails":          {passes + "--- FAIL: TestB (1.00s)\n    --- PASS: TestB/a (1.00s)\n", ended, true},
		"one panics":         {passes + "=== RUN   TestB\npanic: no\n", ended, true},
		"one never runs":     {passes, nil, true},
		"only a part passes": {passes + "    --- PASS: TestB/a (1.00s)\n", nil, true},
		"a race at the end":  {passes + "--- PASS: TestB (1.00s)\nWARNING: DATA RACE\n", ended, true},
	} {
		tally := newTally(io.Discard)
		tally.judge(round{build: plain, folder: "p"}, []string{"TestA", "TestB"}, c.output, c.err)
		if err := tally.sumUp(0); (err != nil) != c.fails {
			t.Errorf("when %s, the error is %v", what, err)
		}
	}
}

func TestTheListedPackagesExist(t *testing.T) {
	folders := slices.Clone(raced.packages)
	for folder := range timedPackages {
		folders = append(folders, folder)
	}
	for _, folder := range folders {
		if _, err := os.Stat("../../" + folder); err != nil {
			t.Error(err)
		}
	}
}
