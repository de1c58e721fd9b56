package intake

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
)

// A record must be replaced before any part is deleted, and so even on a full disk. It therefore takes turns between two files, whose blocks are
// never freed. Each is padded with spaces, so that a record can grow.
const (
	recordName, spareName, formerName = "record.json", "record.spare", "record.former"
	recordBytes                       = 16 << 10
)

// Record returns a spool's record. It may change unless the caller has adopted the spool.
func Record(dir string) ([]byte, error) {
	for before := []byte(nil); ; { // a file that was opened as the record may have become the spare, and be half written
		text, err := os.ReadFile(filepath.Join(dir, recordName))
		if err != nil || before != nil && bytes.Equal(text, before) {
			return bytes.TrimRight(text, " "), err
		}
		before = append([]byte{}, text...)
	}
}

func padded(record []byte, size int64) []byte {
	return append(bytes.Clone(record), bytes.Repeat([]byte{' '}, max(0, int(size)-len(record)))...)
}

// createRecord syncs nothing.
func createRecord(dir string, record []byte) error {
	text, spare := padded(record, recordBytes), filepath.Join(dir, spareName)
	if err := os.WriteFile(spare, text, 0o600); err != nil {
		return err
	}
	if err := os.Rename(spare, filepath.Join(dir, recordName)); err != nil {
		return err
	}
	return os.WriteFile(spare, text, 0o600)
}

// replaceRecord does so in one step, and durably.
func replaceRecord(dir string, record []byte) error {
	path, spare, former := filepath.Join(dir, recordName), filepath.Join(dir, spareName), filepath.Join(dir, formerName)
	if err := overwrite(spare, record); err != nil {
		return err
	}
	_ = os.Remove(former) // which a kill may have left
	kept := os.Link(path, former) == nil
	if err := os.Rename(spare, path); err != nil {
		return err
	}
	if kept {
		_ = os.Rename(former, spare) // without one, the next call needs room
	}
	return disk.SyncDir(dir)
}

func overwrite(path string, record []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		_, err = file.Write(padded(record, info.Size()))
	}
	return cmp.Or(err, disk.Sync(file), file.Close())
}
