//go:build linux

package rig

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// mostMembers is how many nodes keep the catalog, in a cluster that has so many.
const mostMembers = 6

// Roles says which nodes matter most just now. They serve to aim faults, so they
// are read from the catalog directly: no client can learn them.
type Roles struct {
	Members                   []int // of the catalog
	Leader, Admitter, Janitor int
}

// Roles waits until each role has a node, and every member of the catalog votes.
// All nodes must be up.
func (r *Rig) Roles(ctx context.Context) (Roles, error) {
	admin, err := client.Open(r.Dir)
	if err != nil {
		return Roles{}, err
	}
	defer admin.Close()
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		roles := Roles{Leader: -1, Admitter: -1, Janitor: -1}
		status, failure := admin.CatalogStatus(ctx)
		if slices.ContainsFunc(status.Seats, func(s client.CatalogSeat) bool { return !s.Votes }) {
			failure = fmt.Errorf("not all of %+v vote", status.Seats)
		}
		for _, node := range r.All() {
			failure = errors.Join(failure, r.askMember(ctx, node, &roles))
		}
		if failure == nil && len(roles.Members) == min(len(r.All()), mostMembers) && min(roles.Leader, roles.Admitter, roles.Janitor) >= 0 {
			return roles, nil
		}
		if !sleep.For(ctx, 5*pollPeriod) {
			return roles, errors.Join(fmt.Errorf("the roles are still only %+v", roles), failure)
		}
	}
}

// dialMember calls a node's member with the node's own certificate.
func (r *Rig) dialMember(node int) (*grpc.ClientConn, error) {
	own, err := config.OpenNode(r.NodeDir(node))
	if err != nil {
		return nil, err
	}
	return grpc.NewClient("passthrough:///"+r.listen[node].Catalog(), grpc.WithNoProxy(),
		grpc.WithTransportCredentials(credentials.NewTLS(own.Identity.Client(trust.AnyNode))))
}

func (r *Rig) askMember(ctx context.Context, node int, roles *Roles) error {
	if p := r.processes[node].Load(); p == nil || len(children(p.pid)) == 0 {
		return nil
	}
	conn, err := r.dialMember(node)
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
