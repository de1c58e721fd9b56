package recovery

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
)

// markedAfterReplacing makes the real settings of three nodes, replaces some, and returns which are still marked as new.
func markedAfterReplacing(t *testing.T, replaced ...int) (marked [3]bool) {
	succeed := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	c, err := config.Init(t.TempDir(), []string{"a", "b", "c"}, 1, nil)
	succeed(err)
	c.Dial = func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }
	for _, node := range replaced {
		succeed(c.RemakeNode(t.Context(), node, "")) // as `cluster replace` does while the catalog is down
	}
	for node := range marked {
		dir, err := config.OpenNode(c.NodeDir(node))
		succeed(err)
		succeed(dir.IfFresh(func() error { marked[node] = true; return nil }))
	}
	return marked
}

// firstStart returns what blocks a new cluster, if anything. As on a real machine, only a marked node begins with an empty log.
func firstStart(t *testing.T, marked [3]bool) (blocked error) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, len(marked))
		w.do(func() {
			for node, isNew := range marked {
				if !isNew {
					clear(w.machines[node].kept)
				}
				w.start(node)
			}
		})
		if w.serves(seats(0, 1, 2)) {
			return
		}
		if blocked = w.machines[2].process.node.Trouble(); !strings.Contains(fmt.Sprint(blocked), "are not new") {
			t.Fatalf("node 2 waits for: %v", blocked)
		}
	})
	return blocked
}

func TestANewClusterStartsAfterTwoNodesAreReplaced(t *testing.T) {
	if err := firstStart(t, markedAfterReplacing(t, 0)); err != nil {
		t.Fatalf("with one node replaced: %v", err)
	}
	knownbug.Expect(t, "Replacing two nodes before the first start blocks it", firstStart(t, markedAfterReplacing(t, 0, 1)))
}
