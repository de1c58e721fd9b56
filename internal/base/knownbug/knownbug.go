// Package knownbug lets a test show a bug that is listed in docs/known-issues.md or the README, without failing the build.
package knownbug

import "testing"

// Expect ends a test whose promise is known to be broken, as that list describes under the bug's name. The test passes
// what it found wrong, or nil if the promise was kept, which fails it: the bug is then fixed, and the call should become
// an ordinary check. Whatever else goes wrong, as in setting up, must fail the test in the usual way.
func Expect(t testing.TB, bug string, broken error) {
	t.Helper()
	if broken == nil {
		t.Fatalf("the known bug %q no longer shows: make this an ordinary check, and take it out of the known issues", bug)
	}
	t.Skipf("failed as expected, by the known bug %q: %v", bug, broken)
}
