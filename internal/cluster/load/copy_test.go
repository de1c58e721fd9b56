package load

import (
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc/rpctest"
)

func TestARelayPassesOnEachReportOnce(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const gatherer, relay, leaf, reported = 0, 1, 2, 1000
		var pictures []*Picture
		for node, n := range rpctest.New(t, 3) {
			pictures = append(pictures, NewPicture(NewMonitor(Config{Node: node}), n.Peers))
			pictures[node].Routes(n.Mux)
		}
		p := pictures[leaf]
		p.Through(func() (int, bool) { return relay, true })
		for node := range reported {
			pictures[gatherer].put(Report{Node: node})
		}
		var before cursor
		for tasks := 1; tasks <= 2; tasks++ {
			before = p.source
			pictures[gatherer].put(Report{Node: relay, Usage: Usage{Tasks: tasks}})
			for ; p.Cached([]int{relay})[0].Tasks != tasks; time.Sleep(10 * time.Millisecond) {
				p.Copy(t.Context(), gatherer)
			}
		}
		for name, c := range map[string]struct {
			from  int
			since cursor
			want  int
		}{"up to date": {relay, p.source, 0}, "one behind": {relay, before, 1}, "with another source": {gatherer, p.source, reported}} {
			if got := len(pictures[c.from].since(c.since).Reports); got != c.want {
				t.Errorf("%s, a node would be sent %d reports, want %d", name, got, c.want)
			}
		}
	})
}
