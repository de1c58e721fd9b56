package recovery

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"testing/synctest"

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
func firstStart(t *testing.T, leave Leave, replaced ...int) (blocked error) {
	marked := markedAfterReplacing(t, replaced...)
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, len(marked))
		w.do(func() {
			w.leave = leave
			for node, isNew := range marked {
				if !isNew {
					clear(w.machines[node].kept)
				}
				w.start(node)
			}
		})
		if !w.serves(seats(0, 1, 2)) {
			blocked = fmt.Errorf("node 2 waits for: %w", w.machines[2].process.node.Trouble())
		}
	})
	return blocked
}

func TestANewClusterStartsAfterTwoNodesAreReplaced(t *testing.T) {
	for _, replaced := range [][]int{{0}, {0, 1}} {
		if err := firstStart(t, IfAllAnswer, replaced...); err != nil {
			t.Errorf("with nodes %v replaced, %v", replaced, err)
		}
	}
}

// The directory that replaced them may never have seen the catalog that they had.
func TestReplacedNodesAloneFoundACatalogOnlyByAnOrder(t *testing.T) {
	if err := firstStart(t, 0, 0, 1, 2); !strings.Contains(fmt.Sprint(err), "chirpdb catalog create") {
		t.Errorf("with no order: %v", err)
	}
	if err := firstStart(t, DespiteSilence, 0, 1, 2); err != nil {
		t.Errorf("after the order, %v", err)
	}
}
