package format

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// filesIn returns the content of each file in a directory, hidden ones too.
func filesIn(t *testing.T, dir string) map[string]string {
	t.Helper()
	entries, err := os.ReadDir(dir)
	if err != nil {
		t.Fatal(err)
	}
	files := map[string]string{}
	for _, entry := range entries {
		data, _ := os.ReadFile(filepath.Join(dir, entry.Name())) // a directory has none
		files[entry.Name()] = string(data)
	}
	return files
}

func weighted(samples int64, weight func() error) Export {
	e := detected(signal.Filterbank, 2, samples)
	e.Weights = func(_ context.Context, _ signal.Box, dst []float32) error {
		signal.FillOnes(dst)
		return weight()
	}
	return e
}

func TestAnExportThatFailsAtItsWeightsLeavesTheEarlierOne(t *testing.T) {
	dir, calls := t.TempDir(), 0
	path := filepath.Join(dir, "x.npy")
	if _, err := weighted(10, func() error { calls++; return nil }).Write(t.Context(), path); err != nil {
		t.Fatal(err)
	}
	before, failure := filesIn(t, dir), errors.New("interrupted")
	_, err := weighted(20, func() error {
		if calls--; calls == 0 {
			return failure
		}
		return nil
	}).Write(t.Context(), path)
	if after := filesIn(t, dir); !errors.Is(err, failure) || len(before) != 2 || !maps.Equal(before, after) {
		t.Errorf("%v left %v", err, slices.Collect(maps.Keys(after)))
	}
}

func TestAnExportWhoseCompanionCannotBeWrittenLeavesNothing(t *testing.T) {
	for name, companion := range map[string]string{"x.npy": "x.weights.npy", "x.dat": "x.inf"} {
		dir := t.TempDir()
		if err := os.Symlink("missing/file", filepath.Join(dir, companion)); err != nil {
			t.Fatal(err)
		}
		_, err := weighted(10, func() error { return nil }).Write(t.Context(), filepath.Join(dir, name))
		if files := filesIn(t, dir); err == nil || len(files) != 1 {
			t.Errorf("%v left %v", err, slices.Collect(maps.Keys(files)))
		}
	}
}

func TestAnExportWithNoWeightsRemovesTheEarlierOnes(t *testing.T) {
	for _, kind := range []signal.Kind{signal.Filterbank, signal.Voltage} {
		dir := t.TempDir()
		for _, e := range []Export{weighted(10, func() error { return nil }), detected(kind, 2, 10)} {
			if _, err := e.Write(t.Context(), filepath.Join(dir, "x.npy")); err != nil {
				t.Fatal(err)
			}
		}
		if files := filesIn(t, dir); len(files) != 1 {
			t.Errorf("an export of a %s left %v", kind, slices.Collect(maps.Keys(files)))
		}
	}
}

func TestFilesThatCannotAllBeNamedAreTakenBack(t *testing.T) {
	dir := t.TempDir()
	var set fileSet
	for _, name := range []string{"samples", "weights"} {
		path := filepath.Join(dir, name)
		if _, err := set.add(path); errors.Join(err, os.WriteFile(path, []byte("old"), 0o600)) != nil {
			t.Fatal("cannot set up", name)
		}
	}
	err := errors.Join(os.Remove(set.files[0].file.Name()), set.publish())
	set.discard()
	if files := filesIn(t, dir); err == nil || !maps.Equal(files, map[string]string{"samples": "old", "weights": "old"}) {
		t.Errorf("%v left %q", err, files)
	}
}

func TestSeveralExportsReplaceAllTheEarlierOnesOrNone(t *testing.T) {
	dir, failure := t.TempDir(), errors.New("interrupted")
	export := func(samples int64, last func() error) error {
		_, err := WriteAll(t.Context(), func(yield func(string, Export) bool) {
			_ = yield(filepath.Join(dir, "a.dat"), weighted(samples, func() error { return nil })) && yield(filepath.Join(dir, "b.npy"), weighted(samples, last))
		})
		return err
	}
	if err := export(10, func() error { return nil }); err != nil {
		t.Fatal(err)
	}
	before := filesIn(t, dir)
	err := export(20, func() error {
		if a, _ := os.ReadFile(filepath.Join(dir, "a.dat")); string(a) != before["a.dat"] {
			t.Error("a kill would leave a new file beside old ones")
		}
		return failure
	})
	if after := filesIn(t, dir); !errors.Is(err, failure) || len(before) != 4 || !maps.Equal(before, after) {
		t.Errorf("%v left %v", err, slices.Collect(maps.Keys(after)))
	}
	err = export(20, func() error { return nil })
	for name, content := range filesIn(t, dir) {
		if err != nil || before[name] == "" || content == before[name] {
			t.Errorf("%s is stray or old, after %v", name, err)
		}
	}
}
