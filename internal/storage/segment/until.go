package segment

import (
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
)

// readStep is the most that readUntil reads in one call.
const readStep = 256 << 10

// until returns what op does, or the cause of the context's end if that comes first.
func until[T any](awake context.Context, op func() (T, error)) (none T, _ error) {
	if err := context.Cause(awake); err != nil {
		return none, err
	}
	return startUntil(awake, op)
}

// startUntil is until for an op that must run even if the context has ended.
func startUntil[T any](awake context.Context, op func() (T, error)) (none T, _ error) {
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = op()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-awake.Done():
		return none, context.Cause(awake)
	}
}

// readUntil is until for a read. It goes through a buffer of its own, since a read that is given up may still fill it. That one is then never released.
func readUntil(awake context.Context, readAt func([]byte, int64) (int, error), data []byte, at int64) (read int, err error) {
	if err := context.Cause(awake); err != nil {
		return 0, err
	}
	private := memory.Get(min(len(data), readStep))
	for part := range slices.Chunk(data, readStep) {
		from := at + int64(read)
		n, err := until(awake, func() (int, error) { return readAt(private.Bytes[:len(part)], from) })
		if read += copy(part, private.Bytes[:n]); err != nil {
			if awake.Err() == nil {
				private.Release()
			}
			return read, err
		}
	}
	private.Release()
	return read, nil
}

// closeUntil closes a file even on a hung disk, but then does not wait for that.
func closeUntil(awake context.Context, closeFile func() error) error {
	failure, _ := startUntil(awake, func() (error, error) { return closeFile(), nil }) // giving up is none
	return failure
}
