package sql

import (
	"slices"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/query"
)

func (r *reader) currentNodes() []api.Node {
	return slices.DeleteFunc(r.Nodes(), func(n api.Node) bool { return n.State == "removed" })
}

func nodesView() *view {
	type m = api.Machine
	return newLiveView(query.Table{Name: "nodes"}, columns[m]{
		integer("node_id", func(m m) int { return m.ID }),
		text("address", func(m m) string { return m.Address }),
		text("sql_address", func(m m) string { return m.SQL }),
		text("state", func(m m) string { return m.State }),
		boolean("up", func(m m) bool { return m.Up }),
		integer("segments", func(m m) int { return len(m.Segments) }),
		timestamp("maintained_until", func(m m) time.Time { return m.MaintainedUntil }),
	}.and(columns[m]{
		integer("cores", func(m m) int { return m.Status.Cores }),
		integer("memory_bytes", func(m m) int64 { return m.Status.Memory }),
		text("kernels", func(m m) string { return m.Status.Kernels }),
		integer("stored_bytes", func(m m) int64 { stored, _ := m.Status.Space(); return stored }),
		integer("free_bytes", func(m m) int64 { _, free := m.Status.Space(); return free }),
		integer("tasks", func(m m) int { return m.Status.Tasks }),
		integer("memory_used_bytes", func(m m) int64 { return m.Status.MemoryUsed }),
		float("cpu_share", func(m m) float64 { return m.Status.CPUShare }),
		float("disk_share", func(m m) float64 { return m.Status.DiskShare }),
		float("network_share", func(m m) float64 { return m.Status.NetworkShare }),
	}.unless(func(m m) bool { return !m.Up })...).and(
		text("health", func(m m) string { return healthText(m.Health) }),
	), func(r *reader, _ query.Request, each func(m) bool) error {
		for _, machine := range r.Machines(r.live) {
			each(machine)
		}
		return nil
	})
}

func healthText(verdicts []api.Verdict) string {
	var sentences []string
	for _, v := range verdicts {
		sentences = append(sentences, v.String())
	}
	return strings.Join(sentences, "; ")
}

func segmentsView() *view {
	type s struct {
		api.SegmentStatus
		answered bool
	}
	return newLiveView(query.Table{Name: "segments"}, columns[s]{
		integer("segment_id", func(s s) int { return s.Segment }),
		integer("node_id", func(s s) int { return s.Node }),
		boolean("up", func(s s) bool { return s.answered && s.Failure == "" }),
	}.and(columns[s]{
		integer("files", func(s s) int { return s.Files }),
		integer("bytes", func(s s) int64 { return s.Bytes }),
		integer("free_bytes", func(s s) int64 { return s.FreeBytes }),
		integer("queue", func(s s) int { return s.Queue }),
		boolean("is_full", func(s s) bool { return s.Full }),
		text("failure", func(s s) string { return s.Failure }),
	}.unless(func(s s) bool { return !s.answered })...), func(r *reader, _ query.Request, each func(s) bool) error {
		for _, m := range r.Machines(r.live) {
			for _, id := range m.Segments {
				if i := slices.IndexFunc(m.Status.Segments, func(own api.SegmentStatus) bool { return own.Segment == id }); i >= 0 {
					each(s{m.Status.Segments[i], true})
				} else {
					each(s{SegmentStatus: api.SegmentStatus{Segment: id, Node: m.ID}})
				}
			}
		}
		return nil
	})
}
