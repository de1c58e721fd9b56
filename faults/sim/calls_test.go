package sim

import (
	"encoding/json"
	"io"
	"log/slog"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/kestrel-ridge/chirpdb/bench"
	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

// cost is what some work asks of the catalog. keys counts the commits' puts and deletes, which every member applies.
type cost struct{ reads, commits, keys int }

// unmeasured is the upkeep of a request that the next follows at once.
var unmeasured = cost{math.MaxInt, math.MaxInt, math.MaxInt}

// catalogCall is a kind of read or commit, and the node that makes it.
type catalogCall struct {
	node int
	name string
}

// byCollector reports whether a call asks what has become of some files' owners.
func (c catalogCall) byCollector() bool { return strings.Contains(c.name, "table.linked+table.live") }

// bill is what a request costs the node that takes it until it replies, and the upkeep that follows.
type bill struct {
	own, upkeep cost
	calls       []catalogCall
}

// meter counts the calls to a cluster's catalog, but for the kinds that it makes when idle. The clock is simulated,
// so a busy machine changes no count.
type meter struct {
	// node takes the requests. It has no duty whose reads could hide theirs.
	node, janitor int

	mu      sync.Mutex
	idle    map[catalogCall]bool
	bill    bill
	replied bool
}

// quiet is long enough for the janitor and the collectors to finish with a request, and for its credential to be read again.
const quiet = 12 * tick

func newMeter(c *cluster) *meter {
	m := &meter{}
	time.Sleep(4 * quiet) // for the audits that follow a start
	c.overhear.Store(new(m.hear))
	idle, calls := map[catalogCall]bool{}, map[int]int{}
	for _, call := range m.measure(func() {}, time.Minute).calls { // which has the rarest of the rounds
		idle[call] = true
		calls[call.node]++
	}
	byCalls := func(a, b int) int { return calls[a] - calls[b] }
	m.mu.Lock()
	defer m.mu.Unlock()
	m.idle, m.node, m.janitor = idle, slices.MinFunc(c.all(), byCalls), slices.MaxFunc(c.all(), byCalls)
	return m
}

// outlast holds up a call until the request has had its reply. If that does not come, the request is waiting for the call.
func (m *meter) outlast() {
	const patience = 200 * time.Millisecond // less than makes a node send the call again
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		m.mu.Lock()
		replied := m.replied
		m.mu.Unlock()
		if replied {
			return
		}
	}
}

func (m *meter) hear(s step, request any) {
	if s.name == "commit:table.used" { // which is made at the next tick, however soon that is
		m.outlast()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	call, account := catalogCall{s.caller, s.name}, &m.bill.upkeep
	if m.idle[call] || strings.HasPrefix(s.name, "catalog:") { // of leases and members
		return
	}
	repeated := slices.Contains(m.bill.calls, call)
	m.bill.calls = append(m.bill.calls, call)
	if call.byCollector() && !repeated { // a node does look for itself now and then, as when its scrubber meets a file that is just going
		return
	}
	if call.node == m.node && !m.replied {
		account = &m.bill.own
	}
	txn, _ := request.(*pb.TxnRequest)
	if keys := changesIn(txn); keys > 0 {
		account.commits++
		account.keys += keys
	} else {
		account.reads++
	}
}

func changesIn(txn *pb.TxnRequest) (n int) {
	for _, op := range txn.GetSuccess() {
		if n += changesIn(op.GetRequestTxn()); op.GetRequestPut() != nil || op.GetRequestDeleteRange() != nil {
			n++
		}
	}
	return n
}

// measure returns the bill for a request, and for some time after it.
func (m *meter) measure(request func(), after time.Duration) bill {
	m.mu.Lock()
	m.bill, m.replied = bill{}, false
	m.mu.Unlock()
	request()
	m.mu.Lock()
	m.replied = true
	m.mu.Unlock()
	time.Sleep(after)
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.bill
}

// The catalog is what limits a large cluster, so a request that asks more of it lowers that limit. Raise a figure here
// only for a guarantee that can't be had otherwise. Each that follows a pause includes a read of the credential.
func TestWhatEachRequestCostsTheCatalog(t *testing.T) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	memnet.Bubble(t, func(t *testing.T) {
		must := func(_ any, err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(time.Until(memnet.Epoch))
		dir, ctx := filepath.Join(t.TempDir(), "cluster"), t.Context()
		k, err := newCluster(Case{Scenario: "idle", Seed: 8}, dir, history.NewLog(io.Discard))
		must(k, err)
		defer k.close()
		must(nil, (&stage{cluster: k}).awaitServing())
		admin, err := client.OpenOver(k.dir.Dial, dir)
		must(admin, err)
		defer admin.Close()
		input, err := bench.Observation{Name: "a", Samples: 1 << 17, DM: 0.01}.Ingest(ctx, admin, nil)
		must(input, err)
		m := newMeter(k)
		for call := range m.idle { // the scrubbers have kept the collectors asking
			if call.byCollector() && call.node != m.janitor {
				t.Errorf("the collector of node %d reads the catalog itself", call.node)
			}
		}
		node := m.node
		c, err := client.OpenOver(k.dir.Dial, dir, node)
		must(c, err)
		defer c.Close()
		// How the upkeep falls into the janitor's rounds varies, so only its most is given.
		expect := func(what string, own, upkeep cost, request func()) {
			t.Helper()
			after := quiet
			if upkeep == unmeasured {
				after = 0
			}
			got := m.measure(request, after)
			t.Logf("%s: %v, and then %v", what, got.own, got.upkeep)
			if got.own != own || got.upkeep.reads > upkeep.reads || got.upkeep.commits > upkeep.commits || got.upkeep.keys > upkeep.keys {
				t.Errorf("%s should cost %+v, and then at most %+v. The calls were %v", what, own, upkeep, got.calls)
			}
		}

		credential, err := config.OpenCredential(dir)
		must(credential, err)
		recorder := rpc.NewPeers(outside, credential.Identity, func(n int) string { return credential.Nodes[n] }).Saying(api.ReleaseHeader, api.Release).Over(k.dir.Dial)
		defer recorder.Close()
		var open api.Ingest
		batch := func(index int64) func() {
			line, err := json.Marshal(api.Batch{Ref: open.Ref, Index: index, Samples: open.BatchSamples})
			must(line, err)
			return func() {
				reply, err := recorder.Do(ctx, node, http.MethodPost, "/v1/ingest/batch", line, []byte("\n"), make([]byte, input.Coding.Bytes(open.BatchSamples)))
				must(reply, err)
				reply.Close()
			}
		}
		run := func(r client.JobRequest) func() {
			r.Op, r.Input, r.DMs = client.Dedisperse, input.Name, []float64{input.DM}
			return func() { must(c.Run(ctx, r, nil)) }
		}
		read := func(s client.Signal) {
			box := s.Range(0, 256)
			must(nil, c.Read(ctx, s, box, make([]byte, s.BoxBytes(box))))
		}

		m.measure(func() { read(input.Signal) }, quiet) // so that the node knows the epoch
		expect("the start of an ingest", cost{2, 2, 9}, unmeasured, func() {
			r := api.IngestRequest{Name: "one", Meta: input.Meta, Source: "zeros", MostBatchSamples: 1 << 12}
			r.Meta.Samples = 2 * r.MostBatchSamples
			must(nil, recorder.Call(ctx, node, "/v1/ingest", r, &open))
		})
		expect("a node's first batch", cost{3, 1, 3}, unmeasured, batch(0))
		expect("its next", cost{1, 1, 3}, unmeasured, batch(1))
		expect("the close", cost{10, 1, 11}, cost{10, 2, 7}, func() { must(c.CloseIngest(ctx, "one")) })
		expect("a read", cost{2, 0, 0}, cost{0, 1, 2}, func() { read(input.Signal) })
		expect("a description by name", cost{2, 0, 0}, cost{}, func() { must(c.Info(ctx, input.Name)) })
		expect("a listing", cost{2, 0, 0}, cost{}, func() {
			for s, err := range c.List(ctx, client.ListRequest{}) {
				must(s, err)
			}
		})
		expect("a tiny job", cost{3, 2, 19}, cost{7, 1, 4}, run(client.JobRequest{Into: "r"}))
		for range 3 {
			expect("one whose result's name is in use", cost{3, 2, 18}, cost{7, 2, 8}, run(client.JobRequest{Into: "r"}))
		}
		readResult := func() {
			info, err := c.Info(ctx, "r")
			must(info, err)
			read(info.Signal)
		}
		expect("a read of its result", cost{3, 0, 0}, cost{0, 1, 2}, readResult)
		expect("another, too soon for its use to be saved", cost{3, 0, 0}, cost{}, readResult)
		expect("a check of its copies", cost{3, 1, 2}, cost{5, 1, 2}, func() { must(c.Check(ctx, "r")) })
		expect("a drop of an old result", cost{3, 1, 8}, cost{2, 3, 17}, func() { must(c.Drop(ctx, "r@1")) })
		expect("a purge of the latest", cost{4, 1, 8}, cost{2, 3, 17}, func() { must(c.Purge(ctx, "r@4")) })
		expect("a job on every node", cost{3, 2, 19}, cost{7, 2, 8}, run(client.JobRequest{Into: "wide", Method: "transpose", Width: len(k.all())}))
		expect("its drop", cost{3, 1, 8}, cost{2, 3, 17}, func() { must(c.Drop(ctx, "wide")) })
		m.measure(func() {
			for range 20 {
				run(client.JobRequest{Into: "many"})()
			}
		}, quiet)
		expect("a drop of twenty results", cost{5, 1, 65}, cost{2, 3, 169}, func() { must(c.Drop(ctx, "many")) })
		expect("a drop of a recording", cost{3, 1, 8}, cost{}, func() { must(c.Drop(ctx, "one")) })
		expect("its purge", cost{5, 1, 9}, cost{7, 4, 24}, func() { must(c.Purge(ctx, "one")) })
	})
}
