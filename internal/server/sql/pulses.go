package sql

import (
	"errors"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/query"
)

// checkCutOut refuses a job whose stretch was reckoned from a pulse's utc, and reaches a leap second. Timestamps
// have none, so it could begin up to a second early, and miss the pulse.
func (s subject) checkCutOut(part recipe.Selection) error {
	from, ok := signal.ParseTime(part.From)
	if !ok || !s.reads("pulses") || !slices.ContainsFunc(s.query.Columns, func(c pg.Column) bool { return c.Name == "from" && c.Type == pg.Timestamp }) {
		return nil
	}
	const lastInstant = 1 + 2e-6 // the seconds before midnight at which utc stands still, with its rounding
	if _, midnight := signal.LeapsAround(from); midnight.Unix != 0 && midnight.Sub(from)-lastInstant <= part.Duration {
		return errs.Invalid.Errorf(`the cut-out from %s reaches a leap second, which utc does not count: take "from" from input_time, as in input_time - 0.005`, from)
	}
	return nil
}

func pulsesFunction() *view {
	type pulse struct {
		signal.Pulse
		table        *timed
		number       int
		referenceMHz float64
		// otherInput says that the input's name and number mean other data here.
		otherInput bool
	}
	return newView(query.Table{Name: "pulses", Args: []pg.Column{signalArg}, Required: 1}, columns[pulse]{
		integer("pulse", func(p pulse) int { return p.number }),
		float("time", func(p pulse) float64 { return p.Time }),
	}.and(clockColumns("", func(p pulse) (*timed, float64) { return p.table, p.Time })...).and(
		float("dm", func(p pulse) float64 { return p.DM }),
		float("snr", func(p pulse) float64 { return float64(p.SNR) }),
		float("width", func(p pulse) float64 { return p.Width }),
		boolean("crowded", func(p pulse) bool { return p.Crowded }),
		text("input", func(p pulse) string { return p.table.Made.Input.String() }).unless(func(p pulse) bool { return p.otherInput }),
		float("input_time", func(p pulse) float64 { return p.table.Start.Sub(*p.table.Made.InputStart) + p.Time }).
			unless(func(p pulse) bool { return p.table.Made.InputStart == nil }),
		float("reference", func(p pulse) float64 { return p.referenceMHz }),
	), func(r *reader, request query.Request, each func(pulse) bool) error {
		table, err := r.timed(request.Args[0].(string))
		if err != nil {
			return err
		}
		release, err := request.Hold(signal.PulseReadBytes)
		defer release()
		if err != nil {
			return err
		}
		table.NoteUse()
		otherInput, err := r.hasOtherInput(&table.Signal)
		if err != nil {
			return err
		}
		number, searched := 0, recipe.Searched{}
		for p, err := range signal.EachPulse(r.live, table.Meta, 0, table.Read) {
			if err == nil && number == 0 { // only now is it known to be a table
				searched, err = table.Made.Args().Searched(table.Meta)
			}
			if err != nil || !each(pulse{p, table, number, searched.ReferenceMHz, otherInput}) {
				return err
			}
			number++
		}
		return nil
	})
}

// hasOtherInput reports whether a result's input now names another version than it was made from, as it can once the result has been loaded.
// A cluster never uses a number again, so that of a result which was made here needs no check.
func (r *reader) hasOtherInput(result *api.Signal) (bool, error) {
	made := result.Made
	if made == nil || result.Maker != "" {
		return false, nil
	}
	input, err := r.Store.Describe(r.fixed, made.Input)
	if errors.Is(err, errs.NotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	sameStart := made.InputStart == nil || made.InputStart.Sub(input.Start) == 0
	return !made.HasInputsRows(&input) || !sameStart || r.Jobs.CheckDescription(r.live, result, &input) != nil, r.live.Err()
}
