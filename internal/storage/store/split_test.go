package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

func TestALostPieceKeepsNoOtherFromBeingSplit(t *testing.T) {
	t.Parallel()
	c := newTooLarge(t, 0.7, ingestX)
	c.remove(c.pieces("x")[0].Copies[0])
	c.retire(1)
	c.run(0, 2, 3, 4, 5)
	others := func() error {
		for _, p := range c.pieces("x")[1:] {
			if replica.OnNode(p.Copies, 1) {
				return fmt.Errorf("box %+v has copies %v, and node 1 has gone", p.Box, p.Copies)
			}
		}
		return nil
	}
	short := others()
	for end := time.Now().Add(150 * testPace); short != nil && time.Now().Before(end); time.Sleep(testPace) {
		short = others()
	}
	knownbug.Expect(t, "a group that fits on no disk can keep one copy", short)
}
