package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

func TestResultsUnderOtherNames(t *testing.T) {
	c, ctx := clustertest.Start(t, 3, 1), t.Context()
	annClient, eveClient := c.User("ann"), c.User("eve")
	ingestSpike(t, annClient, "spike", 1, "2020-01-01T00:00:00Z")
	ann, eve := newPerson(t, c, "ann", owners, 0), newPerson(t, c, "eve", users, 2)
	must(ann.sql.Exec(ctx, "ALTER SIGNAL spike SET (project = none)"))
	const dm = "1.23456789"
	dedisperse := func(into string) client.SignalInfo {
		must(ann.sql.Exec(ctx, "DEDISPERSE spike WITH (dm = "+dm+", duration = 0.02, edges = pad) INTO "+into))
		return must(annClient.Info(ctx, into))
	}

	t.Run("a private load leads no outsider to its DM", func(t *testing.T) {
		leak := func(made, loaded string) error {
			dedisperse(made)
			var dump bytes.Buffer
			must(annClient.Dump(ctx, made, &dump, nil))
			must(annClient.Drop(ctx, made))
			must(annClient.Load(ctx, &dump, client.LoadOptions{Name: loaded}, nil))
			must(annClient.Set(ctx, client.SetRequest{Signal: loaded, Project: new(api.OwnerOnly)}))
			if by := must(eveClient.Info(ctx, loaded)).Made; by != nil && by.Job != "" {
				if _, job, _ := eve.request(t, "GET", "/v1/jobs/"+by.Job, ""); strings.Contains(job, dm) {
					return fmt.Errorf("%s names a job that shows eve its DM", loaded)
				}
			}
			return nil
		}
		must(0, leak("same", "same"))
		knownbug.Expect(t, "A result that is loaded under another name and made private leaves its job public", leak("burst", "again"))
	})

	t.Run("an administrator's label covers what its job made", func(t *testing.T) {
		admin, request := c.Client(), dedisperse("hers").Made.Request
		request.Key, request.Label = "", "night"
		for _, request.Into = range []string{"hers", "his"} {
			must(admin.Run(ctx, request, nil))
		}
		hers, his := must(admin.Info(ctx, "hers@2")).Ref(), must(admin.Info(ctx, "his")).Ref()
		dropped := must(admin.DropLabel(ctx, request.Label))
		if !slices.Contains(dropped, his) {
			t.Fatalf("the label dropped %v, and not %s", dropped, his)
		}
		must(annClient.Info(ctx, "hers@1"))
		var broken error
		if !slices.Contains(dropped, hers) {
			broken = errors.New("the label left the version that its job added to ann's result")
		}
		knownbug.Expect(t, "An administrator's label misses results that went under another user's name", broken)
	})
}
