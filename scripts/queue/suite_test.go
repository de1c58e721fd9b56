package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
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
	var log strings.Builder
	s := &suite{ctx: t.Context(), wanted: regexp.MustCompile(""), queue: newQueue(2), tally: newTally(&log), seeds: []string{"7"}}
	s.addTests(plain)
	s.queue.run()
	slices.SortFunc(s.tally.failed, func(a, b failure) int { return strings.Compare(a.name, b.name) })
	const end = `0 passed, 2 failed, 0 skipped
FAILED: test . TestA
    seed: 7
    again: CHIRPDB_TEST_SEED=7 make test ONLY='^\. (TestA)\b'
FAILED: test p TestA
    seed: 7
    again: CHIRPDB_TEST_SEED=7 make test ONLY='^p (TestA)\b'
`
	if err := s.tally.sumUp(0); err == nil || !strings.HasSuffix(log.String(), end) {
		t.Errorf("the run ended with %v, and said:\n%s", err, &log)
	}
}

func TestOnlyNewAndChangedTestsAreRepeated(t *testing.T) {
	const goTests = `package p
import "testing"
const limit = 1
func helper() int { return limit }
func TestSame(t *testing.T) {}
func TestEdited(t *testing.T) { t.Log(1) }
func TestUser(t *testing.T) { helper() }
`
	const pythonTests = "def test_same():\n    pass\n\n\n@mark(1)\ndef test_edited():\n    pass\n"
	inProject(t, map[string]string{"go.mod": "module m\n", "p/a_test.go": goTests, "q/a_test.go": goTests, "t/test_a.py": pythonTests})
	const commit = "git init -q && git add . && git -c user.name=t -c user.email=t -c commit.gpgsign=false commit -qm first"
	const edit = `sed -i s/1/2/ p/a_test.go t/test_a.py && printf 'package p\nimport "testing"\nfunc TestNew(t *testing.T) {}' >p/b_test.go`
	if output, err := exec.CommandContext(t.Context(), "sh", "-c", commit+" && "+edit).CombinedOutput(); err != nil {
		t.Fatal(err, string(output))
	}
	changed, err := changedSince(t.Context(), "HEAD")
	if want := (changes{"p": {"TestEdited", "TestUser", "TestNew"}, "t/test_a.py": {"test_edited"}}); err != nil || !reflect.DeepEqual(changed, want) {
		t.Fatalf("the changes are %v: %v", changed, err)
	}
	s := &suite{ctx: t.Context(), wanted: regexp.MustCompile(""), queue: newQueue(2), tally: newTally(t.Output()), changed: changed, seeds: seeds(3)}
	s.addTests(plain)
	s.queue.run()
	if s.tally.passed != 9 || len(s.tally.failed) > 0 {
		t.Errorf("of three tests in three rounds, %d passed, and these failed: %v", s.tally.passed, s.tally.failed)
	}
}

func TestPythonsTestsAreFoundAtAnyDepth(t *testing.T) {
	inProject(t, map[string]string{"t/test_a.py": "", "t/b_test.py": "", "t/more/test_c.py": "", "t/conftest.py": "", "t/__pycache__/test_a.pyc": ""})
	if got := pythonTests("t"); !slices.Equal(got, []string{"t/b_test.py", "t/more/test_c.py", "t/test_a.py"}) {
		t.Errorf("they are %q", got)
	}
}
