package admit

import (
	"cmp"
	"slices"
)

// Vacancy is a running job's need for nodes in place of some that it has lost.
type Vacancy struct {
	Kept []int `json:"kept"`
	Lost int   `json:"lost"`
	// Candidates are the nodes that it could use. Of equals, the first are taken.
	Candidates []int `json:"candidates"`
}

// Replace returns a job's nodes, in order, with the best candidates added. It moves
// the job's reservation to them, and gives each an equal share of the job's work.
func Replace(job *Job, jobs []*Job, c Cluster, vacancy Vacancy) []int {
	v := newView(job, jobs, c)
	order := slices.Clone(vacancy.Candidates)
	slices.SortStableFunc(order, func(a, b int) int {
		unknown := &node{speed: 1} // the driver can reach it, so it has just come up
		return compareNodes(cmp.Or(v.nodes[a], unknown), cmp.Or(v.nodes[b], unknown), job.Length)
	})
	added := order[:min(len(order), vacancy.Lost)]
	nodes := slices.Sorted(slices.Values(slices.Concat(vacancy.Kept, added)))
	if job.Grant == nil {
		return nodes
	}
	each := 0.0
	for _, id := range job.Grant.Nodes {
		each += job.Work[id] / float64(len(job.Grant.Nodes))
	}
	for _, id := range added {
		if each > 0 {
			job.Work[id] += each
		}
	}
	grant := *job.Grant // others may be reading the old one
	grant.Nodes, job.Grant = nodes, &grant
	return nodes
}
