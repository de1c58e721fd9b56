package worker

import "github.com/kestrel-ridge/chirpdb/internal/base/memory"

// SetAside takes bytes from the budget for other work on this node, or gives them back if they are
// negative. They count as a running task's do: tiles are spilled to make room, and fewer tasks start.
func (w *Worker) SetAside(bytes int64) {
	left := w.Memory - w.gate.setAside(bytes)
	if bytes > 0 && w.tiles.Resident() > left {
		_, _ = w.tiles.Shrink(left) // if no disk takes them, the next task says so
	}
	memory.SetAside(bytes)
}
