package node_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
	"github.com/kestrel-ridge/chirpdb/internal/server/node"
)

const lastNode = 3

// stage is a cluster in this process, with the recordings low and high, the user ann and the project p.
type stage struct {
	t      *testing.T
	ctx    context.Context
	admin  *client.Client
	by     person // the administrator too
	url    string // of port
	port   tappedPort
	trials atomic.Int64
}

func newStage(t *testing.T) *stage {
	s := &stage{t: t, ctx: t.Context()}
	cluster := must(config.InitLocal(t.TempDir(), lastNode+1, 1, clustertest.ReservePorts(t, (lastNode+1)*config.PortsPerNode), config.Local{}))
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for id := range cluster.Nodes {
		dir := must(config.OpenNode(cluster.NodeDir(id)))
		c := node.Config{NodeDir: dir, Listen: dir.Self().Address, Memory: 1 << 30, Cores: 1, RepairAfter: time.Hour, Tick: clustertest.Tick}
		c.Env.Listen = func(addr string) (net.Listener, error) {
			port, err := net.Listen("tcp", addr)
			if addr != cluster.Nodes[0].Address.SQL() || err != nil {
				return port, err
			}
			s.port.Listener = port
			return &s.port, nil
		}
		running.Go(func() {
			if err := node.Run(s.ctx, c); err != nil {
				t.Error(err)
			}
		})
	}
	s.admin, _ = awaitUsers(t, cluster)
	check(t, patiently(func() error {
		nodes, err := s.admin.Nodes(s.ctx)
		for _, n := range nodes {
			if !n.Up {
				return fmt.Errorf("node %d is down", n.ID)
			}
		}
		return err
	}))
	credential := must(config.OpenCredential(cluster.Dir))
	s.url = credential.URL(cluster.Nodes[0].Address)
	s.by = person{http: newCaller(t, tlsOf(cluster.Dir), cluster.Nodes[0])}
	check(t, patiently(func() (err error) {
		s.by.sql, err = pgx.Connect(s.ctx, s.url)
		return err
	}))
	t.Cleanup(func() { _ = s.by.sql.Close(context.Background()) })
	check(t, errors.Join(s.storeBand("low", 1400), s.storeBand("high", 1401), s.newProject("p")))
	check(t, cluster.AddUser(api.Caller{Name: "ann"}, func(a api.Account) error { return s.admin.AddUser(s.ctx, a) }))
	return s
}

func second[T any](_ T, err error) error { return err }

// patiently repeats what the cluster may refuse while it settles.
func patiently(try func() error) error {
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		if err := try(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

func (s *stage) call(method, path, body string) (string, error) {
	_, reply, err := s.by.request(s.t, method, path, body)
	return reply, err
}

func (s *stage) revision() int64 {
	var page api.SignalList
	must(0, json.Unmarshal([]byte(must(s.call("GET", "/v1/signals?name=_", ""))), &page))
	return page.Revision
}

// history counts the jobs, and the changes that users have made.
func (s *stage) history() string {
	_, counts, err := s.by.query(s.t, "SELECT count(*) FROM events WHERE via IN ('http', 'sql'); SELECT count(*) FROM jobs")
	return must(counts, err)
}

func (s *stage) storeBand(name string, freq float64) error {
	meta := client.Meta{Kind: client.Voltage, Coding: client.ComplexInt8, Samples: 64, NChan: 1, NPol: 1, FreqMHz: freq, BWMHz: 1, Rate: 1e6, Start: signal.Time{Unix: 1.7e9}}
	return second(s.admin.Ingest(s.ctx, name, client.FromBytes(meta, make([]byte, 128)), client.IngestOptions{}))
}

func (s *stage) store(name string) error { return s.storeBand(name, 1400) }

func (s *stage) storePrivately(name string) error { return errors.Join(s.store(name), s.hide(name)) }

func (s *stage) hide(name string) error {
	return second(s.admin.Set(s.ctx, client.SetRequest{Signal: name, Project: new("p")}))
}

// purge leaves a name free that has had a version, and whose jobs have ended.
func (s *stage) purge(name string) error {
	jobs, err := s.admin.Jobs(s.ctx, client.JobFilter{Active: true})
	for _, job := range jobs {
		err = errors.Join(err, second(s.admin.Wait(s.ctx, job.ID, nil)))
	}
	if errors.Is(second(s.admin.Info(s.ctx, name)), errs.NotFound) {
		err = errors.Join(err, s.store(name))
	}
	return errors.Join(err, second(s.admin.Purge(s.ctx, name)))
}

func (s *stage) storeAnother(name string) error { return errors.Join(s.purge(name), s.store(name)) }

func (s *stage) trash(name string) error {
	return errors.Join(s.store(name), second(s.admin.Drop(s.ctx, name)))
}

func (s *stage) trashAgain(name string) error {
	_, _ = s.admin.Undrop(s.ctx, name) // it may be back already
	return second(s.admin.Drop(s.ctx, name))
}

func (s *stage) runJob(name string) error {
	return second(s.admin.Run(s.ctx, client.JobRequest{Args: client.Args{Op: client.FFT}, Input: "low", Into: name, Label: name}, nil))
}

// sending begins or resumes an ingest, and sends it some batches unless it has been closed.
func sending(batches ...int) func(*stage, string) error {
	return func(s *stage, name string) error {
		const meta = `{"kind":"voltage","coding":{"bits":8,"complex":true},"samples":64,"nchan":1,"npol":1,"sample_rate_hz":1e6}`
		if info, err := s.admin.Info(s.ctx, name); err == nil && !info.Open {
			return nil
		}
		var in api.Ingest
		reply, err := s.call("POST", "/v1/ingest", fmt.Sprintf(`{"name":%q,"source":"x","most_batch_samples":8,"meta":%s}`, name, meta))
		err = errors.Join(err, json.Unmarshal([]byte(reply), &in))
		for _, index := range batches {
			batch := fmt.Sprintf(`{"name":%q,"version":%d,"index":%d,"samples":8}`, name, in.Version, index)
			err = errors.Join(err, second(s.call("POST", "/v1/ingest/batch", batch+"\n"+strings.Repeat("x", 16))))
		}
		return err
	}
}

func (s *stage) nextScan(name string) error {
	return errors.Join(s.purge(name), sending(0, 2)(s, name))
}

func (s *stage) limitAnn(string) error {
	return second(s.admin.SetQuota(s.ctx, "ann", new(int64(1<<30))))
}

func (s *stage) newProject(name string) error { return second(s.admin.AddProject(s.ctx, name)) }

// endProject leaves no project of a name, though there has been one.
func (s *stage) endProject(name string) error {
	err := s.admin.RemoveProject(s.ctx, name)
	if errors.Is(err, errs.NotFound) {
		return errors.Join(s.newProject(name), s.admin.RemoveProject(s.ctx, name))
	}
	return err
}
