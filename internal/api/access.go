package api

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// Access says who may read a signal's samples. With no project, everyone may. Otherwise only the owner, the
// project's members and administrators may, until PublicFrom, or for good if that is zero.
type Access struct {
	Project    string `json:"project,omitempty"`
	PublicFrom Date   `json:"public_from,omitzero"`
}

// Check refuses a date that would keep nothing private.
func (a Access) Check() error {
	if a.Project == "" && !a.PublicFrom.IsZero() {
		return errs.Invalid.Errorf("a signal with no project is public at once, whatever its date: give a project too")
	}
	return nil
}

// PublicAt reports whether everyone may read the samples at a time.
func (a Access) PublicAt(t time.Time) bool {
	return a.Project == "" || !a.PublicFrom.IsZero() && !a.PublicFrom.After(t)
}

// Outlasts reports whether a keeps samples private for longer than b.
func (a Access) Outlasts(b Access) bool {
	if a.Project == "" || b.Project == "" {
		return a.Project != ""
	}
	return !b.PublicFrom.IsZero() && (a.PublicFrom.IsZero() || a.PublicFrom.After(b.PublicFrom.Time))
}

func (a Access) String() string {
	switch {
	case a.Project == "":
		return "public"
	case !a.PublicFrom.IsZero():
		return fmt.Sprintf("%s until %s", Access{Project: a.Project}, a.PublicFrom)
	case a.Project == OwnerOnly:
		return "private to its owner"
	}
	return "private to project " + a.Project
}

// Embargo is the Access of one signal, which also binds every result that is made from it.
type Embargo struct {
	// Signal is the signal's ID. It may have been deleted since.
	Signal string `json:"signal"`
	Owner  string `json:"owner"`
	Access
	// Changed is zero while the embargo is as the ingest gave it.
	Changed time.Time `json:"changed,omitzero"`
}

// SetRequest changes a signal's owner, project, date or expiry. What is left out stays as it is.
type SetRequest struct {
	Signal     string  `json:"signal"`
	Owner      string  `json:"owner,omitempty"`
	Project    *string `json:"project,omitempty"`     // NoProject makes it public
	PublicFrom *Date   `json:"public_from,omitempty"` // the zero Date is never
	// Keep is the seconds from now until each live version expires, or only the one that Signal numbers. 0 is forever.
	Keep *float64 `json:"keep_seconds,omitempty"`
}

// MaxKeep is the longest lifetime but forever.
const MaxKeep = 100 * 365 * 24 * time.Hour

// Forever is how users write a Keep of 0.
const Forever = "forever"

// Terms is a signal's owner and access, as in Signal, after a SetRequest.
type Terms struct {
	Name  string `json:"name"`
	Owner string `json:"owner"`
	Access
	Embargoes []Embargo `json:"embargoes,omitempty"`
	// Expires is the time that the request's Keep came to, if any.
	Expires time.Time `json:"expires,omitzero"`
}

// Lifetime describes the outcome of a request that had a Keep.
func (t Terms) Lifetime() string {
	if t.Expires.IsZero() {
		return "kept until it is dropped"
	}
	return "kept until " + t.Expires.UTC().Format(time.RFC3339)
}

// Date is a moment in UTC. In text it is a day, which means its first moment, or a time as in RFC 3339.
// The zero Date is "never".
type Date struct{ time.Time }

// Set parses a date.
func (d *Date) Set(text string) error {
	if text == "" || text == "never" {
		*d = Date{}
		return nil
	}
	// The last two layouts are PostgreSQL's.
	for _, layout := range []string{time.DateOnly, time.RFC3339, "2006-01-02T15:04:05", time.DateTime, time.DateTime + "Z07", time.DateTime + "Z07:00"} {
		if t, err := time.Parse(layout, text); err == nil && t.UTC().Year() > 1 && t.UTC().Year() <= 9999 {
			d.Time = t.UTC()
			return nil
		}
	}
	return errs.Invalid.Errorf("%.40q is not a date: write one such as 2028-07-01 or 2028-07-01T12:00:00Z, or never", text)
}

func (d Date) String() string {
	switch {
	case d.IsZero():
		return "never"
	case d.Truncate(24 * time.Hour).Equal(d.Time):
		return d.UTC().Format(time.DateOnly)
	}
	return d.UTC().Format(time.RFC3339Nano)
}

// Type makes a Date a command's flag.
func (*Date) Type() string { return "date" }

// MarshalJSON gives RFC 3339, or "never".
func (d Date) MarshalJSON() ([]byte, error) {
	if d.IsZero() {
		return json.Marshal(d.String())
	}
	return d.Time.MarshalJSON()
}

// UnmarshalJSON takes what Set does.
func (d *Date) UnmarshalJSON(data []byte) error {
	var text string
	if err := json.Unmarshal(data, &text); err != nil {
		return err
	}
	return d.Set(text)
}

// Project is the users who may read its private signals.
type Project struct {
	Name    string   `json:"name"`
	Members []string `json:"members"`
	// Same, in a request to add one, says that it is the project to which signals are private already under that name.
	Same bool `json:"same,omitempty"`
}

// ProjectChange changes a project's members: first to Members, unless that is nil, then by Add, and then by Remove.
type ProjectChange struct {
	Name    string   `json:"name"`
	Members []string `json:"members"`
	Add     []string `json:"add,omitempty"`
	Remove  []string `json:"remove,omitempty"`
}

// ProjectList is every project, in order of name.
type ProjectList struct {
	Projects []Project `json:"projects"`
}

// NoProject takes a signal out of its project. No project has this name.
const NoProject = "none"

// OwnerOnly is a project that always exists, and can have no members.
const OwnerOnly = "@owner"

var projectName = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.+-]{0,63}(@[0-9a-f]{8})?$`)

// FullProject returns the name by which any cluster knows one cluster's project, such as P1234@9f3ca01b. A name with an @ is such already.
func FullProject(name, cluster string) string {
	if name == "" || strings.Contains(name, "@") {
		return name
	}
	return fmt.Sprintf("%s@%.4x", name, sha256.Sum256([]byte(cluster)))
}

// ShortProject undoes FullProject.
func ShortProject(full string) string {
	short, _, _ := strings.Cut(full, "@")
	return cmp.Or(short, full)
}

// CheckProjectName refuses a name that a project cannot have.
func CheckProjectName(name string) error {
	if !projectName.MatchString(name) || name == NoProject {
		return errs.Invalid.Errorf("%.70q cannot be a project's name: use 1 to 64 letters, digits and _ . + -, starting with a letter, digit or _, but not %s", name, NoProject)
	}
	return nil
}
