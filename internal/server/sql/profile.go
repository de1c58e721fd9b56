package sql

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/astro/plot"
	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/query"
)

func profileFunction() *view {
	type strength = plot.Strength
	return newView(query.Table{Name: "profile", Args: []pg.Column{signalArg}, Required: 1}, columns[strength]{
		float("snr", func(s strength) float64 { return s.SNR }),
	}.and(columns[strength]{
		float("phase", func(s strength) float64 { return s.Phase }),
		float("width", func(s strength) float64 { return s.Width }),
	}.unless(func(s strength) bool { return !s.Seen })...), func(r *reader, request query.Request, each func(strength) bool) error {
		snap, err := r.snapshot(request.Args[0].(string))
		if err != nil {
			return err
		}
		snap.NoteUse()
		release, err := request.Hold(plot.StrengthBytes(snap.Meta))
		defer release()
		if err != nil {
			return err
		}
		s, err := plot.StrengthOf(r.live, plot.Signal{
			Meta: snap.Meta, Name: snap.Ref().String(), Weights: snap.ReadWeights,
			Read: func(ctx context.Context, box signal.Box, dst []byte) error {
				return priority.InTurn(ctx, priority.Read, int64(len(dst)), func() error { return snap.Read(ctx, box, dst) })
			},
		})
		if err == nil {
			each(s)
		}
		return err
	})
}
