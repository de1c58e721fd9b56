package host

import (
	"bytes"
	"compress/flate"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestTheReserveTakesRoomWhereNoneCanBeAllocated(t *testing.T) {
	for name, allocate := range map[string]func(*os.File, int64) error{
		"it leaves a hole": (*os.File).Truncate,
		"it is refused":    func(*os.File, int64) error { return syscall.EINVAL },
	} {
		t.Run(name, func(t *testing.T) {
			h := &home{dir: t.TempDir()}
			path := filepath.Join(h.dir, reserveFile)
			for _, size := range []int64{1 << 20, 3 << 20} {
				var stat syscall.Stat_t
				if err := errors.Join(h.reserve(size, allocate), syscall.Stat(path, &stat)); err != nil {
					t.Fatal(err)
				}
				data, _ := os.ReadFile(path)
				var packed bytes.Buffer
				w, _ := flate.NewWriter(&packed, flate.BestSpeed)
				_, _ = w.Write(data)
				if err := w.Close(); err != nil || stat.Size != size || int64(packed.Len()) < size {
					t.Fatalf("a reserve of %d bytes has a length of %d, and would take %d if compressed: %v", size, stat.Size, packed.Len(), err)
				}
			}
		})
	}
}
