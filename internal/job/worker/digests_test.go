package worker

import (
	"container/list"
	"testing"
	"time"
)

func TestDigestsAreBoundedCheckedAndForgotten(t *testing.T) {
	const size = 1000
	c, now := digests{budget: digestShare * (size + digestOverhead), byKey: map[digestKey]*list.Element{}}, time.Time{}
	has := func(kind int) bool { return c.get(digestKey{kind: kind}, now) != nil }
	for kind := range digestShare + 1 {
		c.put(digestKey{kind: kind}, make([]byte, size), now)
		has(0)
	}
	if !has(0) || has(1) || !has(2) {
		t.Error("it did not drop just the one that was used longest ago")
	}
	if c.put(digestKey{kind: -1}, make([]byte, size+1), now); has(-1) {
		t.Error("it kept one that is too large")
	}
	if c.get(digestKey{kind: 2}, now)[17] ^= 1; has(2) {
		t.Error("it gave a damaged one")
	}
	now = now.Add(digestLasts)
	has(3)
	if c.expire(now.Add(time.Second)); !has(3) || c.bytes != size+digestOverhead {
		t.Errorf("%d bytes are left, where one digest was lately used", c.bytes)
	}
}
