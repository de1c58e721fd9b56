// Package sim runs whole clusters in one process, on the made-up clock of testing/synctest.
//
// The nodes and their clients are the real ones. Only what node.Env names is simulated: the network, the
// segments' disks, the readings of load, and etcd. A case runs one scenario, and does a fault at one of
// its steps, or at several that are drawn. Package history then judges the record.
//
// The seed fixes the clients' choices, the network's delays and the faults' timing. It does not fix Go's choice
// among ready channels or map entries, nor the nodes' own draws, so a case may need a few runs to fail again.
package sim

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/faults/defect"
	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/faults/workload"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
)

// Case is one run.
type Case struct {
	Scenario string
	Seed     uint64
	// Fault, if set, is done at the Nth step of some name.
	Fault Fault
	Step  string
	Nth   int
	// Drawn is how many more faults may be done, at steps that the seed draws.
	Drawn int
	// Defect is in every node, from when faults may be done. String leaves it out.
	Defect defect.Defect

	// large, if set, is the size of a cluster whose nodes listen on every interface, and work at the usual pace.
	large int
}

// String returns what ParseCase reads.
func (c Case) String() string {
	text := fmt.Sprint(c.Scenario, ",", c.Seed, ",", c.Drawn)
	if c.Fault != "" {
		text += fmt.Sprint(",", c.Fault, ",", c.Step, ",", c.Nth)
	}
	return text
}

// ParseCase reads SCENARIO,SEED,DRAWN or SCENARIO,SEED,DRAWN,FAULT,STEP,NTH.
func ParseCase(text string) (c Case, err error) {
	_, _ = fmt.Sscan(strings.ReplaceAll(text, ",", " "), &c.Scenario, &c.Seed, &c.Drawn, &c.Fault, &c.Step, &c.Nth) // it is checked next
	if scenarios[c.Scenario] == nil || c.String() != text {
		return c, fmt.Errorf("%s is not SCENARIO,SEED,DRAWN[,FAULT,STEP,NTH], with one of the scenarios %v", strconv.Quote(text), Scenarios())
	}
	return c, nil
}

func (c Case) hash() uint64 { return xxh3.HashString(c.String()) }

// Scenarios returns their names.
func Scenarios() []string { return slices.Sorted(maps.Keys(scenarios)) }

// Outcome is what became of a case.
type Outcome struct {
	Ops []history.Op
	// Steps counts those of each name at which a fault could have been done.
	Steps map[string]int
	// Struck counts the faults that were.
	Struck int
}

// Enumerate returns a case for each fault at each step of a run that had none. Of steps
// that share a name it takes at most some number, evenly spread, since some recur for as long as the run lasts.
func Enumerate(quiet Case, steps map[string]int, most int) (cases []Case) {
	for _, name := range slices.Sorted(maps.Keys(steps)) {
		n, taken := steps[name], min(steps[name], most)
		for i, f := range append(faultsAt(name), undrawnFaultsAt(name)...) {
			for k := range taken {
				// Each fault has its own offset within the stride, so that together they reach more steps.
				c, offset := quiet, (int(quiet.Seed)+i)*7%n
				c.Fault, c.Step, c.Nth = f, name, 1+(k*n/taken+offset)%n
				cases = append(cases, c)
			}
		}
	}
	return cases
}

// nodes returns the size of a case's cluster, which is 4 for the first seeds, and then 5 or 6. Stripes need more.
func (c Case) nodes() int {
	switch {
	case c.large > 0:
		return c.large
	case c.Scenario == "two-nodes-at-once":
		return 6 // so that the catalog serves without them
	case c.Scenario == "seal-and-remove":
		return workload.LeastForStripes + 1
	case c.isWide():
		return 3 * wideRacks
	case strings.HasPrefix(c.Scenario, "seal"):
		return workload.LeastForStripes + int(c.Seed/4%2)
	}
	return 4 + int(c.Seed/4%3)
}

// wideRacks is how many racks a wide case has.
const wideRacks = 5

func (c Case) isWide() bool { return strings.HasPrefix(c.Scenario, "seal-wide") }

// rackOf returns the rack that a node names, if any.
func (c Case) rackOf(node int) string {
	if !c.isWide() {
		return ""
	}
	return fmt.Sprint("rack", node%wideRacks)
}

// Run runs a case, within a bubble of synctest's. The cluster's settings go in dir, and the record to out as it is made.
func Run(c Case, dir string, out io.Writer) (o Outcome, err error) {
	time.Sleep(time.Until(memnet.Epoch))
	log, buffers := history.NewLog(out), memory.InUse()
	k, err := newCluster(c, dir, log)
	if err != nil {
		return o, err
	}
	defer k.close()
	s := &stage{cluster: k}
	if err := s.awaitServing(); err != nil {
		return o, err
	}
	s.work, err = workload.Start(k.life, workload.Config{Dir: dir, Dial: k.dir.Dial, Seed: c.Seed, Samples: 1 << 19, Think: time.Second, Timeout: 90 * time.Second}, log)
	if err != nil {
		return o, err
	}
	defer s.work.Close()
	if s.Script, err = s.work.Script("script"); err != nil {
		return o, err
	}
	overdue := time.AfterFunc(10*time.Minute, func() {
		log.Miss(history.Finishes, "%s: the scenario is stuck", history.Unsettled)
		s.work.Abort()
	})
	scenarios[c.Scenario](s)
	s.Rest()
	k.faults.end()
	if overdue.Stop(); s.err != nil {
		return o, s.err
	}
	if !s.work.Aborted() {
		s.finish(buffers)
	}
	o.Steps, o.Struck = k.faults.counts, k.faults.struck
	ops, err := log.Ops()
	o.Ops = append(k.outages(), ops...)
	return o, err
}
