package node_test

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
)

// A change is a call or a statement, with the later work that it would undo. NAME in it is one that no other trial uses.
type change struct {
	route, query, body string
	// parser is the function of package sql that makes the statement.
	parser, statement string
	// before prepares for the change. later must succeed whether or not that has been made.
	before, later func(s *stage, name string) error
	// replayed says that a repeat gets the first reply.
	replayed bool
	// vain says that it has nothing to do on the test's cluster. So a late one must be seen to be refused.
	vain bool
	// adds says that it takes nothing away, and so may be made late if no other try has been.
	adds bool
}

var (
	stored  = (*stage).store
	another = (*stage).storeAnother
	purged  = (*stage).purge
)

// changes are tried late and twice. Those of the nodes come last, since they set off work in the background.
var changes = []change{
	{route: "DELETE /v1/signal", query: "name=NAME&purge=true", parser: "drop", statement: "DROP SIGNAL NAME PURGE", before: stored, later: another, replayed: true},
	{route: "DELETE /v1/results", query: "label=NAME", before: (*stage).runJob, replayed: true,
		later: func(s *stage, name string) error { return errors.Join(s.purge(name), s.runJob(name)) }},
	{route: "POST /v1/undrop", query: "name=NAME", parser: "undrop", statement: "UNDROP SIGNAL NAME", before: (*stage).trash, later: (*stage).trashAgain, replayed: true},
	{route: "POST /v1/set", body: `{"signal":"NAME","project":"none"}`, parser: "setTerms", statement: "ALTER SIGNAL NAME SET (project = none)",
		before: (*stage).storePrivately, later: (*stage).hide, replayed: true},
	{route: "POST /v1/set", body: `{"signal":"NAME","keep_seconds":9000}`, statement: "ALTER SIGNAL NAME SET (keep = '9000s')", before: (*stage).runJob, replayed: true,
		later: func(s *stage, name string) error {
			return second(s.admin.Set(s.ctx, client.SetRequest{Signal: name, Keep: new(0.0)}))
		}},
	{route: "POST /v1/accept-loss", query: "name=NAME", parser: "alter", statement: "ALTER SIGNAL NAME ACCEPT LOSS", before: stored, later: another, vain: true},
	{route: "POST /v1/seal", body: `{"signal":"NAME","free_spare":true}`, parser: "seal", statement: "ALTER SIGNAL NAME SEAL", before: stored, later: another, vain: true},
	{route: "POST /v1/redistribute", body: `{"signal":"NAME","on_segments":[0]}`, parser: "alter", statement: "ALTER SIGNAL NAME SET DISTRIBUTED BY (block) WITH (on_segments = 0)",
		before: stored, later: func(s *stage, name string) error {
			return second(s.admin.Redistribute(s.ctx, client.RedistributeRequest{Signal: name, Distribution: api.Distribution{OnSegments: []int{1}}}))
		}},
	{route: "POST /v1/amend", body: `{"signal":"NAME","freq_mhz":800}`, parser: "amend", statement: "ALTER SIGNAL NAME AMEND (freq = 800)", before: stored, later: another, replayed: true},
	{route: "POST /v1/join", body: `{"name":"NAME","members":["low","high"]}`, parser: "join", statement: "JOIN low, high INTO NAME", later: purged, replayed: true},
	{route: "POST /v1/join", body: `{"name":"NAME","members":["low","high"]}`, later: purged, replayed: true, vain: true,
		before: func(s *stage, name string) error { return second(s.admin.Join(s.ctx, name, "low", "high")) }},
	{route: "POST /v1/extract", body: `{"input":"low","into":"NAME"}`, parser: "extract", statement: "EXTRACT low INTO NAME", later: purged, replayed: true},
	{route: "POST /v1/ingest", body: `{"name":"NAME","source":"x","last":0,"meta":` + privateMeta + `}`, later: purged},
	{route: "POST /v1/ingest/close", body: `{"name":"NAME","prefix":true,"discard":true}`, parser: "alter", statement: "ALTER SIGNAL NAME CLOSE DISCARD",
		before: sending(0), later: (*stage).nextScan},
	{route: "POST /v1/ingest/close", body: `{"name":"NAME","version":1,"prefix":true,"discard":true}`, statement: "ALTER SIGNAL NAME@1 CLOSE DISCARD", before: sending(0), later: sending(2, 3)},
	{route: "POST /v1/ingest/close", body: `{"name":"NAME","version":1,"saved":true}`, statement: "ALTER SIGNAL NAME CLOSE", before: sending(0), later: sending()},

	{route: "POST /v1/jobs", body: `{"op":"fft","input":"low","into":"NAME","key":"NAME"}`, parser: "job", statement: "FFT low INTO NAME", later: purged, adds: true},
	{route: "POST /v1/jobs", body: `{"op":"fft","input":"low","into":"NAME","if_stale":true}`, parser: "jobs", statement: "FFT (SELECT 'low') INTO NAME", later: purged, replayed: true, adds: true},
	{route: "POST /v1/jobs", body: `{"op":"fft","input":"low","into":"NAME","if_stale":true}`, parser: "explain", statement: "EXPLAIN ANALYZE FFT low INTO NAME",
		before: (*stage).runJob, later: purged, replayed: true, adds: true, vain: true},

	{route: "POST /v1/quota", body: `{"name":"ann"}`, parser: "alterUser", statement: "ALTER USER ann SET QUOTA none", before: (*stage).limitAnn, later: (*stage).limitAnn},
	{route: "POST /v1/projects", body: `{"name":"NAME","members":["ann"]}`, parser: "createProject", statement: "CREATE PROJECT NAME WITH (members = ann)", later: (*stage).endProject},
	{route: "PUT /v1/projects", body: `{"name":"NAME","add":["ann"]}`, parser: "alterProject", statement: "ALTER PROJECT NAME SET (add = ann)", before: (*stage).newProject,
		later: func(s *stage, name string) error {
			return second(s.admin.ChangeProject(s.ctx, api.ProjectChange{Name: name, Remove: []string{"ann"}}))
		}},
	{route: "DELETE /v1/projects", query: "name=NAME", parser: "dropProject", statement: "DROP PROJECT NAME", before: (*stage).newProject, replayed: true,
		later: func(s *stage, name string) error { return errors.Join(s.endProject(name), s.newProject(name)) }},

	{route: "POST /v1/nodes/{id}/maintain", body: "{}", parser: "alterNode", statement: "ALTER NODE 3 MAINTAIN", before: maintaining(false), later: maintaining(false)},
	{route: "DELETE /v1/nodes/{id}/maintain", statement: "ALTER NODE 3 CANCEL MAINTENANCE", before: maintaining(true), later: maintaining(true)},
	{route: "POST /v1/rebalance", parser: "alterCluster", statement: "ALTER CLUSTER REBALANCE", before: maintaining(false), later: rebalancing("DELETE"), vain: true},
	{route: "DELETE /v1/rebalance", statement: "ALTER CLUSTER CANCEL REBALANCE", later: rebalancing("POST"), vain: true},
	{route: "DELETE /v1/nodes/{id}/drain", before: draining(true), later: draining(true)},
	{route: "POST /v1/nodes/{id}/drain", before: draining(false), later: draining(false)},
	{route: "DELETE /v1/nodes/{id}", before: draining(false), later: draining(false), vain: true},
}

// untried has the other routes that are no GET, and the other parsers of changes, each with the reason that it can undo nothing.
var untried = map[string]string{
	"POST /v1/check":           "it only mends what is damaged",
	"POST /v1/explain":         "it only reads",
	"POST /v1/tempo2":          "it only reads",
	"POST /v1/ingest/batch":    "it names its version, and never replaces other samples",
	"POST /v1/load":            "it begins a load that only its own client can finish",
	"POST /v1/load/piece":      "it names its load, which ends for good",
	"POST /v1/load/finish":     "it names its load, which ends for good",
	"DELETE /v1/load":          "it names its load, which ends for good",
	"DELETE /v1/jobs/{id}":     "it names its job, which ends for good",
	"cancel":                   "it names its job, which ends for good",
	"POST /v1/users":           "it names its credential, which a removal withdraws for good",
	"DELETE /v1/users":         "it names its user's time of creation",
	"PUT /v1/nodes/{id}":       "it names a generation, and those only rise",
	"POST /v1/catalog/backup":  "it only notes that a backup was taken",
	"POST /v1/catalog/reopen":  "only a restore closes the cluster again, and no request outlives that",
	"DELETE /v1/catalog/found": "it needs a restore, so package store tries it with an old revision",
	"POST /v1/catalog/found":   "it needs a restore, so package store tries it with an old revision",
	"bringBack":                "it is the same call as POST /v1/catalog/found",
}

func maintaining(begin bool) func(*stage, string) error {
	return func(s *stage, _ string) error {
		if !begin {
			return second(s.admin.EndMaintenance(s.ctx, lastNode))
		}
		return patiently(func() error { return second(s.admin.MaintainNode(s.ctx, lastNode, time.Hour)) })
	}
}

func draining(begin bool) func(*stage, string) error {
	return func(s *stage, _ string) error { return second(s.admin.DrainNode(s.ctx, lastNode, begin)) }
}

func rebalancing(method string) func(*stage, string) error {
	return func(s *stage, _ string) error { return second(s.call(method, "/v1/rebalance", "")) }
}

// parsersOfChanges returns the function around each place in package sql that makes a statement which writes.
func parsersOfChanges() (parsers []string) {
	helpers := []string{"change", "administer", "changeProject", "writing"}
	found := regexp.MustCompile(`(?m)^func (?:\(.*?\) )?(\w+)|\b(?:writing|p\.change|p\.administer|p\.changeProject)\(|\.writes = `)
	for _, path := range must(filepath.Glob("../sql/*.go")) {
		function := ""
		for _, match := range found.FindAllStringSubmatch(string(must(os.ReadFile(path))), -1) {
			if match[1] != "" {
				function = match[1]
			} else if !slices.Contains(helpers, function) {
				parsers = append(parsers, function)
			}
		}
	}
	return parsers
}

func TestEveryChangeIsListed(t *testing.T) {
	inSource := append(parsersOfChanges(), slices.DeleteFunc(routesInSource(), func(route string) bool { return strings.HasPrefix(route, "GET ") })...)
	listed := slices.Collect(maps.Keys(untried))
	for _, c := range changes {
		if !slices.Contains(listed, c.route) {
			listed = append(listed, c.route)
		}
		if c.parser != "" {
			listed = append(listed, c.parser)
		}
	}
	slices.Sort(inSource)
	slices.Sort(listed)
	if !slices.Equal(inSource, listed) {
		t.Errorf("each call or statement that changes something must be in changes, or else in untried.\nThe source has %q\nThose lists have %q", inSource, listed)
	}
}
