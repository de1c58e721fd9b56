package sim

import (
	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/faults/workload"
	"github.com/kestrel-ridge/chirpdb/internal/api"
)

// recordingScenarios ingest, move and drop recordings.
var recordingScenarios = map[string]scenario{
	"ingest": func(s *stage) {
		s.begin()
		s.Ingest("a")
		s.BreakOff("b")
		s.Rest()
		s.Ingest("b")
	},
	"append": func(s *stage) {
		first := s.Ingest("a")
		s.begin()
		s.Ingest("a")
		s.IngestAgain()
		s.BreakOff("a")
		s.Purge(first)
		s.Rest()
		s.CutShort("a")
	},
	"close-with-hole": func(s *stage) {
		s.begin()
		s.Job(s.CloseWithHole("a"), dedisperse("subbands", "spread", "", 1))
		s.Ingest("a")
	},
	"drop": func(s *stage) {
		a, b := s.Ingest("a"), s.Ingest("b")
		s.begin()
		s.TrashAndUndrop(a)
		s.Trash(b)
		s.Trash(a)
		s.Ingest("a")
		s.Purge(s.BreakOff("b"))
		s.Purge(client.Ref{Name: a.Name})
		s.Ingest("a")
	},
	"undrop-into": func(s *stage) {
		s.Ingest("a")
		a := s.Ingest("a")
		s.begin()
		s.UndropInto(a)
	},
	"load": func(s *stage) {
		s.Ingest("a")
		a := s.Ingest("a")
		s.begin()
		s.DumpAndLoad(a)
	},
	"extract": func(s *stage) {
		s.Ingest("a")
		a := s.Ingest("a")
		s.begin()
		s.Extract(a)
		s.Purge(client.Ref{Name: a.Name})
	},
	"heal": func(s *stage) {
		s.Ingest("a")
		s.loseLargestPiece()
		s.begin()
		s.IngestAgain()
	},
	"move": func(s *stage) {
		first, second := s.Ingest("a"), s.Ingest("a")
		s.begin()
		s.Move(second, client.Distribution{Key: api.ByStream, Mirrors: api.Paired})
		s.Purge(first)
		s.Move(second, client.Distribution{Key: api.ByBlock, OnSegments: []int{1}})
	},
	"move-earlier": func(s *stage) {
		first := s.Ingest("a")
		s.Ingest("a")
		s.begin()
		s.Move(first, client.Distribution{Key: api.ByStream, OnSegments: []int{1}})
	},
	"drop-in-move": func(s *stage) {
		a := s.Ingest("a")
		defer s.atFault(func(rival *workload.Script) { rival.TrashAndUndrop(a) })()
		s.Move(a, client.Distribution{Key: api.ByStream, OnSegments: []int{2}})
	},
	"move-in-append": func(s *stage) {
		a := s.Ingest("a")
		defer s.atFault(func(rival *workload.Script) {
			rival.Move(a, client.Distribution{Key: api.ByStream, OnSegments: []int{2}})
		})()
		s.Ingest("a")
	},
}

// loseLargestPiece removes both copies of some rows, and nothing that lists them.
func (s *stage) loseLargestPiece() {
	s.unseenLoss = true
	var largest string
	var most int64
	for n := range s.nodes() {
		for _, name := range s.files(n) {
			if size, _ := s.disk(n).Size(name); size > most { // the name has just been listed
				largest, most = name, size
			}
		}
	}
	for n := range s.nodes() {
		_ = s.disk(n).Remove(largest) // most do not have it
	}
}
