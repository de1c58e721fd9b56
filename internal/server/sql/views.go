package sql

import (
	"cmp"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/query"
)

func signalColumns() columns[api.Signal] {
	type s = api.Signal
	return columns[s]{
		text("name", func(s s) string { return s.Name }),
		integer("version", func(s s) int64 { return s.Version }),
		text("owner", func(s s) string { return s.Owner }),
		text("kind", func(s s) string { return string(s.Kind) }),
		integer("samples", func(s s) int64 { return s.Samples }),
		integer("nchan", func(s s) int { return s.NChan }),
		integer("npol", func(s s) int { return s.NPol }),
		integer("bits", func(s s) int { return s.Coding.Bits }),
		boolean("complex", func(s s) bool { return s.Coding.Complex }),
		float("freq_mhz", func(s s) float64 { return s.FreqMHz }),
		float("bw_mhz", func(s s) float64 { return s.BWMHz }),
		float("sample_rate_hz", func(s s) float64 { return s.Rate }).unless(func(s s) bool { return s.Withheld }),
		timestamp("start", func(s s) time.Time { return s.Start.UTC() }),
		text("start_exact", func(s s) string { return s.Start.String() }),
		float("seconds", func(s s) float64 { return s.Seconds() }).unless(func(s s) bool { return s.Withheld }),
		float("dm", func(s s) float64 { return s.Dedispersed.DM }).unless(func(s s) bool { return s.Dedispersed == nil }),
		text("source", func(s s) string { return s.Header["SOURCE"] }),
		text("telescope", func(s s) string { return s.Header["TELESCOPE"] }),
		integer("rows", func(s s) int64 { return s.Rows }),
		integer("bytes", func(s s) int64 { return s.Bytes }),
		text("checksum", func(s s) string { return s.Checksum }),
		text("distributed_by", func(s s) string { return s.Key }),
		text("mirrors", func(s s) string { return s.Mirrors }),
		boolean("open", func(s s) bool { return s.Open }),
		timestamp("created", func(s s) time.Time { return s.Created }),
		timestamp("expires", func(s s) time.Time { return s.Expires }),
		text("project", func(s s) string { return s.Project }),
		timestamp("public_from", func(s s) time.Time { return s.PublicFrom.Time }),
	}
}

func signalsView() *view {
	const refColumns = 2 // name and version
	all := signalColumns().and(observationColumns()...).and(text("other_labels", otherLabels))
	return newView(query.Table{Name: "signals", Keys: []string{"name"}}, all, func(r *reader, request query.Request, each func(api.Signal) bool) error {
		if request.Args[0] != nil || !request.NeedsOnlyFirst(refColumns) {
			return r.signals(request, each)
		}
		for ref, err := range r.Store.Latest(r.fixed, request.Prefix) {
			if err != nil || !each(api.Signal{Name: ref.Name, Version: ref.Version}) {
				return err
			}
		}
		return nil
	})
}

func requestText(r api.JobRequest) string {
	text, _ := json.Marshal(r) // it was read from JSON
	return string(text)
}

func versionsView() *view {
	type s = api.Signal
	made := columns[s]{
		text("job", func(s s) string { return s.Made.Job }),
		text("input", func(s s) string { return s.Made.Input.Name }),
		integer("input_version", func(s s) int64 { return s.Made.Input.Version }),
		text("response", func(s s) string { return s.Made.Response.String() }),
		text("request", func(s s) string { return requestText(s.Made.Request) }),
	}.unless(func(s s) bool { return s.Made == nil })
	op := text("op", func(s s) string {
		switch {
		case s.IsAmendment():
			return "amend"
		case s.IsJoin():
			return "join"
		case s.Extracted != nil:
			return "extract"
		case s.Made == nil:
			return "ingest"
		}
		return string(s.Made.Request.Op)
	})
	maker := text("maker", func(s s) string { return s.Maker })
	soFar := integer("input_samples", func(s s) int64 { return s.Made.Request.InputSamples }).unless(func(s s) bool { return s.Made == nil || s.Made.Request.InputSamples == 0 })
	type gauged struct {
		api.Signal
		survives int
		used     time.Time
		gone     bool // since the statement began
	}
	described := within(signalColumns().and(op).and(made...).and(observationColumns()...).and(maker, soFar), func(g gauged) s { return g.Signal })
	survives := integer("survives", func(g gauged) int { return g.survives }).unless(func(g gauged) bool { return g.gone })
	seal := columns[gauged]{
		boolean("sealed", func(g gauged) bool { return g.Seal != nil && g.Seal.Proven }),
		timestamp("spare_until", func(g gauged) time.Time { return cmp.Or(g.Seal, &api.Seal{}).SpareUntil }),
	}
	all := described.and(survives).and(seal...).and(timestamp("last_used", func(g gauged) time.Time { return g.used }))
	usedColumn := len(all) - 1
	all = all.and(text("other_labels", func(g gauged) string { return otherLabels(g.Signal) }))
	return newView(query.Table{Name: "versions", Keys: []string{"name", "version"}}, all, func(r *reader, request query.Request, each func(gauged) bool) error {
		var failure error
		gauge, lastUsed := r.Store.NewGauge(), r.Store.LastUses(r.fixed)
		err := r.versions(request, func(sig s) bool {
			g := gauged{Signal: sig}
			if request.Needs(len(described)) {
				if g.survives, failure = gauge.Survives(r.live, &sig); errors.Is(failure, errs.NotFound) {
					g.gone, failure = true, nil
				}
			}
			if failure == nil && request.Needs(usedColumn) {
				g.used, failure = lastUsed(sig.Ref())
			}
			return failure == nil && each(g)
		})
		return errors.Join(err, failure)
	})
}

// skew says how evenly a signal's first copies are spread.
type skew struct {
	signal.Ref
	segments, nodes int
	// Over every segment that is in use, of which there are all.
	all                   int
	bytes, most, variance float64
}

func skewView() *view {
	empty := func(s skew) bool { return s.bytes == 0 }
	mean := func(s skew) float64 { return s.bytes / float64(s.all) }
	return newView(query.Table{Name: "skew", Keys: []string{"name"}}, columns[skew]{
		text("name", func(s skew) string { return s.Name }),
		integer("version", func(s skew) int64 { return s.Version }),
		integer("segments", func(s skew) int { return s.segments }),
		integer("nodes", func(s skew) int { return s.nodes }),
		integer("bytes", func(s skew) int64 { return int64(s.bytes) }),
		integer("max_segment_bytes", func(s skew) int64 { return int64(s.most) }),
		float("skew", func(s skew) float64 { return s.most / mean(s) }).unless(empty),
		float("coefficient", func(s skew) float64 { return 100 * math.Sqrt(s.variance) / mean(s) }).unless(empty),
	}, func(r *reader, request query.Request, each func(skew) bool) error {
		all := 0
		for _, node := range r.currentNodes() {
			all += len(node.Segments)
		}
		var failure error
		err := r.signals(request, func(sig api.Signal) bool {
			var info api.SignalInfo
			info, failure = r.placementOf(sig.Ref())
			return failure == nil && each(skewOf(info, all))
		})
		return errors.Join(err, failure)
	})
}

// placementOf says where a version's rows lie. If it has been dropped since the statement began, its pages may yet be there.
func (r *reader) placementOf(ref signal.Ref) (api.SignalInfo, error) {
	info, err := r.Store.Info(r.live, ref.String())
	if errors.Is(err, errs.NotFound) {
		if info, err = r.Store.Info(r.fixed, ref.String()); err != nil {
			err = errDropped(ref)
		}
	}
	return info, err
}

func skewOf(info api.SignalInfo, all int) skew {
	s := skew{Ref: info.Ref(), segments: len(info.Segments), all: max(all, len(info.Segments)), bytes: float64(info.Bytes)}
	mean, nodes := s.bytes/float64(s.all), map[int]bool{}
	squares := float64(s.all-s.segments) * mean * mean
	for _, held := range info.Segments {
		bytes := float64(held.Bytes)
		nodes[held.Node], s.most, squares = true, max(s.most, bytes), squares+(bytes-mean)*(bytes-mean)
	}
	s.nodes, s.variance = len(nodes), squares/float64(s.all)
	return s
}

// runColumns say how a job was run.
var runColumns = columns[api.Job]{
	integer("transform_length", func(j api.Job) int64 { return j.TransformLength }),
	text("method", func(j api.Job) string { return j.Method }),
	text("placement", func(j api.Job) string { return j.Placement }),
	integer("nodes", func(j api.Job) int { return j.Nodes }),
	float("seconds", func(j api.Job) float64 { return j.Seconds }),
	float("predicted_seconds", func(j api.Job) float64 { return j.PredictedSeconds }),
	integer("wire_bytes", func(j api.Job) int64 { return j.WireBytes }),
	integer("tasks", func(j api.Job) int { return j.Tasks }),
	integer("tasks_redone", func(j api.Job) int { return j.TasksRedone }),
	integer("tasks_saved", func(j api.Job) int { return j.TasksSaved }),
	float("left_out", func(j api.Job) float64 { return j.LeftOut.Share }).unless(func(j api.Job) bool { return j.LeftOut == nil }),
	text("warning", api.Job.Warning),
}

func jobColumns() columns[api.Job] {
	type j = api.Job
	return columns[j]{
		text("job", func(j j) string { return j.ID }),
		text("owner", func(j j) string { return j.User }),
		text("state", func(j j) string { return string(j.State) }),
		text("op", func(j j) string { return string(j.Request.Op) }),
		text("input", func(j j) string { return j.Request.Input }),
		text("signal", func(j j) string { return j.Signal }),
		integer("version", func(j j) int64 { return j.Version }).unless(func(j j) bool { return j.Version == 0 }),
		timestamp("submitted", func(j j) time.Time { return j.Submitted }),
		float("queued_seconds", func(j j) float64 { return j.QueuedSeconds }),
		integer("tasks_done", func(j j) int { return j.TasksDone }),
	}.and(runColumns...).and(
		text("error", func(j j) string { return j.Error.Message }).unless(func(j j) bool { return j.Error == nil }),
		text("request", func(j j) string { return requestText(j.Request) }),
		text("dms", func(j j) string { return j.Request.DMText() }),
		text("output", func(j j) string { return string(j.Request.Canonical().Output) }),
		text("label", func(j j) string { return j.Request.Label }),
	)
}

// seen returns a job as it is now, and as far as the session may see it.
func (r *reader) seen(job api.Job) api.Job {
	return r.viewer.Job(r.live, r.Jobs.WithProgress(r.live, job))
}

func jobsView() *view {
	return newView(query.Table{Name: "jobs", Keys: []string{"job"}}, jobColumns(), func(r *reader, request query.Request, each func(api.Job) bool) error {
		if id, keyed := request.Args[0].(string); keyed {
			job, err := r.Jobs.Get(r.fixed, id)
			if err == nil {
				each(r.seen(job))
			} else if !errors.Is(err, errs.NotFound) {
				return err
			}
			return nil
		}
		for job, err := range r.Jobs.All(r.fixed) {
			if err != nil || !each(r.seen(job)) {
				return err
			}
		}
		return nil
	})
}

func queueView() *view {
	return newView(query.Table{Name: "queue"}, jobColumns(), func(r *reader, _ query.Request, each func(api.Job) bool) error {
		jobs, err := r.Jobs.List(r.fixed, api.JobFilter{Active: true})
		for _, job := range slices.Backward(jobs) {
			if !each(r.seen(job)) {
				break
			}
		}
		return err
	})
}

// columnsView describes all views and functions in one place.
func columnsView() *view {
	type entry struct {
		table *query.Table
		pg.Column
	}
	return newLiveView(query.Table{Name: "columns"}, columns[entry]{
		text("table_name", func(e entry) string { return e.table.Signature() }),
		text("column_name", func(e entry) string { return e.Name }),
		text("data_type", func(e entry) string { return e.Type.String() }),
	}, func(_ *reader, _ query.Request, each func(entry) bool) error {
		for _, table := range schema.tables {
			for _, c := range table.Columns {
				each(entry{table, c})
			}
		}
		return nil
	})
}
