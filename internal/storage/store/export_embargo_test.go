package store

import (
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
)

func TestOneWrongClockDoesNotEndTheEmbargoOfAnExport(t *testing.T) {
	t.Parallel()
	c, src := newCluster(t, 2).withProjects(), tiny(1)
	c.skewClocks(map[int]time.Duration{0: 40 * 24 * time.Hour})
	c.boot(0)
	r := src.request("again", api.Distribution{})
	r.Meta.Header = map[string]string{api.ProjectKey: "bob", api.PublicFromKey: inDays(30).String()}
	c.send(src, r)
	if c.mayRead(1, eve, "again") {
		t.Error("it was stored as public")
	}
}
