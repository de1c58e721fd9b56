package catalog_test

import (
	"bytes"
	"cmp"
	"errors"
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
