package main

import (
	"strings"
	"testing"
)

func TestEveryGuardHasATest(t *testing.T) {
	m, err := readMarks("../../internal")
	if err != nil || len(m.guards) == 0 {
		t.Fatalf("there are %d guards, %v", len(m.guards), err)
	}
	if err := m.check(); err != nil {
		t.Error(err)
	}
	if _, err := writeOverlay(t.TempDir(), m.guards); err != nil {
		t.Error(err)
	}
}

func TestMarksThatHaveGoneStaleAreReported(t *testing.T) {
	const source = "package p\nfunc f(x int) bool {\n//guard:positive x > 0\nreturn x > 0\n}\n//proves:positive\nfunc TestF() {}"
	for _, edit := range []struct{ from, to, want string }{
		{"return x > 0", "return xx > 0", "has no expression"},
		{"return x > 0", "x++\nreturn x > 0", "has no expression"},
		{"//guard:positive x > 0", "", "there is no guard positive"},
		{"//proves:positive", "", "no test is marked"},
		{"TestF", "helper", "neither in a test nor above one"},
		{"return", "//guard:positive x\nreturn", "another guard is named"},
	} {
		var m marks
		err := m.addFile("p.go", strings.Replace(source, edit.from, edit.to, 1))
		if err == nil {
			err = m.check()
		}
		if err == nil || !strings.Contains(err.Error(), edit.want) {
			t.Errorf("with %q for %q, the error is %v", edit.to, edit.from, err)
		}
	}
}
