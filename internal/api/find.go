package api

import (
	"cmp"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// DefaultRadius is how many degrees from a position count as near it.
const DefaultRadius = 0.1

// Where is the conditions that a listed signal must meet, all of them. An empty field is no condition.
type Where struct {
	// Source and Observer are patterns: * stands for any text and ? for one character, and case does not matter.
	Source   string `json:"source,omitempty"`
	Observer string `json:"observer,omitempty"`
	// Header has entries KEY=PATTERN, or KEY for any value.
	Header  []string `json:"header,omitempty"`
	Project string   `json:"project,omitempty"`
	Owner   string   `json:"owner,omitempty"`
	// Kind is a signal.Kind, or Recording.
	Kind  string `json:"kind,omitempty"`
	Label string `json:"label,omitempty"` // of the job that made it
	// Near is RA,DEC as signal.ParsePosition reads it, and Radius is in degrees.
	Near   string `json:"near,omitempty"`
	Radius string `json:"radius,omitempty"`
	// The signal starts at or after Since, and before Until. Each is a UTC date or time, or mjd:NUMBER.
	Since string `json:"since,omitempty"`
	Until string `json:"until,omitempty"`
}

// Recording is the Kind, in a Where, of whatever was ingested and not made by a job.
const Recording = "recording"

// Fields returns all but Header, by the names that they have in a URL's query and as flags.
func (w *Where) Fields() map[string]*string {
	return map[string]*string{
		"source": &w.Source, "observer": &w.Observer, "project": &w.Project, "owner": &w.Owner, "kind": &w.Kind, "label": &w.Label,
		"near": &w.Near, "radius": &w.Radius, "since": &w.Since, "until": &w.Until,
	}
}

// Query returns the conditions as a URL's query. It is empty if there are none.
func (w Where) Query() url.Values {
	query := url.Values{}
	for name, field := range w.Fields() {
		if *field != "" {
			query.Set(name, *field)
		}
	}
	for _, entry := range w.Header {
		query.Add("header", entry)
	}
	return query
}

// WhereIn is the inverse of Query.
func WhereIn(query url.Values) Where {
	w := Where{Header: query["header"]}
	for name, field := range w.Fields() {
		*field = query.Get(name)
	}
	return w
}

type condition func(*Signal) bool

// Compile checks the conditions, and returns a test of them all.
func (w Where) Compile() (func(*Signal) bool, error) {
	var all []condition
	var failure error
	add := func(given string, read func(string) (condition, error)) {
		if given != "" {
			test, err := read(given)
			all, failure = append(all, test), cmp.Or(failure, err)
		}
	}
	equals := func(field func(*Signal) string) func(string) (condition, error) {
		return func(want string) (condition, error) { return func(s *Signal) bool { return field(s) == want }, nil }
	}
	add(w.Source, func(pattern string) (condition, error) { return hasHeader("SOURCE=" + pattern) })
	add(w.Observer, func(pattern string) (condition, error) { return hasHeader("OBSERVER=" + pattern) })
	for _, entry := range w.Header {
		if entry == "" { // as from a shell's unset variable
			return nil, errs.Invalid.Errorf("a header's condition is empty: write KEY=PATTERN or KEY, or leave it out")
		}
		add(entry, hasHeader)
	}
	add(w.Project, equals(func(s *Signal) string { return s.Project }))
	add(w.Owner, equals(func(s *Signal) string { return s.Owner }))
	add(w.Label, func(label string) (condition, error) { return func(s *Signal) bool { return s.HasLabel(label) }, nil })
	add(w.Kind, isKind)
	add(cmp.Or(w.Near, w.Radius), func(string) (condition, error) { return isNear(w.Near, w.Radius) })
	add(w.Since, func(text string) (condition, error) {
		since, err := parseDate(text)
		return func(s *Signal) bool { return s.Start.Sub(since) >= 0 }, err
	})
	add(w.Until, func(text string) (condition, error) {
		until, err := parseDate(text)
		return func(s *Signal) bool { return s.Start.Sub(until) < 0 }, err
	})
	return func(s *Signal) bool {
		return !slices.ContainsFunc(all, func(meets condition) bool { return !meets(s) })
	}, failure
}

// LabelUser returns the user whose label a result has, given its maker. That is nobody once it has changed hands.
func (s *Signal) LabelUser(maker string) string {
	if maker != s.Owner {
		return ""
	}
	return cmp.Or(s.LabelledBy, maker)
}

// AllLabels returns a version's Labels, or else that of the job which made it. It has at least one, which may be empty.
func (s *Signal) AllLabels() []string {
	if len(s.Labels) > 0 {
		return s.Labels
	} else if s.Made == nil {
		return []string{""}
	}
	return []string{s.Made.Request.Label}
}

// Label returns the oldest of a version's labels.
func (s *Signal) Label() string { return s.AllLabels()[0] }

// HasLabel reports whether a label is among a version's.
func (s *Signal) HasLabel(label string) bool { return slices.Contains(s.AllLabels(), label) }

func hasHeader(entry string) (condition, error) {
	const maxEntry = 1000
	key, pattern, valued := strings.Cut(entry, "=")
	if !valued {
		pattern = "*"
	}
	wildcards := strings.NewReplacer(`\*`, ".*", `\?`, ".")
	matcher, err := regexp.Compile("(?is)^" + wildcards.Replace(regexp.QuoteMeta(pattern[:min(len(pattern), maxEntry)])) + "$")
	if err != nil || key == "" || len(entry) > maxEntry {
		return nil, errs.Invalid.Errorf("%.40q is not a header's entry: write KEY=VALUE or KEY, in at most %d bytes of UTF-8", entry, maxEntry)
	}
	upper := strings.ToUpper(key)
	return func(s *Signal) bool {
		value, found := s.Header[key]
		if !found {
			value, found = s.Header[upper]
		}
		return found && matcher.MatchString(value)
	}, nil
}

func isKind(text string) (condition, error) {
	switch kind := signal.Kind(text); kind {
	case Recording:
		return func(s *Signal) bool { return s.Made == nil }, nil
	case signal.Voltage, signal.Spectrum, signal.Filterbank, signal.Profile, signal.Pulses, signal.Series:
		return func(s *Signal) bool { return s.Kind == kind }, nil
	}
	return nil, errs.Invalid.Errorf("there is no kind %.40q: use recording, voltage, spectrum, filterbank, profile, pulses or series", text)
}

// ParseCone reads a position, and checks a radius in degrees about it.
func ParseCone(position string, radius float64) (signal.Position, error) {
	centre, ok := signal.ParsePosition(position)
	if !ok {
		return centre, errs.Invalid.Errorf("%.60q is not a position: write RA,DEC as 19:39:38.6,+21:34:59 or in degrees as 294.91,21.58", position)
	} else if !(radius > 0) {
		return centre, errs.Invalid.Errorf("the radius must be a positive number of degrees")
	}
	return centre, nil
}

func isNear(position, degrees string) (condition, error) {
	radius := DefaultRadius
	if degrees != "" {
		radius, _ = strconv.ParseFloat(degrees, 64) // what is no number gives 0, which is refused
	}
	centre, err := ParseCone(position, radius)
	return func(s *Signal) bool {
		p, known := s.Position()
		return known && p.Separation(centre) <= radius
	}, err
}

func parseDate(text string) (signal.Time, error) {
	for _, rest := range []string{"", ":00", "T00:00:00"} {
		if t, ok := signal.ParseTime(strings.TrimSuffix(text, "Z") + rest); ok {
			return t, nil
		}
	}
	return signal.Time{}, errs.Invalid.Errorf("%.40q is not a date: write 2024-05-01, 2024-05-01T18:30 or mjd:60431.5, in UTC", text)
}
