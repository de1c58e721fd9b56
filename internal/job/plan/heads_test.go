package plan

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
)

func TestSeeksAndSyncsArePriced(t *testing.T) {
	predict := func(heads load.Heads) (seconds float64, tasks int) {
		nodes := machines(16)
		for i := range nodes {
			nodes[i].Rates, nodes[i].Heads = load.Rates{Compute: 4, Handle: 4e9, Wire: 3e9, Read: 160e6, Write: 160e6}, heads
		}
		c, _, err := best(evenJob.on(nodes, Blocks))
		if err != nil {
			t.Fatal(err)
		}
		return c.Seconds, c.Stages[len(c.Stages)-1].Tasks
	}
	plain, tasks := predict(load.Heads{})
	seeking, fewer := predict(load.Heads{Count: 1})
	syncing, _ := predict(load.Heads{Count: 1, Sync: 0.03})
	if seeking < plain+fileSeeks || fewer > tasks || syncing < seeking+0.1 {
		t.Errorf("%d tasks take %.2f s, %d with seeks %.2f s, and with syncs too %.2f s", tasks, plain, fewer, seeking, syncing)
	}
}
