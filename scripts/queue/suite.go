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
)

// suite turns checks into tasks.
type suite struct {
	ctx    context.Context
	wanted *regexp.Regexp
	queue  *queue
	tally  *tally
}

// process is a command to run.
type process struct {
	name  string
	words []string
	dir   string
	env   []string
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
			s.tally.fail(p.name, output+err.Error())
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
	compile := process{name: b.name + " compile", words: b.command(slices.Concat([]string{"list", "-export", "-test", "-f", folders}, b.packages)...), env: b.env}
	compile.task = task{seconds: 2 * soon, cores: max(1, s.queue.cores/4)} // and any that are idle
	s.step(compile, func(output string) {
		root, _ := os.Getwd()
		for line := range strings.Lines(output) {
			if dir, ok := strings.CutPrefix(strings.TrimSpace(line), "has tests: "); ok {
				folder, _ := filepath.Rel(root, dir) // both are absolute
				s.link(b, folder, filepath.Join(root, "bin", b.name+"s", strings.ReplaceAll(folder, "/", "-")+".test"))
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
			s.deal(b, folder, program, slices.DeleteFunc(strings.Fields(output), func(test string) bool { return !s.wanted.MatchString(folder + " " + test) }))
		})
	})
}

// deal queues a package's tests.
func (s *suite) deal(b build, folder, program string, tests []string) {
	byReservation := map[int][]string{}
	for _, test := range tests {
		n := shards[folder+" "+test]
		for i := range n {
			s.addHand(b, folder, program, hand{[]string{test}, b.expected(folder, test)}, 0, "-shard", fmt.Sprintf("%d/%d", i, n))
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
			s.addHand(b, folder, program, h, cores)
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

func (s *suite) addHand(b build, folder, program string, h hand, reserved int, flags ...string) {
	p := process{name: b.name + " " + folder, dir: folder, env: []string{"GORACE=atexit_sleep_ms=0"}, task: task{seconds: h.seconds, cores: max(1, reserved), timed: reserved > 0}}
	p.words = append([]string{program, "-test.v", "-test.paniconexit0", "-test.timeout", hung, "-test.run", "^(" + strings.Join(h.tests, "|") + ")$"}, flags...)
	if p.timed {
		p.words = append(p.words, "-test.parallel", fmt.Sprint(min(timedAtOnce, s.queue.cores)))
	} else {
		p.env = append(p.env, "GOMAXPROCS=2") // so that goroutines still run at once
	}
	s.add(p, func(output string, err error) { s.tally.judge(p.name, h.tests, output, err) })
}

// addPython queues Python's tests, if $CHIRPDB_PYTHON names an interpreter that can run them.
func (s *suite) addPython() {
	python := os.Getenv("CHIRPDB_PYTHON")
	files := slices.DeleteFunc(pythonTests("python/tests"), func(file string) bool { return python == "" || !s.wanted.MatchString("python "+file) })
	for i := range min(pythonShares, len(files)) {
		p := process{name: fmt.Sprint("pytest ", i), words: []string{python, "-m", "pytest", "-q", "-p", "no:cacheprovider"}}
		for ; i < len(files); i += pythonShares {
			p.words = append(p.words, files[i])
		}
		p.task = task{seconds: cmp.Or(known[p.name], 100), cores: 4, timed: true}
		s.step(p, func(output string) {
			s.tally.pass(p.name)
			s.tally.say(output[strings.LastIndex(strings.TrimSpace(output), "\n")+1:])
		})
	}
}

// pythonTests returns the files that pytest would collect from a folder.
func pythonTests(folder string) (files []string) {
	_ = filepath.WalkDir(folder, func(path string, _ fs.DirEntry, _ error) error { // which never fails
		if name := filepath.Base(path); strings.HasSuffix(name, "_test.py") || strings.HasPrefix(name, "test_") && strings.HasSuffix(name, ".py") {
			files = append(files, path)
		}
		return nil
	})
	return files
}
