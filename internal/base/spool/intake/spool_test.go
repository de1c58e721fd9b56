package intake

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// recorded is a spool, and all that is being written to its pipe.
type recorded struct {
	*Spool
	t     *testing.T
	data  []byte
	notes chan string
}

// record writes 10 MiB to a pipe, or to a socket, which can't be spliced.
func record(t *testing.T, socket bool, root string, size int64) recorded {
	r, w, err := os.Pipe()
	must(t, err)
	if socket {
		pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
		must(t, errors.Join(err, r.Close(), w.Close()))
		r, w = os.NewFile(uintptr(pair[0]), "r"), os.NewFile(uintptr(pair[1]), "w")
	}
	s := recorded{t: t, data: make([]byte, 10<<20+5), notes: make(chan string, 100)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(s.data) // it never fails
	go func() {
		defer w.Close()
		_, _ = w.Write(s.data) // a test may hang up
	}()
	s.Spool = Take(r, root, size, []byte("first"), func(note string) { s.notes <- note })
	t.Cleanup(func() { s.halt(); r.Close() })
	return s
}

func bothWays(t *testing.T, test func(t *testing.T, socket bool)) {
	t.Run("pipe", func(t *testing.T) { test(t, false) })
	t.Run("socket", func(t *testing.T) { test(t, true) })
}

func (s recorded) wantBytes(from, to int) {
	s.t.Helper()
	got := make([]byte, to-from)
	for at := 0; at < len(got); {
		n, err := s.ReadAt(s.t.Context(), got[at:], int64(from+at))
		must(s.t, err)
		at += n
	}
	if !bytes.Equal(got, s.data[from:to]) {
		s.t.Fatalf("bytes %d to %d differ", from, to)
	}
}

func (s recorded) wantNote(text string) {
	s.t.Helper()
	if note := <-s.notes; !strings.Contains(note, text) {
		s.t.Fatalf("it says %q, not %q", note, text)
	}
}

func TestASpoolTakesAWholePipeUnreadAndOutlastsItsHolder(t *testing.T) {
	bothWays(t, func(t *testing.T, socket bool) {
		root := filepath.Join(t.TempDir(), "a", "b")
		s := record(t, socket, root, 16<<20)
		must(t, s.Drain(t.Context()))
		if _, err := Adopt(s.Dir); !errors.Is(err, ErrBusy) {
			t.Fatalf("a spool in use was adopted: %v", err)
		}
		s.Trim(2<<20, 5<<20+1, func() []byte { return []byte("second") })
		if n, err := s.Keep(); err != nil || s.Whole() || n != int64(len(s.data)-3<<20) {
			t.Fatalf("it kept %d bytes, whole %v: %v", n, s.Whole(), err)
		}
		must(t, filepath.Walk(root, func(path string, info os.FileInfo, err error) error {
			if err == nil && info.Mode().Perm()&0o077 != 0 {
				t.Errorf("%s has the mode %v", path, info.Mode())
			}
			return err
		}))

		var err error
		s.Spool, err = Adopt(List(root)[0])
		must(t, err)
		if text, err := Record(s.Dir); string(text) != "second" {
			t.Errorf("the record is %q: %v", text, err)
		}
		s.wantBytes(0, 2<<20)
		s.wantBytes(5<<20, len(s.data))
		for at, want := range map[int]error{2 << 20: errs.Corrupt, len(s.data): io.EOF} {
			if _, err := s.ReadAt(t.Context(), make([]byte, 1), int64(at)); !errors.Is(err, want) {
				t.Errorf("at byte %d: %v, want %v", at, err, want)
			}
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
		s.Trim(0, 2<<20, func() []byte { return nil })
		s.wantBytes(3<<20, 5<<20)
		if err := s.Drain(t.Context()); !errors.Is(err, errFull) || s.end != 5<<20 {
			t.Errorf("it took %d bytes: %v", s.end, err)
		}
		done()
	})
}

func TestASpoolThatIsTooSmallForABatchStillFeedsItsReader(t *testing.T) {
	s := record(t, false, t.TempDir(), 1)
	s.wantBytes(0, len(s.data))
}

func TestAPipePassesThroughMemoryUntilTheDiskWorks(t *testing.T) {
	bothWays(t, func(t *testing.T, socket bool) {
		root := filepath.Join(t.TempDir(), "in the way")
		must(t, os.WriteFile(root, nil, 0o600))
		s := record(t, socket, root, 16<<20)
		s.wantNote("can't be written")
		s.wantBytes(0, 3<<20)
		must(t, os.Remove(root))
		s.wantBytes(0, len(s.data))
		_, err := s.Keep()
		must(t, err)
		s.Spool, err = Adopt(s.Dir)
		must(t, err)
		s.wantBytes(0, len(s.data))
		must(t, s.Remove())
	})
}

func TestAFullDiskLosesNoByte(t *testing.T) {
	if _, err := os.Stat("/dev/full"); err != nil {
		t.Skip(err)
	}
	s := record(t, false, t.TempDir(), 2<<20)
	s.wantNote("is full")
	must(t, os.Symlink("/dev/full", s.path(part{from: 2 << 20})))
	s.wantBytes(0, len(s.data))
	s.wantNote("no space left")
}

func TestAFullSpoolThatIsStoppedTakesWhatLiesInItsPipe(t *testing.T) {
	r, w, err := os.Pipe()
	must(t, err)
	defer r.Close()
	defer w.Close()
	s := recorded{t: t, data: []byte("the last bytes"), notes: make(chan string, 100)}
	s.Spool = Take(r, t.TempDir(), 1, []byte("first"), func(note string) { s.notes <- note })
	_, err = w.Write(s.data)
	must(t, err)
	s.wantNote("is full")
	if n, err := s.Keep(); err != nil || !s.Whole() || n != int64(len(s.data)) {
		t.Errorf("it kept %d bytes, whole %v: %v", n, s.Whole(), err)
	}
}
