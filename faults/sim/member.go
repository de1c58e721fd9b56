package sim

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

// serve opens a member's port, to the real client of package catalog.
func (m *member) serve() {
	m.server = grpc.NewServer(
		grpc.Creds(credentials.NewTLS(m.identity.Server())), grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 1}),
		grpc.StaticStreamWindowSize(catalog.Window), grpc.StaticConnWindowSize(catalog.Window),
		grpc.UnaryInterceptor(m.answer), grpc.StreamInterceptor(m.stream))
	m.group.store.Register(m.server)
	pb.RegisterClusterServer(m.server, m)
	pb.RegisterMaintenanceServer(m.server, m)
	port, err := m.listen(m.spec.Listen)
	if err != nil {
		m.end()
		return
	}
	m.port = port
	go m.server.Serve(port) //nolint:errcheck // it ends with the member
}

func (m *member) answer(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	from, _ := peer.FromContext(ctx)
	s := step{name: describe(request, info.FullMethod), caller: memnet.MachineAt(from.Addr.String()), callee: m.process}
	s.id = func() string { return fmt.Sprint(s.caller, request) }
	m.note(s)
	if overhear := m.overhear.Load(); overhear != nil {
		(*overhear)(s, request)
	}
	type outcome struct {
		reply any
		err   error
	}
	o, ok := perform(ctx, m.faults, s, func(ctx context.Context) (o outcome) {
		o.err = m.whileLed(func() (err error) { o.reply, err = handle(ctx, request); return err })
		return o
	})
	if !ok {
		return nil, rpctypes.ErrGRPCTimeout
	}
	return o.reply, o.err
}

// describe names a call to the catalog by the kinds of key that it changes, or else reads.
func describe(request any, method string) string {
	var changed, read []string
	var visit func(ops []*pb.RequestOp)
	visit = func(ops []*pb.RequestOp) {
		for _, op := range ops {
			visit(op.GetRequestTxn().GetSuccess())
			changed = append(changed, kindOf(op.GetRequestPut().GetKey()), kindOf(op.GetRequestDeleteRange().GetKey()))
			read = append(read, kindOf(op.GetRequestRange().GetKey()))
		}
	}
	switch r := request.(type) {
	case *pb.TxnRequest:
		visit(r.Success)
	case *pb.RangeRequest:
		read = []string{kindOf(r.Key)}
	default:
		return "catalog:" + method[strings.LastIndexByte(method, '/')+1:]
	}
	list := func(kinds []string) string {
		slices.Sort(kinds)
		return strings.Join(slices.DeleteFunc(slices.Compact(kinds), func(k string) bool { return k == "" || k == "catalog.commit" }), "+")
	}
	if kinds := list(changed); kinds != "" {
		return "commit:" + kinds
	}
	return "read:" + list(read)
}

// kindOf returns up to two of the plain words that start a key or a path.
func kindOf[T string | []byte](key T) string {
	parts := strings.Split(string(key), "/")
	n := 0
	for n < min(2, len(parts)) && parts[n] != "" && strings.Trim(parts[n], "abcdefghijklmnopqrstuvwxyz-") == "" {
		n++
	}
	return strings.Join(parts[:n], ".")
}

// stream runs a watch, or a lease's renewals, for as long as the member has a leader.
func (m *member) stream(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	var stop func() bool
	if err := m.whileLed(func() error { stop = context.AfterFunc(m.led, cancel); return nil }); err != nil {
		return err
	}
	defer stop()
	return handle(server, ledStream{stream, ctx, m})
}

type ledStream struct {
	grpc.ServerStream
	ctx    context.Context
	member *member
}

func (s ledStream) Context() context.Context { return s.ctx }

func (s ledStream) RecvMsg(v any) error {
	if err := s.ServerStream.RecvMsg(v); err != nil {
		return err
	}
	return s.member.whileLed(func() error { return nil })
}

func (s ledStream) SendMsg(v any) error {
	if err := s.member.whileLed(func() error { return nil }); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(v)
}

// The calls from here on are etcd's, and run in whileLed.

func (m *member) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	return &pb.StatusResponse{Leader: m.group.leader.spec.ID}, nil
}

func (m *member) MemberList(context.Context, *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	list := &pb.MemberListResponse{Header: &pb.ResponseHeader{ClusterId: m.group.Incarnation}}
	for _, r := range m.group.Replicas {
		list.Members = append(list.Members, &pb.Member{ID: r.ID, IsLearner: r.Learner, PeerURLs: []string{catalog.URL(r)}})
	}
	return list, nil
}

func (g *group) index(id uint64) int {
	return slices.IndexFunc(g.Replicas, func(r recovery.Replica) bool { return r.ID == id })
}

func addrOf(urls []string) string {
	if addr, alive := strings.CutPrefix(urls[0], "https://"); alive {
		return addr
	}
	return ""
}

func (m *member) MemberAdd(ctx context.Context, r *pb.MemberAddRequest) (*pb.MemberAddResponse, error) {
	id, err := strconv.ParseUint(metadata.ValueFromIncomingContext(ctx, catalog.ReplicaHeader)[0], 16, 64)
	switch g, addr := m.group, addrOf(r.PeerURLs); {
	case g.index(id) >= 0:
	case slices.Contains(g.removed, id):
		return nil, rpctypes.ErrGRPCMemberNotFound
	case slices.ContainsFunc(g.Replicas, func(r recovery.Replica) bool { return r.Addr == addr }):
		return nil, rpctypes.ErrGRPCPeerURLExist
	default:
		g.Replicas = append(g.Replicas, recovery.Replica{ID: id, Addr: addr, Learner: true})
	}
	return &pb.MemberAddResponse{}, err
}

func (m *member) MemberPromote(_ context.Context, r *pb.MemberPromoteRequest) (*pb.MemberPromoteResponse, error) {
	g := m.group
	switch i, learner := g.index(r.ID), g.running[r.ID]; {
	case i < 0:
		return nil, rpctypes.ErrGRPCMemberNotFound
	case !g.Replicas[i].Learner:
		return nil, rpctypes.ErrGRPCMemberNotLearner
	case learner == nil || !learner.state.HasLog:
		return nil, rpctypes.ErrGRPCLearnerNotReady
	default:
		g.Replicas[i].Learner = false
	}
	return &pb.MemberPromoteResponse{}, nil
}

func (m *member) MemberUpdate(_ context.Context, r *pb.MemberUpdateRequest) (*pb.MemberUpdateResponse, error) {
	i := m.group.index(r.ID)
	if i < 0 {
		return nil, rpctypes.ErrGRPCMemberNotFound
	}
	m.group.Replicas[i].Addr = addrOf(r.PeerURLs)
	return &pb.MemberUpdateResponse{}, nil
}

func (m *member) MemberRemove(_ context.Context, r *pb.MemberRemoveRequest) (*pb.MemberRemoveResponse, error) {
	g := m.group
	i := g.index(r.ID)
	if i < 0 {
		return nil, rpctypes.ErrGRPCMemberNotFound
	}
	g.Replicas, g.removed = slices.Delete(g.Replicas, i, i+1), append(g.removed, r.ID)
	return &pb.MemberRemoveResponse{}, nil
}
