package plan

import "github.com/kestrel-ridge/chirpdb/internal/dsp/method"

// Bound describes a job and a cluster to Floor.
type Bound struct {
	Method      string
	Samples     int64 // complex samples transformed, over all streams
	InputBytes  int64
	ResultBytes int64 // one copy
	Nodes       int
	Holders     int // nodes that hold either copy of the input
	// Wire and Write are what a plain probe gets from one node, in bytes a
	// second: all-to-all, and synced. The input is taken to be in the page cache.
	Wire, Write float64
}

// Floor returns the seconds that bytes alone take in the best plan of a method,
// whatever a job really moved. Each stage counts the longer of its wire time
// and its disk time, and the first goes no faster than the holders can send.
//
// For 8-bit input and a complex64 result that is 26 wire bytes a sample with
// transposes, and 11 with blocks.
func Floor(b Bound) float64 {
	samples, result := float64(b.Samples), float64(b.ResultBytes)
	wire, disk := b.Wire*float64(b.Nodes), b.Write*float64(b.Nodes)
	gather := float64(b.InputBytes) / (b.Wire * float64(min(b.Holders, b.Nodes)))
	if m, err := method.Named(b.Method); err == nil && m.AllToAll {
		return gather + 8*samples/wire + max((8*samples+result)/wire, 2*result/disk)
	}
	halos := samples / wire // with the band edge, about a byte a sample
	if result < samples && b.Holders >= b.Nodes {
		gather, halos = 0, 0 // a small result of an even signal needs nothing moved
	}
	return gather + halos + max(result/wire, 2*result/disk)
}
