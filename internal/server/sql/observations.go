package sql

import (
	"maps"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/query"
)

// observationColumns are further ones by which to find a signal.
func observationColumns() columns[api.Signal] {
	type s = api.Signal
	position := within(columns[signal.Position]{
		float("ra_deg", func(p signal.Position) float64 { return p.RA }),
		float("dec_deg", func(p signal.Position) float64 { return p.Dec }),
	}, func(s s) signal.Position { p, _ := s.Position(); return p }).unless(func(s s) bool { _, known := s.Position(); return !known })
	return position.and(
		text("observer", func(s s) string { return s.Header["OBSERVER"] }),
		float("mjd", func(s s) float64 { day, seconds := s.Start.MJD(); return float64(day) + seconds/86400 }),
		boolean("recording", func(s s) bool { return s.Made == nil }),
		text("label", func(s s) string { return s.Label() }),
	)
}

// otherLabels gives the labels that a result has gained by being current, one to a line.
func otherLabels(s api.Signal) string { return strings.Join(s.AllLabels()[1:], "\n") }

func headersView() *view {
	type entry struct {
		signal.Ref
		key, value string
	}
	return newView(query.Table{Name: "headers", Keys: []string{"name", "key"}}, columns[entry]{
		text("name", func(e entry) string { return e.Name }),
		integer("version", func(e entry) int64 { return e.Version }),
		newColumn("key", pg.Text, func(e entry) any { return e.key }),
		newColumn("value", pg.Text, func(e entry) any { return e.value }),
	}, func(r *reader, request query.Request, each func(entry) bool) error {
		return r.signals(request, func(sig api.Signal) bool {
			for _, key := range slices.Sorted(maps.Keys(sig.Header)) {
				if !each(entry{sig.Ref(), key, sig.Header[key]}) {
					return false
				}
			}
			return true
		})
	})
}

func nearFunction() *view {
	type found struct {
		api.Signal
		degrees float64
	}
	args := []pg.Column{{Name: "position", Type: pg.Text}, {Name: "radius", Type: pg.Float8}}
	cs := within(signalColumns().and(observationColumns()...), func(f found) api.Signal { return f.Signal })
	return newView(query.Table{Name: "near", Args: args, Required: 1}, cs.and(
		float("separation_deg", func(f found) float64 { return f.degrees }),
	), func(r *reader, request query.Request, each func(found) bool) error {
		radius, given := request.Args[1].(float64)
		if !given {
			radius = api.DefaultRadius
		}
		centre, err := api.ParseCone(request.Args[0].(string), radius)
		if err != nil {
			return err
		}
		return r.signals(query.Request{Args: []any{nil}}, func(sig api.Signal) bool {
			p, known := sig.Position()
			degrees := p.Separation(centre)
			return !known || degrees > radius || each(found{sig, degrees})
		})
	})
}
