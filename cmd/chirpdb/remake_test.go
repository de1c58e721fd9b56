package main

import (
	"fmt"
	"strings"
	"testing"
)

// In another cluster, the dump of an amendment takes the number and has the checksum of the version that was amended.
func TestAResultIsNotRemadeFromItsInputDescribedOtherwise(t *testing.T) {
	t.Parallel()
	home, away := newSite(t, 3), newSite(t, 3)
	away.dir = home.dir
	home.run(true, strings.Fields("generate -o a.dada --samples 100000 --nchan 4 --freq 1400 --bw 16")...)
	for i, c := range []struct{ options, amendment string }{
		{"", "--freq 1400"}, // which changes nothing
		{"--band 1400:1404", "--freq 1400"},
		{"", "--freq 1300"},
		{"--band 1400:1404", "--freq 1404"}, // another channel, with the same description
		{"", "--bw -16"},
		{"", "--sample-rate 4000001"},
		{"", "--start 2020-01-01T00:00:00"},
		{"", "--header FD_HAND=-1"},
	} {
		run := func(s *site, succeeds bool, command string) string {
			t.Helper()
			return s.run(succeeds, strings.Fields(strings.ReplaceAll(command, "#", fmt.Sprint(i)))...)
		}
		for _, command := range []string{"ingest a# a.dada", "dedisperse a# --dm 3 --into r# " + c.options, "amend a# " + c.amendment, "dump a# -o a#", "dump r# -o r#"} {
			run(home, true, command)
		}
		run(away, true, "load a#")
		run(away, true, "load r#")
		run(home, true, "remake r#")
		same := c.amendment == "--freq 1400"
		for _, command := range []string{"remake r#", "verify r#", "plot r# --kind pulse -o r#.png"} {
			if out := run(away, same, command); !same && !strings.Contains(out, "another description") {
				t.Errorf("after amend %s, %s says: %s", c.amendment, command, out)
			}
		}
	}
}
