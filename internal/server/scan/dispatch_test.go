package scan

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/clock"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member/membertest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc/rpctest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/store"
)

// A sealed piece has one holder, once its spare has gone.
func TestAScanGoesRoundATasksOnlyHolderIfThatIsSilent(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		const nodes, silent = 3, 2
		ctx, members, links := t.Context(), membertest.New(t, nodes, 1), rpctest.New(t, nodes)
		var scanners []*Scanner
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		for id, link := range links {
			clock.Routes(link.Mux, time.Now)
			s := store.New(store.Config{Clock: clock.New(time.Now, link.Peers, members.Views[id]), Config: replica.Config{
				Node: id, Dirs: map[int]string{id: t.TempDir()}, Catalog: members.Catalogs[id], Members: members.Views[id], Peers: link.Peers,
			}})
			s.Routes(link.Mux)
			scanners = append(scanners, New(s, link.Peers))
			scanners[id].Routes(link.Mux)
			running.Go(func() { _ = s.Run(ctx) })
		}
		ann, s := api.Caller{Name: "ann"}, scanners[0].store
		meta := signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: 1000, NChan: 1, NPol: 1, Rate: 1}
		in, err := s.BeginIngest(ctx, ann, api.IngestRequest{Name: "raw", Meta: meta, Source: "test"})
		must(err)
		must(s.PutBatch(ctx, ann, api.Batch{Ref: in.Ref, Samples: meta.Samples}, bytes.NewReader(make([]byte, 2*meta.Samples))))
		_, err = s.CloseIngest(ctx, ann, api.CloseIngest{Ref: in.Ref, Samples: meta.Samples})
		must(err)
		snap, err := s.Peek(ctx, "raw")
		must(err)
		tasks := make([]task, 5*maxInFlight)
		for i := range tasks {
			tasks[i] = task{Signal: snap.Handle(), Box: snap.Range(int64(i), int64(i)+1), holders: []int{1 + i%2, 1 + i%2}}
		}
		must(scanners[0].run(ctx, snap, tasks, func(task, []float64) {}))

		defer links[silent].Deafen()()
		began, answers := time.Now(), 0
		must(scanners[0].run(ctx, snap, tasks, func(task, []float64) { answers++ }))
		if took := time.Since(began); answers != len(tasks) || took > 600*time.Millisecond {
			t.Errorf("%d of %d tasks were answered, in %v", answers, len(tasks), took)
		}
	})
}
