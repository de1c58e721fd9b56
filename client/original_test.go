package client_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

func TestTheOriginalRestoresEveryKindOfScan(t *testing.T) {
	t.Parallel()
	const batch = 1 << 16
	cluster := clustertest.Start(t, 3, 1)
	ctx, c := t.Context(), cluster.Client()
	lose := func(t *testing.T, starts ...[]byte) {
		for _, start := range starts {
			cluster.Lose(copiesOf(t, cluster, start[:64])...)
		}
	}
	again := func(name string, source client.Source) error {
		return second(c.Ingest(ctx, name, source, client.IngestOptions{}))
	}
	restoredButShort := func(t *testing.T, name string, n noise) {
		if err := again(name, n.source()); !errors.Is(err, client.ErrExists) || !strings.Contains(err.Error(), "stored again") {
			t.Errorf("got %v", err)
		}
		expect(t, second(c.Check(ctx, name)), nil)
	}

	t.Run("the gap before a late append", func(t *testing.T) {
		first, late := newNoise(batch, 1).at(0), newNoise(batch, 2).at(batch+1000)
		first.ingest(t, c, "late")
		expect(t, second(late.appendTo(t, c, "late")), nil)
		lose(t, make([]byte, 64))
		expect(t, errors.Join(again("late", first.source()), second(c.Check(ctx, "late"))), nil)
		lose(t, make([]byte, 64), late.data)
		expect(t, errors.Join(second(late.appendTo(t, c, "late")), second(c.Check(ctx, "late"))), nil)
		expect(t, second(c.Purge(ctx, "late")), nil)
	})
	t.Run("an ingest that was closed early", func(t *testing.T) {
		n := newNoise(4*batch, 3)
		n.ingestButTheThird(t, c, "cut")
		expect(t, second(c.CloseIngestAndDiscard(ctx, "cut")), nil)
		lose(t, n.data)
		restoredButShort(t, "cut", n)
	})
	t.Run("an ingest that was closed with a hole", func(t *testing.T) {
		n := newNoise(4*batch, 4)
		n.ingestButTheThird(t, c, "holed")
		expect(t, second(c.CloseIngest(ctx, "holed")), nil)
		lose(t, n.data, n.data[2*3*batch:])
		restoredButShort(t, "holed", n)
	})
	t.Run("an original of unknown length", func(t *testing.T) {
		n := newNoise(4*batch, 5).at(0)
		n.ingest(t, c, "piped")
		lose(t, n.data[2*batch:])
		pipe := n.source()
		pipe.Meta.Samples, pipe.Fingerprint = 0, "a pipe"
		expect(t, errors.Join(again("piped", pipe), second(c.Check(ctx, "piped"))), nil)
	})
	t.Run("the second of two like scans", func(t *testing.T) {
		one, two := newNoise(batch, 6), newNoise(batch, 7)
		one.ingest(t, c, "alike")
		expect(t, errors.Join(second(two.appendTo(t, c, "alike")), second(newNoise(batch, 8).appendTo(t, c, "alike"))), nil)
		lose(t, one.data, two.data)
		expect(t, again("alike", newNoise(batch, 9).source()), client.ErrExists)
		expect(t, again("alike", two.source()), nil)
		expect(t, errors.Join(again("alike", one.source()), second(c.Check(ctx, "alike"))), nil)
	})
}
