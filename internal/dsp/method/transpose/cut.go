package transpose

import (
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
)

// copySeconds is the time to move a byte into or out of a tile, with its seal.
const copySeconds = 0.12e-9

// cut says how samples that lie in any boxes are copied, unchanged, to the tasks
// that want them in stripes. Tile group*parts + part of a box holds what the box
// has of that group of streams and that part of the columns: stream by stream,
// and each in time order.
type cut struct {
	streams split
	columns split
	samples int64 // in a stream
	size    int   // of a sample
}

func (c *cut) tiles() int { return c.streams.parts() * c.columns.parts() }

// walk visits the runs into which the stripes cut one stream of a box.
func (c *cut) walk(box signal.Box, visit func(part, bytes int)) {
	if part, ok := c.onlyPart(box); ok {
		visit(part, int(box.Len())*c.size)
		return
	}
	for from, to := range box.Runs() {
		column := int(from % int64(c.columns.total))
		for left, part := int(to-from), column/c.columns.width; left > 0; {
			first, width := c.columns.span(part)
			n := min(left, first+width-column)
			visit(part, n*c.size)
			if left, column, part = left-n, column+n, part+1; column == c.columns.total {
				column, part = 0, 0
			}
		}
	}
}

// onlyPart returns the part that has all of a box, if there is one part or the box is a stripe within one.
// A stored spectrum usually has such boxes, whose runs are too short to be copied one by one.
func (c *cut) onlyPart(box signal.Box) (part int, ok bool) {
	total, width := int64(c.columns.total), int64(c.columns.width)
	if box.Stride != total || c.columns.parts() == 1 {
		return 0, c.columns.parts() == 1
	}
	first := (box.Offset%total + total) % total
	return int(first / width), first%width+box.Run <= width && first+box.Run <= total
}

// sizes returns the size of each tile of a box.
func (c *cut) sizes(box signal.Box) []int {
	sizes, each := make([]int, c.tiles()), make([]int, c.columns.parts())
	c.walk(box, func(part, bytes int) { each[part] += bytes })
	for group := box.Stream / c.streams.width; group*c.streams.width < box.Stream+box.Streams; group++ {
		from, to := c.shared(box, group)
		for part, bytes := range each {
			sizes[group*len(each)+part] = (to - from) * bytes
		}
	}
	return sizes
}

// shared returns the streams [from, to) of a group that a box has.
func (c *cut) shared(box signal.Box, group int) (from, to int) {
	first, count := c.streams.span(group)
	return box.SharedStreams(signal.Box{Stream: first, Streams: count})
}

// deal copies one stream of a box to the front of its tiles, and moves those on.
// Streams must be dealt in order.
func (c *cut) deal(tiles [][]byte, box signal.Box, stream int, data []byte) {
	tiles = nth(tiles, stream/c.streams.width, c.columns.parts())
	c.walk(box, func(part, bytes int) {
		tiles[part] = tiles[part][copy(tiles[part], data[:bytes]):]
		data = data[bytes:]
	})
}

// collect declares a task's tiles of a cut, one from each of some tasks of a
// stage. The function that it returns calls put with each part of the task's stripe of one
// stream, and the byte of the stripe at which it starts.
func (t *task) collect(c *cut, group int, from flow.Need, boxOf func(task int) signal.Box) func(stream int, put func(at int, part []byte)) error {
	stripe := c.columns.stripe(t.part, c.samples)
	_, streams := c.streams.span(group)
	from.Tile = group*c.columns.parts() + t.part
	bytes := int(stripe.Len()) * c.size
	in := t.need(from, streams*bytes)
	t.bill.Seconds += float64(streams*bytes) * copySeconds

	return func(stream int, put func(int, []byte)) error {
		missing := bytes
		for i, tile := range in.tiles {
			if len(tile) == 0 {
				continue
			}
			box := boxOf(in.From + i)
			first, end := c.shared(box, group)
			if stream < first || stream >= end {
				continue
			}
			tile = nth(tile, stream-first, len(tile)/(end-first))
			missing -= len(tile)
			if int(stripe.Index(box.To)-stripe.Index(box.From))*c.size == len(tile) {
				box.Stride = 0 // the stripe has nothing between its runs
			}
			for from, to := range box.Runs() { // what the stripe has of one run is unbroken in it
				at, end := int(stripe.Index(from))*c.size, int(stripe.Index(to))*c.size
				put(at, tile[:end-at])
				tile = tile[end-at:]
			}
		}
		if missing != 0 {
			return proof.Failed("a tile is missing")
		}
		return t.ctx.Err()
	}
}
