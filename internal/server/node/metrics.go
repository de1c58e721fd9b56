package node

import (
	"errors"
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs/httperr"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

type metrics struct {
	handler        http.Handler
	requests       *prometheus.HistogramVec
	ingested, read prometheus.Counter
}

func newMetrics(s *services) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), prometheus.CollectorFunc(s.collect))
	auto := promauto.With(registry)
	return &metrics{
		handler: promhttp.HandlerFor(registry, promhttp.HandlerOpts{}),
		requests: auto.NewHistogramVec(prometheus.HistogramOpts{
			Name: "chirpdb_request_seconds", Help: "Time taken over users' requests.", Buckets: prometheus.ExponentialBuckets(0.001, 4, 9),
		}, []string{"route", "outcome"}),
		ingested: auto.NewCounter(prometheus.CounterOpts{Name: "chirpdb_ingested_bytes_total", Help: "Samples acknowledged to clients."}),
		read:     auto.NewCounter(prometheus.CounterOpts{Name: "chirpdb_read_bytes_total", Help: "Samples sent to clients."}),
	}
}

// collect reads the node's present state. It makes no call to another node.
func (s *services) collect(out chan<- prometheus.Metric) {
	emit := func(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("chirpdb_"+name, help, nil, labels), kind, value)
	}
	gauge := func(name, help string, value float64) { emit(prometheus.GaugeValue, name, help, value, nil) }

	status, report := s.status(), s.monitor.Report()
	emit(prometheus.CounterValue, "wire_bytes_total", "Bodies of this node's calls to others, both ways.", float64(s.peers.WireBytes()), nil)
	gauge("nodes_up", "Nodes that this one takes to be up, itself included.", float64(status.Sees))
	gauge("tasks", "Tasks of jobs under way.", float64(report.Tasks))
	gauge("job_memory_bytes", "Memory that jobs hold.", float64(report.MemoryUsed))
	gauge("job_memory_budget_bytes", "Memory that jobs may hold.", float64(report.MemoryBudget))
	gauge("buffer_bytes", "All memory that holds samples.", float64(memory.InUse()))
	for resource, share := range map[string]float64{"cpu": report.CPU, "disk": report.Disk, "network": report.Network} {
		emit(prometheus.GaugeValue, "available_ratio", "The share of a resource that new work would get.", share, prometheus.Labels{"resource": resource})
	}
	for _, segment := range status.Segments {
		gauge := func(name, help string, value float64) {
			emit(prometheus.GaugeValue, "segment_"+name, help, value, prometheus.Labels{"segment": strconv.Itoa(segment.Segment)})
		}
		gauge("bytes", "Samples stored.", float64(segment.Bytes))
		gauge("files", "Files stored.", float64(segment.Files))
		gauge("free_bytes", "Room left on the disk, divided between the segments that share it.", float64(segment.FreeBytes))
		gauge("queue", "Reads and writes under way or waiting.", float64(segment.Queue))
		writable := 1.0
		if segment.Full || segment.Failure != "" {
			writable = 0
		}
		gauge("writable", "1 unless the disk is full or has failed.", writable)
	}
}

// serveMetrics goes on answering known users while the catalog is down, which is
// when metrics are most wanted.
func (s *services) serveMetrics(w http.ResponseWriter, r *http.Request) {
	peer := trust.PeerOf(r.TLS)
	if _, err := s.users.Check(r.Context(), peer.Name, peer.Serial); err != nil && (errors.Is(err, errs.Denied) || !s.users.WasValid(peer.Name, peer.Serial)) {
		httperr.Write(w, err)
		return
	}
	s.metrics.handler.ServeHTTP(w, r)
}
