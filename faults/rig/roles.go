//go:build linux

package rig

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/kestrel-ridge/chirpdb/internal/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster"
	"github.com/kestrel-ridge/chirpdb/internal/trust"
)

// Roles says which nodes matter most just now. They serve to aim faults, so they
// are read from the catalog directly: no client can learn them.
type Roles struct {
	Members                   []int // of the catalog
	Leader, Admitter, Janitor int
}

// Roles waits until each role has a node. All nodes must be up.
func (r *Rig) Roles(ctx context.Context) (Roles, error) {
	own, err := cluster.OpenNode(r.NodeDir(0))
	if err != nil {
		return Roles{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for catalog.Pause(ctx, pollPeriod) {
		roles := Roles{Leader: -1, Admitter: -1, Janitor: -1}
		for _, node := range r.All() {
			err = errors.Join(err, r.askMember(ctx, own.Identity, node, &roles))
		}
		if min(roles.Leader, roles.Admitter, roles.Janitor) >= 0 {
			return roles, nil
		}
	}
	return Roles{}, errors.Join(errors.New("the cluster has no leader, admitter or janitor"), err)
}

func (r *Rig) askMember(ctx context.Context, id *trust.Identity, node int, roles *Roles) error {
	if p := r.processes[node].Load(); p == nil || len(children(p.pid)) == 0 {
		return nil
	}
	roles.Members = append(roles.Members, node)
	conn, err := grpc.NewClient("passthrough:///"+r.listen[node].Catalog(), grpc.WithNoProxy(),
		grpc.WithTransportCredentials(credentials.NewTLS(id.Client(trust.AnyNode))))
	if err != nil {
		return err
	}
	defer conn.Close()
	status, err := pb.NewMaintenanceClient(conn).Status(ctx, &pb.StatusRequest{})
	if err != nil || status.Leader != status.Header.MemberId {
		return err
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
