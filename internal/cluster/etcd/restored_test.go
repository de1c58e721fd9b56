package etcd

import (
	"errors"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

// The administrator names users from the backup, but a later log may be what is restored.
func TestALogIsRestoredThoughItLacksAUserOfTheBackup(t *testing.T) {
	log := func(yield func(catalog.Entry, error) bool) {
		yield(catalog.Entry{Key: "user/admin", Value: []byte(`{"name":"admin","admin":true}`)}, nil)
	}
	for backup, want := range map[int64]error{7: nil, 0: errs.Invalid} { // with no backup, the name may be misspelt
		spec := Spec{Known: []member.Node{{}}}
		spec.Restore = &recovery.Restore{Revision: backup, Users: []string{"admin", "bob"}}
		var got error
		for _, err := range spec.Restored(log) {
			got = errors.Join(got, err)
		}
		if !errors.Is(got, want) {
			t.Errorf("with a backup of revision %d: got %v, want %v", backup, got, want)
		}
	}
}
