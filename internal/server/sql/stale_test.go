package sql_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

func TestSessionsThatRenewCutOutsOfOneNameAllGetThrough(t *testing.T) {
	admin := clustertest.Start(t, 3, 1).Client()
	ingest(t, admin, "scan", recording, nil)
	var sessions []*session
	for range 4 {
		sessions = append(sessions, connect(t, admin))
	}
	for dm := 1; dm <= 4; dm++ {
		var all sync.WaitGroup
		for i, db := range sessions {
			all.Go(func() {
				statement := fmt.Sprintf(`DEDISPERSE scan WITH (dm = %d, "from" = 0.%d, duration = 0.01, if_stale) INTO cut`, dm, i+1)
				if _, err := db.try(statement); err != nil {
					t.Errorf("%s: %v", statement, err)
				}
			})
		}
		all.Wait()
	}
}
