package format

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
)

// A block device takes writes into the kernel's cache, and only a sync reports that they failed.
func TestAStreamToADeviceFailsIfItCannotBeSynced(t *testing.T) {
	write := func(w io.Writer) error { _, err := io.WriteString(w, "a dump"); return err }
	if err := WriteStream(os.DevNull, 0o666, write); err != nil {
		t.Errorf("a device that has nothing to sync gave %v", err)
	}
	syncDevice = func(*os.File) error { return syscall.EIO }
	defer func() { syncDevice = disk.Sync }()
	if err := WriteStream(os.DevNull, 0o666, write); !errors.Is(err, syscall.EIO) {
		t.Errorf("a failed sync gave %v", err)
	}
}

func TestAStreamToAnOpenDescriptorAddsToItsFile(t *testing.T) {
	archive, err := os.Create(filepath.Join(t.TempDir(), "archive"))
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	descriptor, link := fmt.Sprint("/dev/fd/", archive.Fd()), archive.Name()+".link"
	if err := os.Symlink(descriptor, link); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{descriptor, link, fmt.Sprintf("/proc/%d/task/%[1]d/fd/%d", os.Getpid(), archive.Fd())} {
		if err := WriteStream(path, 0o666, func(w io.Writer) error { _, err := io.WriteString(w, "a dump;"); return err }); err != nil {
			t.Fatal(err)
		}
	}
	wantInFile(t, archive.Name(), "a dump;a dump;a dump;")
}
