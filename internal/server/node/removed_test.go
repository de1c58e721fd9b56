package node_test

import (
	"io"
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// The reply is one part, and far more than the kernel buffers. A node counts a part's bytes once it has stopped sending them.
func TestAReadUnderWayEndsWhenItsUserIsRemoved(t *testing.T) {
	c, ctx := clustertest.Start(t, 3, 1), t.Context()
	admin, monitor := c.Client(), newCaller(t, tlsOf(c.Dir), c.Nodes[0])
	sent := func() string {
		reply, err := monitor.Get("https://" + string(monitor.address) + "/metrics")
		must(0, err)
		defer reply.Body.Close()
		return string(regexp.MustCompile(`\nchirpdb_read_bytes_total.*`).Find(must(io.ReadAll(reply.Body))))
	}
	meta := client.Meta{Kind: client.Voltage, Coding: client.ComplexInt8, Samples: api.PartBytes / 2, NChan: 1, NPol: 1, FreqMHz: 1400, BWMHz: 1, Rate: 1e6}
	must(c.User("ann", 0).Ingest(ctx, "long", client.FromBytes(meta, make([]byte, api.PartBytes)), client.IngestOptions{}))

	before, ann := sent(), newCaller(t, tlsOf(c.UserDir("ann")), c.Nodes[0])
	reply, err := ann.Get("https://" + string(ann.address) + "/v1/samples?name=long")
	must(0, err)
	defer reply.Body.Close()
	must(0, admin.RemoveUser(ctx, "ann"))
	for deadline := time.Now().Add(time.Minute); sent() == before && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	if n, err := io.Copy(io.Discard, reply.Body); reply.StatusCode != http.StatusOK || err == nil {
		t.Errorf("she got %s, and all %d bytes", reply.Status, n)
	}
}
