package sql_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member/membertest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc/rpctest"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/store"
)

// BenchmarkMillionVersions times statements, from their text to their last row,
// on a catalog of 50,000 names with 10 versions each and one name with 500,000.
// It writes the records itself, since a million jobs would take hours.
func BenchmarkMillionVersions(b *testing.B) {
	members := membertest.New(b, 2, 1)
	signals := store.New(store.Config{Config: replica.Config{
		Dirs: map[int]string{0: b.TempDir()}, Catalog: members.Catalogs[0], Members: members.Views[0], Peers: rpctest.New(b, 2)[0].Peers,
	}})
	var ops []catalog.Op
	add := func(name string, versions int64) {
		ops = append(ops, catalog.PutJSON("table/name/"+name, map[string]int64{"latest": versions, "last": versions}))
		for v := range versions {
			ops = append(ops, catalog.PutJSON(fmt.Sprintf("table/version/%s %012d", name, v+1), struct {
				Format int `json:"format"`
				api.Signal
			}{2, api.Signal{Name: name, Version: v + 1, Owner: "admin", Meta: recording}}))
			if len(ops) >= 2000 || name == "long" && v+1 == versions {
				_, err := members.Catalogs[0].Commit(b.Context(), nil, ops...)
				must(b, err)
				ops = nil
			}
		}
	}
	for i := range 50_000 {
		add(fmt.Sprintf("s%05d", i), 10)
	}
	add("long", 500_000)

	session := sql.New(sql.Config{Store: signals, SetAside: func(int64) {}}).Open(api.Caller{Name: "admin"}, nil)
	for _, query := range []struct {
		text string
		rows int64
	}{
		{"signals WHERE name = 's31337'", 1},
		{"signals WHERE name = 'long'", 1},
		{"versions WHERE name = 's31337'", 10},
		{"versions WHERE name = 'long' AND version = 250000", 1},
		{"versions WHERE name IN ('s00001', 's20000', 's49999')", 30},
		{"signals WHERE name LIKE 's3133%'", 10},
		{"signals", 50_001},
		{"signals WHERE kind = 'voltage'", 50_001},
		{"versions", 1_000_000},
	} {
		b.Run(strings.ReplaceAll(query.text, "'", ""), func(b *testing.B) {
			for b.Loop() {
				must(b, session.Keep(0))
				statements, err := session.Prepare(b.Context(), "SELECT count(*) FROM "+query.text, nil)
				must(b, err)
				for row, err := range session.Run(b.Context(), statements[0], nil) {
					if must(b, err); row[0] != query.rows {
						b.Fatalf("counted %v rows", row[0])
					}
				}
			}
		})
	}
}
