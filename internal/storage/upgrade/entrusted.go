package upgrade

import (
	"context"
	"regexp"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
)

// formerTerms matches the detail of a set on a private signal.
var formerTerms = regexp.MustCompile(`; was owner ([^,]+), private to project (\S+)`)

// readEntrusted returns each pair of a user and a project that they are in, or that the events show them to have been in, or to have owned a signal of.
func (u *Upgrader) readEntrusted(ctx context.Context) (map[[2]string]bool, error) {
	entrusted := map[[2]string]bool{}
	add := func(project string, users ...string) {
		for _, name := range users {
			entrusted[[2]string{name, project}] = true
		}
	}
	err := decodeEach(ctx, u, oldProjectPrefix, func(_ string, p *api.Project) { add(p.Name, p.Members...) })
	if err != nil {
		return nil, err
	}
	for e, err := range (event.Log{Catalog: u.versions.Catalog}).Latest(ctx, "") {
		if err != nil {
			return nil, err
		}
		if members, ok := strings.CutPrefix(e.Detail, "members "); ok && e.Kind == event.Project && members != "none" {
			add(e.Name, strings.Split(members, ",")...)
		} else if was := formerTerms.FindStringSubmatch(e.Detail); was != nil && e.Kind == event.Signal && e.Action == "set" {
			add(was[2], was[1])
		}
	}
	return entrusted, nil
}
