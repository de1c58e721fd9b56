package catalog_test

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"maps"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/migration"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
)

func TestABackupWithAnUnknownMigrationIsRefused(t *testing.T) {
	c := catalogtest.New(t)
	readBack := func(ops ...catalog.Op) (failure error) {
		var backup bytes.Buffer
		_, err := c.Commit(t.Context(), nil, ops...)
		err = cmp.Or(err, c.Backup(t.Context(), "ours", &backup))
		info, entries, unread := catalog.ReadBackup(&backup)
		if err != nil || unread != nil || info.Format == 1 { // which releases up to 0.3.0 would take
			t.Fatalf("the backup has format %d: %v, %v", info.Format, err, unread)
		}
		for _, err := range entries {
			failure = cmp.Or(failure, err)
		}
		return failure
	}
	if err := readBack(catalog.BornMigrated()...); err != nil {
		t.Error(err)
	}
	if err := readBack(catalog.PutMigration("of-the-future", catalog.MigrationBegun)); !errors.Is(err, errs.Invalid) || !strings.Contains(err.Error(), "of-the-future") {
		t.Errorf("reading it gave %v", err)
	}
}

func TestABackupThatWasDisguisedForAnEarlierCommandIsRead(t *testing.T) {
	var backup bytes.Buffer
	packed, name := gzip.NewWriter(&backup), migration.Known[0]
	out := json.NewEncoder(packed)
	really := catalog.BackupInfo{Format: 2, Cluster: "ours"}
	err := errors.Join(
		out.Encode(catalog.BackupInfo{Format: 1, Cluster: "ours after an upgrade (restore it with the later release)", Really: &really}),
		out.Encode(map[string][]byte{"key": []byte(catalog.OwnPrefix + catalog.MigrationPrefix + name), "value": []byte("done")}),
		out.Encode(struct{}{}), packed.Close())
	info, entries, unread := catalog.ReadBackup(&backup)
	if err := cmp.Or(err, unread); err != nil || info != really {
		t.Fatalf("it begins with %+v: %v", info, err)
	}
	got := map[string]string{}
	for e, err := range entries {
		if got[e.Key] = string(e.Value); err != nil {
			t.Fatal(err)
		}
	}
	if !maps.Equal(got, map[string]string{catalog.MigrationPrefix + name: "done"}) {
		t.Errorf("it has %v", got)
	}
}
