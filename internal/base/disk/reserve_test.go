package disk

import (
	"bytes"
	"os"
	"testing"
)

// An export's workers reserve their own ranges while their neighbours write.
func TestReserveChangesNoByteAndStopsAtItsEnd(t *testing.T) {
	for _, dir := range []string{t.TempDir(), "/dev/shm"} {
		f, err := os.CreateTemp(dir, "reserve-test-")
		if err != nil {
			t.Skip(err)
		}
		defer os.Remove(f.Name())
		defer f.Close()
		const written, reserved = 5<<20 + 3, 9<<20 + 1
		data := bytes.Repeat([]byte{7}, written)
		if _, err := f.Write(data); err != nil {
			t.Fatal(err)
		}
		Reserve(f, 100, written)
		Reserve(f, written, reserved)
		if got, err := os.ReadFile(f.Name()); err != nil || len(got) > reserved || !bytes.Equal(bytes.TrimRight(got, "\x00"), data) {
			t.Errorf("in %s the file has changed, and has %d bytes: %v", dir, len(got), err)
		}
	}
}
