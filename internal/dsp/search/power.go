package search

import (
	"context"
	"unsafe"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/pulse"
)

// The tiles of a task of the filterbank's last stage. Each has its channels in the order of their streams.
const (
	momentsTile = iota // the pulse.Moments of the region's part of each cell
	powerTile
	weightsTile // only of the channels whose weights are mixed
)

const momentsBytes = int(unsafe.Sizeof(pulse.Moments{}))

func recordsIn[T pulse.Moments | pulse.Quiet | pulse.Cell | pulse.Point | pulse.Loss | uint16](tile []byte) []T {
	var record T
	return unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(tile))), len(tile)/int(unsafe.Sizeof(record)))
}

var asMoments = recordsIn[pulse.Moments]

// weighting is what a channel's weights in a stretch are like.
type weighting int

const (
	allOnes weighting = iota
	allZeros
	mixed
)

// weightingOf is given the moments of all the channel's samples there, and their number.
func weightingOf(parts []pulse.Moments, samples int) weighting {
	var weight float64
	for _, m := range parts {
		weight += m.Weight
	}
	switch weight {
	case float64(samples):
		return allOnes
	case 0:
		return allZeros
	}
	return mixed
}

// powerTask returns the task that keeps a region. These lie in order of time, whatever the filterbank's own order.
func (p *program) powerTask(stretch, coherent, channelCut int) flow.Task {
	return flow.Task{Stage: p.powerStage, Index: (stretch*p.coherentDMs()+coherent)*p.regions.ChannelCuts + channelCut}
}

// inner returns the filterbank's name for one of its tasks.
func (p *program) inner(t flow.Task) flow.Task {
	if cuts := p.regions.ChannelCuts; t.Stage == p.powerStage {
		_, t.Index = p.regions.Of(t.Index/cuts%p.coherentDMs(), t.Index/cuts/p.coherentDMs(), t.Index%cuts)
	}
	return t
}

// cellsOver returns the cells [first, end) that have any of the samples [from, to).
func (p *program) cellsOver(from, to int64) (first, end int64) {
	return p.CellOf(from), p.CellOf(to-1) + 1
}

// allSamples counts those of every channel, at every coherent DM.
func (p *program) allSamples() int64 { return p.Samples * int64(p.channels()*p.coherentDMs()) }

// keptBytes bounds the tiles of one channel in one stretch.
func (p *program) keptBytes() (samples, moments int64) {
	return 8 * p.longestStretch(), int64(momentsBytes) * (p.longestStretch()/p.Cell + 3)
}

// describePower turns the description of the filterbank's last stage into that of one which keeps its power.
func (p *program) describePower(s *flow.Stage) {
	box, _ := p.regions.Of(0, 0, 0)
	samples, moments := p.keptBytes()
	s.Along, s.StoreBytes, s.KeepBytes = true, 0, 4*p.allSamples()
	s.Seconds += secondsPerByte * float64(s.KeepBytes)
	s.Memory += int64(box.Streams+2) * (samples + 2*moments)
}

// keeper is the world of a task of that stage.
type keeper struct {
	flow.Env
	*program
	task flow.Task
	// weights has those that the task has stored, in the box weighted of the power's streams. All others are 1.
	weights  []float32
	weighted signal.Box
}

// Store notes weights, and keeps power with them.
func (k *keeper) Store(_ context.Context, _ int, box signal.Box, data []byte) error {
	values, power := signal.As[float32](data), k.Filterbank.Results[0].Meta.SamplesIn(box)
	if power.Streams < box.Streams {
		k.weights, k.weighted = values[power.Streams*int(box.Len()):], box.Moved(power.Streams-k.channels(), 0)
		k.weighted.Streams -= power.Streams
	}
	if power.Streams > 0 {
		k.keepPower(power, values[:power.Streams*int(box.Len())])
	}
	return nil
}

func (k *keeper) keepPower(box signal.Box, values []float32) {
	n := int(box.Len())
	weights := signal.As[float32](k.Scratch(4 * n))
	channel := func(i int) pulse.Power {
		if k.weights == nil {
			return pulse.Power{Values: values[i*n:][:n]}
		}
		if k.weighted.Len() < box.Len() {
			signal.FillOnes(weights)
		}
		row := signal.Box{Stream: box.Stream + i, Streams: 1, From: box.From, To: box.To}
		signal.Copy(signal.As[byte](weights), row, signal.As[byte](k.weights), k.weighted, 4)
		return pulse.Power{Values: values[i*n:][:n], Weights: weights}
	}
	firstCell, endCell := k.cellsOver(box.From, box.To)
	moments := make([]pulse.Moments, 0, box.Streams*int(endCell-firstCell))
	var weighted []int
	for i := range box.Streams {
		power, before := channel(i), len(moments)
		for cell := firstCell; cell < endCell; cell++ {
			part := box.Clip(k.CellSamples(cell))
			moments = append(moments, pulse.Measure(power.Part(part.From-box.From, part.To-box.From), part.From))
		}
		if weightingOf(moments[before:], n) == mixed {
			weighted = append(weighted, i)
		}
	}
	tiles, seal := k.keep(k.task, k.Env, momentsBytes*len(moments), 4*len(values), 4*n*len(weighted))
	copy(asMoments(tiles[momentsTile]), moments)
	copy(signal.As[float32](tiles[powerTile]), values)
	for at, i := range weighted {
		copy(signal.As[float32](tiles[weightsTile])[at*n:], channel(i).Weights)
	}
	seal()
}
