package api

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// The keys with which an exported file's header says that its samples are private.
// Several projects are separated by commas, and so are their dates. Earlier releases gave one date for all, and did not say which cluster's the projects were.
const (
	ProjectKey    = "CHIRPDB_PROJECT"
	PublicFromKey = "CHIRPDB_PUBLIC_FROM"
	ClusterKey    = "CHIRPDB_CLUSTER"
)

// ExportedHeader returns a signal's header, with the keys that keep a file of its samples private when it is ingested. cluster is the ID of its own.
func (s Signal) ExportedHeader(cluster string) map[string]string {
	if len(s.Embargoes) == 0 {
		return s.Header
	}
	longest := map[string]Access{}
	for _, e := range s.Embargoes {
		if e.Outlasts(longest[e.Project]) {
			longest[e.Project] = e.Access
		}
	}
	projects, dates := slices.Sorted(maps.Keys(longest)), []string{}
	for _, project := range projects {
		dates = append(dates, longest[project].PublicFrom.String())
	}
	header := map[string]string{ProjectKey: strings.Join(projects, ","), PublicFromKey: strings.Join(dates, ","), ClusterKey: cluster}
	maps.Copy(header, withoutAccess(s.Header))
	return header
}

// accessKey matches any key that a file's writer or reader might turn into one of those.
var accessKey = regexp.MustCompile(`^[^A-Z0-9]*CHIRPDB[^A-Z0-9]+(PROJECT|CLUSTER|PUBLIC[^A-Z0-9]+FROM)($|[^A-Z0-9_])`)

func withoutAccess(header map[string]string) map[string]string {
	header = maps.Clone(header)
	maps.DeleteFunc(header, func(key, _ string) bool { return accessKey.MatchString(strings.ToUpper(key)) })
	return header
}

// TakeAccess moves those keys from the header to the request, unless that names a project itself. It leaves out any embargo that has ended by now.
func (r *IngestRequest) TakeAccess(now time.Time) error {
	projects, dates := r.Meta.Header[ProjectKey], strings.Split(r.Meta.Header[PublicFromKey], ",")
	if projects == "" {
		return nil
	}
	if r.Meta.Header = withoutAccess(r.Meta.Header); r.Project != "" {
		return nil
	}
	if len(dates) > 1 && len(dates) != strings.Count(projects, ",")+1 {
		return errs.Invalid.Errorf("the header's %s and %s don't match: give the project to keep the samples", ProjectKey, PublicFromKey)
	}
	var binding Access
	for i, project := range strings.Split(projects, ",") {
		a := Access{Project: cmp.Or(project, OwnerOnly)}
		if err := a.PublicFrom.Set(dates[i%len(dates)]); err != nil {
			return err
		} else if a.PublicAt(now) {
			continue
		} else if binding.Project != "" {
			return errs.Invalid.Errorf("the samples were exported from a signal that is private to %.200s: give the one project to keep them", projects)
		}
		binding = a
	}
	if binding.Project != "" {
		r.Project, r.Inherited, r.PublicFrom = binding.Project, true, cmp.Or(r.PublicFrom, &binding.PublicFrom)
	}
	return nil
}
