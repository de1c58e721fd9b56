package sql_test

import (
	"cmp"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// need skips a test if a command fails, except in CI, which must have them all.
func need(t *testing.T, command ...string) {
	if err := exec.Command(command[0], command[1:]...).Run(); err != nil && os.Getenv("CI") == "true" {
		t.Fatalf("%q: %v", command, err)
	} else if err != nil {
		t.Skipf("%q: %v", command, err)
	}
}

func output(t *testing.T, input string, command ...string) string {
	cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
	cmd.Stdin = strings.NewReader(input)
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return string(out)
}

func (s site) psql(t *testing.T) {
	need(t, "psql", "--version")
	printed := strings.TrimSpace(output(t, "", clustertest.Binary(t), "--cluster", s.Dir, "cluster", "url")) // which has no password
	contains(t, output(t, `
		DEDISPERSE "B1937+21" WITH (dm = 71.02) INTO typed;
		SELECT name, samples, open FROM signals WHERE name = 'B1937+21';
		\set VERBOSITY verbose
		SELECT 1 / 0;
		SELECT nothing FROM nodes;
		\conninfo`, "psql", "-XAt", url(t, s.admin)+"&channel_binding=require"),
		"NOTICE:  job", "|done|typed|1|", "B1937+21|524288|f", "ERROR:  22012", "LINE 1: SELECT nothing", "TLSv1.3")
	contains(t, output(t, `
		\d
		\d signals
		\df pow*`, "psql", "-XAt", "-v", "ON_ERROR_STOP=1", printed),
		"public|versions|view|", "freq_mhz|double precision|", "|signal text, seconds double precision, start bigint DEFAULT NULL")
}

func (s site) psycopg(t *testing.T) {
	python := cmp.Or(os.Getenv("CHIRPDB_PYTHON"), "python3")
	need(t, python, "-c", "import pandas, psycopg")
	contains(t, output(t, "", python, "testdata/notebook.py", url(t, s.admin)), "cancelled", "usable again")
}

func (s site) command(t *testing.T) {
	const query = `SELECT name, npol, 'NaN'::float8 AS odd, dm FROM signals WHERE name = 'B1937+21'`
	chirpdb := []string{clustertest.Binary(t), "--cluster", s.Dir, "sql", query}
	contains(t, strings.Join(strings.Fields(output(t, "", chirpdb...)), " "), "name npol odd dm B1937+21 2 NaN")
	contains(t, output(t, "", append(chirpdb, "--json")...), `"npol": 2`, `"odd": "NaN"`, `"dm": null`)
}
