//go:build linux

// Package loss measures what losing a node in mid-job costs.
package loss

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/kestrel-ridge/chirpdb/bench"
	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/faults/rig"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

// Config lists the cases. Every combination of Roles, Ways and Percents is run.
type Config struct {
	Samples  int64
	Method   string
	Roles    []string // worker, driver, admitter or leader
	Ways     []string // kill or pause
	Percents []int    // of the job's tasks that are done when the node is lost
}

const pollPeriod = 10 * time.Millisecond

type trial struct {
	rig     *rig.Rig
	admin   *client.Client
	input   *bench.Stored
	request client.JobRequest
}

// Measure writes a table, with a quiet job before each case. A case meets the
// target if it ends within 1.3 times the quiet time or 5 s more, and redoes at most
// twice one node's share of the tasks. Every result is checked.
func Measure(ctx context.Context, r *rig.Rig, c Config, out io.Writer) (err error) {
	t := &trial{rig: r}
	if t.admin, err = client.Open(r.Dir); err != nil {
		return err
	}
	defer t.admin.Close()
	if t.input, err = (bench.Observation{Samples: c.Samples, DM: bench.Band{}.DMFor(1 << 16), Seed: 1}).Ingest(ctx, t.admin, nil); err != nil {
		return err
	}
	t.request = client.JobRequest{Input: t.input.Name, Method: c.Method, Placement: "spread", Width: len(r.Nodes)}
	t.request.Op, t.request.DMs = client.Dedisperse, []float64{t.input.DM}
	if _, _, err := t.run(ctx, "worker", "", 0); err != nil { // warms up
		return err
	}
	fmt.Fprintln(out, "| Lost | By | At | Tasks done then | Quiet, s | With the loss, s | Tasks | Redone | Allowed | Target |\n|---|---|---|---|---|---|---|---|---|---|")
	for _, role := range c.Roles {
		for _, way := range c.Ways {
			for _, percent := range c.Percents {
				quiet, _, err := t.run(ctx, role, "", 0)
				if err != nil {
					return err
				}
				job, done, err := t.run(ctx, role, way, percent)
				if err != nil {
					return fmt.Errorf("losing the %s by %s at %d%%: %w", role, way, percent, err)
				}
				allowed, verdict := 2*job.Tasks/len(r.Nodes), "met"
				if done == job.Tasks {
					verdict = "struck too late"
				} else if job.Seconds > max(1.3*quiet.Seconds, quiet.Seconds+5) || job.TasksRedone > allowed {
					verdict = "MISSED"
				}
				fmt.Fprintf(out, "| %s | %s | %d%% | %d | %.1f | %.1f | %d | %d | %d | %s |\n",
					role, way, percent, done, quiet.Seconds, job.Seconds, job.Tasks, job.TasksRedone, allowed, verdict)
			}
		}
	}
	return nil
}

// run does one job, and loses a node unless way is empty. It returns how many
// tasks were done by then.
func (t *trial) run(ctx context.Context, role, way string, percent int) (job client.Job, done int, err error) {
	roles, err := t.rig.Roles(ctx)
	if err != nil {
		return job, 0, err
	}
	// The node that takes a submission drives the job.
	plain := t.rig.All(append(roles.Members, roles.Admitter, roles.Janitor)...)
	if len(plain) < 2 {
		return job, 0, errors.New("the cluster needs two nodes with no other role")
	}
	rand.Shuffle(len(plain), func(i, j int) { plain[i], plain[j] = plain[j], plain[i] })
	via, err := client.Open(t.rig.Dir, plain[0])
	if err != nil {
		return job, 0, err
	}
	defer via.Close()
	if job, err = via.Submit(ctx, t.request); err != nil {
		return job, 0, err
	}
	for way != "" && !job.State.Ended() && (job.Tasks == 0 || job.TasksDone*100 < job.Tasks*percent) && sleep.For(ctx, pollPeriod) {
		if job, err = via.Job(ctx, job.ID); err != nil {
			return job, 0, err
		}
	}
	done = job.TasksDone
	victim, known := map[string]int{"worker": plain[1], "driver": job.Driver, "admitter": roles.Admitter, "leader": roles.Leader}[role]
	if !known || !slices.Contains([]string{"", "kill", "pause"}, way) {
		return job, 0, fmt.Errorf("cannot lose %q by %q: see --help", role, way)
	}
	mend := t.strike(victim, way)
	if job, err = t.admin.Wait(ctx, job.ID, nil); err != nil {
		return job, 0, err
	}
	if _, err := (bench.Checker{Client: t.admin, Generated: t.input}).Job(ctx, job); err != nil {
		return job, 0, err
	}
	if err := bench.DropResults(ctx, t.admin, job); err != nil {
		return job, 0, err
	}
	if err = mend(); way != "" {
		sleep.For(ctx, 2*time.Second) // for every node to see it back, and for its audit
	}
	return job, done, errors.Join(err, t.rig.AwaitServing(ctx))
}

func (t *trial) strike(node int, way string) (mend func() error) {
	switch way {
	case "kill":
		t.rig.Kill(node)
		return func() error { return t.rig.Boot(node) }
	case "pause":
		t.rig.Signal(syscall.SIGSTOP, node)
	}
	return func() error { t.rig.Signal(syscall.SIGCONT, node); return nil }
}
