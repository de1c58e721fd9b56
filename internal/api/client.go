package api

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// ReleaseHeader has the release of the command, the Go client or the Python package that makes a call. Other programs leave it out.
const ReleaseHeader = "Chirpdb-Release"

// OldestClient is the earliest release whose clients are served. Raise it when an earlier one would lose data or give a wrong answer.
const OldestClient = "0.4.0"

// CheckClient refuses a client whose release is before OldestClient, or is empty.
func CheckClient(release string) error {
	if slices.Compare(ranked(release), ranked(OldestClient)) >= 0 {
		return nil
	}
	return errs.Invalid.Errorf("this client is from before release %s, and could lose data on these nodes: install the chirpdb command or Python package of release %s, or rebuild your Go program with it", OldestClient, Release)
}

// ranked returns numbers that put releases in order. One in development comes before its own number.
func ranked(release string) []int {
	rank := make([]int, 4)
	_, _ = fmt.Sscanf(release, "%d.%d.%d", &rank[0], &rank[1], &rank[2]) // what can't be read counts as 0
	if !strings.Contains(release, "dev") {
		rank[3] = 1
	}
	return rank
}
