package replica

import "slices"

// mostRun is about the most batches in a row that have one home. With longer runs a part of a recording would be on very few nodes.
const mostRun = 32

// Homes says which nodes cache each piece of a signal. That follows from the piece's place in the
// signal, so readers need no directory. The zero value has no nodes.
type Homes struct {
	// Keep has a reader also cache the pieces of which it fetches much, so that a popular signal's copies spread.
	Keep bool

	lap []int // the first home of each batch, over and over
	// batch is the samples in one, and first the number of the batch with which a lap begins.
	batch, first int64
}

// Deal lays a signal of so many samples out round a ring of nodes in unbroken runs, as if it were stored evenly, so that a job finds
// the rows of its stretches at hand. pieces are those that will be read, in order. If they are sealed on the ring's nodes, they keep their own runs.
func Deal(ring []int, samples int64, pieces []Piece) Homes {
	if len(ring) == 0 || len(pieces) == 0 {
		return Homes{}
	}
	h := Homes{batch: batchOf(pieces)}
	if h.lap = ownRuns(ring, pieces, h.batch); h.lap != nil {
		h.first = pieces[0].Box.From / h.batch
		return h
	}
	batches := Batches(samples, pieces)
	laps := (batches-1)/(mostRun*len(ring)) + 1
	h.lap = make([]int, max(len(ring), (batches-1)/laps+1))
	for i := range h.lap {
		h.lap[i] = ring[i*len(ring)/len(h.lap)]
	}
	return h
}

// Batches returns about how many pieces a signal of so many samples has, if they are like some of them.
func Batches(samples int64, pieces []Piece) int {
	return int((max(1, samples)-1)/batchOf(pieces) + 1)
}

func batchOf(pieces []Piece) (samples int64) {
	for i := range pieces {
		samples = max(samples, pieces[i].Box.Len())
	}
	return max(1, samples)
}

// ownRuns returns the holder of each sealed batch, so that only twins' rows need caching. A batch that has strayed from its run, or whose
// holder is not in the ring, joins the run before. It returns nil unless the pieces are sealed batches in a row, mostly in runs on the ring.
func ownRuns(ring []int, pieces []Piece, batch int64) []int {
	inRing, holders := make(map[int]bool, len(ring)), make([]int, len(pieces))
	for _, node := range ring {
		inRing[node] = true
	}
	for i := range pieces {
		p := &pieces[i]
		if p.Stripe == nil || p.Box.Stride != 0 || p.Box.From/batch != pieces[0].Box.From/batch+int64(i) {
			return nil
		}
		holders[i] = p.Copies[0].Node
	}
	lap, leastRun := make([]int, len(holders)), min(3, (len(holders)/len(ring)+1)/2)
	home, strays := ring[0], 0
	for i, holder := range holders {
		if next := holders[i:min(len(holders), i+max(1, leastRun))]; inRing[holder] && (i == 0 || len(next) >= leastRun && slices.Min(next) == slices.Max(next)) {
			home = holder
		}
		if lap[i] = home; home != holder {
			strays++
		}
	}
	if 3*strays > len(lap) {
		return nil
	}
	return lap
}

// Any reports whether there are homes.
func (h Homes) Any() bool { return len(h.lap) > 0 }

// Of returns a piece's two homes. There must be some. The second is the next run's
// first, so each node has two runs that touch, and both twins of a stretch find their rows.
func (h Homes) Of(p *Piece) (first, second int) {
	turn := p.Sum
	if p.Box.Stride == 0 {
		turn = uint64(p.Box.From/h.batch-h.first) + uint64(p.Box.Stream/max(1, p.Box.Streams))
	}
	at := int(turn % uint64(len(h.lap)))
	for _, node := range h.lap[at:] {
		if node != h.lap[at] {
			return h.lap[at], node
		}
	}
	return h.lap[at], h.lap[0]
}
