package fine

import (
	"cmp"
	"context"
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/bank"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/detect"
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
	// load does the first pass of the transform of a series, and returns the energy of its samples.
	load(dst unsafe.Pointer, block int64, series, wait, pol int) float64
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

func (s samples) load(dst unsafe.Pointer, block int64, _, _, pol int) (energy float64) {
	const most = 64 // butterflies whose energy a float32 sums well
	size, l, kernel := s.sampleBytes(), s.forward, fromInt8
	src := s.input.samples(pol, s.firstSample(block))[:l.length*size]
	if s.coding().Bits == 32 {
		kernel = fromFloat32
	}
	for row, rows := 0, l.length/lanes/firstRadix; row < rows; row += most {
		var energies [fft.Lanes]float32
		twiddles := unsafe.Add(l.first, row*(firstRadix-1)*rowBytes)
		kernel(unsafe.Add(dst, row*rowBytes), twiddles, -l.pitch, address(src[row*lanes*size:]), -len(src)/firstRadix, min(most, rows-row), address(energies[:]))
		for _, e := range energies[:lanes] {
			energy += float64(e)
		}
	}
	return energy
}

func (samples) release(context.Context, int64, int) error { return nil }

// tileBytes is the size of a tile of one polarisation: a batch of one series.
const tileBytes = bank.BatchVecs * fft.VecBytes

// ringTiles returns a power of two of tiles that spans all the times at which tiles are held.
func (g *grid) ringTiles() int { return 1 << bits.Len(uint(2*g.length()/bank.Batch+g.spread)) }

func (g *grid) ringBytes() int { return g.ringTiles() * g.bands * (8 + 4*g.recipe.Input.NPol) }

// subbands is the source that splits the input by a bank. Its times are in tiles.
//
// A block of all the series is far larger than a cache. So as soon as a series has been read,
// its tiles are filled with the next block's series, and writing them fetches nothing from memory.
type subbands struct {
	*tables
	input    *input
	splitter *bank.Splitter

	// A tile is named by minus its offset in the pool.
	pool  []byte
	fresh int   // the first tile that has never been used
	free  []int // the last freed is last
	// These rings are indexed by time, then by polarisation if they have that, and by series.
	tiles    []int
	energies []float32

	waits    []int
	oldest   []int64 // by series: the first time that is still needed
	now, end int64   // the times of the next batch, and after the last
	released int     // series, of the current block

	batch [][]fft.Vec
	sums  []float32 // of each tile of a batch
	legs  [][firstRadix]int
}

func newSubbands(t *tables, in *input, env flow.Env) *subbands {
	ring, slots := env.Scratch(t.ringBytes()), t.ringTiles()*t.bands
	return &subbands{
		tables: t, input: in, splitter: t.bank.NewSplitter(t.coding(), env.Scratch(t.bank.SplitterBytes())),
		pool:  env.Scratch(t.poolTiles() * len(in.buffers) * tileBytes),
		tiles: unsafe.Slice((*int)(address(ring)), slots), energies: signal.As[float32](ring[8*slots:]),
		oldest: make([]int64, t.bands), sums: make([]float32, t.bands), batch: make([][]fft.Vec, t.bands), legs: make([][firstRadix]int, t.length()/seriesUnit),
	}
}

// timeOf returns the time at which a block begins, in a series that does not wait.
func (s *subbands) timeOf(block int64) int64 { return block * int64(s.hop*s.channels/s.tileSamples()) }

func (s *subbands) endOf(block int64) int64 { return s.timeOf(block) + int64(s.length()/bank.Batch) }

func (s *subbands) sampleOf(time int64) int64 { return s.firstSample(0) + time*int64(s.tileSamples()) }

func (s *subbands) slot(time int64) int { return int(time) & (len(s.tiles)/s.bands - 1) }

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
	slot := s.slot(s.now)
	tiles := s.tiles[slot*s.bands:][:s.bands]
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
		if err := s.checkSplit(src, pool, tiles, s.energies[(slot*pols+pol)*s.bands:][:s.bands]); err != nil {
			return err
		}
	}
	for i, tile := range tiles {
		if s.now < s.oldest[i] { // this series does not wait so long
			s.free = append(s.free, tile)
		}
	}
	s.now++
	return nil
}

// checkSplit compares a batch of series with its samples, and notes the tiles' energies.
func (s *subbands) checkSplit(src []byte, pool []fft.Vec, tiles []int, energies []float32) error {
	tileSums(address(energies), address(s.sums), address(s.check.frames), address(pool), tiles)
	want, energy := fft.Inner(s.check.samples, src, s.coding())
	var got float64
	for i, sum := range s.sums {
		got += float64(sum * s.check.signs[i])
	}
	if scale := math.Sqrt(energy / float64(s.step())); !proof.Agree(complex(got, 0), complex(want, 0), 2*scale) {
		return cmp.Or(detect.Finite(float64(float32(energy))), proof.Failed("samples and their sub-bands disagree"))
	}
	return nil
}

func (s *subbands) load(dst unsafe.Pointer, block int64, series, wait, pol int) (energy float64) {
	time, pols, mask := int(s.timeOf(block))-wait, len(s.input.buffers), len(s.tiles)/s.bands-1
	for leg := range firstRadix {
		for i := range s.legs {
			s.legs[i][leg] = s.tiles[time&mask*s.bands+series]
			energy += float64(s.energies[(time&mask*pols+pol)*s.bands+series])
			time++
		}
	}
	pool := address(s.pool[pol*tileBytes:])
	for i := range s.legs {
		for _, tile := range &s.legs[i] {
			bank.Fetch(unsafe.Add(pool, -tile), tileBytes)
		}
	}
	fromTiles(dst, s.forward.first, -s.forward.pitch, pool, s.legs)
	return energy
}

func (s *subbands) release(ctx context.Context, block int64, end int) (err error) {
	if s.endOf(block) == s.end {
		return nil
	}
	for mask := len(s.tiles)/s.bands - 1; s.released < end; s.released++ {
		oldest := &s.oldest[s.released]
		for needed := s.timeOf(block+1) - int64(s.waits[s.released]); *oldest < needed; *oldest++ {
			s.free = append(s.free, s.tiles[int(*oldest)&mask*s.bands+s.released])
		}
	}
	for len(s.free) >= s.bands && s.now < s.endOf(block+1) && err == nil {
		err = s.split(ctx)
	}
	return err
}
