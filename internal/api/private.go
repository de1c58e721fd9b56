package api

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// The keys with which an exported file's header says that its samples are private.
const (
	ProjectKey    = "CHIRPDB_PROJECT" // several are separated by commas
	PublicFromKey = "CHIRPDB_PUBLIC_FROM"
)

// ExportedHeader returns a signal's header, with the keys that keep a file of its samples private when it is ingested.
func (s Signal) ExportedHeader() map[string]string {
	if len(s.Embargoes) == 0 {
		return s.Header
	}
	var projects []string
	for _, e := range s.Embargoes {
		projects = append(projects, e.Project)
	}
	slices.Sort(projects)
	header := map[string]string{ProjectKey: strings.Join(slices.Compact(projects), ","), PublicFromKey: s.PublicFrom.String()}
	maps.Copy(header, withoutAccess(s.Header))
	return header
}

func withoutAccess(header map[string]string) map[string]string {
	header = maps.Clone(header)
	delete(header, ProjectKey)
	delete(header, PublicFromKey)
	return header
}

// TakeAccess moves those keys from the header to the request, unless that names a project itself or their date is before now.
func (r *IngestRequest) TakeAccess(now time.Time) error {
	projects, date := r.Meta.Header[ProjectKey], Date{}
	if projects == "" {
		return nil
	}
	err := date.Set(r.Meta.Header[PublicFromKey])
	r.Meta.Header = withoutAccess(r.Meta.Header)
	switch {
	case r.Project != "":
		return nil
	case err != nil, !date.IsZero() && date.Before(now):
		return err
	case strings.Contains(projects, ","):
		return errs.Invalid.Errorf("the samples were exported from a signal that is private to %.200s: give the one project to keep them", projects)
	}
	if r.Project, r.Inherited = projects, true; r.PublicFrom == nil {
		r.PublicFrom = &date
	}
	return nil
}
