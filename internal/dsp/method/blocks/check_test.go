package blocks

import (
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

func TestJoiningChecksItself(t *testing.T) {
	const n = 4096
	for seed := range uint64(50) {
		// Odd seeds have a tone a million times the noise.
		x := signal.As[complex64](record(band(2*n, 1, 1, signal.Complex64), float64(seed%2)*1e6, float64(seed)/n).Data)
		terms := []term{{-early, x[:1001+fft.Taps]}, {1001 - early, x[n:][:n-1001+fft.Taps]}}
		tables, series := newSeriesTables(n, seed), make([]complex64, n)
		join(series, terms)
		if err := tables.checkJoin(series, terms); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for name, spoil := range map[string]func(){
			"a piece left out":   func() { join(series, terms[:1]) },
			"a piece misplaced":  func() { join(series, []term{terms[0], {terms[1].at + 2, terms[1].samples}}) },
			"a sample not added": func() { join(series, terms); series[2000] = 0 },
		} {
			if spoil(); !errors.Is(tables.checkJoin(series, terms), errs.Corrupt) {
				t.Errorf("seed %d: %s passed", seed, name)
			}
		}
	}
}

func TestABlocksProductWithItsChirpChecksItself(t *testing.T) {
	p, in := smallJob(t, recipe.Args{})
	row := p.blockRow()
	spec := func() []fft.Vec { return make([]fft.Vec, row.Size()) }
	task := &blockTask{program: p, tables: []chirpTable{{-1, spec()}}}
	filter := func(channel int) error {
		h, product := task.chirp(channel, 0, 0)
		err := row.Filter(make([]complex64, p.block), in.Data[:8*p.block], signal.Complex64, spec(), func(piece fft.Piece) { h(piece, piece.Data) })
		return errors.Join(err, product.Err())
	}
	if err := filter(0); err != nil {
		t.Fatal(err)
	}
	table := &task.tables[0]
	sound := slices.Clone(table.spectrum)
	table.spectrum[3].Re[0] += 8 / float32(p.block)
	if err := filter(0); !errors.Is(err, errs.Corrupt) {
		t.Errorf("one wild number in the table: %v", err)
	}
	table.spectrum, table.channel = sound, 1
	if err := filter(1); !errors.Is(err, errs.Corrupt) {
		t.Errorf("another channel's chirp: %v", err)
	}
}
