package segment_test

import (
	"bytes"
	"os"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

func TestFilesOnTmpfsAreWholeEitherSideOfAHugePage(t *testing.T) {
	dir, err := os.MkdirTemp("/dev/shm", "segment-test-")
	if err != nil {
		t.Skip(err)
	}
	defer os.RemoveAll(dir)
	s := open(segment.Dir(dir))
	const filling = 2<<20 - 128*8 - 16 // with its sums and footer, one huge page
	for _, size := range []int64{filling - 1, filling, filling + 1, 5 << 20} {
		name, data := segment.Name{Owner: uint64(size)}, noise(size)
		if err := write(t, s, name, data); err != nil {
			t.Fatal(err)
		}
		var got bytes.Buffer
		if err := s.Reread(t.Context(), segment.Job, name, size, &got); err != nil || !s.Has(name, size) || !bytes.Equal(got.Bytes(), data) {
			t.Errorf("%d bytes: wrong data or length, or %v", size, err)
		}
	}
}
