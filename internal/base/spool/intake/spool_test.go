package intake

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// No disk counts as slow in these tests, unless one says so.
func init() { patience = time.Hour }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func noise(n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // it never fails
	return data
}

// recorded is a spool, and all that is to be written to its pipe.
type recorded struct {
	*Spool
	t     *testing.T
	pipe  *os.File
	data  []byte
	notes chan string
}

// prepare begins to take a pipe, or a socket, to which nothing has been written yet.
func prepare(t *testing.T, socket bool, root string, size int64) recorded {
	r, w, err := os.Pipe()
	must(t, err)
	if socket {
		pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
		must(t, errors.Join(err, r.Close(), w.Close()))
		r, w = os.NewFile(uintptr(pair[0]), "r"), os.NewFile(uintptr(pair[1]), "w")
	}
	s := recorded{t: t, pipe: w, data: noise(10<<20 + 5), notes: make(chan string, 100)}
	s.Spool = Take(r, root, size, []byte("first"), func(note string) { s.notes <- note })
	taken := s.Spool
	t.Cleanup(func() { taken.Release(); w.Close() })
	return s
}

// feed writes the pipe from some byte on, and ends it.
func (s recorded) feed(from int) recorded {
	go func() {
		defer s.pipe.Close()
		_, _ = s.pipe.Write(s.data[from:]) // a test may hang up
	}()
	return s
}

// write returns once some bytes are on disk.
func (s recorded) write(from, to int) {
	_, err := s.pipe.Write(s.data[from:to])
	must(s.t, err)
	s.await(s.t.Context(), func() bool { return s.end == int64(to) && s.unwritten == 0 })
}

func record(t *testing.T, socket bool, root string, size int64) recorded {
	return prepare(t, socket, root, size).feed(0)
}

func bothWays(t *testing.T, test func(t *testing.T, socket bool)) {
	t.Run("pipe", func(t *testing.T) { test(t, false) })
	t.Run("socket", func(t *testing.T) { test(t, true) })
}

// read returns which of some bytes are lost, and checks all the others.
func (s recorded) read(from, to int) (lost Stretches) {
	s.t.Helper()
	buffer := make([]byte, 700_001)
	for at := from; at < to; {
		n, err := s.ReadAt(s.t.Context(), buffer[:min(len(buffer), to-at)], int64(at))
		want := s.data[at : at+n]
		if errors.Is(err, ErrLost) {
			lost.Add(Stretch{int64(at), int64(at + n)})
			want, err = make([]byte, n), nil
		}
		if must(s.t, err); !bytes.Equal(buffer[:n], want) {
			s.t.Fatalf("bytes %d to %d differ", at, at+n)
		}
		at += n
	}
	return lost
}

func (s recorded) wantBytes(from, to int, lost ...Stretch) {
	s.t.Helper()
	if got := s.read(from, to); !slices.Equal(got, lost) {
		s.t.Fatalf("it has lost %q, want %q", got, Stretches(lost))
	}
}

func (s recorded) wantNote(text string) {
	s.t.Helper()
	if note := <-s.notes; !strings.Contains(note, text) {
		s.t.Fatalf("it says %q, not %q", note, text)
	}
}

// trim returns once the filer has tried.
func (s recorded) trim(from, to int64, record string) {
	s.Trim(Stretches{{from, to}}, []byte(record))
	s.await(s.t.Context(), func() bool { return s.tried == s.asked })
}

func (s recorded) adopt() recorded {
	var err error
	s.Spool, err = Adopt(s.Dir(), func(note string) { s.notes <- note })
	must(s.t, err)
	s.t.Cleanup(s.Release)
	return s
}

// kept returns a spool that has the whole pipe, in parts of 1 MiB, and that nobody holds.
func kept(t *testing.T) recorded {
	s := record(t, false, t.TempDir(), 16<<20)
	must(t, errors.Join(s.Drain(t.Context()), s.Keep()))
	return s
}

func (s recorded) path(from int64, suffix string) string {
	return partPath(s.Dir(), &part{Stretch: Stretch{From: from}}, suffix)
}

func (s recorded) files(dir, pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(dir, pattern))
	return paths
}

func overwriteAt(t *testing.T, path string, at int64, data []byte) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	must(t, err)
	_, err = file.WriteAt(data, at)
	must(t, errors.Join(err, file.Close()))
}

func TestASpoolTakesAWholePipeUnreadAndOutlastsItsHolder(t *testing.T) {
	bothWays(t, func(t *testing.T, socket bool) {
		root := filepath.Join(t.TempDir(), "a", "b")
		s := record(t, socket, root, 16<<20)
		must(t, s.Drain(t.Context()))
		if _, err := Adopt(s.Dir(), nil); !errors.Is(err, ErrBusy) {
			t.Fatalf("a spool in use was adopted: %v", err)
		}
		s.LeaveOut(Stretches{{5, 6}})
		s.trim(2<<20, 5<<20+1, "second")
		if err := s.Keep(); err != nil || s.Has().Len() != int64(len(s.data)-3<<20) {
			t.Fatalf("it kept %v: %v", s.Has(), err)
		}
		must(t, filepath.Walk(root, func(path string, info os.FileInfo, err error) error {
			if err == nil && info.Mode().Perm()&0o077 != 0 {
				t.Errorf("%s has the mode %v", path, info.Mode())
			}
			return err
		}))

		s = s.adopt()
		if text, err := Record(s.Dir()); string(text) != "second" {
			t.Errorf("the record is %q: %v", text, err)
		}
		s.wantBytes(0, len(s.data), Stretch{2 << 20, 5 << 20})
		if _, err := s.ReadAt(t.Context(), make([]byte, 1), int64(len(s.data))); !errors.Is(err, io.EOF) {
			t.Errorf("at its end: %v", err)
		}
		if s.Gains(Stretches{{0, 9 << 20}}) {
			t.Error("an adopted spool would be trimmed")
		}
		if must(t, s.Remove()); len(List(root)) > 0 {
			t.Error("it is still there")
		}
	})
}

func TestAFullSpoolBlocksSaysSoAndGoesOnWhenTrimmed(t *testing.T) {
	bothWays(t, func(t *testing.T, socket bool) {
		s := record(t, socket, t.TempDir(), 3<<20)
		s.wantNote("is full")
		done := s.Sending()
		s.wantBytes(0, 3<<20)
		s.trim(0, 2<<20, "")
		s.wantBytes(3<<20, 5<<20)
		if err := s.Drain(t.Context()); !errors.Is(err, ErrFull) || s.end != 5<<20 {
			t.Errorf("it took %d bytes: %v", s.end, err)
		}
		done()
	})
}

func TestASpoolThatIsTooSmallForABatchStillFeedsItsReader(t *testing.T) {
	s := record(t, false, t.TempDir(), 1)
	s.wantBytes(0, len(s.data))
}

func TestWhatPassedThroughMemoryIsWrittenOnceTheDiskWorks(t *testing.T) {
	bothWays(t, func(t *testing.T, socket bool) {
		root := filepath.Join(t.TempDir(), "in the way")
		must(t, os.WriteFile(root, nil, 0o600))
		s := record(t, socket, root, 16<<20)
		s.wantNote("can't be written")
		s.wantBytes(0, len(s.data))
		s.trim(4<<20, 6<<20, "second")
		must(t, os.Remove(root))
		s.await(t.Context(), func() bool { return s.unwritten == 0 })
		s.Release() // as a kill would
		s.adopt().wantBytes(0, len(s.data), Stretch{4 << 20, 6 << 20})
		if text, err := Record(s.Dir()); string(text) != "second" {
			t.Errorf("the record is %q: %v", text, err)
		}
	})
}

func TestAFullDiskLosesNoByteAndInventsNone(t *testing.T) {
	if _, err := os.Stat("/dev/full"); err != nil {
		t.Skip(err)
	}
	for _, suffix := range []string{partSuffix, sumsSuffix} {
		s := prepare(t, false, t.TempDir(), 16<<20)
		s.write(0, 2<<20)
		must(t, os.Symlink("/dev/full", s.path(2<<20, suffix)))
		s.feed(2 << 20).wantNote("no space left")
		s.wantBytes(0, len(s.data))
		if err := s.Keep(); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("it is kept with %v", err)
		}
		must(t, os.Remove(s.path(2<<20, suffix)))
		if s = s.adopt(); s.Status().End != 2<<20 {
			t.Errorf("it ends at %d", s.Status().End)
		}
	}
}

func TestADiskThatFailsTakesNothingThatWasJustWritten(t *testing.T) {
	s := prepare(t, false, t.TempDir(), 16<<20)
	s.write(0, 3<<20)
	must(t, os.RemoveAll(s.Dir()))
	s.feed(3<<20).wantBytes(0, len(s.data))
}

// stall makes the write of a part wait until the function that it returns is called.
func (s recorded) stall(from int64) (resume func()) {
	path := s.path(from, sumsSuffix)
	must(s.t, syscall.Mkfifo(path, 0o600))
	return func() {
		reader, err := os.Open(path) // a write at an offset then fails, and is repeated
		must(s.t, errors.Join(err, os.Remove(path), reader.Close()))
	}
}

func TestAByteLeavesThePipeOnlyOnceItIsOnDisk(t *testing.T) {
	r, w, err := os.Pipe()
	must(t, err)
	fd, err := syscall.Dup(int(r.Fd()))
	must(t, err)
	rest := os.NewFile(uintptr(fd), "the pipe")
	defer rest.Close()
	s := recorded{t: t, pipe: w, data: noise(1<<20 + 100), notes: make(chan string, 100)}
	s.Spool = Take(r, t.TempDir(), 16<<20, nil, func(string) {})
	s.write(0, 1<<20)
	resume := s.stall(1 << 20)
	s.feed(1<<20).wantBytes(0, len(s.data))
	if left, err := io.ReadAll(rest); err != nil || !bytes.Equal(left, s.data[1<<20:]) {
		t.Errorf("%d bytes are still in the pipe: %v", len(left), err)
	}
	resume()
	s.Release()
}

func TestADiskThatStallsBlocksNeitherThePipeNorItsReader(t *testing.T) {
	patience = 10 * time.Millisecond
	t.Cleanup(func() { patience = time.Hour })
	s := prepare(t, false, t.TempDir(), 16<<20)
	s.write(0, 1<<20)
	resume := s.stall(1 << 20)
	s.feed(1<<20).wantBytes(0, len(s.data))
	s.wantNote("does not answer")
	s.Save([]byte("second"))
	must(t, s.Drain(t.Context()))
	resume()
	must(t, s.Keep())
	s.adopt().wantBytes(0, len(s.data))
}

func TestAFullSpoolThatIsStoppedTakesWhatLiesInItsPipe(t *testing.T) {
	s := prepare(t, false, t.TempDir(), 1)
	_, err := s.pipe.Write(s.data[:14])
	must(t, err)
	s.wantNote("is full")
	must(t, s.Keep())
	s.adopt().wantBytes(0, 14)
}

func TestAFIFOIsClosedAsSoonAsItsScanEnds(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fifo")
	must(t, syscall.Mkfifo(path, 0o600))
	go func() { _ = os.WriteFile(path, []byte("a scan"), 0) }() // the spool shows whether it did
	fifo, err := os.Open(path)
	must(t, err)
	s := Take(fifo, t.TempDir(), 6, nil, func(string) {}) // which is full, and has no more to take
	defer s.Release()
	s.await(t.Context(), func() bool { return s.ended != nil })
	if _, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0); !errors.Is(err, syscall.ENXIO) || s.Status().End != 6 {
		t.Errorf("after %d bytes, the next scan finds a reader: %v", s.Status().End, err)
	}
}

func TestDamagedAndMissingBytesAreLostAndTheirPartsAreKept(t *testing.T) {
	s := kept(t)
	overwriteAt(t, s.path(1<<20, partSuffix), 5000, []byte("rot"))
	overwriteAt(t, s.path(2<<20, partSuffix), 8192, make([]byte, 8192))
	must(t, errors.Join(os.Truncate(s.path(3<<20, partSuffix), 1<<19), os.Remove(s.path(5<<20, sumsSuffix)), os.Remove(s.path(7<<20, partSuffix))))
	s = s.adopt()
	lost := s.read(0, len(s.data))
	for _, want := range []Stretch{{1<<20 + 5000, 1<<20 + 5003}, {2<<20 + 8192, 2<<20 + 16384}, {3<<20 + 1<<19, 4 << 20}, {5 << 20, 6 << 20}, {7 << 20, 8 << 20}} {
		if !lost.Covers(want) {
			t.Errorf("it has lost %v, and not %v", lost, want)
		}
	}
	if !slices.Equal(lost, s.Lost()) || lost.Len() > 5<<19+4*blockBytes {
		t.Errorf("it has lost %v, and says %v", lost, s.Lost())
	}
	must(t, s.Remove())
	if dir, aside := s.Aside(); !aside.Covers(Stretch{1 << 20, 3 << 20}) || !aside.Covers(Stretch{5 << 20, 6 << 20}) || len(s.files(dir, "*.raw")) < 3 {
		t.Errorf("it has kept %v, in %v", aside, s.files(dir, "*"))
	}
}

func TestZerosAreDoubtedOnlyInASpoolWithoutChecksumsAfterARestart(t *testing.T) {
	for mark, want := range map[string]Stretches{syncedMark: nil, "another boot": {{1<<20 + 8000, 1<<20 + 16384}}} {
		s := kept(t)
		for _, path := range s.files(s.Dir(), "*"+sumsSuffix) {
			must(t, os.Remove(path))
		}
		s.data[1<<20+7999] = 1
		clear(s.data[1<<20+8000 : 1<<20+16384])
		overwriteAt(t, s.path(1<<20, partSuffix), 0, s.data[1<<20:2<<20])
		must(t, errors.Join(os.WriteFile(filepath.Join(s.Dir(), lockName), []byte(mark), 0o600), os.WriteFile(s.path(12<<20, partSuffix), nil, 0o600)))
		if s = s.adopt(); s.Status().End != int64(len(s.data)) {
			t.Errorf("it ends at %d", s.Status().End)
		}
		s.wantBytes(0, len(s.data), want...)
	}
}

func TestBytesThatAreLeftOutAreKeptBeforeTheirPartsGo(t *testing.T) {
	s := record(t, false, t.TempDir(), 16<<20)
	must(t, s.Drain(t.Context()))
	out := Stretches{{100, 200}, {1<<20 + 7, 1<<20 + 9}, {1<<20 + 50, 3<<20 + 1}, {10 << 20, 10<<20 + 5}}
	s.LeaveOut(out)
	dir, _ := s.Aside()
	must(t, os.WriteFile(dir, nil, 0o600))
	s.trim(0, 5<<20, "second")
	if text, _ := Record(s.Dir()); string(text) != "first" || len(s.files(s.Dir(), "*.raw")) != 11 {
		t.Fatalf("with nowhere to keep them, the record is %q, and the parts are %v", text, s.files(s.Dir(), "*.raw"))
	}
	must(t, errors.Join(os.Remove(dir), s.Remove()))
	var got, want []byte
	for _, path := range s.files(dir, "*.raw") {
		data, err := os.ReadFile(path)
		must(t, err)
		got = append(got, data...)
	}
	for _, stretch := range out {
		want = append(want, s.data[stretch.From:stretch.To]...)
	}
	if _, aside := s.Aside(); !bytes.Equal(got, want) || !slices.Equal(aside, out) {
		t.Errorf("it has kept %d bytes of %d, and says %v", len(got), len(want), aside)
	}
}

func TestNoPartIsDeletedUntilItsRecordIsSaved(t *testing.T) {
	s := record(t, false, t.TempDir(), 16<<20)
	must(t, s.Drain(t.Context()))
	spare := filepath.Join(s.Dir(), spareName)
	must(t, errors.Join(os.Remove(spare), os.Mkdir(spare, 0o700)))
	s.trim(0, 5<<20, "second")
	if parts := s.files(s.Dir(), "*.raw"); len(parts) != 11 {
		t.Fatalf("the parts are %v", parts)
	}
	must(t, os.Remove(spare))
	s.await(t.Context(), func() bool { return s.saved == s.asked })
	if text, _ := Record(s.Dir()); string(text) != "second" || len(s.files(s.Dir(), "*.raw")) != 6 {
		t.Errorf("the record is %q, and the parts are %v", text, s.files(s.Dir(), "*.raw"))
	}
}

func TestARecordIsReplacedWithoutNewRoom(t *testing.T) {
	dir := t.TempDir()
	must(t, createRecord(dir, []byte("first")))
	var before []os.FileInfo
	for i, record := range []string{"a longer second", "third", "4th"} {
		for _, name := range []string{spareName, recordName} {
			info, err := os.Stat(filepath.Join(dir, name))
			must(t, err)
			if before = append(before, info); i > 0 && !os.SameFile(info, before[0]) && !os.SameFile(info, before[1]) || info.Size() != recordBytes {
				t.Fatalf("%s is a new file, or has %d bytes", name, info.Size())
			}
		}
		must(t, replaceRecord(dir, []byte(record)))
		if text, err := Record(dir); string(text) != record {
			t.Fatalf("it is %q: %v", text, err)
		}
	}
}

func TestSpoolsAreInTheOrderOfTheirFirstBytesWhateverTheClockSays(t *testing.T) {
	for _, ahead := range []time.Duration{-time.Hour, time.Hour} {
		root := t.TempDir()
		oldest := dirAt(root, time.Now().UTC().Add(ahead))
		must(t, os.Mkdir(oldest, 0o700))
		last, middle := prepare(t, false, root, 0), prepare(t, false, root, 0)
		middle.write(0, 1)
		last.write(0, 1)
		if got, want := List(root), []string{oldest, middle.Dir(), last.Dir()}; !slices.Equal(got, want) {
			t.Errorf("they are %v, want %v", got, want)
		}
	}
}

func TestStretchesAgreeWithASetOfBytes(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	draw := func() (set Stretches, bits uint64) {
		for range r.IntN(6) {
			from := r.Int64N(50)
			to := from + r.Int64N(9)
			set.Add(Stretch{from, to})
			bits |= 1<<to - 1<<from
		}
		return set, bits
	}
	bitsOf := func(set Stretches) (bits uint64) {
		for i, s := range set {
			if s.Len() <= 0 || i > 0 && s.From <= set[i-1].To {
				t.Fatalf("%v is not in order", set)
			}
			bits |= 1<<s.To - 1<<s.From
		}
		return bits
	}
	for range 2000 {
		a, aBits := draw()
		b, bBits := draw()
		from := r.Int64N(50)
		s := Stretch{from, from + 1 + r.Int64N(9)}
		sBits := bitsOf(Stretches{s})
		if bitsOf(a) != aBits || bitsOf(a.Without(b)) != aBits&^bBits || bitsOf(a.Within(s)) != aBits&sBits ||
			a.Covers(s) != (aBits&sBits == sBits) || a.Touches(s) != (aBits&sBits != 0) {
			t.Fatalf("for %v, %v and %v", a, b, s)
		}
	}
}

func TestASocketLosesNoPacketsEndAndHidesNoReset(t *testing.T) {
	for kind, want := range map[int]error{syscall.SOCK_SEQPACKET: nil, syscall.SOCK_STREAM: syscall.ECONNRESET} {
		pair, err := syscall.Socketpair(syscall.AF_UNIX, kind, 0)
		must(t, err)
		r, w := os.NewFile(uintptr(pair[0]), "r"), os.NewFile(uintptr(pair[1]), "w")
		if want != nil { // a socket that is closed with bytes unread resets its peer
			_, err = r.Write([]byte("unread"))
			must(t, err)
		}
		s := recorded{Spool: Take(r, t.TempDir(), 0, nil, func(string) {}), t: t, data: noise(3 << 20)}
		for packet := range slices.Chunk(s.data, 8032) {
			_, err = w.Write(packet)
			must(t, err)
		}
		s.wantBytes(0, len(s.data))
		if err := errors.Join(w.Close(), s.Drain(t.Context())); !errors.Is(err, want) {
			t.Errorf("it ends with %v, want %v", err, want)
		}
		s.Release()
	}
}
