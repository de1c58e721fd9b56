package memory

import (
	"testing"
	"time"
)

func TestGarbageTakesSpareMemoryOnlyWhileAProcessIsBusy(t *testing.T) {
	const MiB = 1 << 20
	var p pacer
	for i, c := range []struct {
		gap         time.Duration
		live, spare int64
		want        int
	}{
		{30 * time.Second, 16 * MiB, 64 * MiB, 100},
		{time.Second, 16 * MiB, 64 * MiB, 500},
		{30 * time.Second, 16 * MiB, 64 * MiB, 500},
		{time.Second, 16 * MiB, 0, 100},
		{time.Second, 6400 * MiB, 64 * MiB, 101},
		{2 * time.Minute, 16 * MiB, 64 * MiB, 100},
	} {
		if got := p.percent(p.last.Add(c.gap), c.live, c.spare); got != c.want {
			t.Errorf("collection %d: got %d%%, want %d", i, got, c.want)
		}
	}
}

func TestGarbageTakesNothingThatBuffersHave(t *testing.T) {
	SetBudget(1 << 40)
	defer SetBudget(0)
	if got := spare(); got != mostGarbage {
		t.Errorf("a large budget spares %d", got)
	}
	SetBudget(64 << 20)
	buffer := Get(64 << 20)
	defer buffer.Release()
	if got := spare(); got != 0 {
		t.Errorf("a full budget spares %d", got)
	}
}
