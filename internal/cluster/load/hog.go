package load

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
)

// hogFileBytes is the most disk that one HogDisk takes.
const hogFileBytes = 64 << 20

// HogCPU keeps one thread busy until ctx ends.
func HogCPU(ctx context.Context) {
	for ctx.Err() == nil { //nolint:revive // spinning is the work
	}
}

// HogDisk keeps the disk under dir busy with synced writes until ctx ends, and
// returns the bytes written. Its file has no name, so even a kill leaves nothing.
func HogDisk(ctx context.Context, dir string) (written int64, err error) {
	f, err := os.CreateTemp(dir, ".hog-*")
	if err != nil {
		return 0, fmt.Errorf("cannot load the disk of %s; name a writable directory: %w", dir, err)
	}
	defer f.Close()
	if err := os.Remove(f.Name()); err != nil {
		return 0, err
	}
	block := make([]byte, 4<<20)
	_, _ = rand.Read(block) // never fails; zeros might be compressed away
	for ; ctx.Err() == nil; written += int64(len(block)) {
		if _, err := f.WriteAt(block, written%hogFileBytes); err != nil {
			return written, err
		}
		if err := f.Sync(); err != nil {
			return written, err
		}
	}
	return written, nil
}
