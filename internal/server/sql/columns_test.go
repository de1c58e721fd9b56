package sql_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
)

// movedColumns compares the views and functions with a file, in which each line has the columns that a release gave one of them.
func (s site) movedColumns(t *testing.T, file string) (moved error) {
	released, err := os.ReadFile(file)
	must(t, err)
	db := connect(t, s.admin)
	for line := range strings.Lines(string(released)) {
		source, want, _ := strings.Cut(strings.TrimSpace(line), ": ")
		described, err := db.Prepare(t.Context(), "", "SELECT * FROM "+source)
		must(t, err)
		var names []string
		for _, field := range described.Fields {
			names = append(names, field.Name)
		}
		if got := strings.Join(names, " "); !strings.HasPrefix(got+" ", want+" ") {
			moved = errors.Join(moved, fmt.Errorf("%s has %s\nwhich must start with %s", source, got, want))
		}
	}
	return moved
}

// Programs read SELECT * by position.
func (s site) columnOrder(t *testing.T) {
	must(t, s.movedColumns(t, "testdata/columns.txt")) // of 0.4.0.dev0, which start with 0.3.0's
	t.Run("of 0.2.0", func(t *testing.T) {
		knownbug.Expect(t, "Some of SQL's columns have moved since 0.2.0", s.movedColumns(t, "testdata/columns-0.2.0.txt"))
	})
}
