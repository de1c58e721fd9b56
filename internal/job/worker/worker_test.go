package worker

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc/rpctest"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/tile"
)

var (
	testRun = Run{Job: "job", Number: 1}
	words   = flow.Need{To: 2}
)

// spell has two tasks that each keep a word, and one that joins their middles in its proof.
// The second task of its last stage panics.
type spell struct {
	flow.Program
	shared bool // the first word
}

func (spell) Needs(t flow.Task) []flow.Need { return []flow.Need{words}[:t.Stage] }

func (spell) Reads(flow.Task) []flow.Read { return nil }

func (s spell) Run(ctx context.Context, t flow.Task, env flow.Env) (flow.Proof, error) {
	switch {
	case t.Stage == 0:
		copy(env.Keep([]int{5})[0], []string{"(chi)", "(rps)"}[t.Index])
		return nil, nil
	case t.Index == 1:
		panic("a bug")
	}
	parts, err := env.Fetch(ctx, []flow.Part{{Offset: 1, Bytes: 3, Shared: s.shared}, {Task: flow.Task{Index: 1}, Offset: 1, Bytes: 2}})
	if err != nil {
		return nil, err
	}
	return flow.Proof(string(parts[0]) + string(parts[1])), nil
}

// spellers returns two workers that have each kept one word, for a driver on node 0.
func spellers(t *testing.T) (workers []*Worker, driver *http.ServeMux) {
	nodes := rpctest.New(t, 2)
	for i, node := range nodes {
		w := New(Config{Peers: node.Peers, Monitor: load.NewMonitor(load.Config{Cores: 1}), Memory: 1 << 20})
		w.Routes(node.Mux)
		w.mu.runs[testRun] = &run{
			Run: testRun, program: spell{}, stages: []flow.Stage{{Tasks: 2}, {Tasks: 2}}, epoch: 1,
			fetcher: tile.NewFetcher(w.tiles, w.Peers, testRun.String(), 1), done: map[flow.Task]Report{},
		}
		w.tiles.Open(testRun.String())
		t.Cleanup(func() { w.forget(testRun) })
		if outcome := order(t, w, Order{Task: flow.Task{Index: i}}); outcome.Error != nil {
			t.Fatal(outcome.Error)
		}
		workers = append(workers, w)
	}
	return workers, nodes[0].Mux
}

func order(t *testing.T, w *Worker, o Order) Outcome {
	o.Run, o.Epoch, o.Due = testRun, 1, time.Now()
	outcome, err := w.runTask(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	return outcome
}

func whereWordsAre() Holders { return ListHolders(words, func(t flow.Task) int { return t.Index }, 99) }

func TestATaskFindsItsPartsByItsOrderOrByAsking(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		workers, driver := spellers(t)
		driver.Handle("POST "+HoldersPath, rpc.JSON(func(context.Context, Where) (Holders, error) { return whereWordsAre(), nil }))
		for _, holders := range []Holders{whereWordsAre(), nil} {
			got := order(t, workers[1], Order{Task: flow.Task{Stage: 1}, Holders: []Holders{holders}})
			if string(got.Report.Proof) != "chirp" || got.Report.Wire == 0 {
				t.Errorf("with holders %v: %+v", holders, got)
			}
		}
	})
}

func TestFreedTilesAreMissedAndReportedToTheNextDriver(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		workers, _ := spellers(t)
		order(t, workers[0], Order{Task: flow.Task{Index: 1}, Serial: 1, Free: []flow.Task{{}}})
		got := order(t, workers[1], Order{Task: flow.Task{Stage: 1}, Holders: []Holders{whereWordsAre()}})
		if got.Holder == nil || *got.Holder != 0 || got.Error.Kind != errs.NotFound {
			t.Errorf("a fetch of freed tiles gave %+v", got)
		}
		joined, err := workers[0].join(t.Context(), Join{Run: testRun, Epoch: 2})
		if err != nil || len(joined.Held) != 2 {
			t.Fatalf("it holds %+v: %v", joined.Held, err)
		}
		for _, report := range joined.Held {
			if report.Freed != (report.Task.Index == 0) {
				t.Errorf("it reports %+v", report)
			}
		}
		if _, err := workers[0].runTask(t.Context(), Order{Run: testRun, Epoch: 1}); !errors.Is(err, errs.Conflict) {
			t.Errorf("the old driver was told %v", err)
		}
	})
}

func TestAPanicFailsOnlyItsTask(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		workers, _ := spellers(t)
		got := order(t, workers[0], Order{Task: flow.Task{Stage: 1, Index: 1}})
		if tasks, _ := workers[0].cores.usage(); got.Error == nil || !strings.Contains(got.Error.Message, "a bug") || tasks != 0 {
			t.Errorf("got %+v, with %d tasks left on cores", got, tasks)
		}
	})
}

func TestANodeFetchesBroadcastPartsOnce(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		workers, _ := spellers(t)
		workers[1].mu.runs[testRun].stages[0].Broadcast = true
		for attempt := range 2 {
			got := order(t, workers[1], Order{Task: flow.Task{Stage: 1}, Holders: []Holders{whereWordsAre()}})
			if string(got.Report.Proof) != "chirp" || (got.Report.Wire > 0) != (attempt == 0) {
				t.Errorf("attempt %d: %+v", attempt, got)
			}
		}
	})
}

func TestATaskFetchesWhileTheCoresAreBusy(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		workers, _ := spellers(t)
		leave, err := workers[1].cores.enter(t.Context(), time.Time{}, 0, false)
		if err != nil {
			t.Fatal(err)
		}
		defer leave()
		workers[0].forget(testRun) // so that the task ends at its fetch
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		got, err := workers[1].runTask(ctx, Order{Run: testRun, Epoch: 1, Due: time.Now(), Task: flow.Task{Stage: 1}, Holders: []Holders{whereWordsAre()}})
		if err != nil || got.Holder == nil {
			t.Errorf("it never asked the holder: %+v, %v", got, err)
		}
	})
}
