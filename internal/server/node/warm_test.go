package node

import "testing"

func TestWarmMemoryIsBoundedByTheBudgetTheRowsAndTheCores(t *testing.T) {
	const GiB = 1 << 30
	for _, c := range []struct{ budget, stored, want int64 }{
		{64 * GiB, GiB / 16, 0}, {64 * GiB, GiB / 4, GiB}, {64 * GiB, 1000 * GiB, 3 * GiB}, {2 * GiB, 1000 * GiB, GiB},
	} {
		if got := warmBytes(c.budget, c.stored, 4); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
