package zap

import (
	"context"
	"slices"
	"sort"
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// A mark is a notch, a depth, a level, a dropout, a guard or, if it has no stop band, a blank. A survey's tile is its marks, by channel.
// Those of a channel that have the same times are together, and its notches are in order of time.
type mark = recipe.Notch

const markBytes = int(unsafe.Sizeof(mark{}))

func bytesOf(all []mark) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(all))), len(all)*markBytes)
}

// marks finds what the survey has marked, for one task. A recipe is shared by all
// tasks, so its Gaps and Notches get this from the context.
type marks struct {
	*program
	env   flow.Env
	needs []flow.Need
	tiles map[int][]mark // by the survey's task
}

type marksKey struct{}

func marksOf(ctx context.Context) *marks { return ctx.Value(marksKey{}).(*marks) }

// within returns the marks of some kind that touch a box, and clips them to it.
func (m *marks) within(ctx context.Context, box signal.Box, wanted func(mark) bool) (found []mark, _ error) {
	in := m.recipe.Input
	from, to := max(box.From, 0), min(box.To, in.Samples)
	if from >= to {
		return nil, nil
	}
	first, end := box.Stream/in.NPol, fft.CeilDiv(box.Stream+box.Streams, in.NPol)
	// Weights are sought within the whole band's sweep, which is further than a task's own channels reach.
	tasks := slices.DeleteFunc(m.survey.tasksOf(first, end, from, to), func(task int) bool {
		return !slices.ContainsFunc(m.needs, func(need flow.Need) bool { return need.Has(flow.Task{Index: task}) })
	})
	if err := m.fetch(ctx, tasks); err != nil {
		return nil, err
	}
	for _, task := range tasks {
		tile := m.tiles[task]
		for i := sort.Search(len(tile), func(i int) bool { return tile[i].Channel >= first }); i < len(tile) && tile[i].Channel < end; i++ {
			one := tile[i]
			if one.From, one.To = max(one.From, from), min(one.To, to); one.From < one.To && wanted(one) {
				found = append(found, one)
			}
		}
	}
	return found, nil
}

func (m *marks) fetch(ctx context.Context, tasks []int) error {
	var parts []flow.Part
	for _, task := range tasks {
		if m.tiles[task] == nil {
			parts = append(parts, flow.Part{Task: flow.Task{Index: task}, Bytes: flow.Rest})
		}
	}
	if len(parts) == 0 {
		return nil
	}
	tiles, err := m.env.Fetch(ctx, parts)
	for i := 0; err == nil && i < len(tiles); i++ {
		var data []byte
		data, err = proof.Open(tiles[i], m.survey.labels(parts[i].Index)...)
		m.tiles[parts[i].Index] = make([]mark, len(data)/markBytes)
		copy(bytesOf(m.tiles[parts[i].Index]), data)
	}
	return err
}

// notches is the cleaned recipe's Notches.
func (m *marks) notches(ctx context.Context, box signal.Box) ([]recipe.Notch, error) {
	found, err := m.within(ctx, box, func(one mark) bool {
		return !isDropout(one) && !isLevel(one) && (m.recipe.DropsFrames() || !one.IsBlank())
	})
	if err == nil {
		err = m.toGroups(ctx, found, box)
	}
	for i := range found {
		if found[i].Stop == guardStop { // its frames are dropped like a blank's
			found[i].Stop = recipe.Passband{}
		}
	}
	npol := m.recipe.Input.NPol
	for channel := box.Stream / npol; channel*npol < box.Stream+box.Streams && m.recipe.DropsFrames(); channel++ {
		for _, t := range recipe.Meeting(m.recipe.Zap.Times, box.From, box.To) {
			found = append(found, mark{Channel: channel, From: max(t.From, box.From), To: min(t.To, box.To)})
		}
	}
	return found, err
}

// stopBands returns the notches of a box that the filter applies.
func (m *marks) stopBands(ctx context.Context, box signal.Box) ([]mark, error) {
	return m.within(ctx, box, func(one mark) bool { return !isDropout(one) && !isLevel(one) && !one.IsBlank() && !one.IsDepth() })
}

// asGaps is within for marks that take a whole channel.
func (m *marks) asGaps(ctx context.Context, box signal.Box, wanted func(mark) bool) (gaps []signal.Gap, _ error) {
	found, err := m.within(ctx, box, wanted)
	npol := m.recipe.Input.NPol
	for _, b := range found {
		gaps = append(gaps, signal.Gap{Stream: b.Channel * npol, Streams: npol, From: b.From, To: b.To})
	}
	return signal.ClipGaps(gaps[:0], gaps, box), err
}

// blanks returns those of a box, as gaps. A listed time is one gap for all its streams.
func (m *marks) blanks(ctx context.Context, box signal.Box) ([]signal.Gap, error) {
	gaps, err := m.asGaps(ctx, box, mark.IsBlank)
	for _, t := range recipe.Meeting(m.recipe.Zap.Times, box.From, box.To) {
		gaps = append(gaps, signal.Gap{Streams: m.recipe.Input.Streams(), From: t.From, To: t.To})
	}
	return signal.ClipGaps(gaps[:0], gaps, box), err
}

// gaps is the signal.GapReader of the cleaned input.
func (m *marks) gaps(ctx context.Context, box signal.Box) ([]signal.Gap, error) {
	stored, err := m.recipe.Gaps(ctx, box)
	if err != nil {
		return nil, err
	}
	dropouts, err := m.asGaps(ctx, box, isDropout)
	var blanks []signal.Gap
	if err == nil && !m.recipe.DropsFrames() {
		blanks, err = m.blanks(ctx, box)
	}
	return signal.MergeGaps(slices.Concat(stored, dropouts, blanks)), err
}
