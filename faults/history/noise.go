package history

import (
	"context"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/client"
)

// Noise is an endless recording in which each sample follows from its position.
// A record can so say in a few bytes what was sent, and an append just goes on.
type Noise struct {
	Seed  uint64 `json:"seed"`
	NChan int    `json:"nchan"`
	NPol  int    `json:"npol"`
	// GapEvery is how many samples apart the gaps in its first stream start, or 0 if it has none.
	GapEvery int64 `json:"gap_every,omitempty"`
	// Samples [HoleFrom, HoleTo) are never sent, so closing the ingest must make them a gap in every stream. It then has no others.
	HoleFrom int64 `json:"hole_from,omitempty"`
	HoleTo   int64 `json:"hole_to,omitempty"`
}

// gapLength is how many samples each gap has.
const gapLength = 777

// Gaps returns the gaps that its first so many samples have within a box, which may reach far past their ends.
func (n Noise) Gaps(samples int64, box client.Box) (gaps []client.Gap) {
	box.From, box.To = max(box.From, 0), min(box.To, samples)
	if from, to := max(box.From, n.HoleFrom), min(box.To, n.HoleTo); from < to {
		return []client.Gap{{Stream: box.Stream, Streams: box.Streams, From: from, To: to}}
	}
	if n.GapEvery == 0 || box.Stream > 0 {
		return nil
	}
	for end := (box.From/n.GapEvery + 1) * n.GapEvery; max(end-gapLength, box.From) < box.To; end += n.GapEvery {
		gaps = append(gaps, client.Gap{Streams: 1, From: max(end-gapLength, box.From), To: min(end, box.To)})
	}
	return gaps
}

// Meta describes so many samples of it.
func (n Noise) Meta(samples int64) client.Meta {
	const bandwidthMHz = 16
	return client.Meta{
		Kind: client.Voltage, Coding: client.ComplexInt8, Samples: samples, NChan: n.NChan, NPol: n.NPol,
		FreqMHz: 1400, BWMHz: bandwidthMHz, Rate: bandwidthMHz * 1e6 / float64(n.NChan),
	}
}

// Read fills dst with a box of samples. It never fails.
func (n Noise) Read(_ context.Context, box client.Box, dst []byte) error {
	for stream := range box.Streams {
		origin := mix(n.Seed + uint64(box.Stream+stream))
		for from, to := range box.Runs() {
			for i := from; i < to; i++ {
				bits := mix(origin + uint64(i))
				if n.HoleFrom <= i && i < n.HoleTo || n.GapEvery > 0 && box.Stream+stream == 0 && i%n.GapEvery >= n.GapEvery-gapLength {
					bits = 0
				}
				dst[0], dst[1], dst = byte(bits), byte(bits>>8), dst[2:]
			}
		}
	}
	return nil
}

func mix(x uint64) uint64 {
	x = (x ^ x>>31) * 0x9e3779b97f4a7c15
	x = (x ^ x>>29) * 0xbf58476d1ce4e5b9
	return x ^ x>>32
}

// Digest is that of a faithful read of samples [from, to).
func (n Noise) Digest(from, to int64) uint64 {
	m := n.Meta(to)
	data := make([]byte, int64(m.Streams())*m.Coding.Bytes(to-from))
	_ = n.Read(context.Background(), m.Range(from, to), data)
	return xxh3.Hash(data)
}
