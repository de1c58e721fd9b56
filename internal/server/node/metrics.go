package node

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs/httperr"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

type metrics struct {
	registry       *prometheus.Registry
	requests       *prometheus.HistogramVec
	ingested, read prometheus.Counter
}

func newMetrics(s *services) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), prometheus.CollectorFunc(s.collect))
	auto := promauto.With(registry)
	return &metrics{
		registry: registry,
		requests: auto.NewHistogramVec(prometheus.HistogramOpts{
			Name: "chirpdb_request_seconds", Help: "Time taken over users' requests.", Buckets: prometheus.ExponentialBuckets(0.001, 4, 9),
		}, []string{"route", "outcome"}),
		ingested: auto.NewCounter(prometheus.CounterOpts{Name: "chirpdb_ingested_bytes_total", Help: "Samples acknowledged to clients."}),
		read:     auto.NewCounter(prometheus.CounterOpts{Name: "chirpdb_read_bytes_total", Help: "Samples sent to clients."}),
	}
}

// emitter gives metrics to a scrape.
type emitter chan<- prometheus.Metric

// emit takes the names of any labels, and then their values.
func (out emitter) emit(kind prometheus.ValueType, name, help string, value float64, label ...string) {
	half := len(label) / 2
	out <- prometheus.MustNewConstMetric(prometheus.NewDesc("chirpdb_"+name, help, label[:half], nil), kind, value, label[half:]...)
}

func (out emitter) gauge(name, help string, value float64, label ...string) {
	out.emit(prometheus.GaugeValue, name, help, value, label...)
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

// collect reads the node's present state. It makes no call to another node.
func (s *services) collect(metrics chan<- prometheus.Metric) {
	out, status, report := emitter(metrics), s.status(), s.monitor.Report()
	out.gauge("build_info", "Always 1. The label is the program's release.", 1, "release", api.Release)
	out.emit(prometheus.CounterValue, "wire_bytes_total", "Bodies of this node's calls to others, both ways.", float64(s.peers.WireBytes()))
	out.emit(prometheus.CounterValue, "decoded_bytes_total", "Files that this node has made from the rest of their stripes.", float64(s.store.Files.Decoded()))
	out.emit(prometheus.CounterValue, "jobs_failed_total", "Jobs that failed while this node drove them.", float64(s.jobs.Failures()))
	hedges := s.peers.Hedges()
	out.emit(prometheus.CounterValue, "hedgeable_calls_total", "This node's calls that could have turned to another node.", float64(hedges.Calls))
	for cause, count := range map[string]int64{"slow": hedges.Slow, "silent": hedges.Silent} {
		out.emit(prometheus.CounterValue, "hedges_total", "Those that did, within the budget, because their node was slow or silent.", float64(count), "cause", cause)
	}
	out.gauge("nodes_up", "Nodes that this one takes to be up, itself included.", float64(status.Sees))
	out.gauge("upgrading", "1 while this node serves only administration, because of an upgrade.", oneIf(status.Upgrading))
	out.gauge("tasks", "Tasks of jobs under way.", float64(report.Tasks))
	out.gauge("job_memory_bytes", "Memory that jobs hold.", float64(report.MemoryUsed))
	out.gauge("job_memory_budget_bytes", "Memory that jobs may hold.", float64(report.MemoryBudget))
	out.gauge("buffer_bytes", "All memory that holds samples.", float64(memory.InUse()))
	for resource, share := range map[string]float64{"cpu": report.CPU, "disk": report.Disk, "network": report.Network} {
		out.gauge("available_ratio", "The share of a resource that new work would get.", share, "resource", resource)
	}
	busy := s.store.Files.Busy()
	for _, segment := range status.Segments {
		id := strconv.Itoa(segment.Segment)
		gauge := func(name, help string, value float64) { out.gauge("segment_"+name, help, value, "segment", id) }
		gauge("bytes", "Samples stored, with those in lost+found.", float64(segment.Bytes))
		gauge("reclaimable_bytes", "Those of the samples that are third copies, and would give way to other work.", float64(segment.ReclaimableBytes))
		gauge("files", "Files stored.", float64(segment.Files))
		gauge("free_bytes", "Room left on the disk, divided between the segments that share it.", float64(segment.FreeBytes))
		gauge("capacity_bytes", "Samples stored, and the room left.", float64(segment.Bytes+segment.FreeBytes))
		gauge("queue", "Reads and writes under way or waiting.", float64(segment.Queue))
		gauge("writable", "1 unless the disk is full or has failed.", oneIf(!segment.Full && segment.Failure == ""))
		gauge("failed", "1 if the disk has failed.", oneIf(segment.Failure != ""))
		out.emit(prometheus.CounterValue, "segment_busy_seconds_total", "Time with reads or writes under way.", busy[segment.Segment].Seconds(), "segment", id)
	}
}

// collectCluster gives the figures of the whole cluster, which are the same from every node.
func (s *services) collectCluster(out emitter, v survey) {
	states := map[string]float64{"up": 0, "down": 0, "maintenance": 0}
	unsound := 0
	for _, n := range s.nodeList().Nodes {
		for _, v := range n.Health {
			segment := ""
			if unsound++; v.Part == api.OfDisk {
				segment = strconv.Itoa(v.Segment)
			}
			out.gauge("unsound", "1 for each part that is slow, flapping or cut off.", 1, "node", "part", "segment", "state", "evidence",
				strconv.Itoa(v.Node), string(v.Part), segment, string(v.State), v.Evidence)
		}
		switch {
		case n.State == string(member.Removed):
		case !n.MaintainedUntil.IsZero():
			states["maintenance"]++
		case n.Up:
			states["up"]++
		default:
			states["down"]++
		}
	}
	for state, nodes := range states {
		out.gauge("nodes", "Nodes in each state, by the catalog.", nodes, "state", state)
	}
	out.gauge("unsound_parts", "Nodes, links and disks that are slow, flapping or cut off.", float64(unsound))
	out.gauge("versions_at_risk", "Versions with rows that have only one copy within reach.", float64(v.AtRisk.Versions))
	out.gauge("rows_at_risk", "Rows with only one copy within reach.", float64(v.AtRisk.Rows))
	out.gauge("versions_weakened", "Versions that lack some file, but could still lose a node.", float64(v.Weakened))
	out.gauge("versions_unavailable", "Versions with rows that have no copy within reach.", float64(v.Unavailable.Versions))
	out.gauge("rows_unavailable", "Rows with no copy within reach.", float64(v.Unavailable.Rows))
	out.gauge("margin", "How many more nodes may be lost with no row lost, or -1 if some are out of reach.", float64(v.Margin))
	const widestMargin = 3 // that of 9+3
	for margin := 0; margin <= widestMargin && !v.MarginsUnknown; margin++ {
		out.gauge("margin_bytes", "One copy of what is within reach, by how many more nodes it may lose.", float64(v.BytesByMargin[margin]), "margin", strconv.Itoa(margin))
	}
	out.gauge("third_copies_missing_bytes", "Manifests, and rows that were placed by hand, with no third copy within reach.", float64(v.BytesShort))
	out.gauge("unsealed_versions", "Closed recordings that could be sealed, and are not yet sealed and proven.", float64(v.Unsealed.Versions))
	out.gauge("unsealed_bytes", "One copy of those.", float64(v.Unsealed.Bytes))
	out.gauge("unsealed_oldest_timestamp_seconds", "Since when a seal that was tried has been unfinished, or 0.", float64(max(0, v.Unsealed.Oldest.Unix())))
	out.gauge("survey_partial", "1 if more rows may lack copies than were counted.", oneIf(v.Partial))
	out.gauge("survey_may_be_unavailable", "1 if rows that were not counted may have no copy within reach.", oneIf(v.Unsure))
	out.gauge("survey_age_seconds", "The age of the figures of the whole cluster.", v.Age)
	out.gauge("jobs_queued", "Jobs that wait for their turn.", float64(v.Queue.Queued))
	out.gauge("jobs_running", "Jobs that have started and not ended.", float64(v.Queue.Running))
	out.gauge("queue_oldest_wait_seconds", "How long the oldest queued job has waited.", v.Queue.OldestWait)
	out.gauge("catalog_bytes", "The catalog's size.", float64(v.Catalog.Bytes))
	out.gauge("catalog_limit_bytes", "The size at which the catalog refuses new work.", float64(v.Catalog.Limit))
	out.gauge("catalog_leader", "The number of the node that leads the catalog.", float64(v.Catalog.Leader))
	out.gauge("catalog_backup_timestamp_seconds", "When a backup of the catalog was last saved, or 0.", float64(max(0, v.Backup.Unix())))
}

// scrapeWait is the longest that a scrape waits for the catalog, and then for the janitor.
const scrapeWait = 3 * time.Second

// serveMetrics goes on answering known users while the catalog is down, which is
// when metrics are most wanted. It leaves out what it can't learn in time.
func (s *services) serveMetrics(w http.ResponseWriter, r *http.Request) {
	peer, wait := trust.PeerOf(r.TLS), scrapeWait
	if allowed, err := time.ParseDuration(r.Header.Get("X-Prometheus-Scrape-Timeout-Seconds") + "s"); err == nil && allowed > 0 {
		wait = min(wait, allowed/3)
	}
	checking, cancel := context.WithTimeout(r.Context(), wait)
	defer cancel()
	_, err := s.users.Check(checking, peer.Name, peer.Serial)
	if err != nil && (errors.Is(err, errs.Denied) || !s.users.WasValid(peer.Name, peer.Serial)) {
		httperr.Write(w, err)
		return
	}
	if err := (&call{w: w, r: r}).read(nil); err != nil {
		httperr.Write(w, err)
		return
	}
	inTouch, v := err == nil, survey{}
	if inTouch {
		v, err = s.askSurvey(r.Context(), wait)
	}
	cluster := prometheus.NewRegistry()
	cluster.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		emitter(out).gauge("catalog_up", "1 if this node is in touch with the catalog.", oneIf(inTouch))
		if err == nil {
			s.collectCluster(out, v)
		}
	}))
	promhttp.HandlerFor(prometheus.Gatherers{s.metrics.registry, cluster}, promhttp.HandlerOpts{}).ServeHTTP(w, r)
}
