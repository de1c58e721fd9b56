package format

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"sync"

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
	spacing      *vdifSpacing // of that input
	offset, size int64
	first, last  stamp
	// reached is the latest stamp in this chunk or an earlier one, and pending
	// the earliest in this or a later one. Both rise, so they can be searched.
	reached, pending stamp
	before           stamp  // on a pipe, of the valid frame that lies before it
	median, clock    stamp  // on a pipe, of its own frames, and as far as it and those before it bear out
	held             []byte // the bytes themselves and their margin, if they came on a pipe

	head, tail stamp       // of the valid frames that lie first and last, or noStamp
	lone       []loneFrame // until they are judged
	misdated   []int       // the valid frames that are left out, by their index
	lost       int64       // frames that are invalid or fill
}

// vdifTally is what a scan found in a chunk besides its times.
type vdifTally struct {
	threads   [maxVDIFThreads]bool
	headers   [maxVDIFThreads]vdifHeader // each thread's earliest
	frames    int64
	topNumber int64
	framed    int64 // bytes
	misdated  int64
	setups    [maxVDIFThreads]setupWatch

	invalid      [maxVDIFThreads]int64 // frames that are invalid or fill, by thread
	invalidTimes map[int64]stampRange  // and by second
	lostBetween  int64                 // as in vdifFrames
}

func (v *vdifReader) stampOf(h vdifHeader) stamp {
	return makeStamp(h.second()-v.clockError[h.thread()], h.number())
}

// withFrames calls use with a chunk's frames, which are valid only meanwhile.
func (v *vdifReader) withFrames(c *vdifChunk, use func(vdifFrames) error) error {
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
	found := v.frames(data, c.size, c.spacing)
	if c.hasLost(c.offset, c.offset+int64(len(data))) {
		found.valid = slices.DeleteFunc(found.valid, func(f vdifFrame) bool {
			from, to := c.bytesOf(f)
			if c.hasLost(from, to) {
				c.leaveOut(from, to)
			}
			return c.hasLost(from, to)
		})
	}
	return use(found)
}

// scan finds a chunk's times, and adds the rest of what it finds to the tally. It leaves lone frames to be judged.
func (v *vdifReader) scan(c *vdifChunk) error {
	return v.withFrames(c, func(found vdifFrames) error {
		c.first, c.last, c.head, c.tail, c.lost, c.lone = math.MaxInt64, math.MinInt64, noStamp, noStamp, found.lost, loneFrames(found.valid)
		if n := len(found.valid); n > 0 {
			c.head, c.tail = found.valid[0].stamp, found.valid[n-1].stamp
		}
		v.tallying.Lock()
		defer v.tallying.Unlock()
		if v.Pipe {
			v.account(c, found)
		}
		lone := c.lone
		for i, frame := range found.valid {
			if len(lone) > 0 && lone[0].index == i {
				lone = lone[1:]
			} else if _, stray := slices.BinarySearch(c.misdated, i); !stray {
				v.count(c, frame.stamp, parseVDIF(frame.header))
			}
		}
		for _, h := range found.invalid {
			at := v.stampOf(h)
			r := cmp.Or(v.tally.invalidTimes[at.second()], stampRange{first: at})
			v.tally.invalidTimes[at.second()] = stampRange{min(r.first, at), max(r.last, at), r.frames + 1}
			v.tally.invalid[h.thread()]++
		}
		v.tally.framed += found.framed
		v.tally.lostBetween += found.lostBetween
		return nil
	})
}

// count adds a valid frame to its chunk's times, and to the tally.
func (v *vdifReader) count(c *vdifChunk, at stamp, header vdifHeader) {
	thread := header.thread()
	v.tally.setups[thread].see(header.setup())
	c.first, c.last = min(c.first, at), max(c.last, at)
	if h := &v.tally.headers[thread]; !v.tally.threads[thread] || at < v.stampOf(*h) {
		*h = header
	}
	v.tally.threads[thread], v.tally.topNumber = true, max(v.tally.topNumber, at.number())
	v.tally.frames++
}

func (c *vdifChunk) empty() bool { return c.first > c.last }

// add puts a scanned chunk at the end of the index.
func (v *vdifReader) add(c vdifChunk) {
	v.last = max(v.last, c.last)
	c.reached, c.pending = v.last, c.first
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
	var files [][]vdifChunk // the chunks that have valid frames
	for _, in := range v.inputs {
		spacing, err := v.learnSpacing(in)
		if err != nil {
			return err
		}
		var chunks []vdifChunk
		for offset := int64(0); offset < in.size; offset += v.chunkBytes() {
			chunks = append(chunks, vdifChunk{input: in, spacing: spacing, offset: offset, size: min(v.chunkBytes(), in.size-offset)})
		}
		var group errgroup.Group
		group.SetLimit(min(runtime.GOMAXPROCS(0), 8))
		for i := range chunks {
			group.Go(func() error { return v.scan(&chunks[i]) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
		if v.others == nil && !slices.ContainsFunc(chunks, func(c vdifChunk) bool { return c.head != noStamp || c.lost > 0 }) {
			return in.errorf("no frame has the length, channels and bits of the other files'; ingest different recordings as separate signals")
		}
		files = append(files, slices.DeleteFunc(chunks, func(c vdifChunk) bool { return c.head == noStamp }))
		v.scanned += in.size
	}
	for file := range files {
		v.judgeFile(files, file)
	}
	all := slices.DeleteFunc(slices.Concat(files...), func(c vdifChunk) bool { return c.empty() })
	slices.SortStableFunc(all, func(a, b vdifChunk) int { return cmp.Compare(a.first, b.first) })
	for _, c := range all {
		v.add(c)
	}
	v.finishScan()
	return nil
}

// judgeFile judges the lone frames of one of the files.
func (v *vdifReader) judgeFile(files [][]vdifChunk, file int) {
	otherEnds := sync.OnceValue(func() (ends []stamp) {
		for i, chunks := range files {
			if i != file && len(chunks) > 0 {
				ends = append(ends, chunks[0].head, chunks[len(chunks)-1].tail)
			}
		}
		return ends
	})
	chunks, before := files[file], noStamp
	for i := range chunks {
		after := noStamp
		if i+1 < len(chunks) {
			after = chunks[i+1].head
		}
		v.judgeLone(&chunks[i], before, after, otherEnds)
		before = chunks[i].tail
	}
}

// scanPipe indexes a pipe's next chunk, and keeps it.
func (v *vdifReader) scanPipe() error {
	in := v.inputs[0]
	data, err := in.peek(v.scanned, v.chunkBytes()+v.margin())
	if err != nil {
		return err
	}
	if len(data) == 0 {
		v.addUnjudged(noStamp)
		v.judgeLastChunks()
		v.finishScan()
		return nil
	}
	c := vdifChunk{input: in, spacing: v.pipeSpacing, offset: v.scanned, size: min(int64(len(data)), v.chunkBytes()), held: data}
	v.scanned += c.size
	in.release(v.scanned)
	if err := v.scan(&c); err != nil {
		return err
	}
	if c.head != noStamp {
		v.addUnjudged(c.head)
		v.unjudged = &c
	}
	return nil
}

// addUnjudged indexes the chunk that has waited for a pipe's next frame.
func (v *vdifReader) addUnjudged(after stamp) {
	c := v.unjudged
	if c == nil {
		return
	}
	c.before = v.tail
	v.judgeLone(c, c.before, after, func() []stamp { return nil })
	v.unjudged, v.tail = nil, c.tail
	v.leaveOutUnplaced(c)
	if c.empty() {
		return
	}
	c.clock = v.clockAfter(c)
	v.add(*c)
	if judged := len(v.chunks) - 1 - vdifPipeSlack; judged >= 0 {
		v.leaveOutEarly(judged, c.clock, v.slackSteps())
	}
}

func (v *vdifReader) finishScan() {
	v.complete = true
	if junk := v.scanned - v.tally.framed; junk > 0 {
		v.notef("%d bytes are not whole frames of this recording, and are left out", junk)
	}
	if n := v.tally.misdated; n > 0 {
		v.notef("%d frames are far in time from those on both sides, and are left out as misdated", n)
	}
}
