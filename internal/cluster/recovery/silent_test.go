package recovery

import (
	"errors"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
)

func TestARestoreWithNoRosterWaitsForEveryNodeThatMayHaveALog(t *testing.T) {
	got, guess := answers{0: {}, 1: {}, 2: {}, 3: {}, 4: {}, 5: {}}, Roster{Seats: seats(upTo(MaxSeats)...)}
	var broken error
	if got.sufficeToRestore(guess, Restore{Seats: seats(upTo(8)...)}) == nil {
		broken = errors.New("it goes ahead without nodes 6 and 7, whose logs may be later than the backup")
	}
	got[6], got[7] = Status{}, Status{Stored: Stored{Log: &Position{Incarnation: 1, Term: 1, Index: 9}}} // the remedy
	if node, ok := got.latest(guess); !ok || node != 7 {
		t.Errorf("the latest log is taken to be node %d's", node)
	}
	knownbug.Expect(t, "A restore with loss may overlook what no node remembers", broken)
}
