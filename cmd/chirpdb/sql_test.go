package main

import (
	"maps"
	"net"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

func TestEveryColumnKeepsANameOfItsOwnInJSON(t *testing.T) {
	columns := []pgconn.FieldDescription{{Name: "dm_3"}, {Name: "dm"}, {Name: "dm"}, {Name: "dm"}, {Name: "dm_4"}}
	got := jsonRows(columns, [][][]byte{{{'a'}, {'b'}, {'c'}, {'d'}, {'e'}}})[0]
	if want := (map[string]any{"dm_3": "a", "dm": "b", "dm_3_3": "c", "dm_4_4": "d", "dm_4": "e"}); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// Like a paused node's, this listener's kernel completes connections that nobody reads.
func TestANodeThatAnswersNoProbeIsSilent(t *testing.T) {
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	succeed(t, err)
	defer paused.Close()
	if !awaitSilence(t.Context(), paused.Addr().String(), time.Millisecond) {
		t.Error("it was not found silent")
	}
}
