package durable_test

import (
	"errors"
	"os"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/durable"
)

func TestNewKeyIsPrivateThoughTheOldWasNot(t *testing.T) {
	dir := t.TempDir() + "/a/b/"
	key := dir + "key.pem"
	err := errors.Join(durable.MkdirAll(dir, 0o700), durable.MkdirAll(dir, 0o700),
		os.WriteFile(key, []byte("the old one"), 0o600), os.Chmod(key, 0o644), durable.WriteFile(key, []byte("new")))
	if err != nil {
		t.Fatal(err)
	}
	text, _ := os.ReadFile(key)
	entries, _ := os.ReadDir(dir)
	if info, err := os.Stat(key); err != nil || info.Mode() != 0o600 || string(text) != "new" || len(entries) != 1 {
		t.Errorf("got %q in %v, among %v: %v", text, info, entries, err)
	}
	if durable.MkdirAll(key, 0o700) == nil || durable.MkdirAll(key+"/c", 0o700) == nil {
		t.Error("a file passed for a directory")
	}
}
