package main

import (
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
)

// inProject moves to a new folder with some files.
func inProject(t *testing.T, files map[string]string) {
	t.Chdir(t.TempDir())
	for name, text := range files {
		if err := os.MkdirAll(filepath.Dir(name), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAFailureIsFoundInAnyPackage(t *testing.T) {
	const fails = "\nimport \"testing\"\nfunc TestA(t *testing.T) { t.Fail() }\n"
	inProject(t, map[string]string{"go.mod": "module m\n", "a_test.go": "package m" + fails, "p/a_test.go": "package p_test" + fails})
	s := &suite{ctx: t.Context(), wanted: regexp.MustCompile(""), queue: newQueue(2), tally: newTally(io.Discard)}
	s.addTests(plain)
	s.queue.run()
	if slices.Sort(s.tally.failed); !slices.Equal(s.tally.failed, []string{"test . TestA", "test p TestA"}) {
		t.Errorf("the failures are %q", s.tally.failed)
	}
}

func TestPythonsTestsAreFoundAtAnyDepth(t *testing.T) {
	inProject(t, map[string]string{"t/test_a.py": "", "t/b_test.py": "", "t/more/test_c.py": "", "t/conftest.py": "", "t/__pycache__/test_a.pyc": ""})
	if got := pythonTests("t"); !slices.Equal(got, []string{"t/b_test.py", "t/more/test_c.py", "t/test_a.py"}) {
		t.Errorf("they are %q", got)
	}
}
