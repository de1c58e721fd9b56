package recovery

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
)

// Four of six nodes come back from a power cut with sound logs, but another program takes all the room that one of them frees for a new member.
func TestARecoveryEndsThoughItsMajorityNeedsAFullNode(t *testing.T) {
	var broken error
	synctest.Test(t, func(t *testing.T) {
		w, _ := whole(t, 6)
		all, full := seats(upTo(6)...), w.machines[0]
		w.do(func() {
			w.crash(upTo(6)...)
			full.full, full.failing = true, true
			w.start(0, 1, 2, 3)
		})
		if !w.serves(all) {
			broken = errors.New("four of six nodes were up, and nothing was served until the full one had room")
		}
		w.do(func() { full.full, full.failing = false, false })
		if !w.serves(all) {
			t.Fatalf("with room again, node 1 waits for: %v", w.machines[1].process.node.Trouble())
		}
	})
	knownbug.Expect(t, "A disk that another program keeps full blocks a recovery that needs its node for a majority", broken)
}
