package reference

import (
	"context"
	"runtime"
	"slices"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// mostGroupBytes bounds what is read of neighbouring streams at once.
const mostGroupBytes = 64 << 20

// group is some streams that have been asked for. The first caller of read does the reading.
type group struct {
	box  signal.Box
	read func() ([]byte, error)
}

// inGroups returns a reader that takes the streams of a box many at a time. A stored piece has only a short row
// of each, and a read costs more for each piece that it touches than for that row. Callers go through the
// streams in order, each with a unit of them, and one on each core. Reads of anything else are passed on.
func (w *workspace) inGroups(read Reader, all signal.Box, coding signal.Coding, unit int) Reader {
	const leastUnits = 8
	coding = coding.Plain()
	units := int(min(mostGroupBytes, w.free.Load()/32) / (coding.Bytes(all.Len()) * int64(unit)))
	if min(units, all.Streams/unit) < leastUnits {
		return read
	}
	var mu sync.Mutex
	var recent []group // the latest last
	find := func(ctx context.Context, box signal.Box) group {
		mu.Lock()
		defer mu.Unlock()
		if i := slices.IndexFunc(recent, func(g group) bool { return g.box == box }); i >= 0 {
			return recent[i]
		}
		g := group{box, sync.OnceValues(func() ([]byte, error) {
			rows := make([]byte, coding.BoxBytes(box))
			return rows, read(ctx, box, rows)
		})}
		if recent = append(recent, g); len(recent) > 2+runtime.GOMAXPROCS(0)/units {
			recent = slices.Delete(recent, 0, 1)
		}
		return g
	}
	return func(ctx context.Context, box signal.Box, dst []byte) error {
		some := all
		some.Stream += max(0, box.Stream-all.Stream) / (units * unit) * (units * unit)
		some.Streams = max(0, min(units*unit, all.Stream+all.Streams-some.Stream))
		if some.Overlap(box) < box.Len()*int64(box.Streams) {
			return read(ctx, box, dst)
		}
		rows, err := find(ctx, some).read()
		if err == nil {
			signal.Copy(dst, box, rows, some, coding.Bytes(1))
		}
		return err
	}
}

// readInGroups has the job read its input, its response and any stored result in groups.
func (j *job) readInGroups() {
	r, m := j.recipe, j.result.Meta
	stored, _ := r.Stored(r.Input.Range(0, 1))
	inputs, outputs := 1, 1 // the streams that a core has in hand
	if r.Derotation != nil {
		inputs = 2
	}
	if d := j.result.Detection; d != nil {
		inputs, outputs = r.Input.NPol, d.Frame*m.NPol
	}
	j.input = j.inGroups(j.input, r.Reads(), stored.Coding, inputs)
	if h := r.SecondInput(); h != nil {
		j.response = j.inGroups(j.response, h.Range(0, h.Samples), h.Coding, h.NPol)
	}
	if j.stored == nil {
		return
	}
	if j.stored = j.inGroups(j.stored, m.Range(0, m.Samples), m.Coding, outputs); r.StoresWeights() {
		j.stored = j.inGroups(j.stored, m.WeightsOf(m.Range(0, m.Samples)), signal.Float32, outputs/m.NPol)
	}
}
