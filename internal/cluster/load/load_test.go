package load

import (
	"context"
	"math"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc/rpctest"
)

func near(got, want float64) bool { return math.Abs(got-want) <= 0.05*want }

func TestCPUShare(t *testing.T) {
	for name, c := range map[string]struct {
		busy          [4]float64 // the node may use the first two
		own, runnable float64
		cores         int
		want          float64
	}{
		"idle":                       {[4]float64{}, 0, 0, 2, 1},
		"busy with its own work":     {[4]float64{1, 1}, 2, 2, 2, 1},
		"hogs on other cores":        {[4]float64{0, 0, 1, 1}, 0, 8, 2, 1},
		"one rival a core":           {[4]float64{1, 1}, 0, 2, 2, 0.5},
		"triple load":                {[4]float64{1, 1}, 0, 4, 2, 1.0 / 3},
		"triple load while it works": {[4]float64{1, 1}, 2.0 / 3, 6, 2, 1.0 / 3},
		"a rival that has ended":     {[4]float64{1, 1}, 0, 0, 2, 1},
		"a rival on a spare core":    {[4]float64{1, 0}, 0, 1, 1, 1},
	} {
		from := counters{runnable: c.runnable}
		to := counters{at: from.at.Add(time.Second), busy: map[int64]float64{}, allowed: []uint64{0, 1}, ownCPU: c.own, runnable: c.runnable}
		for cpu, busy := range c.busy {
			to.busy[int64(cpu)] = busy
		}
		if got, _ := cpuShare(&from, &to, c.cores, 0); !near(got, c.want) {
			t.Errorf("%s: %.2f, want %.2f", name, got, c.want)
		}
	}
}

func TestOnlyLastingLoadIsBelieved(t *testing.T) {
	var l lasting
	for second, c := range []struct {
		seen    float64
		working bool
		want    float64
	}{
		{1, false, 1}, {0.25, false, 1}, {0.25, false, 1}, {0.25, false, 0.25}, // once it has lasted
		{1, false, 1}, {0.5, true, 0.5}, {0.25, false, 0.5}, {1, false, 1}, // or a task has met it
	} {
		if got := l.share(time.Unix(int64(second), 0), c.seen, c.working); got != c.want {
			t.Errorf("at %d s: %v, want %v", second, got, c.want)
		}
	}
}

func TestDiskShareLeavesOutOwnWrites(t *testing.T) {
	var from counters
	to := counters{at: from.at.Add(time.Second), diskBusy: 1, diskWait: 30, diskBytes: 1e8}
	if got := diskShare(&from, &to); !near(got, 1.0/3) {
		t.Errorf("against a hog: %.2f", got)
	}
	if to.ownDisk = to.diskBytes; diskShare(&from, &to) != 1 {
		t.Error("the node's own writes count as load")
	}
}

// Flows share a link of 100 MB/s, with long pauses between bursts. One burst in
// three is held back by its sender.
func TestMeterFindsTheLinkRateWhateverTheOverlap(t *testing.T) {
	for _, flows := range []int{1, 4, 32} {
		var m meter
		now := time.Unix(0, 0)
		for burst := range 30 {
			began, rate := now, 100e6
			if burst%3 == 0 {
				rate = 10e6
			}
			for range flows {
				m.begin(began)
			}
			now = now.Add(time.Duration(32e6 / rate * 1e9))
			for range flows {
				m.end(began, now, int64(32e6/flows), 1)
			}
			now = now.Add(time.Minute)
		}
		if got := m.rate(); !near(got, 100e6) {
			t.Errorf("%d flows: %.0f bytes a second", flows, got)
		}
	}
}

func TestMeterIgnoresSmallTransfers(t *testing.T) {
	var m meter
	for k := range int64(1000) {
		began := time.UnixMilli(2 * k)
		m.begin(began)
		m.end(began, began.Add(2*time.Millisecond), 64<<10, 1)
	}
	if got := m.rate(); got != 0 {
		t.Errorf("round trips were taken for a link of %.0f bytes a second", got)
	}
}

// A job that is short of processors leaves the link mostly idle.
func TestALinkIsNotAsSlowAsItsLastJob(t *testing.T) {
	m, from := NewMonitor(Config{}), counters{at: time.Now()}
	for second := range 60 {
		to := counters{at: from.at.Add(time.Second), received: from.received + 30e6}
		if second == 0 {
			to.received = 150e6
		}
		m.learn(&from, &to, true)
		from = to
	}
	if got := m.Report().Reached; !near(got, 150e6) {
		t.Errorf("%.0f bytes a second", got)
	}
}

func TestMonitorLearnsComputeRateApartFromLoad(t *testing.T) {
	m := NewMonitor(Config{Node: 3, Dirs: []string{t.TempDir(), "/no/such/disk"}})
	m.report.CPU = 1.0 / 3
	for range 1000 {
		m.Observe("rows", 0.05, 100*time.Millisecond)
	}
	m.last.at = m.last.at.Add(-tick)
	m.SetUsage(func() Usage { return Usage{MemoryBudget: 7} })
	r := m.Report()
	if !near(r.Rates.Compute, 0.5) || !near(r.Stages["rows"], 0.5) || r.Rates.Write != 0 || r.Node != 3 || r.Cores < 1 || r.DiskFree <= 0 || r.MemoryBudget != 7 {
		t.Errorf("%+v", r)
	}
}

func TestSpeedsAreNotLearntFromColdMemoryOrOthersReads(t *testing.T) {
	s := newSpeeds()
	s.task("rows", 1, 3)
	s.closeSpan(&counters{}, &counters{ownCPU: 3, resident: 1 << 30}, 0)
	s.task("rows", 1, 1)
	s.transfer(Fetch, 1e9)
	s.closeSpan(&counters{}, &counters{ownCPU: 2 + 1 + DiskPass, passed: 3e9}, 0) // a client read 1e9 meanwhile
	if compute, handle := s.stages["rows"].value(), s.handle.value(); compute < 0.9 || !near(handle, 1e9) {
		t.Errorf("core speed %.2f, and %.0f bytes a second", compute, handle)
	}
}

func TestPictureDoesNotWaitForASilentNode(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		nodes, release := rpctest.New(t, 4), make(chan struct{})
		defer close(release)
		other := NewMonitor(Config{Node: 1})
		other.SetUsage(func() Usage { return Usage{Tasks: 5} })
		NewPicture(other, nodes[1].Peers).Routes(nodes[1].Mux)
		nodes[2].Mux.HandleFunc(reportPath, func(http.ResponseWriter, *http.Request) { <-release })
		gatherer := NewPicture(NewMonitor(Config{}), nodes[0].Peers)
		gatherer.Routes(nodes[0].Mux)
		began := time.Now()
		go gatherer.Gather(t.Context(), func() []int { return []int{0, 2, 1} })
		for p := NewPicture(NewMonitor(Config{Node: 3}), nodes[3].Peers); ; time.Sleep(10 * time.Millisecond) {
			p.Copy(t.Context(), 0)
			got := p.Cached([]int{0, 1, 2})
			if got[2].Node != 2 || got[2].Age != unknownAge || got[2].Cores < 1 {
				t.Fatalf("the silent node: %+v", got[2])
			}
			if time.Since(began) > 3*tick {
				t.Fatal("the report of the node that answers has not come")
			}
			if got[1].Tasks == 5 && got[1].Age < unknownAge {
				return
			}
		}
	})
}

func TestACallerThatLeftDoesNotKeepThePictureFromTheNext(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		nodes := rpctest.New(t, 2)
		gatherer, p := NewPicture(NewMonitor(Config{}), nodes[0].Peers), NewPicture(NewMonitor(Config{Node: 1}), nodes[1].Peers)
		gatherer.Routes(nodes[0].Mux)
		left, leave := context.WithCancel(t.Context())
		leave()
		if p.Copy(left, 0); !p.copied.IsZero() {
			t.Error("the picture counts as fresh")
		}
	})
}

func TestPictureAsksALargeClusterInTurn(t *testing.T) {
	p, asked := &Picture{nodes: map[int]*entry{}}, map[int]bool{}
	for range 1000/mostAsked + 1 {
		up := make([]int, 1000)
		for i := range up {
			up[i] = i
		}
		picked := p.pick(up)
		for _, node := range picked {
			asked[node] = true
		}
		if len(picked) > mostAsked {
			t.Fatalf("asked %d nodes at once", len(picked))
		}
	}
	if len(asked) != 1000 {
		t.Errorf("asked %d nodes of 1000", len(asked))
	}
}

func TestHogDiskLeavesNothing(t *testing.T) {
	dir := t.TempDir()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	_, err := HogDisk(ctx, dir)
	if left, _ := os.ReadDir(dir); err != nil || len(left) > 0 {
		t.Errorf("%v, left %v", err, left)
	}
	if _, err := HogDisk(ctx, dir+"/missing"); err == nil {
		t.Error("a missing directory is accepted")
	}
}

func BenchmarkRefresh(b *testing.B) {
	m := NewMonitor(Config{Dirs: []string{b.TempDir()}})
	for b.Loop() {
		m.last.at = m.last.at.Add(-tick)
		m.refresh()
	}
}
