package workload

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
)

const (
	pollPeriod = 100 * time.Millisecond
	// lossPeriod is how long rows must be out of reach, with every node up and
	// every disk working, to count as lost.
	lossPeriod = 5 * time.Second
)

// Await asks until there is no complaint. If the timeout passes first, it records
// the last one as a broken promise.
func (w *Workload) Await(p history.Promise, complaint func() error) bool {
	for deadline := time.Now().Add(w.Timeout); ; {
		err := complaint()
		if err == nil || !sleep.For(w.life, pollPeriod) {
			return err == nil
		}
		if time.Now().After(deadline) {
			w.log.Miss(p, "%v, after %v", err, w.Timeout)
			return false
		}
	}
}

// AwaitProgress waits until a batch, a read and a job, all begun from now on,
// have succeeded, and every client that is free to change nodes has finished its step.
func (w *Workload) AwaitProgress(during string) bool {
	since, steps := w.log.Now(), map[*actor]int64{}
	for _, a := range w.actors {
		steps[a] = a.steps.Load()
	}
	return w.Await(history.Finishes, func() error {
		for a, before := range steps {
			if !a.tied && a.steps.Load() == before {
				return fmt.Errorf("%s is stuck during %q", a.name, during)
			}
		}
		ops, _ := w.log.Ops()
		waiting := []history.Kind{history.Batch, history.Read, history.Job}
		for _, op := range slices.Backward(ops) {
			if op.Return < since {
				break
			}
			if op.Call >= since && op.Error == nil && (op.Kind != history.Job || len(op.Results) > 0) {
				waiting = slices.DeleteFunc(waiting, func(k history.Kind) bool { return k == op.Kind })
			}
		}
		if len(waiting) > 0 {
			return fmt.Errorf("no new %v has succeeded during %q", waiting, during)
		}
		return nil
	})
}

// AwaitJob returns while a job is under way, so that a fault can strike it.
func (w *Workload) AwaitJob() {
	for deadline := time.Now().Add(w.Timeout); w.jobsInHand.Load() == 0 && time.Now().Before(deadline) && !w.Aborted(); {
		time.Sleep(time.Millisecond)
	}
}

// AwaitVerdict gives the cluster some time to name a part of a node as slow or flapping. That is no promise: all may be as slow.
func (w *Workload) AwaitVerdict(node int) (named bool) {
	ctx, cancel := context.WithTimeout(w.life, 20*time.Second)
	defer cancel()
	for !named && sleep.For(ctx, pollPeriod) {
		named = w.isNamed(ctx, node) == nil
	}
	return named
}

// RequireVerdict is AwaitVerdict for a part that is far slower than the rest, and so must be named.
func (w *Workload) RequireVerdict(node int) {
	w.Await(history.Finishes, func() error { return w.isNamed(w.life, node) })
}

func (w *Workload) isNamed(ctx context.Context, node int) error {
	nodes, err := w.admin.Nodes(ctx)
	if err == nil && !slices.ContainsFunc(nodes[node].Health, func(v api.Verdict) bool { return v.State != api.Down }) {
		err = fmt.Errorf("no part of node %d is named as slow or flapping", node)
	}
	return err
}

// AwaitDown waits until the cluster shows a node as down.
func (w *Workload) AwaitDown(node int) {
	w.Await(history.Clear, func() error {
		nodes, err := w.admin.Nodes(w.life)
		if err == nil && nodes[node].Up {
			err = fmt.Errorf("node %d is still shown as up", node)
		}
		return err
	})
}

// AwaitRepair waits until every node is up and every row has two copies. Rows
// that prove to be lost end the run.
func (w *Workload) AwaitRepair() bool {
	missingSince := map[client.Ref]time.Time{}
	return w.Await(history.Repaired, func() error {
		health, err := w.admin.Health(w.life)
		if err != nil {
			return err
		}
		down := slices.DeleteFunc(health.Nodes, func(n client.Node) bool { return n.Up || n.State == "removed" })
		if len(down) > 0 || len(health.FailedSegments) > 0 {
			clear(missingSince)
			return fmt.Errorf("nodes %v are down, and segments %v have failed", down, health.FailedSegments)
		}
		for _, risk := range health.AtRisk {
			if risk.UnavailableRows == 0 {
				delete(missingSince, risk.Ref)
			} else if since, ok := missingSince[risk.Ref]; !ok {
				missingSince[risk.Ref] = time.Now()
			} else if time.Since(since) > lossPeriod {
				if _, err := w.admin.Check(w.life, risk.String()); passing(err) && !strings.Contains(err.Error(), "out of reach") {
					w.log.Miss(history.Saved, "%s is lost, though every node is up: %v", risk.Ref, err)
					w.abort()
					return err
				}
			}
		}
		if !health.Clear() {
			return fmt.Errorf("some rows may lack copies: %+v", health.StorageHealth)
		}
		return nil
	})
}

// Inspect asks once how many losses a version survives. It is not recorded.
func (w *Workload) Inspect(ref client.Ref) (client.SignalInfo, error) {
	return w.admin.Inspect(w.life, ref.String())
}

// AllClear reports whether the cluster's status says that every row has two copies, and whether that no version lacks any file.
func (w *Workload) AllClear() (clean, whole bool) {
	health, err := w.admin.Health(w.life)
	return err == nil && health.Clear(), health.Weakened == 0
}

// Stop lets each client finish its step, and take no other.
func (w *Workload) Stop() { w.stop() }

// Abort cuts the run short.
func (w *Workload) Abort() { w.abort() }

// Aborted reports whether the run has been cut short.
func (w *Workload) Aborted() bool { return w.life.Err() != nil }

// Finish ends the workload once the faults are over. Everything acknowledged must
// then read back and have two copies. It is dropped, and its files must go.
func (w *Workload) Finish() {
	defer w.Close()
	w.stop()
	w.AwaitRepair()
	overdue := time.AfterFunc(2*w.Timeout, func() {
		w.log.Miss(history.Finishes, "%s in %v", history.Unsettled, 2*w.Timeout)
		w.abort()
	})
	w.running.Wait()
	if !w.Aborted() {
		w.log.Add(history.Op{Kind: history.Settled, Call: w.log.Now()}, nil)
	}
	auditor := &actor{Workload: w, name: "auditor", c: w.admin}
	versions := auditor.readEverything()
	if !overdue.Stop() || w.Aborted() {
		return
	}
	w.Await(history.Repaired, func() error {
		for _, ref := range versions {
			if c, err := auditor.check(ref, auditor.once); err != nil || c.SingleRows > 0 {
				return fmt.Errorf("%s has %d rows with one copy (error: %v)", ref, c.SingleRows, err) //nolint:errorlint // it may be nil
			}
		}
		return nil
	})
	for _, ref := range versions {
		auditor.drop(ref)
	}
	w.Await(history.Collected, func() error {
		files, err := w.countFiles()
		if err == nil && files > w.files {
			err = fmt.Errorf("the segments have %d files with everything dropped, and had %d at the start", files, w.files)
		}
		return err
	})
}

// readEverything returns the versions that exist, having read each whole.
func (a *actor) readEverything() (versions []client.Ref) {
	_, families := a.stock.all()
	for _, family := range families {
		seen, _ := a.list(family, a.settle) // the record has the error
		for _, s := range seen {
			versions = append(versions, s.Ref)
			_ = a.readBack(s.Ref, a.settle) // likewise
		}
	}
	return versions
}

func (w *Workload) countFiles() (files int, err error) {
	ctx, cancel := context.WithTimeout(w.life, w.Timeout)
	defer cancel()
	cluster, err := config.Open(w.Dir) // the nodes may have changed
	if err != nil {
		return 0, err
	}
	cluster.Dial = w.Dial
	nodes, err := cluster.Status(ctx)
	for _, n := range nodes {
		if !n.Up {
			return 0, fmt.Errorf("node %d is not up", n.Node)
		}
		for _, segment := range n.Segments {
			files += segment.Files
		}
	}
	return files, err
}
