package plan

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
)

// modest machines wait for their disks and links. Those of rented ones were
// measured, and they are short of processors.
var (
	modest = load.Rates{Compute: 1, Handle: 1.5e9, Wire: 160 << 20, Read: 1e9, Write: 250e6}
	rented = load.Rates{Compute: 0.44, Handle: 4.4e8, Wire: 1.8e8, Read: 2e9, Write: 2e9}
)

// machines returns the reports of n quiet two-core machines.
func machines(n int) []load.Report {
	reports := make([]load.Report, n)
	for i := range reports {
		reports[i] = load.Report{
			Node: i, Cores: 2, CPU: 1, Disk: 1, Network: 1,
			Usage: load.Usage{MemoryBudget: 5 << 30}, DiskFree: 1 << 40, Rates: modest, Worked: 1000,
		}
	}
	return reports
}

// mirror places piece k, of a signal on a cluster of n nodes.
type mirror func(k, n int, random *rand.Rand) [2]int

func even(k, n int, random *rand.Rand) [2]int {
	return [2]int{k % n, (k + 1 + random.IntN(n-1)) % n}
}
func paired(k, _ int, _ *rand.Rand) [2]int { return [2]int{k % 3, 3 + k%3} }
func scattered(k, n int, random *rand.Rand) [2]int {
	return [2]int{k % 3, (k%3 + 1 + random.IntN(n-1)) % n}
}

// job stands in for a dedispersion, with the bytes of the real methods.
type job struct {
	log2     int
	width    int64   // bytes a stored sample
	cpu      float64 // nanoseconds of arithmetic a sample
	detected bool
	place    mirror
}

func (j job) samples() int64 { return 1 << j.log2 }
func (j job) pieces() int    { return int(max(1, j.samples()*j.width>>23)) }

func (j job) stages(method string, shape flow.Shape) ([]flow.Stage, error) {
	n := j.samples()
	tasks := int(min(n>>16, max(int64(shape.Tasks), 16*n/shape.TaskMemory)))
	memory, seconds, result := 16*n/int64(tasks), j.cpu*1e-9*float64(n), 8*n
	if j.detected {
		result = n / 64
	}
	if method == Blocks {
		if j.log2 > 32 {
			return nil, errors.New("the sweep is too long")
		}
		return []flow.Stage{
			{Name: "decimate", Tasks: j.pieces(), AtData: true, ReadBytes: j.width * n, KeepBytes: n / 256, Seconds: 0.5e-9 * float64(n), Memory: 16 << 20},
			{Name: "edge", Tasks: 1, FetchBytes: n / 256, KeepBytes: n / 256, Seconds: seconds / 2048, Memory: n / 128},
			{Name: "blocks", Tasks: tasks, ReadBytes: j.width * n, FetchBytes: n / 256, StoreBytes: result, Seconds: seconds, Memory: memory},
		}, nil
	}
	return []flow.Stage{
		{Name: "gather", Tasks: j.pieces(), AtData: !shape.Relay, Relay: shape.Relay, ReadBytes: j.width * n, KeepBytes: j.width * n, Memory: 16 << 20},
		{Name: "columns", Tasks: tasks, FetchBytes: j.width * n, KeepBytes: 8 * n, Seconds: seconds / 4, Memory: memory},
		{Name: "rows", Tasks: tasks, FetchBytes: 8 * n, KeepBytes: 8 * n, Seconds: seconds / 2, Memory: memory},
		{Name: "back", Tasks: tasks, FetchBytes: 8 * n, StoreBytes: result, Seconds: seconds / 4, Memory: memory},
	}, nil
}

func (j job) on(nodes []load.Report, method string) Request {
	random := rand.New(rand.NewPCG(1, 1))
	r := Request{Nodes: nodes, Method: method, Stages: j.stages, Seed: 1}
	for k := range j.pieces() {
		r.Pieces = append(r.Pieces, Piece{Bytes: j.samples() * j.width / int64(j.pieces()), Nodes: j.place(k, len(nodes), random)})
	}
	r.Caching.Homes = func(ids []int) (homes [][2]int) {
		for k := range j.pieces() {
			run := k * len(ids) / j.pieces()
			homes = append(homes, [2]int{ids[run], ids[(run+1)%len(ids)]})
		}
		return homes
	}
	r.Caching.Widest, r.Caching.Least = len(nodes), len(nodes)+1
	return r
}

// best returns the quickest plan on an idle cluster, on the nodes that it was priced on.
func best(r Request) (Choice, api.Explanation, error) {
	s, err := New(r)
	if err != nil {
		return Choice{}, api.Explanation{}, err
	}
	alternatives, err := s.Alternatives(context.Background())
	if err != nil {
		return Choice{}, api.Explanation{}, err
	}
	var prices []Price
	for _, b := range alternatives.Plans {
		prices = append(prices, Price{Total: b.Seconds})
	}
	alt := slices.Index(prices, Price{Total: alternatives.Length()})
	c, err := s.Fit(alternatives, alt, s.ids(s.found[alt].nodes))
	return c, s.Explain(c, prices), err
}

func choose(t testing.TB, r Request) Choice {
	t.Helper()
	c, _, err := best(r)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

const (
	Blocks    = method.Subbands
	Transpose = method.Transpose
)
