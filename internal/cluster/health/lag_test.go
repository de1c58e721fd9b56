package health

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
)

func TestAMemberLagsOnlyBesideTheOthers(t *testing.T) {
	const ms = time.Millisecond
	for times, slow := range map[[2]time.Duration]bool{{30 * ms, ms}: true, {30 * ms, 20 * ms}: false, {30 * ms, 0}: false, {5 * ms, ms / 10}: false, {0, 0}: false} {
		for part, lags := range map[api.Component]Lags{
			OfCatalog: {Lag{Sync: times[0]}, slices.Repeat([]Lag{{Sync: times[1]}}, 5)},
			OfNode:    {Lag{Wake: 3 * times[0]}, slices.Repeat([]Lag{{Wake: 3 * times[1]}}, 5)},
		} {
			busy := Report{Lags: lags, Load: Load{Computing: true}}
			_, verdicts := Judge(History{}, Evidence{At: time.Now(), Standing: Standing{Live: true}, Reports: Neighbourhood{0: busy}})
			if marked := len(verdicts) == 1 && verdicts[0].Part == part; marked != slow {
				t.Errorf("%+v gave %v", lags, verdicts)
			}
		}
	}
}

func TestANodeLagsFromJustOverTheLimit(t *testing.T) {
	for wake, slow := range map[time.Duration]bool{leastWake: false, leastWake + ms: true} {
		lags := Lags{Lag{Wake: wake}, slices.Repeat([]Lag{{Wake: ms}}, 5)}
		busy := Report{Lags: lags, Load: Load{Computing: true}}
		_, verdicts := Judge(History{}, Evidence{At: time.Now(), Standing: Standing{Live: true}, Reports: Neighbourhood{0: busy}})
		if marked := len(verdicts) > 0; marked != slow {
			t.Errorf("waking %v late gave %v", wake, verdicts)
		}
	}
}
