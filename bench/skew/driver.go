package main

import (
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
)

func (w *world) graph(g schedule.Graph) schedule.Graph { return g }

func (w *world) worker(_ float64, joiner schedule.Worker) schedule.Worker { return joiner }

func clocked(*schedule.Attempt, time.Duration) {}
