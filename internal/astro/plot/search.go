package plot

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

const (
	// searchValues bounds the samples that a search fetches, and searchSteps the steps of time that it keeps, over all its DMs.
	searchValues, searchSteps = 1 << 29, 1 << 24
	snrLabel, dmLabel         = "Signal-to-noise", "DM (pc/cm³)"
)

// trial is the power at one DM, summed over the band.
type trial struct {
	dm   float64
	sums series
	best boxcar
	loss string
}

// shared cuts signals down to the time that they all cover, and that may be fetched.
func shared(signals []Signal) (whole bool, _ error) {
	model, start, seconds := signals[0], math.Inf(-1), math.Inf(1)
	at := func(s Signal, sample int64) float64 { return s.Start.Sub(model.Start) + float64(sample)/s.Rate }
	for _, s := range signals {
		if s.Kind != signal.Voltage && s.Kind != signal.Filterbank || s.Kind != model.Kind || s.Rate != model.Rate || s.Streams() != model.Streams() {
			return false, errs.Invalid.Errorf("%s and %s are not voltages or filterbanks of one shape; give --job ID to draw one job's results", model.Name, s.Name)
		}
		start, seconds = max(start, at(s, s.From)), min(seconds, at(s, s.To))
	}
	samples := int64(math.Round((seconds - start) * model.Rate))
	fetched := min(samples, model.allowance(), max(1, searchValues/int64(len(signals)*model.Streams())))
	for i, s := range signals {
		from := int64(math.Round((start - at(s, 0)) * s.Rate))
		if fetched = min(fetched, s.To-from); fetched < 1 {
			return false, errs.Invalid.Errorf("%s shares no time with the other results; give --job ID to draw one job's", s.Name)
		}
		signals[i].From = from
	}
	for i := range signals {
		signals[i].To = signals[i].From + fetched
	}
	return fetched >= samples-1, nil
}

// search returns the trials of signals of one length, and the grid of the first.
func search(ctx context.Context, signals []Signal) ([]trial, grid, error) {
	trials, columns := make([]trial, len(signals)), min(searchColumns, max(1, searchSteps/len(signals)))
	// The trials share their steps, so the grid is one that suits any with gaps.
	g := signals[max(0, slices.IndexFunc(signals, func(s Signal) bool { return s.Gaps != nil }))].newSearchGrid(columns)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(4)
	for i, s := range signals {
		group.Go(func() error {
			e, err := s.excess(ctx, s.newGrid(columns, g.fine, 1))
			if err == nil {
				t := trial{dm: s.Dedispersed.DM, sums: noiseOf(e.values).series(e.values), best: bestBoxcar(e.values, widestPulse(len(e.values)))}
				t.best.snr, t.loss = t.sums.snr(t.best.first, t.best.count), e.loss(t.best)
				trials[i] = t
			}
			return err
		})
	}
	return trials, signals[0].newGrid(columns, g.fine, 1), group.Wait()
}

// snrImage has a row for each of evenly spaced DMs, taken from the nearest trial. A cell is
// the highest signal-to-noise of any boxcar, up to widest, whose middle is in it.
func snrImage(trials []trial, from, to, widest int) (rows [][]float64, dms span) {
	columns, least := min(to-from, imageColumns), math.Inf(1)
	own := make([][]float64, len(trials))
	for i, t := range trials {
		row, first := make([]float64, columns), max(0, from-widest)
		t.sums[first:min(len(t.sums), to+widest+1)].each(widest, func(b boxcar) {
			if step := first + int(b.middle()); step >= from && step < to {
				column := (step - from) * columns / (to - from)
				row[column] = max(row[column], b.snr)
			}
		})
		if own[i] = row; i > 0 {
			least = min(least, t.dm-trials[i-1].dm)
		}
	}
	low, high := trials[0].dm, trials[len(trials)-1].dm
	count := max(len(trials), int(min(math.Round((high-low)/least)+1, imageRows)))
	step := (high - low) / float64(count-1)
	for r, nearest := 0, 0; r < count; r++ {
		for nearest+1 < len(trials) && (trials[nearest].dm+trials[nearest+1].dm)/2 < low+float64(r)*step {
			nearest++
		}
		rows = append(rows, own[nearest])
	}
	return rows, span{low - step/2, high + step/2}
}

// Search draws signal-to-noise against DM and time, from one signal dedispersed at several DMs: all
// of it, the surroundings of the brightest pulse, and that pulse's signal-to-noise at each DM.
func Search(ctx context.Context, name string, signals []Signal) (*Figure, error) {
	signals = slices.DeleteFunc(slices.Clone(signals), func(s Signal) bool { return s.Dedispersed == nil })
	slices.SortFunc(signals, func(a, b Signal) int { return cmp.Compare(a.Dedispersed.DM, b.Dedispersed.DM) })
	if distinct := slices.CompactFunc(slices.Clone(signals), func(a, b Signal) bool { return a.Dedispersed.DM == b.Dedispersed.DM }); len(signals) < 2 {
		return nil, errs.Invalid.Errorf("%s has no results at several DMs; make them with chirpdb dedisperse --dm LO:HI:STEP --into NAME", name)
	} else if len(distinct) < len(signals) {
		return nil, errs.Invalid.Errorf("%s has several results at one DM; give --job ID to draw one job's", name)
	}
	whole, err := shared(signals)
	if err != nil {
		return nil, err
	}
	trials, g, err := search(ctx, signals)
	if err != nil {
		return nil, err
	}
	s, top := signals[0], slices.MaxFunc(trials, func(a, b trial) int { return cmp.Compare(a.best.snr, b.best.snr) })
	step, pulse := float64(g.width)/s.Rate, top.best
	start := s.Start.AddSamples(s.From, s.Rate)
	f := &Figure{Title: titleOf(name, s.Meta), Caption: fmt.Sprintf("Highest S/N %.1f at DM %g, %s wide%s, at %v; %d DMs, steps of %s",
		pulse.snr, top.dm, duration(float64(pulse.count)*step), top.loss, start.AddSeconds(pulse.middle()*step), len(trials), duration(step))}
	if !whole {
		f.Caption += "; only the first " + duration(float64(g.columns)*step)
	}

	// The close view holds the pulse as the farthest DM smears it.
	farthest := signals[len(signals)-1].Meta
	smear := sweep(s.Meta, farthest)
	reach := max(32, 6*pulse.count, int(min(0.4*(smear.high-smear.low)/step, float64(g.columns))))
	from, to := max(0, int(pulse.middle())-reach), min(g.columns, int(pulse.middle())+reach+1)
	all, dms := snrImage(trials, 0, g.columns, min(4*pulse.count, widestPulse(g.columns)))
	near, _ := snrImage(trials, from, to, min(reach, widestPulse(g.columns)))
	colours := scale(span{0, max(pulse.snr, significant)})

	const split, lowTop, highBottom, highTop = 340, 170, 215, 370
	unit, perSecond := timeUnit(float64(s.To) / s.Rate)
	offset := float64(s.From) / s.Rate
	addImage(f.add(left, bottom, right, lowTop, fmt.Sprintf("Time from %v (%s)", s.Start, unit), dmLabel), all,
		span{offset * perSecond, (offset + float64(g.columns)*step) * perSecond}, dms, colours)
	f.addColourBar(colours, bottom, lowTop, snrLabel)
	unit, perSecond = timeUnit(float64(to-from) * step)
	addImage(f.add(left, highBottom, split, highTop, "Time from the pulse ("+unit+")", dmLabel), near,
		span{(float64(from) - pulse.middle()) * step * perSecond, (float64(to) - pulse.middle()) * step * perSecond}, dms, colours)
	var peaks []float64
	for _, row := range near {
		peaks = append(peaks, slices.Max(row))
	}
	addCurve(f.add(split+48, highBottom, figureWidth-12, highTop, dmLabel, snrLabel), peaks, dms)
	return f, nil
}
