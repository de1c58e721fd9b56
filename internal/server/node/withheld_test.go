package node_test

import (
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

func TestNoReplyShowsAnOutsiderWhatIsPrivateNow(t *testing.T) {
	c, ctx := clustertest.Start(t, 3, 1), t.Context()
	annClient, _ := c.User("ann"), c.User("eve")
	ingestSpike(t, annClient, "spike", 1, "2020-01-01T00:00:00Z")
	ann, eve := newPerson(t, c, "ann", owners, 0), newPerson(t, c, "eve", users, 2)
	const dm, period, cut = "1.23456789", "0.00575757", "duration = 0.02, edges = pad"
	expect := func(shown bool, statements ...string) {
		t.Helper()
		for _, statement := range statements {
			must(ann.sql.Exec(ctx, statement))
		}
		_, bySQL, _ := eve.query(t, "SELECT * FROM jobs")
		_, jobs, _ := eve.request(t, "GET", "/v1/jobs", "")
		_, signals, _ := eve.request(t, "GET", "/v1/signals", "")
		for _, reply := range []string{bySQL, jobs, signals} {
			if strings.Contains(reply, dm) != shown || strings.Contains(reply, period) {
				t.Errorf("after %q eve is to see the DM: %t, and sees %.2000s", statements, shown, reply)
			}
		}
	}
	burst := "DEDISPERSE spike WITH (dm = " + dm + ", " + cut + ") INTO burst"
	expect(true, "ALTER SIGNAL spike SET (project = none)", burst)
	expect(false, "ALTER SIGNAL burst SET (project = '@owner')", burst)
	expect(true, "ALTER SIGNAL burst SET (project = none)")
	expect(false, "ALTER SIGNAL spike SET (project = '@owner')")

	unnamed := "DEDISPERSE spike WITH (dm = (" + dm + ", 2), " + cut + ")"
	expect(false, unnamed, unnamed, unnamed+" INTO listed", "DEDISPERSE spike WITH (dm = 1, output = profile, period = ("+period+", 0.004)) INTO folded")
	if _, names, err := ann.query(t, "SELECT count(*) FROM signals WHERE name LIKE 'spike.dm%' AND version = 2"); err != nil || names != "[[2]]" {
		t.Errorf("%s names were used again by the same job: %v", names, err)
	}

	must(ann.sql.Exec(ctx, "ALTER SIGNAL burst SET (owner = eve)"))
	if _, reply, err := eve.request(t, "POST", "/v1/redistribute", `{"signal":"burst"}`); err != nil || strings.Contains(reply, dm) {
		t.Errorf("a redistribution tells an owner who may not read it %s, %v", reply, err)
	}
}
