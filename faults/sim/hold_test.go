package sim

import (
	"errors"
	"io"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/bench"
	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/timeouts"
)

// One version is overdue and one is purged, while each of the reader's nodes in turn is away for longer than its session lasts.
func TestAHoldOutlastsAnyNode(t *testing.T) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	memnet.Bubble(t, func(t *testing.T) {
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(time.Until(memnet.Epoch))
		dir, log := filepath.Join(t.TempDir(), "cluster"), history.NewLog(io.Discard)
		k, err := newCluster(Case{Scenario: "idle", Seed: 1}, dir, log)
		must(err)
		defer k.close()
		s := &stage{cluster: k}
		must(s.awaitServing())
		c, err := client.OpenOver(k.dir.Dial, dir, 2, 3)
		must(err)
		defer c.Close()

		first, err := bench.Observation{Name: "overdue", Samples: 1 << 17, DM: 0.01}.Ingest(k.life, c, nil)
		must(err)
		info, err := bench.Observation{Name: "purged", Samples: 1 << 17, DM: 0.01}.Ingest(k.life, c, nil)
		must(err)
		overdue, purged := first.Ref(), info.Ref()
		held, releaseOverdue, err := c.Hold(k.life, overdue)
		must(err)
		held, releasePurged, err := c.Hold(held, purged)
		must(err)
		defer releasePurged()
		_, err = c.Set(k.life, client.SetRequest{Signal: overdue.Name, Keep: new(1.0)})
		must(err)
		_, err = c.Purge(k.life, purged.Name)
		must(err)
		for _, node := range []int{2, 3} {
			back := k.down(true, node)
			time.Sleep(timeouts.For(k.nodes()).Pin + 5*time.Second)
			back()
			for s.serving() != nil {
				time.Sleep(time.Second)
			}
			_, err := c.Info(k.life, overdue.String())
			must(errors.Join(err, c.Read(held, info.Signal, info.Range(0, 8), make([]byte, info.BoxBytes(info.Range(0, 8))))))
		}
		releaseOverdue()
		for end := time.Now().Add(time.Minute); err == nil && time.Now().Before(end); time.Sleep(time.Second) {
			_, err = c.Info(k.life, overdue.String())
		}
		if !errors.Is(err, client.ErrNotFound) {
			t.Errorf("once it is released, the overdue version gives %v", err)
		}
	})
}
