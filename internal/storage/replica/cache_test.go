package replica

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

func TestReadsThroughAHomeAskTheHoldersOnceAndSurviveItsFaults(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 5)
		const home, samples = 2, 300_007
		c.stores[home].cache.dirs, c.stores[home+1].cache.dirs = []string{t.TempDir()}, []string{t.TempDir()}
		data := noise(2 * samples)
		p := c.written(data)
		p.Box.To = samples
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
					_, err := reader.ReadBox(Through(c.ctx, Homes{home, home + 1}), segment.Job, signal.Ref{}, signal.ComplexInt8, []Piece{p}, box, got)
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
	if got, want := AlongRuns([]int{2, 4, 7}, holders), (Homes{7, 7, 7, 7, 7, 7, 4, 4, 4, 4, 4, 2, 2, 2, 2, 2, 2, 2}); !slices.Equal(got, want) {
		t.Errorf("the homes are %v, want %v", got, want)
	}
	if got := AlongRuns([]int{2, 4}, holders); slices.Contains(got, 7) {
		t.Errorf("a node that was left out is among %v", got)
	}
}
