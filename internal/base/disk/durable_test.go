package disk_test

import (
	"errors"
	"os"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
)

func TestNewKeyIsPrivateThoughTheOldWasNot(t *testing.T) {
	dir := t.TempDir() + "/a/b/"
	key := dir + "key.pem"
	err := errors.Join(disk.MkdirAll(dir, 0o700), disk.MkdirAll(dir, 0o700),
		os.WriteFile(key, []byte("the old one"), 0o600), os.Chmod(key, 0o644), disk.WriteFile(key, []byte("new")))
	if err != nil {
		t.Fatal(err)
	}
	text, _ := os.ReadFile(key)
	entries, _ := os.ReadDir(dir)
	if info, err := os.Stat(key); err != nil || info.Mode() != 0o600 || string(text) != "new" || len(entries) != 1 {
		t.Errorf("got %q in %v, among %v: %v", text, info, entries, err)
	}
	if disk.MkdirAll(key, 0o700) == nil || disk.MkdirAll(key+"/c", 0o700) == nil {
		t.Error("a file passed for a directory")
	}
}
