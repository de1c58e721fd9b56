package health

import (
	"slices"
	"testing"
	"time"
)

func TestAMembersLogIsSlowOnlyBesideTheOthers(t *testing.T) {
	const ms = time.Millisecond
	for times, slow := range map[[2]time.Duration]bool{{25 * ms, ms}: true, {25 * ms, 20 * ms}: false, {5 * ms, ms / 10}: false, {0, 0}: false} {
		syncs := Syncs{Own: times[0], Peers: slices.Repeat(times[1:], 5)}
		_, verdicts := Judge(History{}, Evidence{At: time.Now(), Standing: Standing{Live: true}, Reports: Neighbourhood{0: {Syncs: syncs}}})
		if marked := len(verdicts) == 1 && verdicts[0].Part == OfCatalog; marked != slow {
			t.Errorf("%+v gave %v", syncs, verdicts)
		}
	}
}
