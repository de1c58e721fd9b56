package sim

import (
	"io"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
)

func TestTheCatalogsStatusNamesAnotherLeaderOnceOneHasDied(t *testing.T) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	memnet.Bubble(t, func(t *testing.T) {
		time.Sleep(time.Until(memnet.Epoch))
		dir := filepath.Join(t.TempDir(), "cluster")
		k, err := newCluster(Case{Scenario: "idle", Seed: 1}, dir, history.NewLog(io.Discard))
		if err != nil {
			t.Fatal(err)
		}
		defer k.close()
		if err := (&stage{cluster: k}).awaitServing(); err != nil {
			t.Fatal(err)
		}
		admin, err := client.OpenOver(k.dir.Dial, dir)
		if err != nil {
			t.Fatal(err)
		}
		defer admin.Close()
		leader := func() int {
			status, err := admin.CatalogStatus(t.Context())
			if err != nil || status.Leader == nil {
				t.Fatalf("the status is %+v: %v", status, err)
			}
			return *status.Leader
		}
		first := leader()
		k.down(false, first)
		if leader() == first {
			t.Errorf("node %d is still said to lead", first)
		}
	})
}
