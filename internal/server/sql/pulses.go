package sql

import (
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/query"
)

func pulsesFunction() *view {
	type pulse struct {
		signal.Pulse
		table        *timed
		number       int
		referenceMHz float64
	}
	return newView(query.Table{Name: "pulses", Args: []pg.Column{signalArg}, Required: 1}, columns[pulse]{
		integer("pulse", func(p pulse) int { return p.number }),
		float("time", func(p pulse) float64 { return p.Time }),
	}.and(clockColumns("", func(p pulse) (*timed, float64) { return p.table, p.Time })...).and(
		float("dm", func(p pulse) float64 { return p.DM }),
		float("snr", func(p pulse) float64 { return float64(p.SNR) }),
		float("width", func(p pulse) float64 { return p.Width }),
		boolean("crowded", func(p pulse) bool { return p.Crowded }),
		text("input", func(p pulse) string { return p.table.Made.Input.String() }),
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
		number, searched := 0, recipe.Searched{}
		for p, err := range signal.EachPulse(r.live, table.Meta, 0, table.Read) {
			if err == nil && number == 0 { // only now is it known to be a table
				searched, err = table.Made.Args().Searched(table.Meta)
			}
			if err != nil || !each(pulse{p, table, number, searched.ReferenceMHz}) {
				return err
			}
			number++
		}
		return nil
	})
}
