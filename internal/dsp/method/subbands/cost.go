package subbands

import (
	"math"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/bank"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
)

// Arithmetic with its checks, in seconds on a core with 512-bit vectors, from BenchmarkJob.
const (
	decimateSeconds = 0.7e-9 // a sample
	rowSeconds      = 1e-6   // for each stream of a piece, in the stages that handle it
	edgeSeconds     = 80e-9  // a sample of the edge series
	splitSeconds    = 2e-9   // a sample
	filterSeconds   = 1.3e-9 // a frame of one series' block
	packSeconds     = 0.8e-9 // a frame of one series, to pack and seal it, or to undo that
	blockSeconds    = 0.4e-6 // for each series' block, whatever its length
	joinSeconds     = 2e-9   // a sample

	// For each sample of a whole stream.
	checkSeconds = 0.5e-9 // the sums around one transform
	chirpSeconds = 0.7e-9
	copySeconds  = 0.3e-9
)

// slowing returns how much longer arithmetic takes for having to work in so many bytes.
func slowing(bytes int64) float64 {
	const cache, perDoubling = 512 << 10, 0.12
	return 1 + perDoubling*math.Log2(max(1, float64(bytes)/cache))
}

// streams returns the most streams in a task that makes voltages.
func (c *cut) streams() int64 { return int64(c.groups[0].channels * c.Input.NPol) }

func (c *cut) inputBytes() int64 {
	return int64(c.Input.Streams()) * c.Input.Coding.Bytes(c.Input.Samples)
}

// readSamples returns the most recorded samples of a stream that a window of some length shows.
func (c *cut) readSamples(time int64) int64 { return min(c.recorded*time, c.Input.Samples) }

// reach returns the most time that a task which splits for itself reads.
func (c *cut) reach() int64 {
	return min(c.span, c.segment()+batch*c.step) + c.spread + c.head + c.tail + 2*c.halo()
}

// bankBytes bounds the working space of a splitter or a joiner, with a batch of its samples.
func (c *cut) bankBytes() int64 { return 2304*c.step + 64<<10 }

// spectra returns how many a task that transforms whole streams holds at once.
func (c *cut) spectra() int {
	if len(c.Results) == 1 {
		return 1
	}
	return c.together() + 1
}

// waiting returns how many samples of one polarisation wait for the other's.
func (c *cut) waiting() int64 {
	switch {
	case c.together() == 1:
		return 0
	case c.whole():
		return c.Length
	}
	return c.hop * c.step
}

// fetchedFrames returns how many frames of all its series a join task fetches for each
// stream, given what a series needs beyond its overlap.
func (c *cut) fetchedFrames(made, overlap, rounding int64) int64 {
	return int64(c.series()+1)*(made+overlap+rounding) + 4*(c.edgeRinging()-bank.Ringing)
}

// edgeBytes returns the most that a join task fetches of one edge series.
func (c *cut) edgeBytes() int64 {
	return ((min(c.span, c.segment())+2*batch*c.step)/c.factor/edgeRun + 1 + 2*c.edgeUnit()) * edgeRunBytes
}

// streamBytes returns the most that a task stores, all of which it holds until that is durable.
func (c *cut) streamBytes() int64 {
	if c.detected() {
		return 0
	}
	samples, results := c.span, int64(len(c.Results))
	if !c.whole() {
		samples = min(samples, c.segment())
	}
	if c.exchanged() {
		results = 1
	}
	return results * (flow.WriterBytes + c.streams()*c.Args.Form().MostRowBytes(samples))
}

func (c *cut) voltageMemory() int64 {
	memory := 8*c.waiting() + c.streamBytes()
	if c.whole() {
		spectra := int64(c.spectra()) * int64(fft.RowSize(int(c.Length))) * fft.VecBytes
		return memory + spectra + 8*c.Length + c.coding.Bytes(c.streams()*c.Input.Samples+c.Length)
	}
	series := int64(c.series())
	memory += c.bankBytes() + series*int64(c.filteredVecs())*fft.VecBytes + 16*(c.edgeBlock()+granule) + 8*c.edgeRoom()
	if c.exchanged() {
		return memory + c.streams()*(c.edgeBytes()+c.fetchedFrames(c.rounds*c.hop, c.overlap(bank.Ringing), 2*granule)/granule*granuleBytes)
	}
	memory += c.bankBytes() + int64(c.together())*series*int64(c.ringVecs())*fft.VecBytes
	return memory + c.streams()*(int64(len(c.Results))*c.edgeBytes()+c.coding.Bytes(c.readSamples(c.reach())))
}

func (c *cut) splitMemory() int64 {
	return c.bankBytes() + c.streams()*(int64(c.series()*c.seriesBytes())+c.coding.Bytes(c.readSamples((c.splitFrames+windowFrames)*c.step)))
}

// sliverBytes returns the size of some streams' edge series, in so many rows of pieces.
func (c *cut) sliverBytes(streams, rows int64) int64 {
	return 8 * (streams*fft.CeilDiv(c.Input.Samples, c.recorded*c.factor) + rows*(fft.Taps+2+early*min(1, c.factor/(2*digestFactor))))
}

// decimateAhead returns the room for a piece whose rows come from other nodes, all at once.
func (c *cut) decimateAhead() int64 {
	if c.stored != nil {
		return 0
	}
	return c.coding.Bytes(c.largestPiece)
}

func (c *cut) decimateMemory() int64 {
	series := func(factor, boxes int64) int64 {
		return 8 * (c.largestPiece/(c.recorded*factor) + boxes*int64(c.Input.Streams())*2*fft.Taps)
	}
	memory := series(c.factor, 1) + series(min(c.factor, digestFactor), mostBoxes) + c.decimateAhead()
	return memory + int64(c.bands())*proof.SealBytes + c.decimateBytes() + 8*c.decimateWork(c.decimateSamples())
}

func (c *cut) edgeMemory() int64 {
	streams := int64(c.groupsPerBand) * c.streams()
	fetched := c.sliverBytes(streams, min(c.pieceRows, streams*int64(c.pieces))) + int64(c.pieces)*proof.SealBytes
	// A transform's spectrum has working space, which is smaller than it or than a megabyte.
	return fetched + streams*c.edgeSamples()/edgeRun*edgeRunBytes + 8*c.edgeSamples() + 24*c.edgeTransform() + 64<<10
}

// outline describes the stages, without detection, in a time that does not depend on the job's size.
func (c *cut) outline() []flow.Stage {
	streams, results := int64(c.Input.Streams()), int64(len(c.Results))
	var made, stored int64 // of each stream
	for r := range c.Results {
		made, stored = made+c.Results[r].Samples, stored+c.Args.Form().RowBytes(c.Results[r].Samples)
	}
	voltages := flow.Stage{Name: "join", Tasks: c.voltageTasks(), Along: true, Memory: c.voltageMemory()}
	if !c.detected() {
		voltages.StoreBytes = streams * stored
	}
	if c.whole() {
		voltages.Name, voltages.Along, voltages.ReadBytes = "streams", false, c.inputBytes()
		n := float64(c.Length)
		voltages.Seconds = float64(streams) * (float64(1+results)*(fft.Seconds(int(c.Length))+checkSeconds*n) + float64(results)*(chirpSeconds+copySeconds)*n)
		return []flow.Stage{voltages}
	}

	decimate := flow.Stage{
		Name: "decimate", Tasks: c.pieces, AtData: c.stored != nil, Memory: c.decimateMemory(), Ahead: c.decimateAhead(), ReadBytes: c.inputBytes(),
		KeepBytes: c.sliverBytes(streams, c.pieceRows) + int64(c.pieces*c.bands())*proof.SealBytes,
		Seconds:   float64(streams*c.Input.Samples/c.recorded)*decimateSeconds + float64(c.pieceRows)*rowSeconds,
	}
	edge := flow.Stage{
		Name: "edge", Tasks: c.bands() * len(c.Results), Broadcast: c.edgeUnit() > 1, Memory: c.edgeMemory(), FetchBytes: results * decimate.KeepBytes,
		KeepBytes: results * streams * c.edgeSamples() / edgeRun * edgeRunBytes,
		Seconds:   float64(results) * (float64(streams*c.edgeSamples())*edgeSeconds + float64(c.pieceRows)*rowSeconds),
	}

	series, segments, frames := int64(c.series()), int64(c.segments), fft.CeilDiv(made, c.step)
	rounds := float64(streams * max(results, fft.CeilDiv(frames, c.hop)))
	// A block is transformed in the nearest caches, beside its twiddles and shape, and then waits with the others.
	inBank, inBlocks := slowing(c.bankBytes()), slowing(8*series*c.block)*slowing(128*c.block)
	voltages.FetchBytes = streams * (made + results*segments*(batch*c.step+(edgeRun+fft.Taps)*c.factor)) / c.factor * edgeRunBytes / edgeRun
	voltages.FetchBytes += streams * results * (segments - 1) * min(c.edgeUnit()-1, c.edgeSamples()/edgeRun) * edgeRunBytes
	voltages.Seconds = rounds*(float64((series-1)*c.block+2*c.edgeBlock())*filterSeconds*inBlocks+float64(series)*blockSeconds) +
		(float64(streams*made)+rounds*float64(batch*c.step))*joinSeconds*inBank
	if !c.exchanged() {
		beyond := c.head + c.tail + 2*c.halo()
		voltages.ReadBytes = streams * c.Input.Coding.Bytes(min(c.recorded*(c.span+segments*(c.spread+beyond)), segments*c.Input.Samples))
		voltages.Seconds += float64(streams*(c.span+segments*(c.drift+beyond))) * splitSeconds * inBank * slowing(8*series*c.ringFrames())
		return []flow.Stage{decimate, edge, voltages}
	}

	// A series' own sweep is, on average, the band's over the number of series.
	overlap := (c.head+c.tail)/c.step/series*9/8 + 2*bank.Ringing + windowFrames + fft.Lanes
	fetched := streams * results * segments * c.fetchedFrames(frames/(results*segments), overlap, granule)
	for end := range 2 { // padding takes a corner off the times and series that the joins need
		if zeros := float64(c.padding[end].within); !c.lapped() && c.unsplit(end) > 0 {
			fetched -= int64(float64(fetched) * min(0.5, zeros*zeros/2/float64(max(1, c.head+c.tail))/float64(c.span)))
		}
	}
	voltages.FetchBytes += fetched / granule * granuleBytes
	if overlap+granule <= c.rounds*c.hop { // or else a granule is in more than two tasks, and is not Shared
		voltages.Overlap = float64(streams*results*(segments-1)*(series-1)*(overlap+granule)) / float64(fetched)
	}
	voltages.Seconds += float64(fetched) * packSeconds

	splits, covered := int64(c.splits), int64(c.splits)*c.splitFrames*c.step
	read := float64(splits*c.readSamples((c.splitFrames+windowFrames)*c.step)) * float64(c.Input.Samples) / float64(c.recorded*c.Length)
	if !c.lapped() && c.unsplit(0)+c.unsplit(1) > 0 {
		read = float64(c.Input.Samples + splits*c.recorded*windowFrames*c.step)
	}
	// A split slows most with its step, since a granule of every series shares the cache with the bank.
	split := flow.Stage{
		Name: "split", Tasks: len(c.groups) * c.splits, Along: true, Memory: c.splitMemory(),
		ReadBytes: streams * c.Input.Coding.Bytes(int64(read)), KeepBytes: streams * splits * series * int64(c.seriesBytes()),
		Seconds: float64(streams*covered) * (splitSeconds*(1+4*(inBank-1)) + packSeconds*float64(series)/float64(c.step)),
	}
	voltages.Reach = min(1, float64(c.head+c.tail)/float64(covered)) / float64(len(c.groups))
	if g := &c.groups[0]; len(c.groups) == 1 {
		before := max(0, g.from-c.splitOrigin(g)*c.step)
		voltages.Margins = [2]float64{float64(before) / float64(covered), max(0, float64(covered-before-segments*c.segment())/float64(covered))}
	}
	return []flow.Stage{decimate, edge, split, voltages}
}
