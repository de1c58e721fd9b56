package etcd

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/datadir"
)

func TestABorrowedDatabaseIsNotCopiedAgain(t *testing.T) {
	dir, source := t.TempDir(), ""
	var files []os.FileInfo
	for _, dir := range []string{filepath.Join(dir, "borrowed"), dir} {
		d, err := newDraft(dir, source)
		if err != nil {
			t.Fatal(err)
		}
		source = datadir.ToBackendFileName(dir)
		file, err := os.Stat(source)
		if err := errors.Join(err, d.db.Close()); err != nil {
			t.Fatal(err)
		}
		files = append(files, file)
	}
	if !os.SameFile(files[0], files[1]) {
		t.Error("the founder has made a second copy")
	}
}
