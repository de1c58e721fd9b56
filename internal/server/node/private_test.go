package node_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// An audience is who may use a route or a table of SQL on a private signal.
type audience int

const (
	// monitors is everyone, even a credential for monitoring.
	monitors audience = iota
	// users are given a signal's description, and never its samples.
	users
	// readers are its owner, its project's members and administrators.
	readers
	// owners are its owner and administrators.
	owners
	admins
)

// privateSamples are the two streams of the signal called private.
const privateSamples = "pRiVaTe-sAmPlEs!"

const privateMeta = `{"kind":"voltage","coding":{"bits":8,"complex":true},"samples":4,"nchan":1,"npol":2,"sample_rate_hz":1e6}`

// routeAudiences has every route, with a request of it. In those, SIGNAL is a private recording and then a result of
// that, JOB is the job that made the result, and the recording called trashed is private and in the trash.
// HEAD begins the recording's dump, and LOAD is its owner's load of that.
var routeAudiences = map[string]struct {
	audience
	path, body string
}{
	"GET /metrics":    {monitors, "", ""},
	"GET /v1/health":  {monitors, "", ""},
	"GET /v1/cluster": {monitors, "", ""},
	"GET /v1/status":  {monitors, "", ""},
	"GET /v1/nodes":   {monitors, "", ""},
	"GET /v1/catalog": {monitors, "", ""},

	"GET /v1/signals":            {users, "?versions=true", ""},
	"GET /v1/signal/request":     {readers, "?name=SIGNAL", ""},
	"GET /v1/signal":             {users, "?name=SIGNAL", ""},
	"DELETE /v1/results":         {users, "?label=none", ""},
	"GET /v1/jobs":               {users, "", ""},
	"GET /v1/jobs/{id}":          {users, "", ""},
	"GET /v1/jobs/{id}/timeline": {users, "", ""},
	"POST /v1/tempo2":            {readers, "", `{"op":"dedisperse","input":"SIGNAL"}`},
	"GET /v1/rebalance":          {users, "", ""},
	"GET /v1/users":              {users, "", ""},
	"GET /v1/quota":              {users, "?name=ann", ""},
	"GET /v1/projects":           {users, "", ""},
	"GET /v1/usage":              {users, "", ""},

	"GET /v1/samples":   {readers, "?name=SIGNAL&held=true", ""},
	"GET /v1/dump":      {readers, "?name=SIGNAL", ""},
	"GET /v1/dump/part": {readers, "?name=private&to=16", ""},
	"GET /v1/weights":   {readers, "?name=SIGNAL", ""},
	"GET /v1/pulses":    {readers, "?name=SIGNAL", ""},
	"GET /v1/gaps":      {readers, "?name=SIGNAL", ""},
	"GET /v1/scans":     {readers, "?name=SIGNAL", ""},
	"GET /v1/hold":      {readers, "?name=SIGNAL", ""},
	"POST /v1/extract":  {readers, "", `{"input":"SIGNAL"}`},
	"POST /v1/check":    {readers, "?name=SIGNAL", ""},
	"POST /v1/jobs":     {readers, "", `{"op":"fft","input":"SIGNAL"}`},
	"POST /v1/explain":  {readers, "", `{"op":"filter","input":"public","response":"SIGNAL"}`},

	"DELETE /v1/signal":     {owners, "?name=SIGNAL", ""},
	"POST /v1/undrop":       {owners, "?name=trashed", ""},
	"POST /v1/accept-loss":  {owners, "?name=SIGNAL", ""},
	"POST /v1/amend":        {owners, "", `{"signal":"SIGNAL","freq_mhz":1}`},
	"POST /v1/join":         {readers, "", `{"name":"joined","members":["SIGNAL"]}`},
	"POST /v1/redistribute": {owners, "", `{"signal":"SIGNAL"}`},
	"POST /v1/seal":         {owners, "", `{"signal":"SIGNAL"}`},
	"POST /v1/set":          {owners, "", `{"signal":"SIGNAL","project":"none"}`},
	"POST /v1/ingest":       {owners, "", `{"name":"SIGNAL","source":"x","append":true,"meta":` + privateMeta + `}`},
	"POST /v1/ingest/batch": {owners, "", `{"name":"private","version":1,"samples":4,"again":{}}` + "\n" + privateSamples},
	"POST /v1/ingest/close": {owners, "", `{"name":"private","version":1,"samples":4}`},
	"POST /v1/load":         {owners, "?name=loaded&owner=ann", "HEAD"},
	"POST /v1/load/piece":   {owners, "?load=LOAD&index=0", ""},
	"POST /v1/load/finish":  {owners, "?load=LOAD", ""},
	"DELETE /v1/load":       {owners, "?load=LOAD", ""},
	"DELETE /v1/jobs/{id}":  {owners, "", ""},

	"POST /v1/users":                 {admins, "", "{}"},
	"DELETE /v1/users":               {admins, "?name=eve", ""},
	"POST /v1/quota":                 {admins, "", "{}"},
	"POST /v1/projects":              {admins, "", `{"name":"P2"}`},
	"PUT /v1/projects":               {admins, "", `{"name":"P1","add":["eve"]}`},
	"DELETE /v1/projects":            {admins, "?name=P1", ""},
	"PUT /v1/nodes/{id}":             {admins, "", "{}"},
	"DELETE /v1/nodes/{id}":          {admins, "", ""},
	"POST /v1/nodes/{id}/drain":      {admins, "", ""},
	"DELETE /v1/nodes/{id}/drain":    {admins, "", ""},
	"POST /v1/nodes/{id}/maintain":   {admins, "", ""},
	"DELETE /v1/nodes/{id}/maintain": {admins, "", ""},
	"POST /v1/rebalance":             {admins, "", ""},
	"DELETE /v1/rebalance":           {admins, "", ""},
	"GET /v1/catalog/backup":         {admins, "", ""},
	"POST /v1/catalog/backup":        {admins, "", ""},
	"GET /v1/catalog/found":          {admins, "", ""},
	"DELETE /v1/catalog/found":       {admins, "", ""},
	"POST /v1/catalog/found":         {admins, "", "{}"},
	"POST /v1/catalog/reopen":        {admins, "", ""},
	"GET /debug/pprof/":              {admins, "", ""},
	"GET /debug/pprof/profile":       {admins, "", ""},
	"GET /debug/pprof/trace":         {admins, "", ""},
}

// tableAudiences has every view and table function of SQL. Each is called with its arguments in tableArguments, or else with the signal.
var tableAudiences = map[string]audience{
	"signals": users, "versions": users, "trash": users, "skew": users, "segments": users, "nodes": users, "jobs": users, "queue": users,
	"quotas": users, "projects": users, "usage": users, "events": users, "columns": users, "rebalance": users, "headers": users, "near": users,
	"signal_rows": readers, "samples": readers, "stats": readers, "power": readers, "gaps": readers, "subints": readers, "pulses": readers, "profile": readers,
	"lost_and_found": admins,
}

var tableArguments = map[string]string{"power": "('SIGNAL', 1)", "near": "('0,0', 180)"}

// statementAudiences has the statements that name a signal or a project.
var statementAudiences = map[string]audience{
	"FFT SIGNAL": readers, "IFFT SIGNAL": readers, "DEDISPERSE SIGNAL WITH (dm = 0)": readers, "EXPLAIN FFT SIGNAL": readers,
	"FILTER public WITH (taps = SIGNAL)":     readers,
	"FILTER public WITH (response = SIGNAL)": readers, "FFT (SELECT 'SIGNAL')": readers, "SEARCH SIGNAL WITH (dm = 0)": readers,
	"EXTRACT SIGNAL": readers,

	"ALTER SIGNAL SIGNAL SET (project = none)": owners, "ALTER SIGNAL SIGNAL SET (owner = eve)": owners,
	"ALTER SIGNAL SIGNAL SET DISTRIBUTED BY (scan)": owners, "ALTER SIGNAL SIGNAL ACCEPT LOSS": owners, "ALTER SIGNAL private CLOSE": owners,
	"DROP SIGNAL SIGNAL": owners, "DROP SIGNAL (SELECT 'SIGNAL')": owners, "UNDROP SIGNAL trashed": owners,

	`CREATE PROJECT p2`: admins, `ALTER PROJECT "P1" SET (add = eve)`: admins, `DROP PROJECT "P1"`: admins, "UNDROP FOUND '0' INTO copy": admins,
}

// unsuited matches what needs another kind of signal than the test has, and so can only be denied or invalid.
var unsuited = regexp.MustCompile(`^(POST /v1/join|POST /v1/extract|EXTRACT|subints|pulses|profile|SEARCH|IFFT|DEDISPERSE|GET /v1/pulses|POST /v1/tempo2|GET /v1/signal/request)`)

// routesInSource returns the patterns that this package registers for users.
func routesInSource() (patterns []string) {
	for _, path := range must(filepath.Glob("*.go")) {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		for _, match := range regexp.MustCompile(`(?:for[A-Z]\w+|Handle\w*)\("([^"]*/[^"]+)"`).FindAllSubmatch(must(os.ReadFile(path)), -1) {
			patterns = append(patterns, string(match[1]))
		}
	}
	return patterns
}

func TestEveryRouteHasAnAudience(t *testing.T) {
	registered, listed := slices.Sorted(slices.Values(routesInSource())), slices.Sorted(maps.Keys(routeAudiences))
	for _, pattern := range slices.Concat(registered, listed) {
		if slices.Contains(registered, pattern) != slices.Contains(listed, pattern) {
			t.Errorf("%s must be both a route and in routeAudiences, with who may use it on a private signal", pattern)
		}
	}
}

// person is a user with a way into each interface.
type person struct {
	name string
	// rank is the narrowest audience that they belong to.
	rank audience
	http *caller
	sql  *pgx.Conn // nil for a monitor
}

func newPerson(t *testing.T, c *clustertest.Cluster, name string, rank audience, node int) person {
	p := person{name, rank, newCaller(t, tlsOf(c.UserDir(name)), c.Nodes[node]), nil}
	conn, err := pgx.Connect(t.Context(), must(config.OpenCredential(c.UserDir(name))).URL(c.Nodes[node].Address))
	if rank == monitors && (err == nil || !strings.Contains(err.Error(), "monitoring")) || rank != monitors && err != nil {
		t.Fatalf("%s logs in to SQL: %v", name, err)
	} else if p.sql = conn; err == nil {
		t.Cleanup(func() { _ = conn.Close(context.Background()) })
	}
	return p
}

// request returns whether a request was denied, and otherwise its error or its reply.
func (p person) request(t *testing.T, method, path, body string) (denied bool, reply string, err error) {
	got, err := p.http.Do(must(http.NewRequestWithContext(t.Context(), method, "https://"+string(p.http.address)+path, strings.NewReader(body))))
	if err != nil {
		t.Fatal(err)
	}
	defer got.Body.Close()
	if got.StatusCode == http.StatusOK && strings.HasPrefix(path, "/v1/hold") {
		return false, "", nil // its body never comes
	}
	if reply = string(must(io.ReadAll(got.Body))); got.StatusCode != http.StatusOK {
		err = errors.New(reply)
	}
	return got.StatusCode == http.StatusForbidden, reply, err
}

func (p person) query(t *testing.T, statement string) (denied bool, reply string, err error) {
	results, err := p.sql.PgConn().Exec(t.Context(), statement).ReadAll()
	for _, result := range results {
		reply += fmt.Sprintf("%s", result.Rows)
	}
	return err != nil && strings.Contains(err.Error(), "42501"), reply, err
}

func TestPrivateSignal(t *testing.T) {
	c, ctx := clustertest.Start(t, 3, 1), t.Context()
	admin, ann := c.Client(), c.User("ann")
	c.User("bob")
	c.User("eve")
	if err := c.AddUser(api.Caller{Name: "prometheus", Monitor: true}, func(a api.Account) error { return admin.AddUser(ctx, a) }); err != nil {
		t.Fatal(err)
	}
	must(admin.AddProject(ctx, "P1", "bob"))
	var meta client.Meta
	must(0, json.Unmarshal([]byte(privateMeta), &meta))
	access := client.Access{Project: "P1", PublicFrom: client.Date{Time: time.Now().AddDate(1, 0, 0)}}
	must(ann.Ingest(ctx, "public", client.FromBytes(meta, []byte("public  samples!")), client.IngestOptions{}))
	for _, name := range []string{"private", "trashed"} {
		must(ann.Ingest(ctx, name, client.FromBytes(meta, []byte(privateSamples)), client.IngestOptions{Access: access}))
	}
	must(ann.Drop(ctx, "trashed"))
	job := must(ann.Run(ctx, client.JobRequest{Args: client.Args{Op: client.Filter}, Input: "public", Response: "private", Into: "result"}, nil))
	people := []person{
		newPerson(t, c, "prometheus", monitors, 0), newPerson(t, c, "eve", users, 1), newPerson(t, c, "bob", readers, 2), newPerson(t, c, "ann", owners, 0),
	}

	var dump api.DumpParts
	var load api.Load
	owner := people[len(people)-1]
	_, reply, err := owner.request(t, "GET", "/v1/dump?name=private", "")
	must(0, errors.Join(err, json.Unmarshal([]byte(reply), &dump)))
	_, reply, err = owner.request(t, "POST", "/v1/load?name=loaded", dump.Head)
	must(0, errors.Join(err, json.Unmarshal([]byte(reply), &load)))

	// Those outside an audience are denied. Those inside are not, unless trying would change the signal.
	try := func(what string, allowed audience, do func(p person, fill *strings.Replacer) (bool, string, error)) {
		for _, name := range []string{"private", "result"} {
			fill := strings.NewReplacer("SIGNAL SIGNAL", "SIGNAL "+name, "SIGNAL (", "SIGNAL (", "SIGNAL private", "SIGNAL private", "SIGNAL trashed", "SIGNAL trashed", "SIGNAL", name,
				"jobs/{id}", "jobs/"+job.ID, "{id}", "2", "HEAD", dump.Head, "LOAD", load.ID)
			for _, p := range people {
				if p.rank >= allowed && allowed >= owners || p.sql == nil && !strings.Contains(what, "/") {
					continue
				}
				denied, reply, err := do(p, fill)
				if denied != (p.rank < allowed) || !denied && err != nil && !unsuited.MatchString(what) {
					t.Errorf("%s of %s by %s: denied is %t, with error %v", what, name, p.name, denied, err)
				}
				if p.rank < readers && strings.Contains(reply, privateSamples[:8]) {
					t.Errorf("%s gives %s the samples of %s", what, p.name, name)
				}
			}
		}
	}
	for pattern, route := range routeAudiences {
		method, path, _ := strings.Cut(pattern, " ")
		try(pattern, route.audience, func(p person, fill *strings.Replacer) (bool, string, error) {
			return p.request(t, method, fill.Replace(path+route.path), fill.Replace(route.body))
		})
	}
	for statement, allowed := range statementAudiences {
		try(statement, allowed, func(p person, fill *strings.Replacer) (bool, string, error) {
			return p.query(t, fill.Replace(statement))
		})
	}
	signatures := must(pgx.CollectRows(must(people[1].sql.Query(ctx, "SELECT DISTINCT table_name FROM columns")), pgx.RowTo[string]))
	if len(signatures) != len(tableAudiences) {
		t.Errorf("SQL has %d views and functions, and tableAudiences %d", len(signatures), len(tableAudiences))
	}
	for _, signature := range signatures {
		name, _, function := strings.Cut(signature, "(")
		allowed, listed := tableAudiences[name]
		if !listed {
			t.Errorf("%s must be in tableAudiences, with who may use it on a private signal", name)
			continue
		}
		statement := "SELECT * FROM " + name
		if function {
			statement += cmp.Or(tableArguments[name], "('SIGNAL')")
		}
		try(name, allowed, func(p person, fill *strings.Replacer) (bool, string, error) {
			return p.query(t, fill.Replace(statement))
		})
	}
}
