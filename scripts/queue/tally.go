package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// tally collects verdicts from many goroutines, and prints each failure as it comes.
type tally struct {
	mu              sync.Mutex
	out             io.Writer
	passed, skipped int
	failed          []failure
	known           []string           // the tests that failed as expected, by a known bug
	seconds         map[string]float64 // of each test that passed, and of each chore
	costs           map[string]*cost   // by the processes' name
}

// failure is what the end of the log says about a check that failed. Only Go's tests have a seed.
type failure struct{ name, seed, again string }

// cost is what some processes took. It leaves out the processor time of nodes that outlive the command that started them.
type cost struct{ wall, processor, longest time.Duration }

func newTally(out io.Writer) *tally {
	return &tally{out: out, seconds: map[string]float64{}, costs: map[string]*cost{}}
}

func (t *tally) ran(name string, wall time.Duration, ended *os.ProcessState) {
	t.mu.Lock()
	defer t.mu.Unlock()
	c := cmp.Or(t.costs[name], &cost{})
	t.costs[name], c.wall, c.longest = c, c.wall+wall, max(c.longest, wall)
	if ended != nil {
		c.processor += ended.UserTime() + ended.SystemTime()
	}
}

func (t *tally) say(text string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	fmt.Fprint(t.out, text)
}

// pass counts a process that has run, and is one check.
func (t *tally) pass(name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.passed, t.seconds[name] = t.passed+1, t.costs[name].wall.Seconds()
}

func (t *tally) fail(f failure, output string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.failed = append(t.failed, f)
	fmt.Fprintf(t.out, "\n======== FAILED: %s\n%s\n", f.name, output)
}

var (
	// about matches the lines after which a verbose run's output belongs to some test.
	about   = regexp.MustCompile(`^(?:=== \w+|\s*--- \w+:) +([^/\s]+)`)
	verdict = regexp.MustCompile(`^--- (PASS|FAIL|SKIP): (\S+) \(([\d.]+)s\)`)
)

// judge counts the tests of one process, from what it printed. A test without a verdict has failed, and so has a process that ended badly.
func (t *tally) judge(r round, tests []string, output string, err error) {
	name := r.String()
	said, verdicts, seconds := map[string]*strings.Builder{"": {}}, map[string]string{}, map[string]float64{}
	test := ""
	for line := range strings.Lines(output) {
		if m := about.FindStringSubmatch(line); m != nil {
			test, said[m[1]] = m[1], cmp.Or(said[m[1]], &strings.Builder{})
		}
		if m := verdict.FindStringSubmatch(line); m != nil {
			verdicts[m[2]] = m[1]
			seconds[m[2]], _ = strconv.ParseFloat(m[3], 64)
		}
		said[test].WriteString(line)
	}
	explained := false
	for _, test := range tests {
		switch verdicts[test] {
		case "FAIL":
			explained = true
			t.fail(r.failureOf(name+" "+test, test), said[test].String())
		case "PASS", "SKIP":
			t.count(name+" "+test, verdicts[test], seconds[test], said[test].String())
		}
	}
	if unjudged := slices.DeleteFunc(slices.Clone(tests), func(test string) bool { return verdicts[test] != "" }); len(unjudged) > 0 || err != nil && !explained {
		t.fail(r.failureOf(name, tests...), fmt.Sprintf("%s\nIt ended with %v, and gave no verdict on %v.", output, err, unjudged))
	}
}

func (t *tally) count(test, verdict string, seconds float64, output string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.seconds[test] = max(t.seconds[test], seconds)
	if verdict == "PASS" {
		t.passed++
	} else {
		t.skipped++
	}
	if strings.Contains(output, "failed as expected, by the known bug") {
		t.known = append(t.known, test)
	}
}

// sumUp prints where the time went, and the verdicts. It returns an error if anything failed.
func (t *tally) sumUp(wall time.Duration) error {
	fmt.Fprintf(t.out, "\n%.0f s in all. The processes that took most, in seconds:\n%9s %9s %9s\n", wall.Seconds(), "PROCESSOR", "WALL", "LONGEST")
	dearest := slices.SortedFunc(maps.Keys(t.costs), func(a, b string) int { return cmp.Compare(t.costs[b].wall, t.costs[a].wall) })
	for _, name := range dearest[:min(30, len(dearest))] {
		c := t.costs[name]
		fmt.Fprintf(t.out, "%9.0f %9.0f %9.0f  %s\n", c.processor.Seconds(), c.wall.Seconds(), c.longest.Seconds(), name)
	}
	for _, test := range slices.Compact(slices.Sorted(slices.Values(t.known))) {
		fmt.Fprintln(t.out, "failed as expected:", test)
	}
	fmt.Fprintf(t.out, "%d passed, %d failed, %d skipped\n", t.passed, len(t.failed), t.skipped)
	for _, f := range t.failed {
		fmt.Fprintln(t.out, "FAILED:", f.name)
		if f.seed != "" {
			fmt.Fprintln(t.out, "    seed:", f.seed)
		}
		fmt.Fprintln(t.out, "    again:", f.again)
	}
	if len(t.failed) > 0 || t.passed == 0 {
		return fmt.Errorf("%d checks failed, and %d passed", len(t.failed), t.passed)
	}
	return nil
}
