package sim

import (
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/faults/workload"
	"github.com/kestrel-ridge/chirpdb/internal/api"
)

// jobScenarios run jobs.
var jobScenarios = map[string]scenario{
	"transpose": func(s *stage) {
		a := s.Ingest("a")
		s.begin()
		s.Job(a, dedisperse("transpose", "spread", "sent", 2))
	},
	"spill": func(s *stage) {
		up := s.down(false, s.running()...)
		s.memory = 1 << 20
		up()
		s.Ingest("a")
		a := s.Ingest("a")
		s.begin()
		s.Job(a, dedisperse("transpose", "spread", "sent", 2))
	},
	"subbands": func(s *stage) {
		a := s.Ingest("a")
		s.begin()
		s.Job(a, dedisperse("subbands", "spread", "computed", 1, 3))
	},
	"fold": func(s *stage) {
		a, r := s.Ingest("a"), dedisperse("auto", history.Rebalance, "", 2)
		r.Output, r.Period, r.Bins, r.Channels = client.Profile, 0.00157, 32, 16
		s.begin()
		s.Job(a, r)
	},
	"long-job": func(s *stage) {
		s.Ingest("a")
		a, r := s.Ingest("a"), dedisperse("subbands", "spread", "", 1)
		r.Checkpoint = 0.001
		s.begin()
		s.Job(a, r)
	},
	"spinning-transpose": func(s *stage) {
		s.spinDisks()
		a := s.Ingest("a")
		s.begin()
		s.Job(a, dedisperse("transpose", "spread", "sent", 2))
	},
	"spinning-long-job": func(s *stage) {
		s.spinDisks()
		a, r := s.Ingest("a"), dedisperse("subbands", "spread", "computed", 1)
		r.Checkpoint = 0.001
		s.begin()
		s.Job(a, r)
	},
	"cancel": func(s *stage) {
		a := s.Ingest("a")
		s.begin()
		s.Cancel(a, dedisperse("auto", "cache", "", 2))
		for _, result := range s.Job(a, dedisperse("auto", "cache", "", 2)) {
			s.Purge(result)
		}
	},
	"drop-in-job": func(s *stage) {
		a := s.Ingest("a")
		defer s.atFault(func(rival *workload.Script) { rival.Purge(a) })()
		s.Job(a, dedisperse("auto", "spread", "", 2))
	},
	"move-in-job": func(s *stage) {
		a := s.Ingest("a")
		defer s.atFault(func(rival *workload.Script) {
			rival.Move(a, client.Distribution{Key: api.ByStream, OnSegments: []int{2}})
		})()
		s.Job(a, dedisperse("transpose", "stay", "", 2))
	},
}

// spinDisks restarts every node on a disk that syncs as slowly as a spinning one, so that results are synced only before their commit.
func (s *stage) spinDisks() {
	up := s.down(false, s.running()...)
	for _, m := range s.machines {
		m.diskTime.Store(int64(10 * time.Millisecond))
	}
	up()
}

func dedisperse(method, placement, secondCopy string, dms ...float64) (r client.JobRequest) {
	r.Op, r.Method, r.Placement, r.SecondCopy, r.DMs = client.Dedisperse, method, placement, secondCopy, dms
	return r
}
