package proof

import (
	"context"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// SealBytes is the size of the seal at the start of a sealed tile.
const SealBytes = 8

// Seal writes, at the start of a tile, a hash of the rest of it and of the
// labels that say where it belongs.
func Seal(tile []byte, labels ...int) {
	binary.LittleEndian.PutUint64(tile, sealOf(tile, labels))
}

// Open returns what follows the seal, if the tile was sealed with these labels
// and has not changed since.
func Open(tile []byte, labels ...int) ([]byte, error) {
	if len(tile) < SealBytes || binary.LittleEndian.Uint64(tile) != sealOf(tile, labels) {
		return nil, Failed("a tile was damaged or misplaced")
	}
	return tile[SealBytes:], nil
}

// sealOf mixes the labels apart from the hash, so that the processor does both at once.
func sealOf(tile []byte, labels []int) uint64 {
	return mix(0, labels) ^ xxh3.Hash(tile[SealBytes:])
}

// Store is env.Store for rows that no later sum will cover. It fails if they
// change in memory while they wait for the disks.
func Store(ctx context.Context, env flow.Env, result int, box signal.Box, data []byte) error {
	return Unchanged(data, func() error { return env.Store(ctx, result, box, data) })
}

// Unchanged runs store, and fails if the rows that it takes change meanwhile.
func Unchanged(data []byte, store func() error) error {
	before := xxh3.Hash(data)
	if err := store(); err != nil {
		return err
	}
	if xxh3.Hash(data) != before {
		return Failed("rows changed while they were being stored")
	}
	return nil
}

// Repeat checks arithmetic that is too slight to need a cheaper check. It does the work
// twice, and fails unless the bytes that it returns are the same.
func Repeat(work func() ([]byte, error)) error {
	var hashes [2]uint64
	for i := range hashes {
		made, err := work()
		if err != nil {
			return err
		}
		hashes[i] = xxh3.Hash(made)
	}
	if hashes[0] != hashes[1] {
		return Failed("the same arithmetic gave two answers")
	}
	return nil
}
