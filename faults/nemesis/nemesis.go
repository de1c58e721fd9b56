//go:build linux

// Package nemesis runs the workload on a rig, and does one fault after another to it.
//
// The seed fixes the order of the faults, their lengths and what each client
// draws. It cannot fix how processes interleave, so a run keeps its record.
package nemesis

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/faults/rig"
	"github.com/kestrel-ridge/chirpdb/faults/workload"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

// Config describes a run. Its Dir gets the cluster, the nodes' logs and RecordFile.
type Config struct {
	workload.Config
	Program string
	Nodes   int
	// From is how many nodes there are at first, if not 0. The rest are added under load.
	From int
	// Faults are each done Rounds times, in shuffled order.
	Faults []string
	Rounds int
	// Hold is the longest that a fault lasts, once work is seen to go on through it.
	Hold time.Duration
}

// RecordFile has all that was sent and got, and the faults.
const RecordFile = "record.jsonl"

// repairAfter is short, so that about half the faults outlast it.
const repairAfter = 2 * time.Second

// Faults lists by name the faults that leave the same machines in the cluster.
func Faults() []string { return slices.Sorted(maps.Keys(faults)) }

// Ailments lists the faults that leave a node slow or flapping.
func Ailments() []string { return slices.Sorted(maps.Keys(ailments)) }

// Changes lists the faults that change the nodes, or the catalog's members.
func Changes() []string { return slices.Sorted(maps.Keys(changes)) }

func find(name string) func(*nemesis) error {
	if name == "add" {
		return (*nemesis).add
	} else if name == LoseHomes {
		return (*nemesis).loseHomes
	} else if fault, ok := faults[name]; ok {
		return fault
	} else if ailment, ok := ailments[name]; ok {
		return ailment
	}
	return changes[name]
}

type nemesis struct {
	Config
	*rand.Rand
	ctx  context.Context
	rig  *rig.Rig
	work *workload.Workload
	log  *history.Log

	images []image // oldest first

	// For the fault in hand:
	roles  rig.Roles
	victim int
	note   string
}

// Run returns the record of a run. An error is the harness's own.
func Run(ctx context.Context, c Config) ([]history.Op, error) {
	out, err := os.Create(filepath.Join(c.Dir, RecordFile))
	if err != nil {
		return nil, err
	}
	defer out.Close()
	n := &nemesis{Config: c, Rand: rand.New(rand.NewPCG(c.Seed, ^uint64(0))), ctx: ctx, log: history.NewLog(out)}
	first := min(cmp.Or(c.From, c.Nodes), c.Nodes)
	if slices.Contains(c.Faults, LoseHomes) {
		first = c.Nodes // the workload seals only if it starts on enough
	}
	plan := slices.Repeat([]string{"add"}, c.Nodes-first)
	for range c.Rounds {
		for _, i := range n.Perm(len(c.Faults)) {
			if plan = append(plan, c.Faults[i]); find(c.Faults[i]) == nil {
				return nil, fmt.Errorf("there is no fault %q: use some of %v", c.Faults[i], slices.Concat(Faults(), Ailments(), Changes(), []string{LoseHomes}))
			}
		}
	}
	n.rig, err = rig.Start(ctx, rig.Config{
		Dir: c.Dir, Program: c.Program, Nodes: first,
		Args: []string{"--memory", "256MiB", "--cores", "2", "--repair-after", repairAfter.String(), "--tick", (repairAfter / 30).String()},
		Died: func(node int, how error) { n.log.Miss(history.Finishes, "node %d ended by itself: %v", node, how) },
	})
	if err != nil {
		return nil, err
	}
	defer n.rig.Close()
	n.log.Add(history.Op{Kind: history.Fault, State: "none", Note: "the clock started at " + time.Now().Add(-n.log.Now()).UTC().Format(time.RFC3339Nano)}, nil)
	c.Dir = n.rig.Dir
	if n.work, err = workload.Start(ctx, c.Config, n.log); err != nil {
		return nil, err
	}
	defer n.work.Close()
	for i, name := range plan {
		// Only one disk's worth may be missing at a time, so each fault waits for repair.
		if !n.awaitHealth() || i == 0 && !n.work.AwaitProgress("the start") {
			break
		}
		n.Rand = rand.New(rand.NewPCG(^c.Seed, uint64(i)))
		if err := n.inflict(name); err != nil {
			return nil, fmt.Errorf("%s: %w", n.note, err)
		}
	}
	if !n.work.Aborted() {
		_ = n.rig.AwaitServing(ctx) // Finish records a node that stays down
	}
	if n.work.Finish(); ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return n.log.Ops()
}

// awaitHealth first waits for the nodes themselves. One that has only just died
// still counts as up, and one that has only just started has not asked for its audit.
func (n *nemesis) awaitHealth() bool {
	return n.work.Await(history.Finishes, func() error { return n.rig.AwaitServing(n.ctx) }) &&
		sleep.For(n.ctx, repairAfter/10) && n.work.AwaitRepair()
}

func (n *nemesis) inflict(name string) (err error) {
	if n.roles, err = n.rig.Roles(n.ctx); err != nil {
		return err
	}
	n.victim = pick(n, n.roles.Leader, n.roles.Admitter, n.roles.Janitor, pick(n, n.rig.All()...), pick(n, n.rig.All()...))
	n.note = fmt.Sprintf("%s, aimed at node %d, with %+v", name, n.victim, n.roles)
	n.work.AwaitJob()
	began, together := n.log.Now(), n.rig.KilledTogether.Load()
	err = find(name)(n)
	n.log.Add(history.Op{Kind: history.Fault, Call: began, State: name, Note: n.note, TwoOut: n.rig.KilledTogether.Load() > together}, nil)
	return err
}

func pick[T any](n *nemesis, choices ...T) T { return choices[n.IntN(len(choices))] }

func without(nodes []int, unwanted ...int) []int {
	return slices.DeleteFunc(slices.Clone(nodes), func(node int) bool { return slices.Contains(unwanted, node) })
}

// aim changes the victim of a fault that needs one with a certain role.
func (n *nemesis) aim(node int) { n.victim, n.note = node, fmt.Sprint(n.note, ", then at node ", node) }

// fresh waits until there are recent commits to lose, and a job to interrupt.
func (n *nemesis) fresh() {
	n.work.AwaitProgress("a calm")
	n.work.AwaitJob()
}

// linger lets a fault last a while.
func (n *nemesis) linger() { sleep.For(n.ctx, time.Duration(n.Int64N(int64(n.Hold)))) }

// endure holds a fault that must not stop the work, until it is seen not to.
func (n *nemesis) endure() {
	began := n.log.Now()
	n.work.AwaitProgress(n.note)
	n.note += fmt.Sprintf("; all went on within %.1f s", (n.log.Now() - began).Seconds())
	n.linger()
}
