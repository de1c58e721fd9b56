package service

import (
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/ledger"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

// graphOf tells the scheduler of a program's tasks and their rows.
func graphOf(problem *worker.Problem, program flow.Program) schedule.Graph {
	stages := program.Stages()
	return schedule.Graph{
		Stages: stages, Needs: program.Needs,
		Rows: func(task flow.Task) []ledger.Rows { return problem.Rows(program.Reads(task)) },
		Near: func(task flow.Task) []int {
			reads := program.Reads(task)
			if len(reads) == 0 || stages[task.Stage].Relay {
				return nil
			}
			return problem.Near(slices.MaxFunc(reads, func(a, b flow.Read) int {
				return int(a.Box.Len()*int64(a.Box.Streams) - b.Box.Len()*int64(b.Box.Streams))
			}))
		},
	}
}

// ailing is schedule.Graph's.
func (s *Service) ailing(node int) ledger.Slowness {
	factors := map[api.Component]float64{}
	for _, v := range s.Members.Health().Verdicts(node) {
		factors[v.Part] = max(factors[v.Part], v.Factor)
	}
	return ledger.Slowness{CPU: factors[api.OfNode], Disk: factors[api.OfDisk], Link: factors[api.OfLink]}
}
