package signal

import (
	"context"
	"encoding/binary"
	"iter"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// A table of pulses is a signal of float32 whose samples are rows, and whose streams are columns. It has as many rows as
// the search might have listed. Those in use come first, in order of time, and the rest have a width of 0.
// A float64 takes three streams, whose sum gives it back exactly.

// The first stream of each column.
const (
	timeStream    = 0
	dmStream      = 3
	widthStream   = 6
	snrStream     = 9
	crowdedStream = 10
	// PulseStreams is how many streams a table has.
	PulseStreams = 11
)

// Pulse is one row of a table.
type Pulse struct {
	// Time is the seconds from the table's Start to the pulse's middle, at the search's reference frequency.
	Time  float64 `json:"time"`
	DM    float64 `json:"dm"`
	Width float64 `json:"width"` // seconds
	SNR   float32 `json:"snr"`
	// Crowded says that the search met its limit on candidates near this one, so fainter ones may be missing.
	Crowded bool `json:"crowded"`
}

// EncodePulses fills the streams of a table, which must have room for the pulses.
func EncodePulses(table []float32, pulses []Pulse) {
	clear(table)
	rows := len(table) / PulseStreams
	for row, p := range pulses {
		put := func(first int, value float64) {
			for stream := first; stream < first+3; stream++ {
				table[stream*rows+row] = float32(value)
				value -= float64(table[stream*rows+row])
			}
		}
		put(timeStream, p.Time)
		put(dmStream, p.DM)
		put(widthStream, p.Width)
		table[snrStream*rows+row] = p.SNR
		if p.Crowded {
			table[crowdedStream*rows+row] = 1
		}
	}
}

// SaltPulses stores a salt as the time and DM of a table's last row, unless that is in use. Readers stop before it.
// Checksums are public, so with no salt anyone could confirm a guess at a private table, such as that it is empty.
func SaltPulses(table []float32, salt [32]byte) {
	rows := len(table) / PulseStreams
	if last := rows - 1; table[widthStream*rows+last] == 0 {
		for stream := range widthStream {
			table[stream*rows+last] = float32(binary.LittleEndian.Uint32(salt[4*stream:]))
		}
	}
}

// PulseReadBytes is how much of a table is read at a time.
const PulseReadBytes = 4 * PulseStreams << 12

// EachPulse yields the rows in use of the table that m describes, after the first skip, or ends with an error. read fills dst with a box of it.
func EachPulse(ctx context.Context, m Meta, skip int64, read func(ctx context.Context, box Box, dst []byte) error) iter.Seq2[Pulse, error] {
	const rowsAtOnce = PulseReadBytes / 4 / PulseStreams
	return func(yield func(Pulse, error) bool) {
		if m.Kind != Pulses {
			yield(Pulse{}, errs.Invalid.Errorf("the signal is of the kind %s, and not a table of pulses: make one with search", m.Kind))
			return
		}
		for from := skip; from < m.Samples; from += rowsAtOnce {
			box := m.Range(from, min(from+rowsAtOnce, m.Samples))
			rows := int(box.Len())
			table := make([]float32, PulseStreams*rows)
			if err := read(ctx, box, As[byte](table)); err != nil {
				yield(Pulse{}, err)
				return
			}
			for row := range rows {
				at := func(stream int) float32 { return table[stream*rows+row] }
				sum := func(first int) float64 { return float64(at(first)) + float64(at(first+1)) + float64(at(first+2)) }
				p := Pulse{Time: sum(timeStream), DM: sum(dmStream), Width: sum(widthStream), SNR: at(snrStream), Crowded: at(crowdedStream) != 0}
				if p.Width == 0 || !yield(p, nil) {
					return
				}
			}
		}
	}
}

// ReadPulses returns all that EachPulse yields.
func ReadPulses(ctx context.Context, m Meta, read func(ctx context.Context, box Box, dst []byte) error) (pulses []Pulse, _ error) {
	for p, err := range EachPulse(ctx, m, 0, read) {
		if err != nil {
			return nil, err
		}
		pulses = append(pulses, p)
	}
	return pulses, nil
}

// FromSearch reports whether only a search makes signals of this kind. Their channels are not frequencies.
func (k Kind) FromSearch() bool { return k == Pulses || k == Series }
