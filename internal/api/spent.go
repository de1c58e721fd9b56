package api

import (
	"fmt"
	"math"
)

// Spent divides some seconds by what tasks did in them, or waited for.
type Spent struct {
	// Computing is the processor time of arithmetic.
	Computing float64 `json:"computing,omitempty"`
	// Preempted is the time for which transfers, the kernel or other programs took the core from that arithmetic.
	Preempted float64 `json:"preempted,omitempty"`
	Reading   float64 `json:"reading,omitempty"`  // waiting for stored rows
	Fetching  float64 `json:"fetching,omitempty"` // for other nodes' tiles
	Storing   float64 `json:"storing,omitempty"`  // for a result's rows to be durable
	Queued    float64 `json:"queued,omitempty"`   // for a core or for memory
	// Unassigned is the time for which a core had no task, before its node's last one ended.
	Unassigned float64 `json:"unassigned,omitempty"`
}

func (s *Spent) parts() [7]*float64 {
	return [...]*float64{&s.Computing, &s.Preempted, &s.Reading, &s.Fetching, &s.Storing, &s.Queued, &s.Unassigned}
}

// Add adds a multiple of another's seconds.
func (s *Spent) Add(other Spent, times float64) {
	for i, part := range s.parts() {
		*part += times * *other.parts()[i]
	}
}

// Total returns the sum of the parts.
func (s Spent) Total() (seconds float64) {
	for _, part := range s.parts() {
		seconds += *part
	}
	return seconds
}

// Rounded returns the parts in whole milliseconds, which take less room in the catalog.
func (s Spent) Rounded() Spent {
	for _, part := range s.parts() {
		*part = max(0, math.Round(*part*1e3)/1e3)
	}
	return s
}

func (s Spent) String() string {
	var percent Spent
	percent.Add(s, 100/s.Total())
	return fmt.Sprintf("%.0f%% computing, %.0f%% preempted, %.0f%% reading, %.0f%% fetching, %.0f%% storing, %.0f%% queued, %.0f%% unassigned",
		percent.Computing, percent.Preempted, percent.Reading, percent.Fetching, percent.Storing, percent.Queued, percent.Unassigned)
}
