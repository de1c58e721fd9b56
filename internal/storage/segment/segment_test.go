package segment_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment/segmenttest"
)

func open(disk segment.Disk) *segment.Segment { return segment.Open(7, disk, func(segment.Name) {}) }

func noise(n int64) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(n)}).Read(data)
	return data
}

func write(t testing.TB, s *segment.Segment, name segment.Name, data []byte) error {
	return s.Write(t.Context(), segment.Job, name, int64(len(data)), bytes.NewReader(data))
}

func TestSpansReadBackAfterReopening(t *testing.T) {
	dir, random := t.TempDir(), rand.New(rand.NewPCG(1, 1))
	for _, size := range []int64{1, 16383, 16384, 16385, 512 << 10, 1<<20 + 77, 3<<20 + 200_001} {
		name, data := segment.Name{Owner: uint64(size), Serial: 1 << 63}, noise(size)
		if err := write(t, open(segment.Dir(dir)), name, data); err != nil {
			t.Fatal(err)
		}
		s := open(segment.Dir(dir))
		if err := write(t, s, name, data[:1]); !errors.Is(err, errs.Exists) || s.Files(name.Owner)[name] != size || !s.Has(name, size) {
			t.Fatalf("%d bytes: overwriting gave %v, and the files are %v", size, err, s.Files(name.Owner))
		}
		for range 30 {
			var spans []segment.Span
			var want, got bytes.Buffer
			scale := 1 + size>>random.IntN(10)
			for at := random.Int64N(size); at < size; {
				to := min(size, at+1+random.Int64N(scale))
				spans = append(spans, segment.Span{From: at, To: to})
				want.Write(data[at:to])
				at = to - 1 + random.Int64N(scale+1) // rows of packed bits may share a byte
			}
			if err := s.Read(t.Context(), segment.Job, name, size, spans, &got); err != nil || !bytes.Equal(got.Bytes(), want.Bytes()) {
				t.Fatalf("%d bytes, spans %v: wrong data, or %v", size, spans, err)
			}
		}
	}
}

func TestDamageIsNeverSent(t *testing.T) {
	const page, size = 16 << 10, 32 << 10
	name, twin, data := segment.Name{Owner: 1, Serial: 1}, segment.Name{Owner: 1, Serial: 2}, noise(size)
	swap := func(a, b []byte) {
		for i := range a {
			a[i], b[i] = b[i], a[i]
		}
	}
	for what, damage := range map[string]func(file, twin []byte){
		"a flipped bit":            func(f, _ []byte) { f[page+5] ^= 1 },
		"a flipped checksum":       func(f, _ []byte) { f[size+9] ^= 1; f[len(f)-17] ^= 1 },
		"pages and sums swapped":   func(f, _ []byte) { swap(f[:page], f[page:]); swap(f[size:size+8], f[size+8:]) },
		"another file in its name": func(f, twin []byte) { copy(f, twin) },
	} {
		disk := segmenttest.NewDisk()
		var reported segment.Name
		s := segment.Open(0, disk, func(n segment.Name) { reported = n })
		if err := errors.Join(write(t, s, name, data), write(t, s, twin, data)); err != nil {
			t.Fatal(err)
		}
		var other []byte
		disk.Edit(twin.String(), func(f []byte) { other = f })
		disk.Edit(name.String(), func(f []byte) { segmenttest.RuinParity(f); damage(f, other) })
		var got bytes.Buffer
		err := s.Read(t.Context(), segment.Job, name, size, []segment.Span{{From: page + 100, To: page + 101}}, &got)
		if !errors.Is(err, errs.Corrupt) || got.Len() > 0 || reported != name || s.Has(name, size) {
			t.Errorf("%s: sent %d bytes, reported %v, and returned %v", what, got.Len(), reported, err)
		}
	}
}

func TestFailedDiskRefusesWritesUntilItWorks(t *testing.T) {
	disk, name := segmenttest.NewDisk(), segment.Name{Owner: 1}
	s := open(disk)
	disk.Intercept(func(op string) error {
		if op == "sync" {
			return syscall.EIO
		}
		return nil
	})
	if err := write(t, s, name, noise(10)); !errors.Is(err, errs.Unavailable) || s.Probe() || s.Status().Failure == nil {
		t.Fatalf("a failed sync gave %v and %+v", err, s.Status())
	}
	disk.Intercept(nil)
	if !s.Probe() || write(t, s, name, noise(10)) != nil || open(disk.Crashed()).Reread(t.Context(), segment.Job, name, 10, io.Discard) != nil {
		t.Fatalf("the disk works again, but the segment is %+v", s.Status())
	}
	if other := segment.Open(8, disk, nil); other.Status().Failure == nil || len(other.Owners()) > 0 {
		t.Errorf("segment 8 took over the disk of segment 7: %+v", other.Status())
	}
}

// interrupted reads data, and calls meanwhile before the last byte.
func interrupted(data []byte, meanwhile func()) io.Reader {
	last := len(data) - 1
	return io.MultiReader(bytes.NewReader(data[:last]), pause(meanwhile), bytes.NewReader(data[last:]))
}

type pause func()

func (p pause) Read([]byte) (int, error) {
	p()
	return 0, io.EOF
}

func TestFileWrittenWhileItsDiskReturnsIsListedAtItsFullSize(t *testing.T) {
	const size = 1000
	disk, name := segmenttest.NewDisk(), segment.Name{Owner: 1}
	s := open(disk)
	err := s.Write(t.Context(), segment.Job, name, size, interrupted(noise(size), func() {
		disk.Intercept(func(op string) error { return map[string]error{"stat": syscall.EIO}[op] })
		s.Probe()
		if disk.Intercept(nil); !s.Probe() {
			t.Error("the disk did not fail and return")
		}
	}))
	if files, status := s.Files(name.Owner), s.Status(); err != nil || files[name] != size || status.Files != 1 || status.Bytes != size {
		t.Errorf("%v, with files %v and %+v", err, s.Files(name.Owner), status)
	}
}

// A disk may be rolled back to such a moment, after the file has been acknowledged.
func TestFileIsNotWholeUntilItIsWritten(t *testing.T) {
	for _, size := range []int64{100, 1 << 20, 8 << 20} {
		s, name := open(segment.Dir(t.TempDir())), segment.Name{Owner: 1}
		err := s.Write(t.Context(), segment.Job, name, size, interrupted(noise(size), func() {
			if s.Has(name, size) {
				t.Errorf("a file of %d bytes counts before it is written", size)
			}
		}))
		if err != nil || !s.Has(name, size) {
			t.Errorf("a file of %d bytes does not count once written: %v", size, err)
		}
	}
}

func TestFailedSyncOfNamesFailsEveryWriteThatItCovered(t *testing.T) {
	disk := segmenttest.NewDisk()
	s := open(disk)
	var writing sync.WaitGroup
	var syncs atomic.Int32
	writing.Add(2)
	disk.Intercept(func(op string) error {
		if op == "sync" {
			writing.Done()
		} else if op == "syncdir" && syncs.Add(1) == 1 { // as in Linux, the next one succeeds
			writing.Wait()
			return syscall.EIO
		}
		return nil
	})
	outcomes := make(chan error)
	for serial := range uint64(2) {
		go func() { outcomes <- write(t, s, segment.Name{Serial: serial}, noise(10)) }()
	}
	if a, b := <-outcomes, <-outcomes; !errors.Is(a, errs.Unavailable) || !errors.Is(b, errs.Unavailable) {
		t.Errorf("the writes gave %v and %v", a, b)
	}
}

func TestFileSystemOfUnknownSizeHasRoom(t *testing.T) {
	if free, _, err := disk.Space("/proc"); err == nil && free < 1<<40 { // statfs gives zeros for it
		t.Errorf("%d bytes are free", free)
	}
}

func TestDiskThatFillsIsFullAndNotFailed(t *testing.T) {
	disk := segmenttest.NewDisk()
	s := open(disk)
	disk.Intercept(func(op string) error { return map[string]error{"write": syscall.ENOSPC}[op] })
	err := write(t, s, segment.Name{Serial: 2}, noise(10))
	if status := s.Status(); !errors.Is(err, errs.Overloaded) || !status.Full || status.Failure != nil || status.Files != 0 {
		t.Errorf("%v, %+v", err, status)
	}
	if s.Probe(); !s.Status().Full {
		t.Error("it is no longer full, only because it claims to have room")
	}
	disk.Intercept(nil)
	if s.Probe(); s.Status().Full {
		t.Error("it is still full, though it takes writes")
	}
}

func TestDirectoryThatVanishesFails(t *testing.T) {
	dir := t.TempDir()
	s := open(segment.Dir(dir))
	if err := os.RemoveAll(dir); err != nil || s.Probe() || s.Status().Failure == nil {
		t.Fatalf("%v, %+v", err, s.Status())
	}
	if err := os.Mkdir(dir, 0o700); err != nil || !s.Probe() {
		t.Fatalf("an empty disk in its place: %v, %+v", err, s.Status())
	}
}

// So it is when a disk is mounted again, over the directory that stood in for it.
func TestEarlierDirectoryPutBackIsNoticed(t *testing.T) {
	dir := t.TempDir()
	s := open(segment.Dir(dir))
	awaitIndex := func() { s.Owners() } // a mount waits for it only briefly
	awaitIndex()
	if err := errors.Join(os.Rename(dir, dir+".away"), os.Mkdir(dir, 0o700)); err != nil || s.Probe() || !s.Probe() {
		t.Fatalf("an empty directory in its place: %v, %+v", err, s.Status())
	}
	awaitIndex()
	if err := errors.Join(os.RemoveAll(dir), os.Rename(dir+".away", dir)); err != nil || s.Probe() || !s.Probe() {
		t.Fatalf("the first one again: %v, %+v", err, s.Status())
	}
	awaitIndex() // making it removes the earlier probe
	if names, err := os.ReadDir(dir); err != nil || len(names) != 4 /* the marker, one probe, and the index with its log */ || s.Probe() || s.Status().Failure != nil {
		t.Errorf("it holds %v: %v, %+v", names, err, s.Status())
	}
}

// BenchmarkWrite stores 8 MiB files under TMPDIR, from one writer a core.
func BenchmarkWrite(b *testing.B) {
	s, data := open(segment.Dir(b.TempDir())), noise(8<<20)
	var serial atomic.Uint64
	b.SetBytes(int64(len(data)))
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			if err := write(b, s, segment.Name{Serial: serial.Add(1)}, data); err != nil {
				b.Error(err)
			}
		}
	})
	b.StopTimer()
}

func TestAFileIsNotForgottenWhileItsDiskIsHidden(t *testing.T) {
	dir, name := t.TempDir(), segment.Name{Owner: 1, Serial: 1}
	s := open(segment.Dir(dir))
	if err := write(t, s, name, noise(100)); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(os.Rename(dir, dir+".away"), os.Mkdir(dir, 0o700)); err != nil || s.Remove(t.Context(), name) == nil {
		t.Fatalf("it was removed from an empty directory, or %v", err)
	}
	if err := errors.Join(os.Remove(dir), os.Rename(dir+".away", dir)); err != nil || len(s.Files(1)) != 1 {
		t.Fatalf("the index has %v, or %v", s.Files(1), err)
	}
	if err := errors.Join(s.Remove(t.Context(), name), s.Remove(t.Context(), name)); err != nil || len(s.Files(1)) != 0 {
		t.Errorf("the index has %v, or %v", s.Files(1), err)
	}
}
