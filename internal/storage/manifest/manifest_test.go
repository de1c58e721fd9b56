package manifest

import (
	"iter"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// pageFiles keeps pages in memory, and counts the reads.
type pageFiles struct {
	files  map[segment.Name][]byte
	opened int
}

func (s *pageFiles) builder(leaf int) *Builder {
	return &Builder{Leaf: leaf, Open: s.open, Write: func(data []byte, _ bool) (replica.Piece, error) {
		file, name := replica.Blob(int64(len(data))), segment.Name{Owner: 7, Serial: uint64(len(s.files))}
		file.Copies, s.files[name] = []replica.Copy{{File: name}, {File: name}}, data
		return file, nil
	}}
}

func (s *pageFiles) open(file replica.Piece) (*Page, error) {
	s.opened++
	return Decode(s.files[file.Copies[0].File])
}

func randomPiece(random *rand.Rand, from int64) replica.Piece {
	p := replica.Piece{
		Box:  signal.Box{Stream: random.IntN(3), Streams: 1 + random.IntN(2), From: from, To: from + 1 + random.Int64N(20)},
		Size: 1 + random.Int64N(1<<26), Sum: random.Uint64(), Scan: random.IntN(3), Gen: random.Uint32N(2),
	}
	name := segment.Name{Owner: random.Uint64N(2), Serial: random.Uint64(), Origin: random.Uint64N(2)}
	for range replica.Copies {
		p.Copies = append(p.Copies, replica.Copy{Site: replica.Site{Segment: random.IntN(300), Node: random.IntN(75)}, File: name})
		name.Serial += random.Uint64N(2)
	}
	if p.Sum%3 == 0 {
		p.Further = []replica.Site{{Segment: int(p.Sum % 2), Node: 80}}
	}
	if random.IntN(5) == 0 {
		p.Box.Stride, p.Box.Run, p.Box.Offset = 4, 2, -3
		p.Gaps = []signal.Gap{{Streams: 1, From: -5, To: from + 1, Swept: true, Inherited: random.IntN(2) == 0}}
	}
	return p
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func collect(pieces iter.Seq2[replica.Piece, error]) (all []replica.Piece) {
	for p, err := range pieces {
		all = append(all, must(p, err))
	}
	return all
}

// TestTreesListWhatTheyWereGiven builds by any mix of appends and flushes, and compares with a plain list.
func TestTreesListWhatTheyWereGiven(t *testing.T) {
	for seed := range uint64(30) {
		random, s := rand.New(rand.NewPCG(seed, 0)), &pageFiles{files: map[segment.Name][]byte{}}
		var all []replica.Piece
		var tree []Child
		for range 1 + random.IntN(60) {
			b := s.builder(1 + int(seed%4))
			must(0, b.Continue(tree))
			for range 1 + random.IntN(20) {
				all = append(all, randomPiece(random, int64(len(all))*10))
				must(0, b.Add(all[len(all)-1]))
			}
			if random.IntN(2) == 0 {
				tree = must(b.Flush())
			} else {
				tree = []Child{must(b.Finish([]byte("note")))}
			}
			if len(tree) > 3*(Fanout-1) {
				t.Fatalf("seed %d: %d pieces have %d children", seed, len(all), len(tree))
			}
		}
		root := &Page{Children: tree}
		if got := collect(root.All(s.open)); !reflect.DeepEqual(got, all) || root.Totals() != (&Page{Pieces: all}).Totals() {
			t.Fatalf("seed %d: %d pieces came back as %d, with totals %+v", seed, len(all), len(got), root.Totals())
		}
		from := random.Int64N(int64(len(all)) * 10)
		want := slices.DeleteFunc(slices.Clone(all), func(p replica.Piece) bool { return p.Box.To <= from || p.Box.From >= from+15 })
		s.opened = 0
		if got := collect(root.During(s.open, from, from+15)); len(got)+len(want) > 0 && !reflect.DeepEqual(got, want) || s.opened > 9 {
			t.Fatalf("seed %d: a short range gave %d pieces from %d pages, want %d", seed, len(got), s.opened, len(want))
		}
	}
}

func TestGapsEndALeafEarly(t *testing.T) {
	s := &pageFiles{files: map[segment.Name][]byte{}}
	b, p := s.builder(1024), randomPiece(rand.New(rand.NewPCG(1, 0)), 0)
	p.Gaps = make([]signal.Gap, leafGaps)
	must(0, b.Add(p, p, p))
	if leaves := must(b.Flush()); len(leaves) != 3 {
		t.Errorf("there are %d leaves", len(leaves))
	}
}

func FuzzDecode(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 0))
	page := &Page{Note: []byte("{}"), Children: []Child{{File: randomPiece(random, 0), Level: Top}}}
	for i := range int64(8) {
		page.Pieces = append(page.Pieces, randomPiece(random, i))
	}
	whole := page.Encode()
	for n := range whole {
		if _, err := Decode(whole[:n]); err == nil {
			f.Fatalf("the first %d of %d bytes were accepted", n, len(whole))
		}
	}
	f.Add(whole)
	f.Add(sealedPage().Encode())
	f.Add((&Page{Summary: &Summary{Shares: []Share{{Rows: 1}}, Edges: []signal.Gap{{To: 1}}}}).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		page, err := Decode(data)
		if err != nil {
			return
		}
		if page.Memory() > 20*int64(len(data))+100 {
			t.Fatalf("%d bytes took %d", len(data), page.Memory())
		}
		if again, err := Decode(page.Encode()); err != nil || !reflect.DeepEqual(again, page) {
			t.Fatalf("%+v came back as %+v, %v", page, again, err)
		}
	})
}

func TestSummariesCountASampleInSeveralGapsOnce(t *testing.T) {
	const streams = 37
	for seed := range uint64(20) {
		random, s := rand.New(rand.NewPCG(seed, 1)), &pageFiles{files: map[segment.Name][]byte{}}
		b, lost := s.builder(2), map[[2]int64]bool{}
		for from, n := int64(0), 0; n < 700; from, n = from+random.Int64N(8), n+1 {
			p := randomPiece(random, from)
			p.Gaps = nil
			for range random.IntN(4) {
				g := signal.Gap{Stream: random.IntN(streams), From: from + random.Int64N(3), To: p.Box.To - random.Int64N(3), Inherited: true, Swept: random.IntN(2) == 0}
				if g.Streams = 1 + random.IntN(streams-g.Stream); g.From < g.To {
					p.Gaps = append(p.Gaps, g)
				}
				for i := range int64(g.Streams) * max(0, g.To-g.From) {
					lost[[2]int64{int64(g.Stream) + i%int64(g.Streams), g.From + i/int64(g.Streams)}] = true
				}
			}
			must(0, b.Add(p))
		}
		top, tally := &Page{Children: []Child{must(b.Finish(nil))}}, Tally{Within: signal.Box{Streams: streams, To: math.MaxInt64}}
		all := func(Totals) bool { return true }
		must(0, tally.AddPage(top, s.open, all, all))
		if got := tally.Finish(math.MaxInt64).GapSamples; got != int64(len(lost)) {
			t.Errorf("seed %d: %d samples are in gaps, want %d", seed, got, len(lost))
		}
	}
}

// Release 73ec1df summed up an inner page by adding the sizes of its gaps.
func TestAnEarlierReleasesSummaryCountsASampleInSeveralGapsOnce(t *testing.T) {
	const pieces, covered, added = 3 * Fanout, 5, 6 // the last two are the samples in each piece's gaps
	count := func(earlier bool) int64 {
		random, s := rand.New(rand.NewPCG(1, 1)), &pageFiles{files: map[segment.Name][]byte{}}
		b := s.builder(1)
		for from := int64(0); from < 10*pieces; from += 10 {
			p := randomPiece(random, from)
			p.Box = signal.Box{Streams: 2, From: from, To: from + 10}
			p.Gaps = []signal.Gap{{Streams: 2, From: from + 1, To: from + 3}, {Streams: 1, From: from + 2, To: from + 4}}
			must(0, b.Add(p))
		}
		top := &Page{Children: []Child{must(b.Finish(nil))}}
		for name, data := range s.files {
			if page := must(Decode(data)); earlier && page.Summary != nil {
				page.Summary.GapSamples = page.Summary.GapSamples / covered * added
				data = page.Encode()
				s.files[name] = data[:len(data)-1] // it wrote no flags
			}
		}
		tally, all := Tally{Within: signal.Box{Streams: 2, To: math.MaxInt64}, List: 1}, func(Totals) bool { return true }
		must(0, tally.AddPage(top, s.open, all, all))
		return tally.Finish(math.MaxInt64).GapSamples
	}
	if got := count(false); got != pieces*covered {
		t.Fatalf("with this release's pages, %d samples are in gaps, want %d", got, pieces*covered)
	}
	if got := count(true); got != pieces*covered {
		t.Errorf("%d samples are in gaps, want %d", got, pieces*covered)
	}
}

// TestSummariesGiveWhatThePiecesWould has gaps that run on from page to page, and pieces that overlap in time.
func TestSummariesGiveWhatThePiecesWould(t *testing.T) {
	const pieces, listed = 700, 5
	for seed := range uint64(20) {
		random, s := rand.New(rand.NewPCG(seed, 1)), &pageFiles{files: map[segment.Name][]byte{}}
		b, shares := s.builder(2), map[placement.Group]Share{}
		var gaps []signal.Gap
		for from, n := int64(0), 0; n < pieces; from, n = from+random.Int64N(8), n+1 {
			p := randomPiece(random, from)
			p.Gaps, p.Copies[0].Site, p.Copies[1].Site = nil, replica.Site{Segment: n % 3}, replica.Site{Node: n % 5}
			if start := from + random.Int64N(2); random.Uint64N(4) <= seed%4 && start < p.Box.To {
				p.Gaps = []signal.Gap{{Stream: random.IntN(2), Streams: 1, From: start, To: max(start+1, p.Box.To-random.Int64N(3))}}
			}
			g := placement.FirstGroup(p)
			shares[g], gaps = Share{g, shares[g].Rows + int64(p.Box.Streams), shares[g].Bytes + p.Size, 0}, append(gaps, p.Gaps...)
			must(0, b.Add(p))
		}
		top, tally := &Page{Children: []Child{must(b.Finish(nil))}}, Tally{Within: signal.Box{Streams: 2, To: math.MaxInt64}, List: listed}
		all := func(Totals) bool { return true }
		s.opened = 0
		must(0, tally.AddPage(top, s.open, all, all))
		sum := tally.Finish(math.MaxInt64)
		gaps = signal.MergeGaps(gaps)
		var samples int64
		for _, g := range gaps {
			samples += int64(g.Streams) * (g.To - g.From)
		}
		if sum.GapCount != int64(len(gaps)) || sum.GapSamples != samples || !slices.Equal(tally.Listed, gaps[:min(listed, len(gaps))]) {
			t.Errorf("seed %d: %d gaps of %d samples from %v, want %d of %d", seed, sum.GapCount, sum.GapSamples, tally.Listed, len(gaps), samples)
		}
		if len(sum.Shares) != len(shares) || slices.ContainsFunc(sum.Shares, func(got Share) bool { return got != shares[got.Group] }) {
			t.Errorf("seed %d: the groups hold %v, want %v", seed, sum.Shares, shares)
		}
		if len(gaps) > 20*listed && s.opened > len(s.files)/3 {
			t.Errorf("seed %d: it read %d of %d pages", seed, s.opened, len(s.files))
		}
	}
}
