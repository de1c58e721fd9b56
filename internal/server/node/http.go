package node

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"net/url"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs/httperr"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/event"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
	"github.com/kestrel-ridge/chirpdb/internal/storage/access"
)

// publicRoutes is the whole of the HTTP API. Each route lists the parameters that it takes.
func (s *services) publicRoutes() {
	s.forUsers("GET /v1/signals", urgently(fairly(priority.Read, s.listSignals)), append([]string{"name", "prefix", "after", "versions", "trash", "limit"}, whereParameters...)...)
	s.forUsers("GET /v1/signal", fairly(priority.Read, s.signalInfo), "name", "survives")
	s.forUsers("GET /v1/signal/request", s.signalRequest, "name")
	s.forUsers("DELETE /v1/signal", s.readingAhead(s.once(s.dropSignal)), "name", "through", "purge")
	s.forUsers("DELETE /v1/results", s.once(s.dropResults), "label")
	s.forUsers("GET /v1/samples", urgently(s.readSamples), boxParameters...)
	s.forUsers("GET /v1/weights", urgently(s.readWeights), boxParameters...)
	s.forUsers("GET /v1/gaps", s.listGaps, append([]string{"skip", "apart", "alternate"}, boxParameters...)...)
	s.forUsers("GET /v1/scans", s.listScans, "name", "samples", "from", "whole")
	s.forUsers("GET /v1/pulses", s.listPulses, "name", "skip")
	s.forUsers("GET /v1/hold", s.holdSignal, "name", "held")
	s.forUsers("POST /v1/undrop", s.once(s.undropSignal), "name", "into")
	s.forUsers("POST /v1/accept-loss", s.acceptLoss, "name")
	s.forUsers("POST /v1/join", s.once(withBody(s.store.Join)), body)
	s.forUsers("POST /v1/amend", s.once(withBody(s.store.Amend)), body)
	s.forUsers("POST /v1/extract", s.once(withBody(s.store.Extract)), body)
	s.forUsers("POST /v1/check", fairly(priority.Check, s.checkSignal), "name")
	s.forUsers("POST /v1/redistribute", withBody(s.store.Redistribute), body)
	s.forUsers("POST /v1/seal", withBody(s.store.Seal), body)
	s.forUsers("POST /v1/ingest", urgently(withBody(asIngestStep(s.store.BeginIngest))), body)
	s.forUsers("POST /v1/ingest/batch", urgently(s.putBatch), body, "crc32", "line_crc32")
	s.forUsers("POST /v1/ingest/close", withBody(asIngestStep(s.closeIngest)), body)
	s.forUsers("GET /v1/dump", s.listDump, "name", "held", "from")
	s.forUsers("GET /v1/dump/part", urgently(s.sendDumpPart), "name", "held", "from", "to")
	s.forUsers("POST /v1/load", s.beginLoad, body, "name", "owner", "distributed_by", "mirrors", "on_segments")
	s.forUsers("POST /v1/load/piece", urgently(s.loadPiece), body, "load", "index", "crc32", "line_crc32")
	s.forUsers("POST /v1/load/finish", s.finishLoad, "load")
	s.forUsers("DELETE /v1/load", s.abandonLoad, "load")

	s.forUsers("POST /v1/jobs", s.submitJob, body)
	s.forUsers("POST /v1/explain", withBody(s.jobs.Explain), body)
	s.forUsers("POST /v1/tempo2", withBody(s.jobs.Tempo2Request), body)
	s.forUsers("GET /v1/jobs", s.listJobs, "user", "label", "active", "limit")
	s.forUsers("GET /v1/jobs/{id}", s.getJob, "wait")
	s.forUsers("DELETE /v1/jobs/{id}", s.cancelJob)
	s.forUsers("GET /v1/jobs/{id}/timeline", s.jobTimeline)

	s.forUsers("GET /v1/users", s.listUsers)
	s.forAdmins("POST /v1/users", withBody(s.addUser), body)
	s.forAdmins("DELETE /v1/users", s.removeUser, "name", "created")
	s.forUsers("GET /v1/quota", func(c *call) (any, error) { return s.quota(c.ctx, c.query.Get("name")) }, "name")
	s.forAdmins("POST /v1/quota", withBody(s.setQuota), body)

	s.accessRoutes()

	s.forMonitors("GET /v1/health", s.nodeHealth)
	s.forMonitors("GET /v1/cluster", s.clusterHealth)
	s.forMonitors("GET /v1/status", s.clusterStatus)
	s.forMonitors("GET /v1/nodes", func(*call) (any, error) { return s.nodeList(), nil })
	s.forAdmins("PUT /v1/nodes/{id}", s.onNode(s.placeNode), body)
	s.forAdmins("DELETE /v1/nodes/{id}", s.onNode(s.removeNode), "accept_loss", "again")
	s.forAdmins("POST /v1/nodes/{id}/drain", s.inTurn(s.drain), "segment")
	s.forAdmins("DELETE /v1/nodes/{id}/drain", s.inTurn(s.drain), "segment")
	s.forAdmins("POST /v1/nodes/{id}/maintain", s.onNode(s.serveMaintain), body)
	s.forAdmins("DELETE /v1/nodes/{id}/maintain", s.onNode(func(c *call, id int) error { return s.EndMaintenance(c.ctx, id) }))
	s.forUsers("GET /v1/rebalance", func(c *call) (any, error) { return s.store.Rebalancing(c.ctx) })
	s.forAdmins("POST /v1/rebalance", func(c *call) (any, error) { return s.store.SetRebalancing(c.ctx, true) })
	s.forAdmins("DELETE /v1/rebalance", func(c *call) (any, error) { return s.store.SetRebalancing(c.ctx, false) })

	s.forMonitors("GET /v1/catalog", s.catalogSeats)
	s.forAdmins("GET /v1/catalog/backup", s.backUpCatalog)
	s.forAdmins("POST /v1/catalog/backup", s.noteBackup)
	s.forAdmins("GET /v1/catalog/found", s.listFound)
	s.forAdmins("DELETE /v1/catalog/found", s.purgeFound)
	s.forAdmins("POST /v1/catalog/found", withBody(s.store.BringBack), body)

	s.forAdmins("POST /v1/catalog/reopen", func(c *call) (any, error) { return struct{}{}, s.store.Reopen(c.ctx) })
	s.routes.HandleFunc("GET /metrics", s.serveMetrics)
	s.forAdmins("GET /debug/pprof/", plain(pprof.Index), "debug", "gc", "seconds")
	s.forAdmins("GET /debug/pprof/profile", plain(pprof.Profile), "seconds")
	s.forAdmins("GET /debug/pprof/trace", plain(pprof.Trace), "seconds")
	s.routes.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		httperr.Write(w, errs.NotFound.Errorf("the API has no %.10s %.100q", r.Method, r.URL.Path))
	})
}

// call is a request from a known user.
type call struct {
	ctx    context.Context
	caller api.Caller
	w      http.ResponseWriter
	r      *http.Request
	query  url.Values
	// parsed has the parameters that are not plain text.
	parsed map[string]any
	// repeated is set if the reply is that of an earlier try.
	repeated bool
}

// handler returns a reply to be sent as JSON, or nil if it has sent its own.
type handler func(*call) (any, error)

func (s *services) forAdmins(pattern string, h handler, takes ...string) {
	s.forUsers(pattern, func(c *call) (any, error) {
		if err := c.caller.MustBeAdmin(); err != nil {
			return nil, err
		}
		return h(c)
	}, takes...)
}

func (s *services) forUsers(pattern string, h handler, takes ...string) {
	s.forMonitors(pattern, func(c *call) (any, error) {
		if err := c.caller.MustNotBeMonitor(); err != nil {
			return nil, err
		}
		c.ctx = s.shares.Visit(c.ctx, c.caller.Name)
		return h(c)
	}, takes...)
}

// forMonitors adds a route for every credential, even one that is only for monitoring.
func (s *services) forMonitors(pattern string, h handler, takes ...string) {
	s.routes.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		began, peer := monotonic.Now(), trust.PeerOf(r.TLS)
		err := s.answer(w, r, peer, h, takes)
		outcome, level := "ok", slog.LevelDebug
		var failure []any
		if err != nil {
			httperr.Write(w, err)
			failure = []any{"error", err}
			kind := errs.From(err).Kind
			if outcome = string(kind); kind == errs.Internal || kind == errs.Corrupt || kind == errs.Denied {
				level = slog.LevelWarn
			}
		} else if r.Method == http.MethodDelete || r.Method == http.MethodPut {
			level = slog.LevelInfo
		}
		took := time.Since(began).Seconds()
		s.metrics.requests.WithLabelValues(pattern, outcome).Observe(took)
		slog.Log(r.Context(), level, "request", append(failure, "user", peer.Name, "method", r.Method, "url", r.RequestURI, "seconds", took)...)
	})
}

// answer runs a handler for as long as its user's credential is good.
func (s *services) answer(w http.ResponseWriter, r *http.Request, peer trust.Peer, h handler, takes []string) (err error) {
	c := &call{w: w, r: r}
	if peer.IsNode {
		return errs.Denied.Errorf("this is a node's credential: use a user's")
	}
	if c.caller, err = s.users.Check(r.Context(), peer.Name, peer.Serial); err != nil {
		return err
	}
	if avoid := s.members.Health().Unsound(); len(avoid) > 0 {
		text, _ := json.Marshal(avoid) // whole numbers
		w.Header().Set(api.AvoidHeader, string(text))
	}
	if err := checkClient(r); err != nil {
		return err
	} else if err := c.read(takes); err != nil {
		return err
	}
	ctx := catalog.AsOf(r.Context(), c.number("revision", 0))
	c.r = r.WithContext(event.By(ctx, event.Actor{User: peer.Name, Via: "http", Now: s.clock.Now}))
	var stop func()
	c.ctx, stop = s.users.Guard(c.r.Context(), peer.Name, peer.Serial)
	defer stop()
	if !ungated[r.Pattern] {
		err = s.passGate(c.ctx)
	}
	var reply any
	if err == nil {
		reply, err = h(c)
	}
	if err == nil {
		reply, err = access.NewViewer(s.store, c.caller).Reply(c.ctx, reply)
	}
	if err != nil && c.ctx.Err() != nil {
		err = context.Cause(c.ctx)
	}
	if errors.Is(err, context.Canceled) { // if the caller is still there, the node is stopping
		return errs.Unavailable.Errorf("node %d broke off the request: send it to another", s.ID)
	}
	if err != nil || reply == nil {
		return err
	}
	text, err := json.Marshal(reply)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	_, _ = w.Write(append(text, '\n')) // the caller has gone if this fails
	return nil
}

// checkClient refuses one of ChirpDB's own clients that is too old. Every release of the command numbers its calls, even
// those that don't name themselves. An ingest that is under way may end, since its recorder can't wait for an upgrade.
func checkClient(r *http.Request) error {
	release := r.Header.Get(api.ReleaseHeader)
	if release == "" && rpc.CallID(r) == "" || r.Pattern == "POST /v1/ingest/batch" || r.Pattern == "POST /v1/ingest/close" {
		return nil
	}
	return api.CheckClient(release)
}

// withBody makes the handler of a request whose body is JSON.
func withBody[In, Out any](handle func(context.Context, api.Caller, In) (Out, error)) handler {
	return func(c *call) (any, error) {
		var in In
		if err := c.decode(&in); err != nil {
			return nil, err
		}
		return handle(c.ctx, c.caller, in)
	}
}

// urgently has jobs give way to a handler.
func urgently(h handler) handler {
	return func(c *call) (any, error) {
		defer priority.Begin(c.ctx)()
		return h(c)
	}
}

func plain(h http.HandlerFunc) handler {
	return func(c *call) (any, error) {
		h(c.w, c.r.WithContext(c.ctx))
		return nil, nil
	}
}
