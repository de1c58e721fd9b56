package segment_test

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment/segmenttest"
)

const sector = 4096

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	os.Exit(m.Run())
}

func readAll(t testing.TB, s *segment.Segment, name segment.Name, want []byte) error {
	var got bytes.Buffer
	size := int64(len(want))
	if err := s.Read(t.Context(), segment.Job, name, size, []segment.Span{{To: size}}, &got); err != nil {
		return err
	}
	if !bytes.Equal(got.Bytes(), want) {
		t.Fatalf("file %s of %d bytes was read wrongly", name, size)
	}
	return nil
}

func contents(disk *segmenttest.Disk, name segment.Name) (file []byte) {
	disk.Edit(name.String(), func(f []byte) { file = slices.Clone(f) })
	return file
}

// badSector is a disk on which one sector of every file can't be read until it is wholly rewritten.
type badSector struct {
	*segmenttest.Disk
	mu sync.Mutex
	at int64 // or -1
}

type badFile struct {
	segment.File
	disk *badSector
}

func (d *badSector) Open(name string) (segment.File, error) {
	f, err := d.Disk.Open(name)
	return badFile{f, d}, err
}

func (d *badSector) Patch(name string, size int64, data []byte, at int64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if at <= d.at && at+int64(len(data)) >= min(d.at+sector, size) {
		d.at = -1
	}
	return d.Disk.Patch(name, size, data, at)
}

func (d *badSector) swap(at int64) (was int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	was, d.at = d.at, at
	return was
}

func (f badFile) ReadAt(p []byte, at int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if bad := f.disk.at; bad >= 0 && at < bad+sector && at+int64(len(p)) > bad {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, at)
}

func TestAnyOneSectorCanBeLost(t *testing.T) {
	for _, size := range []int64{1, 4090, 16384, 40_001, 2<<20 + 5} {
		name, data, clean := segment.Name{Owner: 1}, noise(size), segmenttest.NewDisk()
		if err := write(t, open(clean), name, data); err != nil {
			t.Fatal(err)
		}
		whole := contents(clean, name)
		for at := int64(0); at < int64(len(whole)); at += sector {
			if at > 4*sector && at < size-4*sector {
				continue
			}
			for _, unreadable := range []bool{false, true} {
				disk := &badSector{Disk: clean.Crashed(), at: -1}
				if unreadable {
					disk.swap(at)
				}
				disk.Edit(name.String(), func(f []byte) { copy(f[at:], noise(sector)) })
				s := open(disk)
				err := errors.Join(readAll(t, s, name, data), s.Scrub(t.Context(), name, s.Files(1)[name]))
				if err != nil || disk.swap(-1) >= 0 || !bytes.Equal(contents(disk.Disk, name), whole) || !s.Has(name, size) {
					t.Fatalf("%d bytes, sector at %d, unreadable %t: not mended, or %v", size, at, unreadable, err)
				}
			}
		}
	}
}

func TestAnyTwoPagesOfEachStripeCanBeLostButNotThree(t *testing.T) {
	const stripe, size = 2 << 20, 5<<20 + 999
	name, data, clean, random := segment.Name{Owner: 1}, noise(size), segmenttest.NewDisk(), rand.New(rand.NewPCG(2, 2))
	if err := write(t, open(clean), name, data); err != nil {
		t.Fatal(err)
	}
	whole := contents(clean, name)
	for trial := range 12 {
		disk, lost := clean.Crashed(), 1+trial%3
		disk.Edit(name.String(), func(f []byte) {
			for from := 0; from < size; from += stripe {
				for _, page := range random.Perm((min(stripe, size-from)-1)/segment.PageSize + 1)[:lost] {
					f[from+page*segment.PageSize+random.IntN(999)] ^= 1
				}
			}
			if lost == 1 { // and the first stripe's first page of parity
				f[size+2*sector] ^= 1
			}
		})
		s := open(disk)
		if err := readAll(t, s, name, data); errors.Is(err, errs.Corrupt) != (lost == 3) || s.Has(name, size) == (lost == 3) {
			t.Fatalf("%d pages lost: %v", lost, err)
		}
		for deadline := time.Now().Add(time.Minute); lost < 3 && !bytes.Equal(contents(disk, name), whole); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("the read did not have the file mended")
			}
		}
	}
}

func TestFileThatCannotBeRewrittenIsReadAndReported(t *testing.T) {
	disk, name, data := segmenttest.NewDisk(), segment.Name{Owner: 1}, noise(50_000)
	s := open(disk)
	if err := write(t, s, name, data); err != nil {
		t.Fatal(err)
	}
	disk.Edit(name.String(), func(f []byte) { f[7] ^= 1 })
	disk.Intercept(func(op string) error { return map[string]error{"write": syscall.EROFS}[op] })
	if err := s.Scrub(t.Context(), name, 50_000); !errors.Is(err, errs.Corrupt) || s.Has(name, 50_000) || readAll(t, s, name, data) != nil {
		t.Errorf("the scrub gave %v", err)
	}
}

func TestScrubAddsParityToVersion1(t *testing.T) {
	for _, size := range []int64{9, 16384, 3<<20 + 1} {
		dir, name, data := t.TempDir(), segment.Name{Owner: 1}, noise(size)
		path := filepath.Join(dir, name.String())
		first := open(segment.Dir(dir))
		err := write(t, first, name, data)
		first.Files(1) // which waits for the index, or that might measure the file while it is being rewritten
		whole, _ := os.ReadFile(path)
		end := bytes.Index(whole, []byte("chirpdb\x01")) + 8
		// A crash while parity is being added leaves the second.
		for _, old := range [][]byte{whole[:end], append(whole[:end:end], make([]byte, len(whole)-end)...)} {
			err = errors.Join(err, os.WriteFile(path, old, 0o600))
			s := open(segment.Dir(dir))
			if err != nil || !s.Has(name, size) || s.Files(1)[name] != size || readAll(t, s, name, data) != nil {
				t.Fatalf("%d bytes: %v, and the files are %v", size, err, s.Files(1))
			}
			err = s.Scrub(t.Context(), name, size)
			if now, _ := os.ReadFile(path); err != nil || !bytes.Equal(now, whole) {
				t.Fatalf("%d bytes: no parity was added, or %v", size, err)
			}
		}
	}
}

// Stored files must stay readable, and mendable, whatever becomes of the libraries.
func TestFormatIsFixed(t *testing.T) {
	const size = 8<<20 + 3
	disk, name := segmenttest.NewDisk(), segment.Name{Owner: 1, Serial: 2}
	if err := write(t, open(disk), name, noise(size)); err != nil {
		t.Fatal(err)
	}
	if file := contents(disk, name); len(file)-size != 143414 || xxh3.Hash(file) != 0xcc331ed82d85d927 {
		t.Errorf("the trailer has %d bytes, and the file's hash is %#x", len(file)-size, xxh3.Hash(file))
	}
}

// The scrubber lists an owner's files and then takes its time, so a file that a crash left empty may be replaced before its turn.
func TestScrubbingAnEmptyFileSparesItsReplacement(t *testing.T) {
	s, name, data := segment.Open(0, segmenttest.NewDisk(), func(segment.Name) {}), segment.Name{Owner: 1}, []byte("samples")
	if err := s.Replace(t.Context(), segment.Job, name, int64(len(data)), bytes.NewReader(data)); err != nil {
		t.Fatal(err)
	}
	_ = s.Scrub(t.Context(), name, 0)
	if err := readAll(t, s, name, data); err != nil {
		t.Error(err)
	}
}
