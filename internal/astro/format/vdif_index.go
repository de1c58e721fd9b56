package format

import (
	"cmp"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
)

const (
	vdifChunkBytes = 1 << 20
	// vdifPipeSlack is how many chunks late a frame may come on a pipe.
	vdifPipeSlack = 8
	// vdifFarSeconds is how far apart in time frames that lie together may be.
	vdifFarSeconds = 10
)

// vdifChunk is a run of bytes, the frames that begin in it, and the times that they cover. Indexing chunks
// instead of frames keeps the index under a ten-thousandth of the data.
type vdifChunk struct {
	*input
	offset, size int64
	first, last  stamp
	// reached is the latest stamp in this chunk or an earlier one, and pending
	// the earliest in this or a later one. Both rise, so they can be searched.
	reached, pending stamp
	held             []byte // the bytes themselves and their margin, if they came on a pipe
}

// vdifTally is what a scan found in a chunk besides its times.
type vdifTally struct {
	threads   [maxVDIFThreads]bool
	headers   [maxVDIFThreads]vdifHeader // each thread's earliest
	frames    int64
	topNumber int64
	framed    int64 // bytes
}

func (v *vdifReader) stampOf(h vdifHeader) stamp {
	return makeStamp(h.second()-v.clockError[h.thread()], h.number())
}

// withFrames calls use with a chunk's frames, which are valid only meanwhile.
func (v *vdifReader) withFrames(c *vdifChunk, use func(frames []vdifFrame, framed int64) error) error {
	data := c.held
	if data == nil {
		scratch := memory.Get(int(min(c.size+v.margin(), c.input.size-c.offset)))
		defer scratch.Release()
		if data = scratch.Bytes; len(data) > 0 {
			if err := c.read(data, c.offset); err != nil {
				return err
			}
		}
	}
	return use(v.frames(data, c.size))
}

// scan finds a chunk's times, and adds the rest of what it finds to the tally.
func (v *vdifReader) scan(c *vdifChunk) error {
	return v.withFrames(c, func(frames []vdifFrame, framed int64) error {
		v.tallying.Lock()
		defer v.tallying.Unlock()
		c.first, c.last = math.MaxInt64, math.MinInt64
		for _, frame := range frames {
			c.first, c.last = min(c.first, frame.stamp), max(c.last, frame.stamp)
			if h := &v.tally.headers[frame.thread]; !v.tally.threads[frame.thread] || frame.stamp < v.stampOf(*h) {
				*h = parseVDIF(frame.header)
			}
			v.tally.threads[frame.thread] = true
			v.tally.topNumber = max(v.tally.topNumber, frame.stamp.number())
		}
		v.tally.frames += int64(len(frames))
		v.tally.framed += framed
		return nil
	})
}

func (c *vdifChunk) empty() bool { return c.first > c.last }

// add puts a scanned chunk at the end of the index.
func (v *vdifReader) add(c vdifChunk) {
	c.reached, c.pending = c.last, c.first
	if len(v.chunks) > 0 {
		c.reached = max(c.last, v.chunks[len(v.chunks)-1].reached)
	}
	for i := len(v.chunks) - 1; i >= 0 && v.chunks[i].pending > c.first; i-- {
		v.chunks[i].pending = c.first
	}
	v.chunks = append(v.chunks, c)
}

func (v *vdifReader) chunkBytes() int64 {
	return max(vdifChunkBytes/v.model.frameBytes(), 1) * v.model.frameBytes()
}

// scanFiles indexes every file. It reads them whole, since any frame may be
// anywhere.
func (v *vdifReader) scanFiles() error {
	var all []vdifChunk
	for _, in := range v.inputs {
		var chunks []vdifChunk
		for offset := int64(0); offset < in.size; offset += v.chunkBytes() {
			chunks = append(chunks, vdifChunk{input: in, offset: offset, size: min(v.chunkBytes(), in.size-offset)})
		}
		var group errgroup.Group
		group.SetLimit(min(runtime.GOMAXPROCS(0), 8))
		for i := range chunks {
			group.Go(func() error { return v.scan(&chunks[i]) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
		if chunks = slices.DeleteFunc(chunks, func(c vdifChunk) bool { return c.empty() }); len(chunks) == 0 && v.others == nil {
			return in.errorf("no valid frame has the length, channels and bits of %s; ingest different recordings as separate signals", v.inputs[0].name)
		}
		all = append(all, chunks...)
		v.scanned += in.size
	}
	slices.SortStableFunc(all, func(a, b vdifChunk) int { return cmp.Compare(a.first, b.first) })
	for _, c := range all {
		v.add(c)
	}
	v.finishScan()
	return nil
}

// scanPipe indexes a pipe's next chunk, and keeps it.
func (v *vdifReader) scanPipe() error {
	in := v.inputs[0]
	data, err := in.peek(v.scanned, v.chunkBytes()+v.margin())
	if err != nil {
		return err
	}
	if len(data) == 0 {
		v.finishScan()
		return nil
	}
	c := vdifChunk{input: in, size: min(int64(len(data)), v.chunkBytes()), held: data}
	v.scanned += c.size
	in.release(v.scanned)
	if err := v.scan(&c); err != nil {
		return err
	}
	if !c.empty() {
		if c.first < v.delivered {
			v.notef("some frames came too late on the pipe to be placed, and are left out")
		}
		v.add(c)
	}
	return nil
}

func (v *vdifReader) finishScan() {
	v.complete = true
	if junk := v.scanned - v.tally.framed; junk > 0 {
		v.notef("%d bytes are not whole frames of this recording, and are left out", junk)
	}
}

// findClockErrors handles recorders that stamp some threads with the wrong
// second. Frames with one number that lie together in a file were taken at one
// time, so if most such pairs are far apart, the first frame's thread is believed.
func (v *vdifReader) findClockErrors(headers []vdifHeader) {
	type vote struct {
		thread int
		error  int64
	}
	var seen [maxVDIFThreads]int
	votes := map[vote]int{}
	for i, h := range headers {
		seen[h.thread()]++
		nearest := -1
		for j, other := range headers {
			if other.thread() == v.model.thread() && other.number() == h.number() && (nearest < 0 || max(i-j, j-i) < max(i-nearest, nearest-i)) {
				nearest = j
			}
		}
		if nearest >= 0 {
			votes[vote{h.thread(), h.second() - headers[nearest].second()}]++
		}
	}
	var wrong []int
	for vote, count := range votes {
		if 2*count > seen[vote.thread] && max(vote.error, -vote.error) > vdifFarSeconds {
			v.clockError[vote.thread] = vote.error
			wrong = append(wrong, vote.thread)
		}
	}
	if slices.Sort(wrong); wrong != nil {
		v.notef("threads %v carry other seconds than thread %d, whose clock was used; --start overrides it", wrong, v.model.thread())
	}
}
