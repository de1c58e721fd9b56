// Package logsink keeps a log that stalls, on a hung disk or a pipe that nobody reads, from stalling those who write to it.
package logsink

import (
	"io"
	"slices"
	"sync"
	"time"
)

const (
	// patience is how long a line's writer waits for it. So a crash seldom loses one, and a stall costs only this, once.
	patience = 50 * time.Millisecond
	// room is how many bytes may wait. Further lines are dropped.
	room = 4 << 20
)

// Writer passes lines on in order.
type Writer struct {
	out     io.Writer
	dropped func(lines int)

	mu      sync.Mutex
	waiting [][]byte
	bytes   int
	lost    int
	// drained is closed once nothing waits, and is nil from then on.
	drained chan struct{}
}

// New returns a Writer that calls dropped after a stall in which it has dropped lines.
func New(out io.Writer, dropped func(lines int)) *Writer { return &Writer{out: out, dropped: dropped} }

// Write never fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mu.Lock()
	if w.bytes < room {
		w.waiting, w.bytes = append(w.waiting, slices.Clone(line)), w.bytes+len(line)
	} else {
		w.lost++
	}
	first := w.drained == nil
	if first {
		w.drained = make(chan struct{})
		go w.drain()
	}
	w.mu.Unlock()
	if first {
		w.Flush(patience)
	}
	return len(line), nil
}

// Flush waits for every line to be written, but no longer than limit.
func (w *Writer) Flush(limit time.Duration) {
	w.mu.Lock()
	drained := w.drained
	w.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(limit):
		}
	}
}

func (w *Writer) drain() {
	for {
		w.mu.Lock()
		lines, lost := w.waiting, w.lost
		if w.waiting, w.bytes, w.lost = nil, 0, 0; lines == nil {
			close(w.drained)
			w.drained = nil
			w.mu.Unlock()
			return
		}
		w.mu.Unlock()
		for _, line := range lines {
			_, _ = w.out.Write(line) // there is nowhere to report a failure
		}
		if lost > 0 {
			w.dropped(lost)
		}
	}
}
