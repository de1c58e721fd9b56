// A cluster's handshakes are a quarter of a case's work, and this key exchange is part of that.
//
//go:debug tlsmlkem=0

package sim

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/faults/defect"
	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
)

var (
	only  = flag.String("case", "", "run this `case` alone; -v shows its record and the nodes' log")
	seed  = flag.Uint64("seed", 1, "the seed of the enumeration")
	most  = flag.Int("most", 0, "enumerate faults at up to this many steps of each name, where 0 takes a sample")
	drawn = flag.Int("drawn", 0, "with -most, also run this many seeds of each scenario with drawn faults")
	steps = flag.String("steps", "", "do faults only at the steps whose names match this `pattern`")
	kinds = flag.String("faults", "", "do only the faults whose names match this `pattern`")
	shard = flag.String("shard", "0/1", "run only the `I/N`th share of the scenarios, or with -most of their cases")
)

func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(1) // few things happen at one instant, and threads would only wait for each other
	debug.SetGCPercent(400)
	os.Exit(m.Run())
}

// transcript takes a case's record and its nodes' log.
type transcript struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (t *transcript) Write(p []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text.Write(p)
}

// try runs a case, and returns what it did wrong.
func try(t *testing.T, c Case, out io.Writer) (o Outcome, wrong []string) {
	var log transcript
	out = io.MultiWriter(out, &log)
	slog.SetDefault(slog.New(slog.NewTextHandler(out, nil)))
	// A loop that never waits stops the simulated clock, and so does a lock that is held across a wait.
	defer time.AfterFunc(2*time.Minute, func() {
		debug.SetTraceback("all")
		panic(fmt.Sprintf("the clock has stopped in case %s", c))
	}).Stop()
	memnet.Bubble(t, func(t *testing.T) {
		var err error
		if o, err = Run(c, filepath.Join(t.TempDir(), "cluster"), out); err != nil {
			wrong = append(wrong, err.Error())
		}
	})
	for _, v := range history.Violations(o.Ops) {
		wrong = append(wrong, v.String())
	}
	for line := range strings.Lines(log.text.String()) {
		if strings.Contains(line, "panic") {
			wrong = append(wrong, line)
		}
	}
	return o, wrong
}

func run(t *testing.T, c Case) (o Outcome) {
	t.Run(c.String(), func(t *testing.T) {
		var log transcript
		var wrong []string
		var out io.Writer = &log
		if *only != "" && testing.Verbose() {
			out = io.MultiWriter(out, os.Stdout)
		}
		if o, wrong = try(t, c, out); len(wrong) > 0 {
			saved, _ := os.CreateTemp("", "chirpdb-sim-*.log")
			_, _ = log.text.WriteTo(saved)
			saved.Close()
			t.Errorf("%s\nThe record and the log are in %s. To run it again: go test ./faults/sim -run OneCase -count 10 -failfast -case %s",
				strings.Join(wrong[:min(3, len(wrong))], "\n"), saved.Name(), c)
		}
	})
	return o
}

func TestOneCase(t *testing.T) {
	if *only == "" {
		t.Skip("it needs -case")
	}
	c, err := ParseCase(*only)
	if err != nil {
		t.Fatal(err)
	}
	o := run(t, c)
	t.Logf("%d faults were done, in %v. The steps were %v\n%s", o.Struck, o.Ops[len(o.Ops)-1].Return, o.Steps, history.Summary(o.Ops))
}

// sample runs a scenario with drawn faults, and returns one case of their enumeration.
func sample(t *testing.T, quiet Case) []Case {
	first := quiet
	first.Drawn = 3
	cases := slices.DeleteFunc(Enumerate(quiet, run(t, first).Steps, 1), func(c Case) bool { return c.Fault == LateStart || c.Fault == Blink || c.Fault == Twin }) // which have tests of their own
	if len(cases) == 0 {
		return nil
	}
	return []Case{cases[quiet.hash()>>8%uint64(len(cases))]}
}

// enumerate returns the cases that the flags ask for. The steps of an idle cluster recur in
// every scenario, so each of the others takes only a fifth of the faults there.
func enumerate(t *testing.T, quiet Case, idle map[string]int) (cases []Case) {
	wanted, wantedFault := regexp.MustCompile(*steps), regexp.MustCompile(*kinds)
	if quiet.Scenario != "crowd" { // whose steps differ from run to run
		cases = slices.DeleteFunc(Enumerate(quiet, run(t, quiet).Steps, *most), func(c Case) bool {
			return quiet.Scenario != "idle" && idle[c.Step] > 0 && c.hash()>>32%5 != 0 || !wanted.MatchString(c.Step) || !wantedFault.MatchString(string(c.Fault))
		})
	}
	for i := range uint64(*drawn) {
		cases = append(cases, Case{Scenario: quiet.Scenario, Seed: *seed<<16 + i, Drawn: 4})
	}
	return cases
}

func ownShard(t *testing.T) (part, parts uint64) {
	if _, err := fmt.Sscanf(*shard, "%d/%d", &part, &parts); err != nil {
		t.Fatal(err)
	}
	return part, parts
}

func TestScenarios(t *testing.T) {
	part, parts := ownShard(t)
	choose, scenarios := sample, Scenarios()
	if *most > 0 {
		idle := run(t, Case{Scenario: "idle"}).Steps
		choose = func(t *testing.T, quiet Case) []Case { return enumerate(t, quiet, idle) }
	} else {
		n := uint64(len(scenarios))
		scenarios, part, parts = scenarios[n*part/parts:n*(part+1)/parts], 0, 1
	}
	for _, name := range scenarios {
		t.Run(name, func(t *testing.T) {
			ran, struck := 0, 0
			for _, c := range choose(t, Case{Scenario: name, Seed: *seed}) {
				if c.hash()%parts == part {
					ran, struck = ran+1, struck+min(1, run(t, c).Struck)
				}
			}
			t.Logf("%s: %d cases ran, and %d met a fault", name, ran, struck)
		})
	}
}

// Each of these once broke a promise.
func TestPastFailures(t *testing.T) {
	for _, text := range []string{
		"drop,3,0,repeat,delete:signal,1", // a late drop undid an undrop
		"drop-in-move,3,0,late,delete:signal,1",
		"old-disk,3,0,fail,commit:table.asked+table.audit+table.epoch,1", // a node was shown as sound before it had asked for its audit
		"heal,3,0,stop,post:ingest,1",                                    // with one home down, lost rows were taken for saved
		"heal,3,0,crash,disk:sync,1",
		"old-disk,6,0,lose,call:maintain.offer,5",                                              // one failed call ended an audit
		"drop,3,0,repeat,post:undrop,1",                                                        // and a late undrop a drop
		"second-thoughts,1,0,repeat,post:nodes,1",                                              // a late drain undid its cancellation
		"maintain-in-rebuild,1,0,cut-caller,read:table.epoch+table.epoch-places+table.moved,2", // an empty node's audit ended while it was cut off
		"lost-node,1,0,crash-caller,call:clock,2",                                              // a second node's crash was too brief for the record to show it
		"two-losses,65539,4",                                                                   // the repairer held its lock while a slow disk was indexed
		"remove-in-long-job,1,0,stall,disk:create,22",                                          // only a keepalive ends a write whose sender has lost power
	} {
		c, err := ParseCase(text)
		if err != nil {
			t.Fatal(err)
		}
		struck := 0
		for try := 0; try < 8 && struck == 0 && !t.Failed(); try++ { // the count of a step can differ from run to run
			struck = run(t, c).Struck
		}
		if struck == 0 && !t.Failed() {
			t.Errorf("%s no longer meets its fault", c)
		}
	}
}

// A silent node holds up everyone's poll for equally long. They then all led a recovery at once, and spoilt each other's.
func TestNodesThatStartTogetherRecoverWithoutASilentOne(t *testing.T) {
	clashes := 0
	for seed := range uint64(3) {
		var log transcript
		_, wrong := try(t, Case{Scenario: "power-cut", Seed: seed}, &log)
		if clashes += min(1, strings.Count(log.text.String(), "a recovery of the catalog failed")); wrong != nil {
			t.Error(wrong)
		}
	}
	if clashes > 1 { // two may still begin within one call's time, by chance
		t.Errorf("recoveries clashed in %d runs of 3", clashes)
	}
}

// A node that came late would be a fault that no case has asked for, and that nothing counts.
func TestMachinesThatComeUpTogetherStartTogether(t *testing.T) {
	var log transcript
	if _, wrong := try(t, Case{Scenario: "spill"}, &log); wrong != nil { // which begins with a restart of all
		t.Error(wrong)
	}
	var starts []time.Time
	for _, match := range regexp.MustCompile(`time=(\S+) .* msg=starting`).FindAllStringSubmatch(log.text.String(), -1) {
		at, err := time.Parse(time.RFC3339, match[1])
		if err != nil {
			t.Fatal(err)
		}
		starts = append(starts, at)
	}
	if len(starts) != 8 || starts[7].Sub(starts[4]) > time.Second/2 { // each makes a few calls first
		t.Errorf("the starts were at %v", starts)
	}
}

func TestPromisesHoldWhenANodeStartsAfterTheOthers(t *testing.T) {
	for i, step := range []string{"post:ingest.batch", "post:ingest.batch", "post:ingest.close", "post:jobs"} {
		c := Case{Scenario: []string{"ingest", "append", "ingest", "transpose"}[i], Seed: uint64(i), Fault: LateStart, Step: step, Nth: 1}
		if run(t, c).Struck == 0 {
			t.Errorf("%s met no fault", c)
		}
	}
}

func TestPromisesHoldWhenCallsAreHedged(t *testing.T) {
	for i, c := range []Case{
		{Scenario: "append", Fault: Twin, Step: "post:ingest.batch", Nth: 1},
		{Scenario: "transpose", Fault: Twin, Step: "post:jobs", Nth: 1},
		{Scenario: "ingest", Fault: Blink, Step: "call:replica.put", Nth: 2},
		{Scenario: "subbands", Fault: Blink, Step: "call:job.run", Nth: 2},
	} {
		if c.Seed = uint64(i); run(t, c).Struck == 0 {
			t.Errorf("%s met no fault", c)
		}
	}
}

// A crash of the caller has another driver take over.
func TestResultsOnSpinningDisksCountOnlyOnceTheyAreSynced(t *testing.T) {
	for i, c := range []Case{
		{Scenario: "spinning-transpose", Fault: Blackout, Step: "get:samples", Nth: 1},
		{Scenario: "spinning-transpose", Fault: Fail, Step: "disk:sync", Nth: 1},
		{Scenario: "spinning-long-job", Fault: Blackout, Step: "call:replica.sync", Nth: 5},
		{Scenario: "spinning-long-job", Fault: CrashCaller, Step: "call:replica.sync", Nth: 1},
	} {
		if c.Seed = uint64(i); run(t, c).Struck == 0 {
			t.Errorf("%s met no fault", c)
		}
	}
}

func TestDefectsAreCaught(t *testing.T) {
	for what, c := range map[string]Case{
		"a recording that was not synced": {Scenario: "ingest", Defect: defect.NoSync, Fault: Blackout, Step: "post:ingest.close", Nth: 1},
		"a result that was not synced":    {Scenario: "transpose", Defect: defect.NoSync, Fault: Blackout, Step: "get:samples", Nth: 1},
		"a sync that was put off":         {Scenario: "spinning-transpose", Defect: defect.NoSync, Fault: Blackout, Step: "get:samples", Nth: 1},
		"a copy that was not stored":      {Scenario: "swap-disk", Defect: defect.OneCopy},
	} {
		t.Run(what, func(t *testing.T) {
			for c.Seed = 1; c.Seed <= 8; c.Seed++ { // a check that comes first mends the loss
				_, wrong := try(t, c, io.Discard)
				if slices.ContainsFunc(wrong, func(text string) bool { return strings.HasPrefix(text, string(history.Saved)) }) {
					return
				}
			}
			t.Error("no loss was found")
		})
	}
}

func TestAFaultAtAPingOrAProbeChangesNoVerdict(t *testing.T) {
	for i, f := range []Fault{Fail, Lose, Late, Stall} {
		c := Case{Scenario: []string{"slow-link", "slow-disk"}[i%2], Seed: uint64(i), Fault: f, Step: []string{"call:checkup.ping", "call:checkup.probe"}[i/2], Nth: 20}
		if run(t, c).Struck == 0 {
			t.Errorf("%s met no fault", c)
		}
	}
}

// These scenarios check the verdicts only if no other fault is done.
func TestOnlyThePartThatAilsIsNamedAndAvoided(t *testing.T) {
	for i, name := range []string{"slow-link", "slow-disk", "flap"} {
		run(t, Case{Scenario: name, Seed: uint64(7 + i)})
	}
}

// The audit once ended while the node was down. With no other fault, nothing else shows what it lacks.
func TestAnEmptyNodeThatIsCutOffInItsAuditStaysInDoubt(t *testing.T) {
	run(t, Case{Scenario: "cut-in-audit", Seed: 1})
}
