package client

import (
	"context"
	"time"
)

const (
	// firstWindow is the bytes of batches that are sent before any has been acknowledged.
	firstWindow = 64 << 20
	// quickBatch is the time within which an acknowledgement shows that there is room for more.
	quickBatch = 10 * time.Second
)

// window bounds the batches on their way. Those on one slow link share it, and none is saved until nearly all
// have arrived. So the window starts small, and doubles with each round only while batches are quick.
type window chan struct{}

func newWindow(batchBytes int64) window {
	w := make(window, parallelBatches)
	for range max(2, firstWindow/batchBytes) {
		w.widen()
	}
	return w
}

func (w window) widen() {
	select {
	case w <- struct{}{}:
	default:
	}
}

// within runs send once there is room.
func (w window) within(ctx context.Context, send func() error) error {
	select {
	case <-w:
	case <-ctx.Done():
		return ctx.Err()
	}
	began := time.Now()
	err := send()
	if w.widen(); time.Since(began) < quickBatch {
		w.widen()
	}
	return err
}
