package node_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// A node answers its users before every other node has heard that it is back.
func TestMaintenanceWaitsForWordOfANodeThatIsBack(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, 4, 1), t.Context()
	asked, returning := c.Client(0), c.Client(1)
	c.Signal(1, syscall.SIGSTOP)
	defer c.Signal(1, syscall.SIGCONT)
	for must(asked.Status(ctx)).Nodes[1].Up {
		time.Sleep(50 * time.Millisecond)
	}
	if _, err := asked.MaintainNode(ctx, 2, time.Minute); err == nil {
		t.Fatal("two of four members may be away")
	}
	c.Signal(1, syscall.SIGCONT)
	must(returning.Nodes(ctx))
	if _, err := asked.MaintainNode(ctx, 2, time.Minute); err != nil {
		t.Error(err)
	}
}

func TestALateRequestCannotUndoAStatement(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 3, 1)
	c.User("ann")
	admin := newCaller(t, tlsOf(c.Dir), c.Nodes[0])
	conn := must(pgx.Connect(t.Context(), must(c.Client().SQLURL(t.Context()))))
	defer conn.Close(t.Context())
	for _, late := range []struct{ statement, request, body string }{
		{"ALTER USER ann SET QUOTA NONE", "POST /v1/quota?", `{"name":"ann","bytes":1}`},
		{"ALTER USER ann SET QUOTA '1GB'", "POST /v1/quota?", `{"name":"ann"}`},
		{"ALTER NODE 1 CANCEL MAINTENANCE", "POST /v1/nodes/1/maintain?", "{}"},
		{"ALTER NODE 1 MAINTAIN", "DELETE /v1/nodes/1/maintain?", ""},
		{"ALTER CLUSTER CANCEL REBALANCE", "POST /v1/rebalance?", ""},
		{"ALTER CLUSTER REBALANCE", "DELETE /v1/rebalance?", ""},
	} {
		_, reply, err := person{http: admin}.request(t, "GET", "/v1/signals", "")
		var seen api.SignalList
		if err := errors.Join(err, json.Unmarshal([]byte(reply), &seen)); err != nil {
			t.Fatal(err)
		}
		must(conn.Exec(t.Context(), late.statement))
		admin.expect(t, fmt.Sprint(late.request, "revision=", seen.Revision), late.body, 503, "overtaken")
	}
}
