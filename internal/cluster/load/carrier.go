package load

import "slices"

// quietLink is the traffic, in bytes a second, below which a link costs no
// processor time worth counting.
const quietLink = 10e6

// carrier finds what the node's traffic costs outside its own process: in
// tunnels, virtual devices and the hypervisor. Taken for another program's
// load, that time would make a node look hogged whenever it works, and its own
// rates look better than they are.
type carrier struct {
	ambient float64   // cores that others took when the link was last quiet
	perByte []float64 // recent samples, in core-seconds
}

// cost returns how much of the foreign processor time of a span went on
// carrying bytes. A hog that starts meanwhile raises only the newest samples,
// so the median goes on showing it for a few seconds.
func (c *carrier) cost(seconds, bytes, foreign float64) float64 {
	if bytes < quietLink*seconds {
		c.ambient = foreign / seconds
		return 0
	}
	c.perByte = append(c.perByte, max(0, foreign-c.ambient*seconds)/bytes)
	c.perByte = c.perByte[max(0, len(c.perByte)-8*keptSamples):]
	return min(foreign, bytes*slices.Sorted(slices.Values(c.perByte))[len(c.perByte)/2])
}
