package memnet

import (
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"
)

// delays returns how long each of some bytes takes to arrive.
func delays(t *testing.T, s *Sockets) (took []time.Duration) {
	port, err := s.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	near, err := s.Dial(t.Context(), port.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	far, _ := port.Accept()
	for i := range byte(20) {
		began, got := time.Now(), []byte{0xff}
		_, _ = near.Write([]byte{i})
		if _, err := io.ReadFull(far, got); err != nil || got[0] != i {
			t.Fatalf("byte %d arrived as %v: %v", i, got, err)
		}
		took = append(took, time.Since(began))
	}
	return took
}

func TestDelaysVaryAndFollowTheSeed(t *testing.T) {
	var runs [][]time.Duration
	for _, seed := range []string{"1", "1", "2"} {
		t.Setenv("CHIRPDB_TEST_SEED", seed)
		Test(t, func(t *testing.T) { runs = append(runs, delays(t, Of(t))) })
	}
	if !slices.Equal(runs[0], runs[1]) || slices.Equal(runs[0], runs[2]) || slices.Min(runs[0]) == slices.Max(runs[0]) {
		t.Errorf("the delays with seeds 1, 1 and 2 are %v", runs)
	}
}

func TestASkipIsPassedOn(t *testing.T) {
	skipped := false
	t.Run("a known bug", func(t *testing.T) {
		defer func() { skipped = t.Skipped() }()
		Test(t, func(t *testing.T) { t.SkipNow() })
	})
	if !skipped {
		t.Error("it shows as a pass")
	}
}

func TestTheClockGoesOnFromOneTestToTheNext(t *testing.T) {
	var first, second time.Time
	Test(t, func(*testing.T) { time.Sleep(longest - time.Second); first = time.Now() })
	Test(t, func(*testing.T) { second = time.Now() })
	if first.Before(Epoch) || !second.After(first) {
		t.Errorf("one ended at %v, and the next began at %v", first, second)
	}
}

func TestAWaitOfAnHourEndsTheTest(t *testing.T) {
	const inChild = "CHIRPDB_TEST_WAITS"
	if os.Getenv(inChild) != "" {
		Test(t, func(*testing.T) { time.Sleep(time.Hour) })
		return
	}
	t.Setenv(inChild, "1")
	output, err := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$").CombinedOutput()
	if err == nil || !strings.Contains(string(output), t.Name()+" has taken 10m") {
		t.Errorf("it ended with %v: %s", err, output)
	}
}
