package dispatch

import (
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// storedOn is the report of a task that stored sample number at, on some nodes.
func storedOn(index int, at int64, sum uint64, nodes ...int) *worker.Report {
	piece := replica.Piece{Box: signal.Box{Streams: 1, From: at, To: at + 1}, Sum: sum, Copies: make([]replica.Copy, len(nodes))}
	for i, node := range nodes {
		piece.Copies[i].Node = node
	}
	return &worker.Report{Task: flow.Task{Index: index}, Stored: []worker.Stored{{Piece: piece}}}
}

func onNodes(nodes ...int) func(replica.Copy) bool {
	return func(c replica.Copy) bool { return slices.Contains(nodes, c.Node) }
}

func reportsOf(t *testing.T, stage flow.Stage, all ...*worker.Report) *Reports {
	r := newReports([]flow.Stage{stage}, func(a, b int) bool { return a%100 != b%100 }) // nodes 1 and 101 share a rack
	for _, report := range all {
		if err := r.add(report); err != nil {
			t.Fatal(err)
		}
	}
	return r
}

//proves:twins-agree
func TestALostTwinIsRunAgainAndTwinsOnOneNodeAreCopied(t *testing.T) {
	r := reportsOf(t, flow.Stage{Tasks: 4, Twins: true}, storedOn(0, 0, 7, 0), storedOn(1, 1, 8, 2), storedOn(2, 0, 7, 1), storedOn(3, 1, 8, 2))
	lone := r.takeLone()
	if len(lone) != 1 || lone[0].Piece.Box.From != 1 {
		t.Fatalf("it would copy %+v", lone)
	}
	lone[0].Stored = storedOn(1, 1, 8, 2, 3).Stored[0]
	r.mended(lone)
	if redo := r.lose(onNodes(1)); !slices.Equal(redo, []flow.Task{{Index: 2}}) || len(r.takeLone()) > 0 {
		t.Fatalf("it would redo %v", redo)
	}
	if err := r.add(storedOn(2, 0, 9, 3)); !errors.Is(err, errs.Corrupt) {
		t.Errorf("a twin that differs gave %v", err)
	}
	if err := r.add(storedOn(2, 0, 7, 3)); err != nil {
		t.Fatal(err)
	}
	results := make([]version.Result, 1)
	r.Gather(results)
	for i, want := range []*worker.Report{storedOn(0, 0, 7, 0, 3), storedOn(1, 1, 8, 2, 3)} {
		if got := results[0].Pieces; len(got) != 2 || !slices.Equal(got[i].Copies, want.Stored[0].Piece.Copies) {
			t.Errorf("the pieces are %+v", got)
		}
	}
}

func TestTwinsInOneRackAreCopied(t *testing.T) {
	r := reportsOf(t, flow.Stage{Tasks: 2, Twins: true}, storedOn(0, 0, 7, 1), storedOn(1, 0, 7, 101))
	if lone := r.takeLone(); len(lone) != 1 {
		t.Errorf("it would copy %+v", lone)
	}
}

func TestEitherTwinsSecondCopyServesIfItMustStayInTheRack(t *testing.T) {
	for copied := range 2 {
		twins := []*worker.Report{storedOn(0, 0, 7, 1), storedOn(1, 0, 7, 101)}
		r := reportsOf(t, flow.Stage{Tasks: 2, Twins: true}, twins...)
		r.takeLone()
		r.mended([]lonePiece{{storedOn(copied, 0, 7, 1+100*copied, 201).Stored[0], twins[copied], 0}})
		results := make([]version.Result, 1)
		if r.Gather(results); len(results[0].Pieces[0].Copies) != 2 {
			t.Errorf("with twin %d copied, the pieces are %+v", copied, results[0].Pieces)
		}
	}
}

func TestALostSentCopyIsCopiedUnlessBothAreLost(t *testing.T) {
	r := reportsOf(t, flow.Stage{Tasks: 3}, storedOn(0, 0, 7, 0, 1), storedOn(1, 1, 8, 1, 2), storedOn(2, 2, 9, 0, 3))
	redo := r.lose(onNodes(1, 2))
	if lone := r.takeLone(); !slices.Equal(redo, []flow.Task{{Index: 1}}) || len(lone) != 1 || lone[0].Piece.Copies[0].Node != 0 {
		t.Errorf("it would redo %v, and copy %+v", redo, lone)
	}
}
