package node_test

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// caller uses the API as a program in another language would.
type caller struct {
	http.Client
	address config.Address
}

func tlsOf(dir string) *tls.Config {
	return must(config.OpenCredential(dir)).Identity.Client(trust.AnyNode)
}

func newCaller(t *testing.T, config *tls.Config, to config.Node) *caller {
	c := &caller{http.Client{Transport: &http.Transport{TLSClientConfig: config}}, to.Address}
	t.Cleanup(c.CloseIdleConnections)
	return c
}

// expect sends "METHOD PATH", and checks the status and some text of the reply.
func (c *caller) expect(t *testing.T, line, body string, status int, text string) {
	t.Helper()
	method, path, _ := strings.Cut(line, " ")
	reply, err := c.Do(must(http.NewRequest(method, "https://"+string(c.address)+path, strings.NewReader(body))))
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	if got := string(must(io.ReadAll(reply.Body))); reply.StatusCode != status || !strings.Contains(got, text) {
		t.Errorf("%s: got %d %.300q, want %d with %q", line, reply.StatusCode, got, status, text)
	}
}

func TestAPI(t *testing.T) {
	c := clustertest.Start(t, 3, 1)
	c.User("ann")
	c.User("bob")
	admin, ann := newCaller(t, tlsOf(c.Dir), c.Nodes[0]), newCaller(t, tlsOf(c.UserDir("ann")), c.Nodes[0])
	bob := newCaller(t, tlsOf(c.UserDir("bob")), c.Nodes[1])

	t.Run("ingest and read", func(t *testing.T) {
		const meta = `{"kind":"voltage","coding":{"bits":8,"complex":true},"samples":3,"nchan":1,"npol":2,"freq_mhz":1400,"bw_mhz":1,"sample_rate_hz":1e6}`
		const version = `"name":"B1937+21.é","version":1`
		ann.expect(t, "POST /v1/ingest", `{"name":"B1937+21.é","source":"x","meta":`+meta+`}`, 200, version)
		batch := `{` + version + `,"index":0,"samples":3}` + "\n"
		ann.expect(t, "POST /v1/ingest/batch", batch+"short", 400, "")
		ann.expect(t, "POST /v1/ingest/batch", batch+"aAbBcCdDeEfF and more", 400, "")
		bob.expect(t, "POST /v1/ingest/batch", batch+"not bob's...", 403, "")
		ann.expect(t, "POST /v1/ingest/batch", batch+"aAbBcCdDeEfF", 200, "")
		ann.expect(t, "POST /v1/ingest/close", `{`+version+`,"samples":3}`, 200, `"open":false`)
		bob.expect(t, "GET /v1/samples?name=B1937%2B21.%C3%A9", "", 200, "aAbBcCdDeEfF")
		bob.expect(t, "GET /v1/samples?name=B1937%2B21.%C3%A9@1&from=1&to=2", "", 200, "bBeE")
		bob.expect(t, "DELETE /v1/signal?name=B1937%2B21.%C3%A9", "", 403, "belongs to ann")
		ann.expect(t, "DELETE /v1/signal?name=B1937%2B21.%C3%A9&through=one", "", 400, "through cannot be")
	})

	t.Run("bad requests", func(t *testing.T) {
		for line, text := range map[string]string{
			"GET /v1/signal?name=..%2F..%2Fnode.key":            "name",
			"GET /v1/signal?name=a%22%0D%0AX:%201":              "name",
			"GET /v1/signal?name=B1937+21":                      "holds ' '",
			"GET /v1/signal?name=%zz":                           "query",
			"GET /v1/samples?name=B1937%2B21.%C3%A9&to=4":       "it has 3",
			"GET /v1/samples?name=B1937%2B21.%C3%A9&from=first": "from cannot be",
			"GET /v1/samples?name=B1937%2B21.%C3%A9&stream=-5":  "streams",
			"GET /v1/jobs/1?wait=soon":                          "wait cannot be",
			"POST /v1/ingest/batch":                             "one line of JSON",
			"POST /v1/jobs":                                     "JSON",
		} {
			ann.expect(t, line, "", 400, text)
		}
		ann.expect(t, "POST /v1/jobs", `{"op":"fft","input":"x","egdes":"pad"}`, 400, "egdes")
		ann.expect(t, "POST /v1/jobs", `{"polyco":"`+strings.Repeat("x", 1<<20)+`"}`, 400, "limit")
		ann.expect(t, "GET /v1/jobs/..%2Fuser%2Fadmin", "", 404, "")
		ann.expect(t, "GET /v2/signals", "", 404, "not_found")
	})

	t.Run("roles", func(t *testing.T) {
		for _, line := range []string{
			"POST /v1/users", "DELETE /v1/users?name=bob", "PUT /v1/nodes/2", "DELETE /v1/nodes/1", "POST /v1/nodes/1/drain",
			"POST /v1/nodes/1/maintain", "DELETE /v1/nodes/1/maintain", "POST /v1/rebalance", "DELETE /v1/rebalance",
			"DELETE /v1/nodes/1/drain", "GET /debug/pprof/heap", "GET /debug/pprof/profile", "POST /node/status", "POST /v1/../node/status",
		} {
			ann.expect(t, line, "{}", 403, "denied")
		}
		admin.expect(t, "POST /node/status", "{}", 403, "only nodes")
		admin.expect(t, "GET /debug/pprof/goroutine?debug=1", "", 200, "goroutine profile")
		asNode := newCaller(t, must(config.OpenNode(c.NodeDir(1))).Identity.Client(trust.AnyNode), c.Nodes[0])
		asNode.expect(t, "GET /v1/signals", "", 403, "node's credential")
		ann.expect(t, "GET /v1/health", "", 200, `"serving":true`)
		ann.expect(t, "GET /metrics", "", 200, "chirpdb_ingested_bytes_total 12\n")
	})

	t.Run("no port answers a stranger", func(t *testing.T) {
		anonymous, foreign := tlsOf(c.Dir), tlsOf(c.Dir)
		anonymous.Certificates = nil
		other := must(config.Init(t.TempDir(), []string{"a", "b", "c"}, 1, nil))
		foreign.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &tlsOf(other.Dir).Certificates[0], nil
		}
		home := c.Nodes[0].Address
		for who, config := range map[string]*tls.Config{"clear text": nil, "no certificate": anonymous, "another cluster's admin": foreign} {
			for _, port := range []string{string(home), home.Catalog(), home.SQL()} {
				if answers(t, port, config) {
					t.Errorf("%s answers %s", port, who)
				}
			}
		}
		if answers(t, home.Catalog(), tlsOf(c.Dir)) || !answers(t, string(home), tlsOf(c.Dir)) {
			t.Error("a user should reach the API's port, and not the catalog's")
		}
	})

	t.Run("removal", func(t *testing.T) {
		bob.expect(t, "GET /metrics", "", 200, "chirpdb_nodes_up")
		admin.expect(t, "DELETE /v1/users?name=bob", "", 200, "")
		bob.expect(t, "GET /v1/signals", "", 403, "withdrawn") // on a connection that is still open
		if _, err := c.User("bob").Users(t.Context()); err != nil {
			t.Error(err)
		}
		bob.expect(t, "GET /v1/signals", "", 403, "withdrawn")
		bob.expect(t, "GET /metrics", "", 403, "withdrawn")
	})
}

// answers reports whether a port gives any HTTP reply but a refusal of clear text.
func answers(t *testing.T, port string, config *tls.Config) bool {
	conn := must(net.Dial("tcp", port))
	defer conn.Close()
	if config != nil {
		conn = tls.Client(conn, config)
	}
	must(0, conn.SetDeadline(time.Now().Add(time.Minute)))
	fmt.Fprint(conn, "GET /v1/health HTTP/1.0\r\n\r\n")
	reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if timeout, ok := errors.AsType[net.Error](err); ok && timeout.Timeout() {
		t.Errorf("%s keeps the connection open", port)
	}
	if err != nil {
		return false
	}
	defer reply.Body.Close()
	return config != nil || reply.StatusCode != http.StatusBadRequest
}
