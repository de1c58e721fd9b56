package node_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// catalogOf returns a way to the catalog behind the nodes' backs.
func catalogOf(t *testing.T, c *clustertest.Cluster) *catalog.Catalog {
	cfg := catalog.Config{Node: config.MaxNodes, Nodes: len(c.Nodes), TLS: must(config.OpenNode(c.NodeDir(0))).Identity.Client(trust.AnyNode)}
	for _, n := range c.Nodes {
		cfg.Members = append(cfg.Members, catalog.Member{Node: n.ID, Addr: n.Address.Catalog()})
	}
	cat := must(catalog.New(cfg))
	t.Cleanup(cat.Close)
	return cat
}

func editCatalog(t *testing.T, cat *catalog.Catalog, ops ...catalog.Op) {
	err := member.Persist(t.Context(), "editing the catalog", func() error {
		_, err := cat.Commit(t.Context(), nil, ops...)
		return err
	})
	must(0, err)
}

func TestOnlyAdministrationIsServedUntilTheMigrationsFinish(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, 3, 1), t.Context()
	cat := catalogOf(t, c)
	const unreadable = version.RecordPrefix + "x 000000000001" // holds up the first migration
	editCatalog(t, cat, catalog.DeletePrefix(catalog.MigrationPrefix), catalog.Put(unreadable, []byte("?")))
	must(0, c.Stop(ctx, c.Nodes...))
	c.Restart()
	admin := c.Client()

	var users sync.WaitGroup
	for name, call := range map[string]func() error{
		"info": func() error { _, err := admin.Info(ctx, "y"); return err },
		"SQL":  func() error { _, err := pgx.Connect(ctx, must(admin.SQLURL(ctx))); return err },
	} {
		users.Go(func() {
			if err := call(); err == nil || !strings.Contains(err.Error(), "is being upgraded (migration 1 of") {
				t.Errorf("%s gave %v", name, err)
			}
		})
	}
	users.Wait()
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		out, err := exec.Command(clustertest.Binary(t), "cluster", "status", "--dir", c.Dir).CombinedOutput()
		if err != nil && bytes.Contains(out, []byte("being upgraded: migration 1 of")) && bytes.Contains(out, []byte(unreadable)) {
			break
		} else if time.Since(began) > time.Minute {
			t.Fatalf("status gave %v: %s", err, out)
		}
	}
	must(0, admin.BackUpCatalog(ctx, func(r io.Reader) error { _, err := io.Copy(io.Discard, r); return err }))

	// A call that is waiting goes through, though the node that may have been migrating has died.
	users.Go(func() {
		meta := client.Meta{Kind: client.Voltage, Coding: client.ComplexInt8, Samples: 8, NChan: 1, NPol: 1, FreqMHz: 1400, BWMHz: 16, Rate: 16e6}
		if _, err := admin.Ingest(ctx, "y", client.FromBytes(meta, make([]byte, 16)), client.IngestOptions{}); err != nil {
			t.Error(err)
		}
	})
	c.Kill(0)
	editCatalog(t, cat, catalog.Delete(unreadable))
	users.Wait()
}

func TestANodeRefusesWhatALaterBuildHasMigrated(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, 3, 1), t.Context()
	cat := catalogOf(t, c)
	if roster := must(cat.Get(ctx, catalog.RosterKey)); roster.Decode(new(struct{})) == nil {
		t.Errorf("0.3.0 could read the roster %s, and so join", roster.Value)
	}
	editCatalog(t, cat, catalog.PutMigration("of-the-future", catalog.MigrationBegun))
	must(0, c.Stop(ctx, c.Nodes[2]))
	if err := c.Start(ctx, clustertest.Binary(t), c.Nodes[2]); err == nil || !bytes.Contains(must(os.ReadFile(c.LogFile(2))), []byte("of-the-future")) {
		t.Errorf("its start gave %v", err)
	}

	path := filepath.Join(c.NodeDir(2), "node.json")
	must(0, os.WriteFile(path, bytes.Replace(must(os.ReadFile(path)), []byte(`"pages"`), []byte(`"pages", "of-the-future"`), 1), 0o600))
	if _, err := config.OpenNode(c.NodeDir(2)); !errors.Is(err, errs.Invalid) || !strings.Contains(err.Error(), "of-the-future") {
		t.Errorf("opening its directory gave %v", err)
	}
}
