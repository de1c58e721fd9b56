package node_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// Node 3 is down with some rows, and is not lost within the test, so its removal can only wait.
func TestARemovalThatOnlyWaitsOvertakesNoOtherRequest(t *testing.T) {
	t.Parallel()
	local := config.Local{Memory: clustertest.Memory, RepairAfter: time.Hour, Tick: clustertest.Tick}
	c := clustertest.Run(t, must(config.InitLocal(t.TempDir(), 4, 1, clustertest.ReservePorts(t, 4*config.PortsPerNode), local)))
	meta := client.Meta{Kind: client.Voltage, Coding: client.ComplexInt8, Samples: 4, NChan: 1, NPol: 1, FreqMHz: 1400, BWMHz: 1, Rate: 1e6}
	options := client.IngestOptions{Distribution: api.Distribution{OnSegments: []int{3}}}
	must(c.Client().Ingest(t.Context(), "x", client.FromBytes(meta, make([]byte, 8)), options))
	c.Kill(3)
	for polled := c.Client(0); must(polled.Status(t.Context())).Nodes[3].Up; {
		time.Sleep(50 * time.Millisecond)
	}

	admin := newCaller(t, tlsOf(c.Dir), c.Nodes[0])
	callOffAsOfNow := func() string {
		_, reply, err := person{http: admin}.request(t, "GET", "/v1/signals", "")
		var seen api.SignalList
		must(0, errors.Join(err, json.Unmarshal([]byte(reply), &seen)))
		return fmt.Sprint("DELETE /v1/nodes/3/drain?revision=", seen.Revision)
	}
	early := callOffAsOfNow()
	admin.expect(t, "DELETE /v1/nodes/3", "", 409, "do not yet have two copies")
	admin.expect(t, early, "", 503, "overtaken")

	late := callOffAsOfNow()
	admin.expect(t, "DELETE /v1/nodes/3?again=true", "", 409, "do not yet have two copies")
	admin.expect(t, late, "", 200, `"active"`)
}
