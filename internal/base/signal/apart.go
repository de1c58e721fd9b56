package signal

import (
	"math/bits"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// mostCuts limits the parts that Apart may add, since gaps that cross can make the square of their number.
const mostCuts = 1 << 20

// Apart returns a listing of merged gaps, in order of time, that has each of their samples once. Where gaps overlap,
// the samples go to the recorder's own gap, or else to one that is not swept. If none do, it returns its argument.
//
// A swept gap that is cut is right only at the reference frequency, so weights and copies need the gaps as they are stored.
func Apart(gaps []Gap) ([]Gap, error) {
	var listed int64
	for _, g := range gaps {
		listed += int64(g.lostStreams()) * (g.To - g.From)
	}
	if listed == Covered(gaps) {
		return gaps, nil
	}
	if AnyAlternate(gaps) {
		return polsApart(gaps)
	}

	// It sweeps through time. A band is the streams between two edges, and shows the lowest rank that is open in it.
	changes, edges := changesOf(gaps)
	bands := make([]struct {
		open  [ranks]int // how many gaps of each rank
		ranks uint8      // a bit for each rank that has any
		since int64
	}, len(edges))
	var parts []Gap
	for _, c := range changes {
		r := c.rank
		for i, _ := slices.BinarySearch(edges, c.first); edges[i] < c.end; i++ {
			b := &bands[i]
			shown := bits.TrailingZeros8(b.ranks)
			b.open[r] += c.by
			b.ranks &^= 1 << r
			if b.open[r] > 0 {
				b.ranks |= 1 << r
			}
			if bits.TrailingZeros8(b.ranks) == shown {
				continue
			}
			if shown < ranks && b.since < c.at {
				parts = appendBeside(parts, ofRank(shown, Box{Stream: edges[i], Streams: edges[i+1] - edges[i], From: b.since, To: c.at}))
			}
			b.since = c.at
		}
		if len(parts) > len(gaps)+mostCuts {
			return nil, errs.Invalid.Errorf("these %d gaps cross each other too often to be listed: ask for a shorter range, as with gaps() in SQL", len(gaps))
		}
	}
	return MergeGaps(parts), nil
}

// polsApart is Apart for each polarisation in turn.
func polsApart(gaps []Gap) (all []Gap, _ error) {
	for pol := range 2 {
		parts, err := Apart(ofPol(gaps, pol))
		if err != nil {
			return nil, err
		}
		for _, g := range parts {
			all = append(all, g.InPol(pol))
		}
	}
	return MergeGaps(all), nil
}

// A gap's rank is its flags as a number.
const (
	inheritedRank = 1 << iota
	weighedRank
	sweptRank
	ranks
)

func rank(g Gap) (r int) {
	if g.Inherited {
		r |= inheritedRank
	}
	if g.Swept {
		r |= sweptRank
	}
	if g.Weighed {
		r |= weighedRank
	}
	return r
}

func ofRank(r int, b Box) Gap {
	return Gap{Stream: b.Stream, Streams: b.Streams, From: b.From, To: b.To, Inherited: r&inheritedRank != 0, Swept: r&sweptRank != 0, Weighed: r&weighedRank != 0}
}

// appendBeside appends a gap, or widens the last one if it is the same but for lying in the streams before.
func appendBeside(gaps []Gap, g Gap) []Gap {
	if len(gaps) > 0 {
		if last := &gaps[len(gaps)-1]; last.Stream+last.Streams == g.Stream && last.From == g.From && last.To == g.To && rank(*last) == rank(g) {
			last.Streams += g.Streams
			return gaps
		}
	}
	return append(gaps, g)
}
