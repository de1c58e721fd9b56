package etcd

import (
	"context"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

// inChild runs the test binary with a setting that TestMain acts on, and a new directory as its argument.
func inChild(t *testing.T, name, value string) (out, log string, err error) {
	var stderr strings.Builder
	member := exec.CommandContext(t.Context(), must(os.Executable()), t.TempDir())
	member.Env, member.Stderr = append(os.Environ(), name+"="+value), &stderr
	stdout, err := member.Output()
	return string(stdout), stderr.String(), err
}

// serveAlone starts a member that lasts as long as the process, and returns it and the address for its clients.
func serveAlone(dir string) (*etcdserver.EtcdServer, string) {
	s := foundAlone(dir, "")
	<-s.ReadyNotify()
	return s, serveClients(s, newGuard(s))
}

func fullQuota() int64 { return catalog.Quota }

func serveClients(s *etcdserver.EtcdServer, g *guard) (addr string) {
	port := must(net.Listen("tcp", "127.0.0.1:0"))
	go Clients(s, fullQuota, g.screen()...).Serve(port) //nolint:errcheck // it ends with the process
	return port.Addr().String()
}

// A leader is a founder in this process, which learners can join.
type leader struct {
	*etcdserver.EtcdServer
	spec Spec
}

func newLeader(dir string) leader {
	c, port := &child{Spec: alone(filepath.Join(dir, "leader"), "")}, must(net.Listen("tcp", "127.0.0.1:0"))
	c.Replicas[0].Addr, c.conns = port.Addr().String(), newConnTable(must(c.Identity()), c.Timeouts.Dial)
	s := must(c.apply(must(c.copyLog(c.Dir))))
	<-s.ReadyNotify()
	c.servePeers(s, port)
	return leader{s, c.Spec}
}

func (c *child) servePeers(s *etcdserver.EtcdServer, port net.Listener) {
	_, peers := c.conns.split(port)
	go http.Serve(peers, peerHandler(s, http.NotFoundHandler(), &c.copying, nil)) //nolint:errcheck // it ends with the process
}

// addLearner returns what the learner's process is to be told.
func (l leader) addLearner(dir string, id uint64, addr string) Spec {
	learner, spec := recovery.Replica{ID: id, Addr: addr, Learner: true}, l.spec
	must(l.AddMember(context.Background(), membership.Member{
		ID: types.ID(id), RaftAttributes: membership.RaftAttributes{PeerURLs: []string{catalog.URL(learner)}, IsLearner: true},
	}))
	spec.Dir, spec.Founder, spec.ID, spec.Listen, spec.Replicas = dir, false, id, addr, append(slices.Clone(spec.Replicas), learner)
	return spec
}
