package worker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
)

func TestATaskKeepsItsCoreOnlyThroughQuickReads(t *testing.T) {
	const bytes = 1 << 20
	quick := quickRead(bytes)
	for _, c := range []struct {
		name         string
		before, read time.Duration // how long the task's two reads take
		sooner       time.Duration // by which the rival is due
		wait         time.Duration // the rival's, for the core
	}{
		{"quick", quick, quick, 0, quick + time.Second},
		{"stuck", quick, time.Hour, 0, 4 * quick},
		{"slow before", 2 * quick, quick, 0, 0},
		{"an urgent rival", quick, quick, time.Second, 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			monitor := load.NewMonitor(load.Config{Cores: 1})
			synctest.Test(t, func(t *testing.T) {
				w, due := &Worker{Config: Config{Monitor: monitor}}, time.Now().Add(time.Minute)
				w.cores.Slots = 1
				reader := &task{run: new(run), worker: w, order: Order{Due: due}}
				read := func(d time.Duration) {
					if err := reader.readLocally(t.Context(), bytes, func() error { time.Sleep(d); return nil }); err != nil || reader.offCore == nil {
						t.Fatalf("the task has no core after its read: %v", err)
					}
				}
				if err := reader.takeCore(t.Context()); err != nil {
					t.Fatal(err)
				}
				read(c.before)
				waited := make(chan time.Duration, 1)
				go func(began time.Time) {
					if leave, err := w.cores.enter(t.Context(), due.Add(-c.sooner), 0, false); err == nil {
						waited <- time.Since(began)
						leave()
					}
				}(time.Now())
				synctest.Wait()
				read(c.read)
				time.Sleep(time.Second)
				reader.leaveCore()
				if got := <-waited; got != c.wait {
					t.Errorf("the rival waited %v, not %v", got, c.wait)
				}
			})
		})
	}
}
