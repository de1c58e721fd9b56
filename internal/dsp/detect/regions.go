package detect

import "github.com/kestrel-ridge/chirpdb/internal/base/signal"

// Regions says how a program's last stage shares out filterbanks of one length. Each result is cut alike, in time and between
// channels. A task stores the power of its region at once, and any weights under 1 with it or before it.
type Regions struct {
	TimeCuts, ChannelCuts int
	// Of returns a region's box, and the task that stores it.
	Of func(result, timeCut, channelCut int) (box signal.Box, task int)
}

func (r region) box(products int) signal.Box {
	return signal.Box{Stream: int(r.groups.from) * products, Streams: int(r.groups.len()) * products, From: r.samples.from, To: r.samples.to}
}

// Regions describes the last stage.
func (c *Collector) Regions() Regions {
	return Regions{c.timeCuts, c.channelCuts, func(result, timeCut, channelCut int) (signal.Box, int) {
		channels, samples := c.region(place{result, int64(timeCut), int64(channelCut)})
		return region{channels, samples}.box(c.Products), (timeCut*len(c.recipe.Results)+result)*c.channelCuts + channelCut
	}}
}

// Regions describes the last stage.
func (d *Detector) Regions() Regions {
	return Regions{d.sampleCuts, d.groupCuts, func(result, timeCut, channelCut int) (signal.Box, int) {
		task := result*d.regions() + channelCut*d.sampleCuts + timeCut
		_, cells := d.region(task)
		return cells.box(d.Products), task
	}}
}
