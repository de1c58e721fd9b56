package fine

import (
	"context"
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/bank"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
)

// A source gives the blocks of an input channel's series. Blocks are taken in order.
type source interface {
	// begin starts on blocks [from, to). waits has the longest wait of each series, or -1 if it is not wanted.
	begin(channel int, from, to int64, waits []int)
	// prepare makes a block ready to load.
	prepare(ctx context.Context, block int64) error
	// load does the first pass of the transform of a series, and returns the sum of its
	// numbers under the weights of the forward check. It refuses input that is not finite.
	load(dst unsafe.Pointer, block int64, series, wait, pol int) (float64, error)
	// release says that a block is done with the series before end.
	release(ctx context.Context, block int64, end int) error
}

// samples is the source whose one series is the input itself.
type samples struct {
	*tables
	input *input
}

func (s samples) begin(channel int, from, to int64, _ []int) {
	s.input.begin(channel, s.firstSample(from), s.firstSample(to-1)+int64(s.bins()))
}

func (s samples) prepare(ctx context.Context, block int64) error {
	return s.input.advance(ctx, s.firstSample(block), s.bins())
}

func (s samples) load(dst unsafe.Pointer, block int64, _, _, pol int) (float64, error) {
	src := s.input.samples(pol, s.firstSample(block))[:s.forward.length*s.sampleBytes()]
	sum, energy := s.forwardCheck.weigh(src, s.coding())
	s.forward.begin(dst, src, s.coding())
	return sum, proof.Finite(energy)
}

func (samples) release(context.Context, int64, int) error { return nil }

// tileBytes is the size of a tile of one polarisation: a batch of one series.
const tileBytes = bank.BatchVecs * fft.VecBytes

// ringTiles returns a power of two of tiles that spans all the times at which tiles are held.
func (g *grid) ringTiles() int { return 1 << bits.Len(uint(2*g.length()/bank.Batch+g.spread)) }

// ringPitch returns the entries from one series' ring to the next. A cache line more spreads them over the caches.
func (g *grid) ringPitch() int { return g.ringTiles() + 4 }

func (g *grid) ringBytes() int {
	return g.ringPitch() * g.bands / g.shares * int(unsafe.Sizeof(entry{}))
}

// An entry says where a tile is, and has the weighted sum of each polarisation as it was made.
type entry struct {
	tile int
	sums [2]float32
}

// subbands is the source that splits the input by a bank. Its times are in tiles.
//
// A block of all the series is far larger than a cache. So as soon as a series has been read,
// its tiles are filled with the next block's series, and writing them fetches nothing from memory.
type subbands struct {
	*tables
	input    *input
	splitter *bank.Splitter
	check    proof.Split

	// A tile is named by minus its offset in the pool.
	pool  []byte
	fresh int   // the first tile that has never been used
	free  []int // the last freed is last

	// Each of the task's own series has a ring of entries by time, pitch entries from the last.
	// The number of those series and the length of a ring are powers of two.
	rings                       []entry
	pitch, seriesMask, timeMask int

	waits    []int
	oldest   []int64 // by series: the first time that is still needed
	now, end int64   // the times of the next batch, and after the last
	released int     // series, of the current block

	// These have the batch that is being made, by series.
	tiles []int
	batch [][]fft.Vec
	sums  [2][]float32

	legs [][firstRadix]int
}

func newSubbands(t *tables, in *input, env flow.Env) *subbands {
	return &subbands{
		tables: t, input: in, splitter: t.bank.NewSplitter(t.coding(), env.Scratch(t.bank.SplitterBytes())), check: t.split,
		pool:  env.Scratch(t.poolTiles() * len(in.buffers) * tileBytes),
		rings: unsafe.Slice((*entry)(address(env.Scratch(t.ringBytes()))), t.ringPitch()*t.bands/t.shares),
		pitch: t.ringPitch(), seriesMask: t.bands/t.shares - 1, timeMask: t.ringTiles() - 1,
		oldest: make([]int64, t.bands), tiles: make([]int, t.bands), batch: make([][]fft.Vec, t.bands),
		sums: [2][]float32{make([]float32, t.bands), make([]float32, t.bands)}, legs: make([][firstRadix]int, t.length()/seriesUnit),
	}
}

// timeOf returns the time at which a block begins, in a series that does not wait.
func (s *subbands) timeOf(block int64) int64 { return block * int64(s.hop*s.channels/s.tileSamples()) }

func (s *subbands) endOf(block int64) int64 { return s.timeOf(block) + int64(s.length()/bank.Batch) }

func (s *subbands) sampleOf(time int64) int64 { return s.firstSample(0) + time*int64(s.tileSamples()) }

func (s *subbands) entry(series int, time int64) *entry {
	return &s.rings[(series&s.seriesMask)*s.pitch+int(time)&s.timeMask]
}

func (s *subbands) begin(channel int, from, to int64, waits []int) {
	for i, wait := range waits {
		s.oldest[i] = math.MaxInt64
		if wait >= 0 {
			s.oldest[i] = s.timeOf(from) - int64(wait)
		}
	}
	s.waits, s.now, s.end, s.fresh, s.free = waits, slices.Min(s.oldest), s.endOf(to-1), 0, s.free[:0]
	s.input.begin(channel, s.sampleOf(s.now), s.sampleOf(s.end-1)+int64(s.bank.Reach()))
}

func (s *subbands) prepare(ctx context.Context, block int64) (err error) {
	for s.released = 0; s.now < s.endOf(block) && err == nil; {
		err = s.split(ctx)
	}
	return err
}

// split makes the next tile of every series.
func (s *subbands) split(ctx context.Context) error {
	from, pols := s.sampleOf(s.now), len(s.input.buffers)
	if err := s.input.advance(ctx, from, s.bank.Reach()); err != nil {
		return err
	}
	tiles := s.tiles
	for i := range tiles {
		if last := len(s.free) - 1; last >= 0 {
			tiles[i], s.free = s.free[last], s.free[:last]
		} else {
			tiles[i], s.fresh = s.fresh, s.fresh-pols*tileBytes
		}
	}
	for pol := range pols {
		pool := fft.Vecs(s.pool[pol*tileBytes:])
		for i, tile := range tiles {
			s.batch[i] = pool[uint(-tile)/fft.VecBytes:][:bank.BatchVecs]
		}
		src := s.input.samples(pol, from)[:s.bank.Reach()*s.sampleBytes()]
		s.splitter.Split(s.batch, 0, src)
		s.show("series", s.pool[pol*tileBytes-tiles[len(tiles)-1]:][:tileBytes])
		tileSums(address(s.sums[pol]), address(s.check.Frames), address(pool), tiles)
		s.check.Samples(src)
		s.check.Sums(s.sums[pol])
		if err := s.check.Settle(); err != nil {
			return err
		}
	}
	for i, tile := range tiles {
		if s.now < s.oldest[i] { // this series does not wait so long, or is another task's
			s.free = append(s.free, tile)
		} else {
			*s.entry(i, s.now) = entry{tile, [2]float32{s.sums[0][i], s.sums[1][i]}}
		}
	}
	s.now++
	return nil
}

func (s *subbands) load(dst unsafe.Pointer, block int64, series, wait, pol int) (sum float64, _ error) {
	time, factors := s.timeOf(block)-int64(wait), s.forwardCheck.factors
	for leg := range firstRadix {
		for i := range s.legs {
			e := s.entry(series, time)
			s.legs[i][leg], sum = e.tile, sum+float64(e.sums[pol]*factors[leg*len(s.legs)+i])
			time++
		}
	}
	pool := address(s.pool[pol*tileBytes:])
	if pol == 0 { // the polarisations lie side by side, and come sooner together
		bank.FetchBatches(pool, unsafe.Slice(&s.legs[0][0], firstRadix*len(s.legs)), len(s.input.buffers))
	}
	s.show("waiting", s.pool[pol*tileBytes-s.legs[0][0]:][:tileBytes])
	fromTiles(dst, s.forward.first, -s.forward.pitch, pool, s.legs)
	return sum, nil
}

func (s *subbands) release(ctx context.Context, block int64, end int) (err error) {
	if s.endOf(block) == s.end {
		return nil
	}
	for ; s.released < end; s.released++ {
		oldest := &s.oldest[s.released]
		for needed := s.timeOf(block+1) - int64(s.waits[s.released]); *oldest < needed; *oldest++ {
			s.free = append(s.free, s.entry(s.released, *oldest).tile)
		}
	}
	for len(s.free) >= s.bands && s.now < s.endOf(block+1) && err == nil {
		err = s.split(ctx)
	}
	return err
}
