//go:build linux

package rig

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// Roles says which nodes matter most just now. They serve to aim faults, so they
// are read from the catalog directly: no client can learn them.
type Roles struct {
	Members                   []int // of the catalog
	Leader, Admitter, Janitor int
}

// Roles waits until each role has a node, and every member of the catalog votes.
// All nodes must be up.
func (r *Rig) Roles(ctx context.Context) (Roles, error) {
	own, err := config.OpenNode(r.NodeDir(0))
	if err != nil {
		return Roles{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		roles, failure := Roles{Leader: -1, Admitter: -1, Janitor: -1}, error(nil)
		for _, node := range r.All() {
			failure = errors.Join(failure, r.askMember(ctx, own.Identity, node, &roles))
		}
		if failure == nil && len(roles.Members) >= 3 && min(roles.Leader, roles.Admitter, roles.Janitor) >= 0 {
			return roles, nil
		}
		if !sleep.For(ctx, 5*pollPeriod) {
			return roles, errors.Join(fmt.Errorf("the roles are still only %+v", roles), failure)
		}
	}
}

func (r *Rig) askMember(ctx context.Context, id *trust.Identity, node int, roles *Roles) error {
	if p := r.processes[node].Load(); p == nil || len(children(p.pid)) == 0 {
		return nil
	}
	conn, err := grpc.NewClient("passthrough:///"+r.listen[node].Catalog(), grpc.WithNoProxy(),
		grpc.WithTransportCredentials(credentials.NewTLS(id.Client(trust.AnyNode))))
	if err != nil {
		return err
	}
	defer conn.Close()
	status, err := pb.NewMaintenanceClient(conn).Status(ctx, &pb.StatusRequest{})
	if err != nil || status.IsLearner || status.Leader == 0 {
		return err
	}
	if roles.Members = append(roles.Members, node); status.Leader != status.Header.MemberId {
		return nil
	}
	roles.Leader = node
	for name, holder := range map[string]*int{"admission": &roles.Admitter, "table": &roles.Janitor} {
		got, err := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte("member/lead/" + name)})
		if err != nil || len(got.Kvs) == 0 {
			return err
		}
		stored := got.Kvs[0].Value
		seal := stored[len(stored)-len(catalog.Seal(nil, nil)):]
		if err := json.Unmarshal(bytes.TrimSuffix(stored, seal), holder); err != nil {
			return err
		}
	}
	return nil
}
