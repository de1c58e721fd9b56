package sim

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/timeouts"
)

var growTo = flag.Int("grow-to", 72, "the size of the larger cluster whose calls are counted; -v lists them")

// clockRound is long enough for every node to compare its clock with others.
const clockRound = 11 * time.Second

// traffic counts dials and calls by name.
type traffic map[string]float64

// sum adds up those whose names have a prefix.
func (t traffic) sum(prefix string) (sum float64) {
	for name, n := range t {
		if strings.HasPrefix(name, prefix) {
			sum += n
		}
	}
	return sum
}

func (t traffic) String() (text string) {
	for _, name := range slices.SortedFunc(maps.Keys(t), func(a, b string) int { return cmp.Compare(t[b], t[a]) }) {
		if t[name] >= 0.1 {
			text += fmt.Sprintf("\n%8.1f %s", t[name], name)
		}
	}
	return text
}

// limits has the most that a node may send in a phase, by the prefixes of the names.
type limits map[string]float64

// overhearTraffic returns a function that runs a phase, and gives what each node that has a relay sent in it, on average. The other nodes
// are as many at any size. A node's first connection to another also counts as a "peer". Names begin with "seat " if a seat was called.
func overhearTraffic(k *cluster) (measure func(phase func()) traffic) {
	const unrelayed = 38
	var mu sync.Mutex
	sent, met, each := traffic{}, map[[2]int]bool{}, 1/float64(k.large-unrelayed)
	k.count.Store(new(func(s step) {
		mu.Lock()
		defer mu.Unlock()
		if s.name == "commit:table.audit" { // which the janitor makes for the others
			sent["end of an audit"] += 1 / float64(k.large)
		}
		if s.caller < unrelayed {
			return
		}
		if pair := [2]int{s.caller, s.callee.node}; strings.HasPrefix(s.name, "dial") && !met[pair] {
			met[pair] = true
			sent["peer"] += each
		}
		if s.callee.node < recovery.MaxSeats && !strings.HasPrefix(s.name, "call:checkup") { // the last nodes are the seats' witnesses
			s.name = "seat " + s.name
		}
		sent[s.name] += each
	}))
	return func(phase func()) traffic {
		phase()
		mu.Lock()
		defer mu.Unlock()
		defer clear(sent)
		return maps.Clone(sent)
	}
}

// The limits are the same at every size. Whatever grows with the cluster here grows with its square in all.
func TestANodesTrafficDoesNotGrowWithTheCluster(t *testing.T) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	for _, nodes := range []int{48, *growTo} {
		memnet.Bubble(t, func(t *testing.T) {
			time.Sleep(time.Until(memnet.Epoch))
			k, err := newCluster(Case{Scenario: "idle", Seed: 1, large: nodes}, filepath.Join(t.TempDir(), "cluster"), history.NewLog(io.Discard))
			if err != nil {
				t.Fatal(err)
			}
			defer k.close()
			measure, seats, waits := overhearTraffic(k), k.all()[:recovery.MaxSeats], timeouts.For(nodes)
			expect := func(name string, most limits, phase func()) {
				sent := measure(phase)
				t.Logf("%d nodes, %s:%v", nodes, name, sent)
				for prefix, limit := range most {
					if sent.sum(prefix) > limit {
						t.Errorf("%d nodes, %s: %.1f of %q for each, where the limit is %v", nodes, name, sent.sum(prefix), prefix, limit)
					}
				}
			}
			expect("while the seats are late", limits{"peer": 9, "call:catalog": 8, "call:chirpdb": 0}, func() {
				up := k.down(false, seats...)
				time.Sleep(waits.Call + 2*waits.Lonely)
				up()
			})
			expect("a start", limits{"peer": 16, "seat dial:" + catalogPort: 3, "seat read": 13, "seat commit": 3.5, "end of an audit": 0.4, "seat call:chirpdb": 0, "call:catalog.changes": 50}, func() {
				if err := k.dir.CreateCatalog(k.life); err != nil {
					t.Fatal(err)
				}
				time.Sleep(clockRound)
			})
			expect("a death", limits{"peer": 1, "seat read": 3, "seat commit": 0.5, "call:catalog.changes": 6}, func() {
				k.down(false, nodes/2)
				time.Sleep(clockRound)
			})
			expect("a silent catalog", limits{"peer": 4, "seat read": 2, "seat call:chirpdb": 0}, func() {
				for _, seat := range seats {
					time.AfterFunc(waits.Claim*3/4, k.network.Cut(memnet.Cut{Machine: seat, Port: catalogPort}))
				}
				time.Sleep(2 * waits.Claim)
			})
		})
	}
}
