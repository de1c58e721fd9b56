package admit

import (
	"maps"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
)

// Caches remembers which sets of nodes have each input cached. Only prices rest on it, so a
// new admitter starts with none. A nil one remembers nothing.
type Caches struct {
	lasts time.Duration
	sets  map[string][]cacheSet // by Alternatives.Input
}

type cacheSet struct {
	nodes []int
	used  time.Time // the deadline of the last job to read it
}

// NewCaches is for caches that forget a piece some time after its last read.
func NewCaches(lasts time.Duration) *Caches {
	return &Caches{lasts: lasts, sets: map[string][]cacheSet{}}
}

// of returns the sets that should still have a job's input.
func (c *Caches) of(job *Job) (sets [][]int) {
	if c == nil || job.Alternatives == nil {
		return nil
	}
	for _, set := range c.sets[job.Alternatives.Input] {
		if !c.lapsed(set, job) {
			sets = append(sets, set.nodes)
		}
	}
	return sets
}

// Note enters the caches that a job which has just started fills or reads.
func (c *Caches) Note(job *Job) {
	if c == nil || len(job.Grant.Nodes) == 0 || job.Alternatives.Plans[job.Grant.Plan].Placement != plan.Cache {
		return
	}
	input, used := job.Alternatives.Input, cacheSet{job.Grant.Cached, job.Due}
	if used.nodes == nil {
		used.nodes = job.Grant.Nodes
		maps.DeleteFunc(c.sets, func(_ string, sets []cacheSet) bool { return c.lapsed(sets[len(sets)-1], job) })
	}
	replaced := func(set cacheSet) bool { return c.lapsed(set, job) || slices.Equal(set.nodes, used.nodes) }
	c.sets[input] = append(slices.DeleteFunc(c.sets[input], replaced), used)
}

func (c *Caches) lapsed(set cacheSet, job *Job) bool { return job.Due.Sub(set.used) >= c.lasts }
