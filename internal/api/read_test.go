package api_test

import (
	"errors"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

var stored = api.Signal{Name: "s", Version: 1, Meta: signal.Meta{Coding: signal.ComplexInt8, Samples: 200, NChan: 3, NPol: 2}}

// samplesOf lists a box's samples in the order of its layout.
func samplesOf(b signal.Box) (all [][2]int64) {
	for stream := b.Stream; stream < b.Stream+b.Streams; stream++ {
		for from, to := range b.Runs() {
			for i := from; i < to; i++ {
				all = append(all, [2]int64{int64(stream), i})
			}
		}
	}
	return all
}

func TestPartsLieEndToEndWithinTheLimit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var b signal.Box
		b.Stream = rapid.IntRange(0, 5).Draw(t, "stream")
		b.Streams = rapid.IntRange(0, 6-b.Stream).Draw(t, "streams")
		b.From = rapid.Int64Range(0, 200).Draw(t, "from")
		b.To = rapid.Int64Range(b.From, 200).Draw(t, "to")
		if b.Stride = rapid.Int64Range(0, 40).Draw(t, "stride"); b.Stride > 0 {
			b.Run, b.Offset = rapid.Int64Range(1, b.Stride).Draw(t, "run"), rapid.Int64Range(-50, 50).Draw(t, "offset")
		}
		limit := rapid.Int64Range(2, 1000).Draw(t, "limit")
		var joined [][2]int64
		for part := range stored.Parts(b, limit) {
			if size := stored.BoxBytes(part); size == 0 || size > limit || stored.CheckBox(part) != nil {
				t.Fatalf("part %+v has %d bytes", part, size)
			}
			joined = append(joined, samplesOf(part)...)
		}
		if !slices.Equal(joined, samplesOf(b)) {
			t.Fatalf("the parts of %+v are not its samples in order", b)
		}
	})
}

func TestBoxesOutsideTheSignalAreRefused(t *testing.T) {
	for _, b := range []signal.Box{
		{Streams: 1, To: 201}, {Streams: 1, From: -1}, {Streams: 1, From: 2, To: 1},
		{Streams: 7}, {Stream: -1, Streams: 1}, {Stream: math.MaxInt, Streams: math.MaxInt},
		{Streams: 1, Stride: 4}, {Streams: 1, Stride: -4, Run: 1}, {Streams: 1, Stride: 4, Run: 5}, {Streams: 1, Stride: 4, Run: 1, Offset: math.MinInt64},
	} {
		if err := stored.CheckBox(b); !errors.Is(err, errs.Invalid) {
			t.Errorf("%+v: %v", b, err)
		}
	}
}
