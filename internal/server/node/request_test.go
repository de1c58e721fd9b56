package node_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// saying adds some headers to every request.
type saying struct {
	http.RoundTripper
	header http.Header
}

func (s saying) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header = s.header.Clone()
	return s.RoundTripper.RoundTrip(r)
}

func TestARequestIsUnderstoodWholeOrRefused(t *testing.T) {
	c := clustertest.Start(t, 3, 1)
	admin := newCaller(t, tlsOf(c.Dir), c.Nodes[0])
	const meta = `"meta":{"kind":"voltage","coding":{"bits":8},"nchan":1,"npol":1,"sample_rate_hz":1,"header":{"source":"a","SOURCE":"a"}}`
	admin.expect(t, "POST /v1/ingest", `{"name":"x","source":"x",`+meta+`}`, 200, "")

	t.Run("every route refuses an unknown parameter", func(t *testing.T) {
		for _, pattern := range append(routesInSource(), "GET /v1/withdrawn") {
			admin.expect(t, strings.ReplaceAll(pattern, "{id}", "1")+"?nmae=x", "", 400, "has no parameter")
		}
	})

	t.Run("no purge goes by a default", func(t *testing.T) {
		for query, cause := range map[string]string{
			"version=2": "no parameter", "Through=2": "no parameter", "a+body=": "no parameter", "through=2&through=1": "2 times", "name=y": "2 times",
			"through=": "cannot be", "through": "cannot be", "through=0": "cannot be", "through=1.0": "cannot be", "revision=": "cannot be",
		} {
			admin.expect(t, "DELETE /v1/signal?name=x&purge=true&"+query, "", 400, cause)
		}
		admin.expect(t, "DELETE /v1/signal?name=x&purge=true", `{"through":2}`, 400, "has no body")
		admin.expect(t, "DELETE /v1/signal?name=x&purge=true", `through=2`, 400, "has no body")
		admin.expect(t, "DELETE /v1/nodes/2?accept_loss=no", "", 400, "true or false")
		admin.expect(t, "GET /v1/signal?name=x&revision=1&request=r", "{ }\n", 200, `"open":true`)
		admin.expect(t, "GET /v1/signals?header=SOURCE&header=SOURCE%3Da", "", 200, `"name":"x"`)
	})

	t.Run("a body is one object, with each field once", func(t *testing.T) {
		for text, cause := range map[string]string{
			`{"name":"y","source":"y","project":"@owner","project":"none",` + meta + `}`:       "twice",
			`{"name":"y","source":"y","project":"@owner","PROJECT":"none",` + meta + `}`:       "twice",
			`{"name":"y","source":"\"{:\\","project":"@owner","pr\u006fject":"",` + meta + `}`: "twice",
			`{"name":"y","source":"y","meta":{"header":{"A":"1","A":"2"}}}`:                    "twice",
			`{"name":"y","source":"y",` + meta + `} {"project":"@owner"}`:                      "goes on",
			`{"name":"y","source":"y",` + meta + `}}`:                                          "goes on",
			`{"name":"y","source":"y","meta":{"coding":{"bit":8}}}`:                            "unknown field",
		} {
			admin.expect(t, "POST /v1/ingest", text, 400, cause)
		}
		admin.expect(t, "POST /v1/ingest/batch", `{"name":"x","version":1,"index":1,"index":0,"samples":1}`+"\na", 400, "twice")
	})

	t.Run("an old client may only end its ingest", func(t *testing.T) {
		as := func(header http.Header) *caller {
			return &caller{http.Client{Transport: saying{admin.Transport, header}}, admin.address}
		}
		unnamed := as(http.Header{"Chirpdb-Call": {"1"}})
		for _, old := range []*caller{unnamed, as(http.Header{api.ReleaseHeader: {"0.4.0.dev1"}}), as(http.Header{api.ReleaseHeader: {"0.3.10"}})} {
			for _, line := range []string{"GET /v1/signals?label=may", "DELETE /v1/results?label=may&release=0.4.0.dev1", "GET /v1/catalog/backup", "POST /v1/ingest"} {
				old.expect(t, line, "", 400, "install the chirpdb command or Python package of release "+api.Release)
			}
		}
		for _, release := range []string{api.OldestClient, api.Release, "0.10.0.dev0", "1.0.0"} {
			as(http.Header{api.ReleaseHeader: {release}}).expect(t, "GET /v1/signals", "", 200, "")
		}
		unnamed.expect(t, "POST /v1/ingest/batch", `{"name":"x","version":1,"index":0,"samples":1,"gaps":[]}`+"\na", 200, "")
		unnamed.expect(t, "POST /v1/ingest/close", `{"name":"x","version":1,"samples":1}`, 200, "")
	})
}
