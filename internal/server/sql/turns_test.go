package sql

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
)

func TestOpenResultsLeaveTheirTurnsToOthers(t *testing.T) {
	for reader, pause := range map[string]time.Duration{"idle": time.Hour, "slow": time.Second} {
		t.Run(reader, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var setAside atomic.Int64
				service := New(Config{Now: time.Now, SetAside: func(bytes int64) { setAside.Add(bytes) }})
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
				defer cancel()
				began := make(chan error)
				open := func(user string) {
					session := service.Open(api.Caller{Name: user}, nil)
					statements, err := session.Prepare(ctx, "SELECT * FROM generate_series(1, 1000)", nil)
					if err != nil {
						t.Fatal(err)
					}
					go func() {
						first := true
						for _, err := range session.Run(ctx, statements[0], nil) {
							if first {
								began <- err
							}
							first = false
							select {
							case <-time.After(pause):
							case <-ctx.Done():
								return
							}
						}
					}()
				}
				for i := range maxPaced + maxQueries {
					if open(fmt.Sprint("user", i%2)); <-began != nil {
						t.Fatalf("with %d results open, another never began", i)
					}
				}
				if open("third"); <-began == nil {
					t.Error("there is no limit on open results")
				}
				synctest.Wait()
				if left := setAside.Load(); left != 0 || !service.queries.all.TryAcquire(maxQueries) || !service.paced.all.TryAcquire(maxPaced) {
					t.Errorf("turns or %d bytes were not given back", left)
				}
			})
		})
	}
}

func TestAStatementRunsInItsUsersTurns(t *testing.T) {
	session, user := New(Config{Now: time.Now, SetAside: func(int64) {}}).Open(api.Caller{Name: "ann"}, nil), ""
	for _, err := range session.Run(t.Context(), command("", func(ctx context.Context) error { user = priority.User(ctx); return nil }), nil) {
		t.Error(err)
	}
	if user != "ann" {
		t.Errorf("it ran as %q", user)
	}
}
