package sql_test

import (
	"os"
	"strings"
	"testing"
)

// Programs read SELECT * by position. Each line of the file is a view or a function, with its columns as release 0.3.0 has them.
func (s site) columnOrder(t *testing.T) {
	released, err := os.ReadFile("testdata/columns.txt")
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
			t.Errorf("%s has %s\nwhich must start with %s", source, got, want)
		}
	}
}
