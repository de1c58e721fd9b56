package fine

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// Reads end on multiples of page samples, so that no stored page is checked twice.
const page = 8 << 10

// A read stops the task and wakes other threads, which costs about a millisecond: more than its bytes' leaving the cache.
const shortestRead, longestRead = 128 << 10, 8 << 20

// readLimit returns the most bytes of a stream that a task reads at a time.
func readLimit(shape flow.Shape) int {
	if shape.TaskMemory == 0 {
		return longestRead
	}
	return int(min(max(shape.TaskMemory/32, shortestRead), longestRead))
}

// readSize returns about how many bytes of a stream are read at a time. It is the limit, unless blocks are short.
func (g *grid) readSize() int {
	return min(max(16*g.bins()*g.sampleBytes(), shortestRead), g.readLimit)
}

// valuesEach returns how many of the input's samples stand for one complex sample.
func (g *grid) valuesEach() int64 {
	if g.recipe.Halved() {
		return 2
	}
	return 1
}

// stored takes the first n of the complex samples [from, to) of the signal, which repeats.
// They are the input's samples [first, end), and then zeros.
func (g *grid) stored(from, to int64) (first, end, n int64) {
	at, samples := mod(from, g.recipe.Length), g.recipe.Input.Samples
	n = min(to-from, g.recipe.Length-at)
	return min(at*g.valuesEach(), samples), min((at+n)*g.valuesEach(), samples), n
}

// coding returns the coding in which a task holds samples. Real ones that are not halved are made complex.
func (g *grid) coding() signal.Coding {
	c := g.recipe.Input.Coding.Plain()
	c.Complex = !g.recipe.Halved()
	return c
}

// mostWanted returns the most samples that are asked of an input at once.
func (g *grid) mostWanted() int {
	if g.bands == 1 {
		return g.bins()
	}
	return g.tileSamples() + g.window()
}

// sampleBytes returns the size of a complex sample, or of two real ones.
func (g *grid) sampleBytes() int { return g.coding().Bits / 4 }

func (g *grid) inputBytes() int {
	return g.recipe.Input.NPol * ((g.mostWanted()+page)*g.sampleBytes() + g.readSize())
}

// An input holds a window on each polarisation of one input channel, which moves forwards.
type input struct {
	*grid
	env      flow.Env
	buffers  [][]byte // by polarisation
	shift    int64    // added to the times that callers give
	channel  int
	from, to int64 // the samples that are held
	end      int64 // of those that will be wanted
}

func newInput(g *grid, env flow.Env, shift int64) *input {
	in, pols := &input{grid: g, env: env, shift: shift}, g.recipe.Input.NPol
	for range pols {
		in.buffers = append(in.buffers, env.Scratch(g.inputBytes()/pols))
	}
	return in
}

// begin starts on some samples of a channel.
func (in *input) begin(channel int, from, end int64) {
	in.channel, in.from, in.to, in.end = channel, from+in.shift, from+in.shift, end+in.shift
}

// advance makes the window hold n samples from some time on. That may not be earlier than the last.
func (in *input) advance(ctx context.Context, from int64, n int) error {
	if from += in.shift; from+int64(n) <= in.to {
		return nil
	}
	size, kept := int64(in.sampleBytes()), max(0, in.to-from)
	to := max(from+int64(n), from+kept+int64(in.readSize())/size)
	to = min(in.end, to+mod(-mod(to, in.recipe.Length), page))
	for pol, buffer := range in.buffers {
		if kept > 0 {
			copy(buffer, buffer[(from-in.from)*size:][:kept*size])
		}
		if err := in.read(ctx, pol, from+kept, buffer[kept*size:(to-from)*size]); err != nil {
			return err
		}
	}
	in.from, in.to = from, to
	return nil
}

// samples returns those that the window holds of a polarisation, from some time on.
func (in *input) samples(pol int, from int64) []byte {
	size := int64(in.sampleBytes())
	return in.buffers[pol][(from+in.shift-in.from)*size : (in.to-in.from)*size]
}

// read fills dst with the samples of a polarisation from some time on.
func (in *input) read(ctx context.Context, pol int, from int64, dst []byte) error {
	size, plain := int64(in.sampleBytes()), in.recipe.Input.Coding.Plain()
	for len(dst) > 0 {
		first, end, n := in.stored(from, from+int64(len(dst))/size)
		box := signal.Box{Stream: in.channel*len(in.buffers) + pol, Streams: 1, From: first, To: end}
		bytes := plain.BoxBytes(box)
		if bytes > 0 {
			if err := in.env.Read(ctx, flow.Read{Box: box}, dst[:bytes]); err != nil {
				return err
			}
		}
		if plain.Complex != in.coding().Complex {
			if bytes *= 2; plain.Bits == 8 {
				makeComplex(dst[:bytes])
			} else {
				makeComplex(signal.As[float32](dst[:bytes]))
			}
		}
		clear(dst[bytes : n*size])
		from, dst = from+n, dst[n*size:]
	}
	return nil
}

// makeComplex follows each value of the first half with an imaginary part of 0.
func makeComplex[T byte | float32](values []T) {
	for i := len(values)/2 - 1; i >= 0; i-- {
		values[2*i], values[2*i+1] = values[i], 0
	}
}
