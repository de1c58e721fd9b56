package upgrade

import (
	"context"
	"regexp"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
)

// formerTerms matches the detail of a set on a private signal.
var formerTerms = regexp.MustCompile(`; was owner ([^,]+), private to project (\S+)`)

// readEntrusted notes the members of each project, and those whom the events show to have been members, or to have owned one of its signals.
func (u *Upgrader) readEntrusted(ctx context.Context) (access.History, error) {
	entrusted := access.History{}
	add := func(project string, users ...string) {
		for _, name := range users {
			entrusted.Entrust(name, project)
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
