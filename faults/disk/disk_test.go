package disk

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
)

func TestAPowerCutKeepsOnlyWhatWasSynced(t *testing.T) {
	const content = "some samples"
	dir := t.TempDir()
	d := Open(dir)
	write := func(name string, sync bool) {
		f, err := d.Create(name, int64(len(content)))
		if err != nil {
			t.Fatal(err)
		}
		if _, err = f.Write([]byte(content)); sync {
			err = errors.Join(err, f.Sync())
		}
		if err := errors.Join(err, f.Close()); err != nil {
			t.Fatal(err)
		}
	}
	write("durable", true)
	write("removed", true)
	write("torn", false)
	if err := d.Sync(); err != nil {
		t.Fatal(err)
	}
	write("unlisted", true)
	if err := errors.Join(d.Remove("removed"), Notes(dir).CutPower(rand.New(rand.NewPCG(1, 1)))); err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]bool{"durable": true, "removed": true, "torn": false, "unlisted": false} {
		if got, _ := os.ReadFile(filepath.Join(dir, name)); string(got) == content != want {
			t.Errorf("%s holds %q", name, got)
		}
	}
}
