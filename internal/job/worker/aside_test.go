package worker

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/tile"
)

func TestMemoryThatIsSetAsideIsTakenFromTilesAndTasks(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		workers, _ := spellers(t)
		w := workers[0]
		w.tiles = tile.NewStore([]string{t.TempDir()}, w.Monitor)
		w.tiles.Open(testRun.String())
		w.mu.runs[testRun].done = map[flow.Task]Report{}
		if outcome := order(t, w, Order{}); outcome.Error != nil || w.tiles.Resident() == 0 {
			t.Fatalf("no tile was kept: %v", outcome.Error)
		}
		w.SetAside(w.Memory)
		if _, ok := w.gate.borrow(1); ok || w.tiles.Resident() > 0 {
			t.Errorf("with the whole budget set aside, tiles have %d bytes, and a task may have more: %t", w.tiles.Resident(), ok)
		}
		w.SetAside(-w.Memory)
		if _, used := w.gate.usage(); used != 0 {
			t.Errorf("%d bytes were not given back", used)
		}
	})
}
