package sim

import (
	"maps"
	"time"
)

// A scenario prepares a cluster, calls begin, and then does what is to meet faults. Meanwhile a client
// tied to each node lists what it finds. Afterwards everything is read, checked and dropped, and its files must go.
type scenario func(*stage)

var scenarios = merged(recordingScenarios, jobScenarios, repairScenarios, adminScenarios, restoreScenarios, healthScenarios, sealScenarios, map[string]scenario{
	"idle": func(s *stage) {
		s.begin()
		time.Sleep(2 * time.Second)
	},
	"crowd": func(s *stage) {
		s.must(s.work.AddUser(0))
		s.begin()
		time.Sleep(8 * time.Second)
		s.work.Stop()
	},
})

func merged(sets ...map[string]scenario) map[string]scenario {
	all := map[string]scenario{}
	for _, set := range sets {
		maps.Copy(all, set)
	}
	return all
}
