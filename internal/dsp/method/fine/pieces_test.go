package fine

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// inPieces returns the boxes of a signal that begins some way into its first piece, as a view does.
func inPieces(m signal.Meta, length, skipped int64) [][]signal.Box {
	var boxes []signal.Box
	for from := -skipped; from < m.Samples; from += length {
		boxes = append(boxes, m.Range(max(0, from), min(from+length, m.Samples)))
	}
	return [][]signal.Box{boxes}
}

func TestRandomJobsCutByPiecesMatchTheReference(t *testing.T) {
	for seed := range uint64(*cases / 2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 3))
			for draw := seed << 16; ; draw++ {
				j := randomJob(draw)
				p, err := j.build()
				if err != nil {
					continue
				}
				j.shape.Stored = inPieces(j.input.Meta, pick[int64](random, 4096, 5120, 16384), pick(random, 0, random.Int64N(4096)))
				if c, ok := cutByPieces(p.grid, j.shape); ok {
					j.verify(t, newProgram(c, j.shape))
					return
				}
			}
		})
	}
}

func TestAFoldRunsWhereItsRowsAreUnlessItsSumsAreLarger(t *testing.T) {
	const piece = 1 << 22
	m := signal.Meta{Kind: signal.Voltage, Coding: signal.ComplexInt8, Samples: 1 << 33, NChan: 1, NPol: 1, FreqMHz: 1400, BWMHz: 400, Rate: 400e6, Start: signal.FromMJD(60000, 0)}
	for _, c := range []struct {
		dm, period float64
		local      bool
	}{{71, 0.0894, true}, {500, 0.0894, true}, {71, 0.0016, false}} {
		r, err := recipe.Resolve(profile(512, 1024, 1, c.period, c.dm), m, nil)
		if err != nil {
			t.Fatal(err)
		}
		for _, tasks := range []int{16, 128, 512} {
			p, err := New(r, flow.Shape{Tasks: tasks, TaskMemory: 256 << 20, Stored: inPieces(m, piece, 0)})
			if err != nil {
				t.Fatal(err)
			}
			first := p.Stages()[0]
			if first.Along == c.local {
				t.Fatalf("%+v in %d tasks has the stages %+v", c, tasks, p.Stages())
			}
			if box := p.Reads(flow.Task{Index: first.Tasks / 2})[0].Box; c.local {
				own := (box.From + box.To) / 2 / piece * piece
				if box.From > own || box.To < own+piece || box.Len() > piece*3/2 {
					t.Errorf("%+v: a task reads %+v, which is not one piece and its halo", c, box)
				}
			}
		}
	}
}
