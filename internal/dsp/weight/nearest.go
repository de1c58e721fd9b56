package weight

import (
	"context"
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

const (
	// searchValues is about how many weights a search reads at a time.
	searchValues = 1 << 21
	// spareValues is how many unwanted values are cheaper to read than to make a second request.
	spareValues = 1 << 16
)

// addNearest adds to the means of some streams the valid samples that lie nearest outside a box, until
// each has enough. It skips no sample, since a stream may be valid for a moment only.
func (f *Filler) addNearest(ctx context.Context, box signal.Box, means map[int]*mean) error {
	if len(means) == 0 {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.empty == nil {
		f.empty = map[int][]signal.Gap{}
	}
	all, streams := f.Meta.Range(0, f.Meta.Samples), slices.Sorted(maps.Keys(means))
	for near, far := int64(0), int64(neighbours); near < max(box.From, all.To-box.To); near, far = far, 2*far {
		if err := f.search(ctx, all.Clip(box.From-far, box.From-near), true, streams, means); err != nil {
			return err
		}
		if err := f.search(ctx, all.Clip(box.To+near, box.To+far), false, streams, means); err != nil {
			return err
		}
	}
	return nil
}

// search goes through a stretch of time from one end, for those of some streams, in order, that lack weight.
func (f *Filler) search(ctx context.Context, rest signal.Box, backwards bool, streams []int, means map[int]*mean) error {
	for rest.Len() > 0 {
		if streams = f.wanted(rest, streams, means); len(streams) == 0 {
			break
		}
		var part signal.Box
		if n := int64(max(neighbours, searchValues/len(streams))); backwards {
			part, rest = rest.Clip(rest.To-n, rest.To), rest.Clip(rest.From, rest.To-n)
		} else {
			part, rest = rest.Clip(rest.From, rest.From+n), rest.Clip(rest.From+n, rest.To)
		}
		for left := f.wanted(part, streams, means); len(left) > 0; {
			count := 1
			for count < len(left) && int64(left[count]-left[0]-count)*part.Len() <= spareValues {
				count++
			}
			if err := f.addFrom(ctx, part, backwards, left[:count], means); err != nil {
				return err
			}
			left = left[count:]
		}
	}
	return nil
}

// wanted returns those of some streams that lack weight, and may have some in a stretch of time.
func (f *Filler) wanted(part signal.Box, streams []int, means map[int]*mean) []int {
	covers := func(g signal.Gap) bool { return g.From <= part.From && part.To <= g.To }
	return slices.DeleteFunc(slices.Clone(streams), func(stream int) bool {
		return means[stream].weight >= enough || slices.ContainsFunc(f.empty[stream], covers)
	})
}

// addFrom reads some streams' weights in one request, and their samples too if any is valid.
func (f *Filler) addFrom(ctx context.Context, part signal.Box, backwards bool, streams []int, means map[int]*mean) error {
	part.Stream, part.Streams = streams[0], streams[len(streams)-1]-streams[0]+1
	n := int(part.Len())
	weights := make([]float32, n*part.Streams)
	if err := f.Weights(ctx, part, weights); err != nil {
		return err
	}
	var values []float32
	for _, stream := range streams {
		first := (stream - part.Stream) * n
		if slices.Max(weights[first:][:n]) == 0 {
			f.empty[stream] = signal.MergeGaps(append(f.empty[stream], signal.Gap{Stream: stream, Streams: 1, From: part.From, To: part.To}))
			continue
		}
		if values == nil {
			values = make([]float32, len(weights))
			if err := f.Samples(ctx, part, signal.As[byte](values)); err != nil {
				return err
			}
		}
		row, w := values[first:][:n], weights[first:][:n]
		if backwards {
			slices.Reverse(row)
			slices.Reverse(w)
		}
		for i := 0; i < n && means[stream].weight < enough; i += neighbours {
			means[stream].add(row[i:], w[i:min(i+neighbours, n)])
		}
	}
	return nil
}
