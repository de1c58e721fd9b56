package memnet

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

// realTimeVariable, if it is set in the environment, has Test use the wall clock, TCP and etcd.
const realTimeVariable = "CHIRPDB_TEST_REAL_TIME"

// AgainInRealTime runs each test that is in the files and has a name that the regular expression matches, with the wall clock,
// real sockets and real etcd. Each is a subtest, in a process of its own.
func AgainInRealTime(t *testing.T, glob, names string) {
	t.Parallel()
	files, _ := filepath.Glob(glob) // a bad pattern finds no test
	wanted, ran := regexp.MustCompile(names), 0
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, found := range regexp.MustCompile(`(?m)^func (Test\w+)\(t \*testing\.T\)`).FindAllSubmatch(text, -1) {
			if name := string(found[1]); wanted.MatchString(name) && name != t.Name() {
				ran++
				t.Run(name, func(t *testing.T) { runInRealTime(t, name) })
			}
		}
	}
	if ran == 0 {
		t.Errorf("no test in %s matches %q", glob, names)
	}
}

func runInRealTime(t *testing.T, name string) {
	t.Parallel()
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.timeout=10m", "-test.run=^"+name+"$")
	cmd.Env = append(os.Environ(), realTimeVariable+"=1", "GORACE=atexit_sleep_ms=0")
	switch output, err := cmd.CombinedOutput(); {
	case err == nil && bytes.Contains(output, []byte("--- SKIP: "+name+" ")):
		t.Skipf("%s", output)
	case err != nil || !bytes.Contains(output, []byte("--- PASS: "+name+" ")):
		t.Errorf("%v\n%s", err, output)
	}
}
