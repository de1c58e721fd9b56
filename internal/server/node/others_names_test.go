package node_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

func TestResultsUnderOtherNames(t *testing.T) {
	c, ctx := clustertest.Start(t, 3, 1), t.Context()
	annClient := c.User("ann")
	c.User("eve")
	ingestSpike(t, annClient, "spike", 1, "2020-01-01T00:00:00Z")
	ann, eve := newPerson(t, c, "ann", owners, 0), newPerson(t, c, "eve", users, 2)
	must(ann.sql.Exec(ctx, "ALTER SIGNAL spike SET (project = none)"))
	const dm = "1.23456789"
	dedisperse := func(into string) client.SignalInfo {
		must(ann.sql.Exec(ctx, "DEDISPERSE spike WITH (dm = "+dm+", duration = 0.02, edges = pad) INTO "+into))
		return must(annClient.Info(ctx, into))
	}

	t.Run("a private load leads no outsider to its DM", func(t *testing.T) {
		load := func(dumped, name string) {
			var dump bytes.Buffer
			must(annClient.Dump(ctx, dumped, &dump, nil))
			must(annClient.Drop(ctx, dumped))
			must(annClient.Load(ctx, &dump, client.LoadOptions{Name: name}, nil))
		}
		for _, names := range [][]string{{"same", "same"}, {"burst", "again"}, {"first", "second", "third"}} {
			job, last := dedisperse(names[0]).Made.Job, names[len(names)-1]
			for i, name := range names[1:] {
				load(names[i], name)
			}
			expect := func(shown bool) {
				t.Helper()
				if _, reply, _ := eve.request(t, "GET", "/v1/jobs/"+job, ""); strings.Contains(reply, dm) != shown {
					t.Errorf("after the loads %v, eve is to see the DM: %v, and gets %s", names, shown, reply)
				}
			}
			expect(true)
			must(annClient.Set(ctx, client.SetRequest{Signal: last, Project: new(api.OwnerOnly)}))
			expect(false)
			must(annClient.Set(ctx, client.SetRequest{Signal: last, Project: new(api.NoProject)}))
			expect(true)
		}
	})

	t.Run("an administrator's label covers what its job made", func(t *testing.T) {
		admin, request := c.Client(), dedisperse("hers").Made.Request
		run := func(by *client.Client, into string) client.Ref {
			request.Key, request.Label, request.Into = "", "night", into
			must(by.Run(ctx, request, nil))
			return must(by.Info(ctx, into)).Ref()
		}
		first, between := run(admin, "hers"), run(annClient, "hers")
		admins := []client.Ref{first, run(admin, "hers"), run(admin, "his")}
		anns := []client.Ref{run(annClient, "remade"), run(admin, "remade")} // as a remake keeps her label
		must(annClient.Drop(ctx, anns[0].String()))
		if dropped := must(admin.DropLabel(ctx, "night")); !slices.Equal(dropped, admins) {
			t.Errorf("his label dropped %v, and not %v", dropped, admins)
		}
		must(annClient.Drop(ctx, between.String()))
		run(admin, "hers")
		if dropped := must(annClient.DropLabel(ctx, "night")); !slices.Equal(dropped, anns[1:]) {
			t.Errorf("her label dropped %v, and not %v", dropped, anns[1:])
		}
		must(annClient.Info(ctx, "hers@1"))
		must(annClient.Set(ctx, client.SetRequest{Signal: "hers", Owner: "eve"}))
		if dropped := must(admin.DropLabel(ctx, "night")); len(dropped) > 0 {
			t.Errorf("his label dropped %v, which has changed hands", dropped)
		}
	})
}
