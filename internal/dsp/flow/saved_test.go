package flow

import (
	"context"
	"encoding/binary"
	"io"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func FuzzAPartOfASavedFileLiesWithinIt(f *testing.F) {
	// Two tasks have one tile each, of 3 bytes and of 2.
	file, _ := binary.Append(nil, binary.LittleEndian, []uint64{1, 32, 35, 37})
	f.Add(append(file, "chirp"...), 1, 0, 1, Rest)
	f.Add(file, 0, 0, 0, 3)
	f.Fuzz(func(t *testing.T, data []byte, task, tile, offset, bytes int) {
		r := SavedReader{Files: []SavedFile{{signal.Box{Streams: 1, To: 2}, int64(len(data))}}}
		r.At = func(_ context.Context, _ int, offset int64, dst []byte) error {
			if offset < 0 || offset > int64(len(data)-len(dst)) {
				return io.EOF
			}
			copy(dst, data[offset:])
			return nil
		}
		e, err := r.locate(t.Context(), Part{Task{Index: task}, tile, offset, bytes, false})
		if err == nil && (e.offset < 0 || e.bytes < 0 || e.bytes > len(data)-e.offset) {
			t.Errorf("%+v is outside a file of %d bytes", e, len(data))
		}
	})
}
