package fine

import (
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/detect"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// secondsPerMoved is a core's time for a byte that goes to another node. It lies between
// the 1 ns on one machine and the 14 of two cores that share a slow link.
const secondsPerMoved = 4e-9

// usualPiece returns a stored box that is like most others, or an empty one.
func usualPiece(shape flow.Shape) signal.Box {
	if len(shape.Stored) == 0 || len(shape.Stored[0]) == 0 {
		return signal.Box{}
	}
	return shape.Stored[0][(len(shape.Stored[0])-1)/2]
}

// liesApart reports whether the input's channels are in different pieces, as those of a join are.
func liesApart(r *recipe.Recipe, shape flow.Shape) bool {
	streams := usualPiece(shape).Streams
	return 0 < streams && streams <= r.Input.Streams()-r.Input.NPol
}

// cutByPieces gives each stored piece a task, which then needs only its halo from other nodes.
func cutByPieces(g grid, shape flow.Shape) (_ cut, ok bool) {
	piece, frame := usualPiece(shape), int64(g.channels)
	length := piece.Len() / g.valuesEach()
	if g.circular || g.shares > 1 || length == 0 || piece.Stride != 0 || piece.Len()%(2*frame*g.valuesEach()) != 0 {
		return cut{}, false
	}
	early := mod(g.start-piece.From/g.valuesEach()&^1, length)
	g.start, g.span = g.start-early, g.span+fft.CeilDiv(early, frame)
	c := cut{grid: g, stride: length / frame, results: len(g.recipe.Results), inputs: fft.CeilDiv(piece.Streams, g.recipe.Input.NPol)}
	blocks, unit := fft.CeilDiv(c.stride, int64(g.mostHop())), int64(g.hopUnit())
	c.blocks, c.hop = int(blocks), int(fft.CeilDiv(c.stride, blocks*unit)*unit)
	c.stretches = int(fft.CeilDiv(c.span, c.stride))
	return c, true
}

// slip returns how many frames later a task's blocks are than the grid has them. It is 0
// unless whole blocks overshoot the stride.
func (c *cut) slip(share detect.Share) int64 {
	return share.Stretches[0] * (c.stride - int64(c.blocks)*int64(c.hop))
}

// beats reports whether a program that runs where its rows are is better than one that has
// them sent. Its shorter tasks repeat more, and all their sums are held until the end.
func (p *program) beats(along *program, shape flow.Shape) bool {
	first, in := &p.stages[0], p.recipe.Input
	if first.Along || shape.TaskMemory > 0 && first.KeepBytes/int64(max(shape.Tasks, 1)) > shape.TaskMemory/2 {
		return false
	}
	seconds := func(p *program, local int64) float64 {
		total := secondsPerMoved * float64(p.stages[0].ReadBytes-local+p.stages[len(p.stages)-1].FetchBytes)
		for _, s := range p.stages {
			total += s.Seconds
		}
		return total
	}
	local := min(first.ReadBytes, in.Coding.Bytes(in.Samples)*int64(in.Streams()))
	return seconds(p, local) < seconds(along, 0)
}
