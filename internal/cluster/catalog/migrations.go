package catalog

import (
	"cmp"
	"context"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/migration"
)

// MigrationPrefix and a migration's name is the key of its MigrationState. That is written before the migration changes anything.
// Backups include these keys, so a restored catalog is migrated as far as it needs.
const MigrationPrefix = "migration/"

// MigrationState says how far a migration has got. It is empty for one that has not begun.
type MigrationState string

// The states that are stored.
const (
	MigrationBegun MigrationState = "begun"
	MigrationDone  MigrationState = "done"
)

// PutMigration records a migration's state.
func PutMigration(name string, state MigrationState) Op { return PutJSON(MigrationPrefix+name, state) }

// BornMigrated returns the changes which record that a new catalog needs no migration.
func BornMigrated() (ops []Op) {
	for _, name := range migration.Known {
		ops = append(ops, PutMigration(name, MigrationDone))
	}
	return ops
}

// Migrations returns the state of each migration by name. It refuses a catalog that has one which this build lacks.
func (c *Catalog) Migrations(ctx context.Context) (map[string]MigrationState, error) {
	entries, _, err := c.List(ctx, MigrationPrefix, ListOptions{})
	states := map[string]MigrationState{}
	for _, e := range entries {
		var state MigrationState
		err = cmp.Or(err, checkMigration("the catalog", e.Key), e.Decode(&state))
		states[strings.TrimPrefix(e.Key, MigrationPrefix)] = state
	}
	return states, err
}

// checkMigration refuses the key of a migration that this build lacks.
func checkMigration(what, key string) error {
	if name, ok := strings.CutPrefix(key, MigrationPrefix); ok {
		return migration.Check(what, name)
	}
	return nil
}
