package worker

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

func TestTasksThatAreDueSoonerDoNotWaitForThoseInside(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := new(door)
		g.Slots, g.Memory = 1, 10
		entered, leave := make(chan string, 8), map[string]chan struct{}{}
		arrive := func(name string, due, memory int64) {
			ends := make(chan struct{})
			leave[name] = ends
			go func() {
				if out, err := g.enter(t.Context(), time.Unix(due, 0), memory, false); err == nil {
					entered <- name
					<-ends
					out()
				}
			}()
			synctest.Wait()
		}
		expect := func(why string, want ...string) {
			t.Helper()
			var got []string
			for synctest.Wait(); len(entered) > 0; {
				got = append(got, <-entered)
			}
			if !slices.Equal(got, want) {
				t.Errorf("%s: %v entered, not %v", why, got, want)
			}
		}
		arrive("large", 9, 1)
		arrive("large again", 9, 1)
		expect("one job keeps to the slots", "large")
		if _, err := g.enter(t.Context(), time.Unix(1, 0), 1, true); !errors.Is(err, errs.Overloaded) {
			t.Errorf("a spare attempt at a full gate got %v", err)
		}
		arrive("middling", 5, 1)
		arrive("small", 1, 1)
		expect("at most twice the slots", "middling")
		close(leave["large"])
		expect("earliest due first", "small")
		close(leave["small"])
		expect("a later task is not let in beside an earlier one")
		arrive("greedy", 1, 10)
		expect("memory holds for all")
		close(leave["middling"])
		expect("memory came free", "greedy")
		close(leave["greedy"])
		expect("nobody is left", "large again")
		close(leave["large again"])
	})
}

func TestRowsAreReadAheadOnlyWithinTheBudget(t *testing.T) {
	w := New(Config{Monitor: load.NewMonitor(load.Config{Cores: 1}), Memory: 200})
	leave, err := w.gate.enter(t.Context(), time.Now(), 60, false)
	if err != nil {
		t.Fatal(err)
	}
	defer leave()
	reader := &task{worker: w, run: &run{stages: []flow.Stage{{Memory: 60, Ahead: 30}}}}
	for _, c := range []struct {
		size, used int64
		ok         bool
	}{{30, 60, true}, {71, 60, false}, {70, 100, true}, {31, 100, false}} {
		ok := reader.roomAhead(c.size)
		if _, used := w.gate.usage(); ok != c.ok || used != c.used {
			t.Errorf("reading %d bytes ahead is allowed: %v, and leaves %d in use", c.size, ok, used)
		}
	}
	reader.release[0]()
	if _, used := w.gate.usage(); used != 60 {
		t.Errorf("%d bytes are in use once the loan is repaid", used)
	}
}
