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

func TestAnEarlierCommandSavesABackupThatOnlyThisReleaseRestores(t *testing.T) {
	c := catalogtest.New(t)
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	var usual, earlier bytes.Buffer
	_, err := c.Commit(t.Context(), nil, append(catalog.BornMigrated(), catalog.Put("key", []byte("value")))...)
	check(cmp.Or(err, c.Backup(t.Context(), "ours", &usual), c.BackupForEarlierCommand(t.Context(), "ours", &earlier)))

	// This is what earlier releases see of it.
	unpacked, err := gzip.NewReader(bytes.NewReader(earlier.Bytes()))
	check(err)
	var seen struct {
		Format  int `json:"chirpdb_catalog_backup"`
		Cluster string
		Key     []byte
	}
	for in := json.NewDecoder(unpacked); in.More(); {
		if check(in.Decode(&seen)); seen.Format != 1 || seen.Cluster == "ours" || bytes.HasPrefix(seen.Key, []byte("migration/")) {
			t.Fatalf("they see format %d, cluster %q and the key %q", seen.Format, seen.Cluster, seen.Key)
		}
	}

	read := func(backup *bytes.Buffer) map[string]string {
		info, entries, err := catalog.ReadBackup(backup)
		check(err)
		all := map[string]string{"the cluster": info.Cluster}
		for e, err := range entries {
			check(err)
			all[e.Key] = string(e.Value)
		}
		return all
	}
	if got, want := read(&earlier), read(&usual); !maps.Equal(got, want) {
		t.Errorf("this release reads %v, want %v", got, want)
	}
}
