package search

import (
	"math"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/pulse"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// checkCarriers fails if any of some cells has a carrier whose rounding would take the search past its tolerance. The channels that are
// made from one recorded channel share a transform, and so its rounding. Their median stands for their noise.
func (p *program) checkCarriers(g pulse.Grid, channels []pulse.Channel, cells []pulse.Cell) error {
	f := p.Filterbank
	each := f.Results[0].Detection.Frame
	for _, cell := range cells {
		for first := 0; first < len(channels) && each > 1 && f.RefusesDrowningCarriers(); first += each {
			var means []float64
			var sum, most float64
			var brightest int
			for i := first; i < first+each; i++ {
				mean, live := channels[i].Mean(g, g.Find(cell.From))
				if live {
					means = append(means, mean)
				}
				if sum += mean; mean > most {
					most, brightest = mean, i
				}
			}
			if slices.Sort(means); len(means) == 0 {
				continue
			}
			if sum/float64(each)/means[(len(means)-1)/2] > recipe.DrowningCarrier {
				m := f.Results[0].Meta
				mhz, width := m.ChannelFreq(p.Stream(brightest)), math.Abs(m.ChannelBW())
				return recipe.Drowning(mhz-width, mhz+width)
			}
		}
	}
	return nil
}
