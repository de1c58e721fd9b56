package main

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	// A process is dealt tests of about handSeconds in all. Timed tests mostly wait, and run timedAtOnce at a time.
	handSeconds, timedAtOnce = 20, 8
	// mostInHand keeps processes small. The race detector pauses a whole process now and then, for longer as its memory grows.
	mostInHand = 24
	// hung is only there to end a hang.
	hung = "30m"
	// soon puts a task that finds more work ahead of all that only do some.
	soon = 1e6
	// pythonShares is how many processes share Python's tests, each with a cluster of its own.
	pythonShares = 4
	// seedVariable chooses the delays of a network in memory.
	seedVariable = "CHIRPDB_TEST_SEED"
)

// suite turns checks into tasks.
type suite struct {
	ctx    context.Context
	wanted *regexp.Regexp
	// changed, unless it is nil, has the only tests to run.
	changed changes
	// seeds has one for each time that a test is run.
	seeds []string
	queue *queue
	tally *tally
}

// process is a command to run.
type process struct {
	name  string
	words []string
	dir   string
	env   []string
	// again is the command that runs it by hand, if its words do not.
	again string
	task
}

// add queues a process. Once it has ended, then gets what it printed, and its error.
func (s *suite) add(p process, then func(output string, err error)) {
	p.run = func() {
		words := p.words
		if !p.timed {
			words = slices.Concat([]string{"nice", "-n", "19"}, words)
		}
		cmd := exec.CommandContext(s.ctx, words[0], words[1:]...)
		cmd.Dir, cmd.Env = p.dir, append(os.Environ(), p.env...)
		cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGINT) }, 10*time.Second
		began := time.Now()
		output, err := cmd.CombinedOutput()
		s.tally.ran(p.name, time.Since(began), cmd.ProcessState)
		then(string(output), err)
	}
	s.queue.add(p.task)
}

// step queues a process that is no test, and calls then if it succeeds.
func (s *suite) step(p process, then func(output string)) {
	s.add(p, func(output string, err error) {
		if err != nil {
			s.tally.fail(failure{name: p.name, again: cmp.Or(p.again, strings.Join(p.words, " "))}, output+err.Error())
		} else {
			then(output)
		}
	})
}

func (s *suite) addChore(c chore) {
	name := "make " + c.target
	p := process{name: name, words: []string{"make", c.target}, env: []string{fmt.Sprint("GOMAXPROCS=", c.cores)}, task: task{seconds: cmp.Or(known[name], 100), cores: c.cores}}
	s.step(p, func(string) { s.tally.pass(name) })
}

// addTests compiles a build's packages, all in one command so that nothing is compiled twice, and then links and lists each one's tests.
func (s *suite) addTests(b build) {
	const folders = `{{if and (not .ForTest) (or .TestGoFiles .XTestGoFiles)}}has tests: {{.Dir}}{{end}}`
	compile := process{name: b.name + " compile", again: "make " + b.name, words: b.command(slices.Concat([]string{"list", "-export", "-test", "-f", folders}, b.packages)...), env: b.env}
	compile.task = task{seconds: 2 * soon, cores: max(1, s.queue.cores/4)} // and any that are idle
	s.step(compile, func(output string) {
		root, _ := os.Getwd()
		for line := range strings.Lines(output) {
			if dir, ok := strings.CutPrefix(strings.TrimSpace(line), "has tests: "); ok {
				folder, _ := filepath.Rel(root, dir) // both are absolute
				if s.changed == nil || s.changed[folder] != nil {
					s.link(b, folder, filepath.Join(root, "bin", b.name+"s", strings.ReplaceAll(folder, "/", "-")+".test"))
				}
			}
		}
	})
}

func (s *suite) link(b build, folder, program string) {
	longest := 0.0
	for name, seconds := range known {
		if strings.HasPrefix(name, b.name+" "+folder+" ") {
			longest = max(longest, seconds)
		}
	}
	first := task{seconds: soon + longest, cores: 1}
	s.step(process{name: b.name + " link", words: b.command("test", "-vet=off", "-c", "-o", program, "./"+folder), env: b.env, task: first}, func(string) {
		s.step(process{name: b.name + " link", words: []string{program, "-test.list", "^(Test|Fuzz|Example)"}, dir: folder, task: first}, func(output string) {
			tests := slices.DeleteFunc(strings.Fields(output), func(test string) bool {
				return !s.wanted.MatchString(folder+" "+test) || s.changed != nil && !slices.Contains(s.changed[folder], test)
			})
			for _, seed := range s.seeds {
				s.deal(round{b, folder, seed}, program, tests)
			}
		})
	})
}

// A round is one run of a package's tests.
type round struct {
	build
	folder, seed string
}

func (r round) String() string { return r.name + " " + r.folder }

// failureOf describes the failure of some tests, or of their process.
func (r round) failureOf(name string, tests ...string) failure {
	again := fmt.Sprintf(`make %s ONLY='^%s (%s)\b'`, r.name, regexp.QuoteMeta(r.folder), strings.Join(tests, "|"))
	if r.seed == "" {
		return failure{name: name, seed: "the default", again: again}
	}
	return failure{name: name, seed: r.seed, again: seedVariable + "=" + r.seed + " " + again}
}

// deal queues a package's tests.
func (s *suite) deal(r round, program string, tests []string) {
	b, folder := r.build, r.folder
	byReservation := map[int][]string{}
	for _, test := range tests {
		n := shards[folder+" "+test]
		for i := range n {
			s.addHand(r, program, hand{[]string{test}, b.expected(folder, test)}, 0, "-shard", fmt.Sprintf("%d/%d", i, n))
		}
		if cores := reservation(folder, test); n == 0 {
			byReservation[cores] = append(byReservation[cores], test)
		}
	}
	for _, cores := range slices.Sorted(maps.Keys(byReservation)) {
		most := float64(handSeconds)
		if cores > 0 {
			most *= timedAtOnce / 2
		}
		for _, h := range hands(byReservation[cores], most, func(test string) float64 { return b.expected(folder, test) }) {
			s.addHand(r, program, h, cores)
		}
	}
}

// A hand is the tests of one process.
type hand struct {
	tests   []string
	seconds float64
}

// hands deals tests, the longest first, each to the hand that has least, so that few hands have more than some seconds.
func hands(tests []string, most float64, seconds func(string) float64) []hand {
	total := 0.0
	for _, test := range tests {
		total += min(most, seconds(test))
	}
	dealt := make([]hand, max(int(math.Ceil(total/most)), (len(tests)+mostInHand-1)/mostInHand))
	for _, test := range slices.SortedStableFunc(slices.Values(tests), func(a, b string) int { return cmp.Compare(seconds(b), seconds(a)) }) {
		least := &dealt[0]
		for i := range dealt {
			if dealt[i].seconds < least.seconds {
				least = &dealt[i]
			}
		}
		least.tests, least.seconds = append(least.tests, test), least.seconds+seconds(test)
	}
	return dealt
}

func (s *suite) addHand(r round, program string, h hand, reserved int, flags ...string) {
	p := process{name: r.String(), dir: r.folder, env: []string{"GORACE=atexit_sleep_ms=0", seedVariable + "=" + r.seed}}
	p.task = task{seconds: h.seconds, cores: max(1, reserved), timed: reserved > 0}
	p.words = append([]string{program, "-test.v", "-test.paniconexit0", "-test.timeout", hung, "-test.run", "^(" + strings.Join(h.tests, "|") + ")$"}, flags...)
	if p.timed {
		p.words = append(p.words, "-test.parallel", fmt.Sprint(min(timedAtOnce, s.queue.cores)))
	} else {
		p.env = append(p.env, "GOMAXPROCS=2") // so that goroutines still run at once
	}
	s.add(p, func(output string, err error) { s.tally.judge(r, h.tests, output, err) })
}

// addPython queues Python's tests, if $CHIRPDB_PYTHON names an interpreter that can run them.
func (s *suite) addPython() {
	python := os.Getenv("CHIRPDB_PYTHON")
	files := slices.DeleteFunc(pythonTests("python/tests"), func(file string) bool { return python == "" || !s.wanted.MatchString("python "+file) })
	shares := make([][]string, pythonShares)
	for i, file := range files {
		share := &shares[i%pythonShares]
		if s.changed == nil {
			*share = append(*share, file)
		}
		for _, test := range s.changed[file] {
			*share = append(*share, file+"::"+test)
		}
	}
	for i, share := range shares {
		if len(share) > 0 {
			for range s.seeds {
				s.addPytest(fmt.Sprint("pytest ", i), python, share)
			}
		}
	}
}

// pytestFailure matches a line of pytest's summary.
var pytestFailure = regexp.MustCompile(`(?m)^(?:FAILED|ERROR) (\S+::\w+)`)

func (s *suite) addPytest(name, python string, tests []string) {
	const command = "-m pytest -q -p no:cacheprovider"
	p := process{name: name, words: slices.Concat([]string{python}, strings.Fields(command), tests)}
	p.task = task{seconds: cmp.Or(known[name], 100), cores: 4, timed: true}
	s.add(p, func(output string, err error) {
		if err == nil {
			s.tally.pass(name)
			s.tally.say(output[strings.LastIndex(strings.TrimSpace(output), "\n")+1:])
			return
		}
		var failed []string
		for _, found := range pytestFailure.FindAllStringSubmatch(output, -1) {
			failed = append(failed, found[1])
		}
		if failed == nil {
			failed = tests
		}
		which := strings.Join(slices.Compact(failed), " ")
		s.tally.fail(failure{name: name + " " + which, again: "$CHIRPDB_PYTHON " + command + " " + which}, output+err.Error())
	})
}

func isPythonTest(path string) bool {
	name := filepath.Base(path)
	return strings.HasSuffix(name, "_test.py") || strings.HasPrefix(name, "test_") && strings.HasSuffix(name, ".py")
}

// pythonTests returns the files that pytest would collect from a folder.
func pythonTests(folder string) (files []string) {
	_ = filepath.WalkDir(folder, func(path string, _ fs.DirEntry, _ error) error { // which never fails
		if isPythonTest(path) {
			files = append(files, path)
		}
		return nil
	})
	return files
}
