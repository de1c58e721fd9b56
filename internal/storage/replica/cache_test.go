package replica

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/base/spool"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// onRing returns homes in which every piece of the first stream has the first two nodes.
func onRing(nodes ...int) Homes { return Homes{lap: nodes, batch: math.MaxInt64} }

func TestReadsThroughAHomeAskTheHoldersOnceAndSurviveItsFaults(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 5)
		const home, samples = 2, 300_007
		c.stores[home].cache.dirs, c.stores[home+1].cache.dirs = []string{t.TempDir()}, []string{t.TempDir()}
		data := noise(2 * samples)
		p := c.written(data)
		p.Box.To = samples
		p.Sum = p.SumOf(data)
		var asked atomic.Int64
		for holder := range Copies {
			c.onGet(holder, func(*http.Request) { asked.Add(1) })
		}
		readAll := func() {
			var readers sync.WaitGroup
			for seed := range uint64(20) {
				readers.Go(func() {
					random := rand.New(rand.NewPCG(seed, 0))
					from := random.Int64N(samples)
					box := signal.Box{Streams: 1, From: from, To: from + 1 + random.Int64N(samples-from)}
					got, reader := make([]byte, 2*box.Len()), c.stores[home+seed%3]
					_, err := reader.ReadBox(Through(c.ctx, onRing(home, home+1)), segment.Job, signal.Ref{}, signal.ComplexInt8, []Piece{p}, box, got)
					if err != nil || !bytes.Equal(got, data[2*box.From:2*box.To]) {
						t.Errorf("%v was misread: %v", box, err)
					}
				})
			}
			readers.Wait()
		}
		if readAll(); asked.Load() != 1 {
			t.Errorf("the holders were asked %d times", asked.Load())
		}

		if len(c.stores[home+1].cache.pieces) != 1 {
			t.Error("the second home keeps no copy")
		}

		cache := &c.stores[home].cache
		cache.mu.Lock()
		for _, e := range cache.pieces {
			_, err := e.file.WriteAt([]byte{^data[samples]}, samples)
			c.must(err)
		}
		cache.mu.Unlock()
		readAll()
		c.nets[home].Stop()
		readAll()
	})
}

func TestACacheEvictsWhatWasReadLongestAgo(t *testing.T) {
	c := &cache{dirs: []string{t.TempDir()}, pieces: map[cacheKey]*cached{}}
	key := func(sum uint64) cacheKey { return cacheKey{sum: sum} }
	for _, sum := range []uint64{1, 2, 3, 1} {
		if err := c.read(t.Context(), key(sum), 100, nil, nil, func(context.Context, func([]byte) error) error { return nil }); err != nil {
			t.Fatal(err)
		}
	}
	if !c.makeRoom(c.pieces[key(1)], 250/CacheShare-200) || c.pieces[key(2)] != nil || c.bytes != 200 {
		t.Errorf("with room for 250 bytes it keeps %v", c.pieces)
	}
}

func TestHomesKeepToTheRunsOfASealedSignal(t *testing.T) {
	holders := []int{7, 7, 7, 2, 7, 7, 4, 4, 4, 4, 7, 2, 2, 2, 2, 2, 2, 4}
	pieces := make([]Piece, len(holders))
	for i, node := range holders {
		pieces[i] = Piece{Box: signal.Box{Streams: 1, From: int64(50+i) * 8, To: int64(51+i) * 8}, Stripe: new(Stripe), Copies: []Copy{{Site: Site{Node: node}}}}
	}
	if got, want := firstHomes(Deal([]int{2, 4, 7}, 1000, pieces), pieces), []int{7, 7, 7, 7, 7, 7, 4, 4, 4, 4, 4, 2, 2, 2, 2, 2, 2, 2}; !slices.Equal(got, want) {
		t.Errorf("the homes are %v, want %v", got, want)
	}
	if got := firstHomes(Deal([]int{2, 4}, 1000, pieces), pieces); slices.Contains(got, 7) {
		t.Errorf("a node that was left out is among %v", got)
	}
}

func firstHomes(homes Homes, pieces []Piece) (nodes []int) {
	for i := range pieces {
		first, _ := homes.Of(&pieces[i])
		nodes = append(nodes, first)
	}
	return nodes
}

func TestHomesGoRoundTheRingInRunsAndTheShortLastPieceEndsOne(t *testing.T) {
	const batches, samples = 192, 192*100 - 37
	pieces := make([]Piece, batches)
	for i := range pieces {
		pieces[i].Box = signal.Box{Streams: 1, From: int64(i) * 100, To: min(samples, int64(i+1)*100)}
	}
	ring := []int{5, 3, 9}
	homes := Deal(ring, samples, pieces)
	for i := range pieces {
		if first, second := homes.Of(&pieces[i]); first != ring[i/mostRun%3] || second != ring[(i/mostRun+1)%3] {
			t.Fatalf("piece %d is at home on %d and %d", i, first, second)
		}
	}
}

// cachingCluster returns five nodes with caches, a piece on the first two, and each node's count of reads and delay in serving them.
func cachingCluster(t *testing.T) (c *cluster, p Piece, data []byte, asked, delay *[5]atomic.Int64) {
	c, data, asked, delay = newCluster(t, 5), noise(600_000), new([5]atomic.Int64), new([5]atomic.Int64)
	p = c.written(data)
	p.Box.To = int64(len(data) / 2)
	p.Sum = p.SumOf(data)
	for node, s := range c.stores {
		s.cache.dirs = []string{t.TempDir()}
		c.onGet(node, func(*http.Request) {
			asked[node].Add(1)
			time.Sleep(time.Duration(delay[node].Load()))
		})
	}
	return c, p, data, asked, delay
}

// readWhole has a node read a piece through some homes, and returns how long that took.
func (c *cluster) readWhole(t *testing.T, reader int, homes Homes, p Piece, want []byte) time.Duration {
	t.Helper()
	got, began := make([]byte, len(want)), time.Now()
	if _, err := c.stores[reader].ReadBox(Through(c.ctx, homes), segment.Job, signal.Ref{}, signal.ComplexInt8, []Piece{p}, p.Box, got); err != nil || !bytes.Equal(got, want) {
		t.Errorf("node %d misread the piece: %v", reader, err)
	}
	return time.Since(began)
}

func TestAFilledCacheServesWithoutTheHoldersAndItsReadersKeepWhatIsPopular(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, p, data, asked, _ := cachingCluster(t)
		homes := onRing(2, 3)
		c.stores[4].FillCaches(c.ctx, homes, []Piece{p}, true)
		if !c.stores[2].cache.has(keyOf(&p)) || !c.stores[3].cache.has(keyOf(&p)) {
			t.Error("a home lacks the piece")
		}
		c.readWhole(t, 4, homes, p, data)
		homes.Keep = true
		for range 5 {
			c.readWhole(t, 4, homes, p, data)
		}
		// The second home asked the first, and the reader asked twice.
		if holders, homes := asked[0].Load()+asked[1].Load(), asked[2].Load()+asked[3].Load(); holders != 1 || homes != 3 {
			t.Errorf("the holders were asked %d times, and the homes %d", holders, homes)
		}
	})
}

func TestAColdHomeIsWaitedForAndAStalledOneIsLeftOnce(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, p, data, asked, delay := cachingCluster(t)
		for holder := range Copies {
			delay[holder].Store(int64(3 * time.Second))
		}
		c.readWhole(t, 4, onRing(2), p, data)
		if c.stores[4].reads.shunned(cacheCopy(2).Segment) || asked[2].Load() != 2 {
			t.Errorf("the reader left a home that was filling, after %d requests", asked[2].Load())
		}
		for holder := range Copies {
			delay[holder].Store(0)
		}
		delay[2].Store(int64(time.Minute))
		if first, second := c.readWhole(t, 4, onRing(2), p, data), c.readWhole(t, 4, onRing(2), p, data); first > 2*leastLastTimeout || second > fillWait {
			t.Errorf("past a stalled home, reads took %v and then %v", first, second)
		}
	})
}

func TestRowsThatDoNotMatchTheirChecksumAreNotCached(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, p, _, _, _ := cachingCluster(t)
		p.Sum++
		if c.stores[4].FillCaches(c.ctx, onRing(2), []Piece{p}, true) || c.stores[2].cache.has(keyOf(&p)) {
			t.Error("the home has kept them")
		}
	})
}

func TestFillsTakeNoMoreThanTheirRoomHoweverManyPiecesAreAskedFor(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		const pieces, size, atOnce = 24, 20_000, 3
		home := c.stores[2]
		home.cache.dirs, home.fillRooms[0] = []string{t.TempDir()}, spool.NewBudget(atOnce*size, nil, nil)
		var mu sync.Mutex
		var held, most int64
		home.SetAside = func(bytes int64) {
			mu.Lock()
			defer mu.Unlock()
			held += bytes
			most = max(most, held)
		}
		var readers sync.WaitGroup
		for holder := range Copies {
			c.onGet(holder, func(*http.Request) { time.Sleep(20 * time.Millisecond) })
		}
		data := noise(size)
		stored := make([]Piece, pieces)
		for i := range stored {
			stored[i] = c.written(data)
		}
		for _, p := range stored {
			p.Box.To = size / 2
			p.Sum = p.SumOf(data)
			readers.Go(func() {
				var got bytes.Buffer
				if err := home.readCached(c.ctx, segment.Job, newAtHome(&p, 2), []segment.Span{{To: 2}}, &got); err != nil || !bytes.Equal(got.Bytes(), data[:2]) {
					t.Errorf("a sliver was misread: %v", err)
				}
			})
		}
		if readers.Wait(); most < size || most > atOnce*size || held != 0 {
			t.Errorf("fills took up to %d bytes of the jobs' memory, and still have %d", most, held)
		}
	})
}

func TestAPieceOnItsWayIsNotEvictedForAnotherButIsGivenUpOnceNobodyWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &cache{dirs: []string{t.TempDir()}, pieces: map[cacheKey]*cached{}}
		ctx, leave := context.WithCancel(t.Context())
		go c.read(ctx, cacheKey{sum: 1}, 100, nil, nil, func(ctx context.Context, _ func([]byte) error) error { //nolint:errcheck // it is cancelled
			<-ctx.Done()
			return ctx.Err()
		})
		synctest.Wait()
		c.bytes += 100
		if c.makeRoom(&cached{size: 100}, 150/CacheShare-100) || !c.has(cacheKey{sum: 1}) {
			t.Error("with room for one piece, another takes that of the one on its way")
		}
		leave()
		if time.Sleep(homeTimeout + time.Second); c.has(cacheKey{sum: 1}) {
			t.Error("the fill goes on for nobody")
		}
	})
}
