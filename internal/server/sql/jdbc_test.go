package sql_test

import (
	"cmp"
	"os"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// jdbc expects what testdata/Types.java prints for PostgreSQL 15.
func (s site) jdbc(t *testing.T) {
	jar := cmp.Or(os.Getenv("PGJDBC"), "/usr/share/java/postgresql.jar")
	need(t, "javac", "-version")
	need(t, "test", "-e", jar)
	url := strings.TrimSpace(output(t, "", clustertest.Binary(t), "--cluster", s.Dir, "cluster", "url", "--jdbc"))
	const row = "bool:-7:true int2:5:1 int4:4:2 int8:-5:3 numeric:2:4.50 float8:8:0.5 text:12:a text:12:null " +
		"timestamptz:93:2024-03-01T10:00:00Z interval:1111:1d4.5 interval:1111:null \n"
	want := "any true\nprimary true\npreferPrimary true\nsecondary 08001\npreferSecondary true\n" + row + row + row + "2 days 04:06:09 true\n"
	if got := output(t, "", "java", "-cp", jar, "testdata/Types.java", url); got != want {
		t.Errorf("got\n%swant\n%s", got, want)
	}
}
