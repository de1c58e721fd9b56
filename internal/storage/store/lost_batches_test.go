package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// forgetful is an ingest of twelve batches. The backup has the first three, and the next six were saved after it.
type forgetful struct {
	*cluster
	src     *source
	request api.IngestRequest
	in      api.Ingest
	before  []catalog.Entry
}

const forgottenBatch = 64 // samples

func newForgetful(t *testing.T, d api.Distribution, gaps ...signal.Gap) *forgetful {
	f := &forgetful{cluster: newCluster(t, 4), src: newSource(1, signal.ComplexInt8, 2, 12*forgottenBatch-5)}
	f.src.gaps, f.request = gaps, f.src.request("x", d)
	f.request.MostBatchSamples = forgottenBatch
	f.resume()
	f.put(0, 3)
	f.before = f.backup()
	f.put(3, 9)
	return f
}

func (f *forgetful) resume() {
	var err error
	f.in, err = f.stores[0].BeginIngest(f.ctx, ann, f.request)
	f.must(err)
}

func (f *forgetful) put(from, to int64) {
	for index := from; index < to; index++ {
		f.must(f.src.put(f.ctx, f.stores[0], f.in, index))
	}
}

func (f *forgetful) close() error {
	return second(f.stores[1].CloseIngest(f.ctx, ann, api.CloseIngest{Ref: f.in.Ref, Samples: f.src.meta.Samples}))
}

func TestAnOpenIngestTakesItsBatchesBackAfterARestore(t *testing.T) {
	gap := signal.Gap{Streams: 1, From: 4*forgottenBatch + 8, To: 4*forgottenBatch + 16}
	kinds := map[string]func(*testing.T) *forgetful{
		"plain":     func(t *testing.T) *forgetful { return newForgetful(t, api.Distribution{}) },
		"with gaps": func(t *testing.T) *forgetful { return newForgetful(t, api.Distribution{}, gap) },
		"by stream": func(t *testing.T) *forgetful { return newForgetful(t, api.Distribution{Key: api.ByStream}) },
	}
	for kind, begin := range kinds {
		for when, finish := range map[string]func(*forgetful){
			"it is resumed": func(f *forgetful) {
				f.acceptLoss(f.before)
				if f.resume(); !slices.Equal(f.in.Saved, []int64{0, 1, 2, 3, 4, 5, 6, 7, 8}) {
					f.t.Fatalf("it has the batches %v", f.in.Saved)
				}
				f.put(9, 12)
				f.must(f.close())
			},
			"it is closed behind the hole": func(f *forgetful) {
				nodes := f.restoreWithLoss(f.before)
				f.put(9, 12)
				f.refused(errs.Unavailable, f.close())
				f.run(nodes...).eventually(f.close)
			},
			"it is closed by hand": func(f *forgetful) {
				f.acceptLoss(f.before)
				f.put(9, 12)
				f.must(second(f.stores[1].CloseIngest(f.ctx, ann, api.CloseIngest{Ref: f.in.Ref, Saved: true})))
			},
			"lost+found is purged": func(f *forgetful) {
				f.acceptLoss(f.before)
				f.deleteLost()
				f.put(9, 12)
				f.must(f.close())
			},
			"its close was forgotten too": func(f *forgetful) {
				f.put(9, 12)
				f.must(f.close())
				f.chores()
				f.acceptLoss(f.before)
				f.must(f.close())
			},
			"a node is down": func(f *forgetful) {
				f.stop(3)
				f.run(f.restoreWithLoss(f.before)...)
				f.put(9, 12)
				f.eventually(f.close)
				f.start(3)
				f.run(3)
			},
			"it is restored twice": func(f *forgetful) {
				f.acceptLoss(f.before)
				f.resume()
				f.put(9, 12)
				f.run(f.restoreAs(6, f.before)...).eventually(f.close)
			},
		} {
			t.Run(fmt.Sprint(kind, ", when ", when), func(t *testing.T) {
				memnet.Test(t, func(t *testing.T) {
					f := begin(t)
					finish(f)
					f.must(f.reads("x", f.src))
					f.deleteLost()
					f.eventually(f.settled)
					f.must(f.reads("x", f.src))
				})
			})
		}
	}
}

func TestABatchThatWasSentTwiceWithDifferentSamplesIsNotTakenBack(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := newForgetful(t, api.Distribution{})
		f.acceptLoss(f.before)
		f.must(newSource(2, signal.ComplexInt8, 2, f.src.meta.Samples).put(f.ctx, f.stores[0], f.in, 5))
		f.run(f.restoreAs(6, f.before)...).found()
		if f.resume(); !slices.Equal(f.in.Saved, []int64{0, 1, 2, 3, 4, 6, 7, 8}) {
			t.Errorf("it has the batches %v", f.in.Saved)
		}
	})
}
