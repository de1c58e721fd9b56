package sql

import (
	"cmp"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/query"
	"github.com/kestrel-ridge/chirpdb/internal/storage/read"
)

func gapsFunction() *view {
	type gap struct {
		signal.Gap
		snap   *timed
		stream int
	}
	return rangeFunction("gaps", nil, streamColumns(func(g gap) (*read.Snapshot, int) { return g.snap.Snapshot, g.stream }).and(
		integer("sample", func(g gap) int64 { return g.From }),
		integer("samples", func(g gap) int64 { return g.To - g.From }),
		float("time", func(g gap) float64 { return g.snap.SecondsBefore(g.From) }),
		float("seconds", func(g gap) float64 { return g.snap.SecondsBefore(g.To) - g.snap.SecondsBefore(g.From) }),
		boolean("swept", func(g gap) bool { return g.Swept }),
	).and(clockColumns("", func(g gap) (*timed, float64) { return g.snap, g.snap.SecondsBefore(g.From) })...), func(r *reader, e extent, _ []any, each func(gap) bool) error {
		for gaps, err := range e.ListGaps(r.live, e.Range(e.from, e.to), true) {
			if err != nil {
				return err
			}
			for g := range signal.Spread(gaps) {
				for i := range g.Streams {
					if !each(gap{g, e.timed, g.Stream + i}) {
						return nil
					}
				}
			}
		}
		return nil
	})
}

func subintsFunction() *view {
	type subint struct {
		*timed
		first    int64
		from, to float64 // seconds
		pulse    *int64  // the number of its first turn, if it is of whole turns
	}
	return newView(query.Table{Name: "subints", Args: []pg.Column{signalArg}, Required: 1}, columns[subint]{
		integer("subint", func(s subint) int64 { return s.first / int64(s.Bins) }),
		integer("sample", func(s subint) int64 { return s.first }),
		float("time", func(s subint) float64 { return s.from }),
		float("seconds", func(s subint) float64 { return s.to - s.from }),
	}.and(clockColumns("", func(s subint) (*timed, float64) { return s.timed, s.from })...).and(
		integer("pulse", func(s subint) int64 { return *s.pulse }).unless(func(s subint) bool { return s.pulse == nil }),
	), func(r *reader, request query.Request, each func(subint) bool) error {
		snap, err := r.timed(request.Args[0].(string))
		if err != nil {
			return err
		}
		if snap.Kind != signal.Profile || snap.Bins < 1 {
			return errs.Invalid.Errorf("%s is a %s, and only a profile has sub-integrations", snap.Ref(), snap.Kind)
		}
		var turns *recipe.Timing
		if made := snap.Made; made != nil && made.Request.Turns > 0 {
			if turns, err = recipe.NewTiming(made.Args(), snap.Meta, *cmp.Or(made.InputStart, &snap.Start)); err != nil {
				return err
			}
		}
		for first, bins := int64(0), int64(snap.Bins); first < snap.Samples; first += bins {
			s := subint{timed: snap, first: first, from: snap.SecondsBefore(first), to: snap.SecondsBefore(first + bins)}
			if turns != nil {
				pulse, from := turns.Turn(first / bins)
				_, to := turns.Turn(first/bins + 1)
				s.pulse, s.from, s.to = &pulse, from, min(to, snap.Seconds())
			}
			if !each(s) {
				break
			}
		}
		return nil
	})
}
