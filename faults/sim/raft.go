package sim

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"iter"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/etcd"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/host"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// raft stands in for etcd's processes, and does only what Raft promises. The members of an incarnation share one
// catalog, which answers while a majority of its voters are in touch. A member's log is the revision that it last saw.
type raft struct {
	mu     sync.Mutex
	groups map[uint64]*group  // by incarnation
	logs   map[string]raftLog // by directory
}

// group is one incarnation.
type group struct {
	recovery.Cluster
	store   *catalogtest.Memory
	running map[uint64]*member
	removed []uint64
	leader  *member
	// elected is when the leader was, or when the next can be.
	elected time.Time
}

type raftLog struct {
	store *catalogtest.Memory
	rev   int64
}

// member is a host.Process. The lock is raft's.
type member struct {
	pb.UnimplementedClusterServer
	pb.UnimplementedMaintenanceServer
	*process
	spec    etcd.Spec
	changed func()
	done    chan struct{}
	server  *grpc.Server
	port    net.Listener

	draft *catalogtest.Memory // a founder's
	group *group              // nil until its port is open
	state recovery.MemberState
	// led ends when it loses its leader, and is then nil.
	led  context.Context
	lose context.CancelFunc
}

// Start implements host.Members.
func (p *process) Start(spec etcd.Spec, _ *os.File, changed func()) (host.Process, error) {
	m := &member{process: p, spec: spec, changed: changed, done: make(chan struct{}), state: recovery.MemberState{Leaderless: time.Now()}}
	context.AfterFunc(p.life, m.Stop)
	if !spec.Founder {
		m.Open()
	}
	return m, errors.Join(os.MkdirAll(spec.Dir, 0o700), os.WriteFile(filepath.Join(spec.Dir, nameFile), []byte(spec.Dir), 0o600))
}

// nameFile has the directory in which a member ran, so that a copy of its files stands for the same log.
const nameFile = "name"

// logIn needs the lock.
func (r *raft) logIn(dir string) (raftLog, bool) {
	name, _ := os.ReadFile(filepath.Join(dir, nameFile)) // no log has the empty name
	log, ok := r.logs[string(name)]
	return log, ok
}

// ReadLog implements host.Members.
func (p *process) ReadLog(dir string) (etcd.Log, error) {
	p.raft.mu.Lock()
	defer p.raft.mu.Unlock()
	if log, ok := p.raft.logIn(dir); ok {
		return etcd.Log{Term: 1, Index: uint64(log.rev), StartTerm: 1, Start: uint64(log.rev)}, nil
	}
	return etcd.Log{}, fs.ErrNotExist
}

// Applied makes a founder's catalog.
func (m *member) Applied(ctx context.Context) (roster recovery.Roster, err error) {
	time.Sleep(m.spec.Timeouts.Election / 10)
	m.raft.mu.Lock()
	defer m.raft.mu.Unlock()
	m.draft = catalogtest.NewMemory(1)
	if log, ok := m.raft.logIn(m.spec.Source); ok {
		m.draft = log.store.At(log.rev)
	}
	if m.draft.Rev() < m.spec.Reached {
		return roster, errs.NotFound.Errorf("the latest log is older than the backup")
	}
	if m.spec.Restore != nil {
		if err := m.restore(ctx); err != nil {
			return roster, err
		}
	}
	for e := range entries(ctx, m.draft, catalog.RosterKey, "") { //nolint:errcheck // these entries have none
		return roster, json.Unmarshal(e.Value, &roster)
	}
	text, err := json.Marshal(m.spec.Roster)
	return m.spec.Roster, errors.Join(err, put(ctx, m.draft, catalog.Entry{Key: catalog.RosterKey, Value: text}))
}

func (m *member) restore(ctx context.Context) error {
	from := entries(ctx, m.draft, "\x00", "\x00")
	if m.spec.FromBackup {
		file, err := os.Open(m.spec.Backup)
		if err != nil {
			return err
		}
		defer file.Close()
		if _, from, err = catalog.ReadBackup(file); err != nil {
			return err
		}
	}
	m.draft = catalogtest.NewMemory(int64(m.spec.Incarnation))
	for e, err := range m.spec.Restored(from) {
		if err != nil {
			return err
		}
		if err := put(ctx, m.draft, e); err != nil {
			return err
		}
	}
	return nil
}

// entries gives one key, or those of a range that outlast a restore.
func entries(ctx context.Context, store *catalogtest.Memory, from, to string) iter.Seq2[catalog.Entry, error] {
	return func(yield func(catalog.Entry, error) bool) {
		found, _ := store.Range(ctx, &pb.RangeRequest{Key: []byte(from), RangeEnd: []byte(to)}) // the present can always be read
		for _, kv := range found.Kvs {
			if (to == "" || catalog.Lasts(string(kv.Key), kv.Lease != 0)) && !yield(catalog.Entry{Key: string(kv.Key), Value: catalog.Unseal(kv.Value)}, nil) {
				return
			}
		}
	}
}

func put(ctx context.Context, store *catalogtest.Memory, e catalog.Entry) error {
	r := &pb.PutRequest{Key: []byte(e.Key), Value: catalog.Seal([]byte(e.Key), e.Value)}
	_, err := store.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: r}}}})
	return err
}

// Open has the member take part. One that joins waits for its founder.
func (m *member) Open() {
	r := &m.raft
	r.mu.Lock()
	defer r.mu.Unlock()
	if m.state.Ended || m.life.Err() != nil {
		return
	}
	if m.spec.Founder {
		cluster := recovery.Cluster{Incarnation: m.spec.Incarnation, Replicas: slices.Clone(m.spec.Replicas)}
		r.groups[cluster.Incarnation] = &group{Cluster: cluster, store: m.draft, running: map[uint64]*member{}}
		r.logs[m.spec.Dir], m.state.HasLog = raftLog{m.draft, m.draft.Rev()}, true
	}
	if m.group = r.groups[m.spec.Incarnation]; m.group == nil {
		time.AfterFunc(heartbeat, m.Open)
		return
	}
	m.group.running[m.spec.ID] = m
	m.serve()
}

func (m *member) State() recovery.MemberState {
	m.raft.mu.Lock()
	defer m.raft.mu.Unlock()
	return m.state
}

func (m *member) Withdraw(trust.Withdrawn) {} // the node's identity is the member's too

func (m *member) HandOver(to []int) {
	m.raft.mu.Lock()
	defer m.raft.mu.Unlock()
	g := m.group
	if g == nil || g.leader != m {
		return
	}
	for _, replica := range g.Replicas {
		if heir := g.running[replica.ID]; heir != nil && heir.led != nil && !replica.Learner && slices.Contains(to, replica.Node()) {
			g.leader, g.elected = heir, time.Now()
			return
		}
	}
}

func (m *member) Done() <-chan struct{} { return m.done }

func (m *member) Stop() {
	m.raft.mu.Lock()
	defer m.raft.mu.Unlock()
	m.end()
}

func (m *member) end() {
	if m.state.Ended {
		return
	}
	if m.state.Ended = true; m.group != nil {
		delete(m.group.running, m.spec.ID)
		m.setLed(false)
		if m.port != nil {
			_ = m.port.Close() // at once, for the next member
		}
		go m.server.Stop()
	}
	close(m.done)
	go m.changed()
}

func (m *member) setLed(led bool) {
	was, own := m.state, m.group.index(m.spec.ID)
	m.state.Learner = own >= 0 && m.group.Replicas[own].Learner
	switch {
	case led && m.led == nil:
		m.state.Leaderless, m.state.HasLog = time.Time{}, true
		m.led, m.lose = context.WithCancel(m.life)
	case !led && m.led != nil:
		m.lose()
		m.led = nil
	}
	if !led && !m.state.Learner && m.state.Leaderless.IsZero() { // a learner has no election timer
		m.state.Leaderless = time.Now()
	}
	if m.state != was {
		go m.changed()
	}
}

const heartbeat = 50 * time.Millisecond

// tick is one heartbeat of every incarnation.
func (r *raft) tick() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, g := range r.groups {
		if r.replicate(g); g.leader != nil {
			g.store.Expire(g.elected)
			r.replicate(g)
		}
	}
}

// replicate finds who leads, and brings up to date the logs of the members that are in touch with it.
func (r *raft) replicate(g *group) {
	var inTouch, voting []*member
	voters, rev := 0, g.store.Rev()
	for _, replica := range g.Replicas {
		m := g.running[replica.ID]
		if m != nil && replica.Addr != "" && m.life.Err() == nil && !m.network.IsCut(m.node) {
			if inTouch = append(inTouch, m); !replica.Learner {
				voting = append(voting, m)
			}
		}
		if !replica.Learner {
			voters++
		}
	}
	majority := len(voting) > voters/2
	if g.leader != nil && (!majority || !slices.Contains(voting, g.leader)) {
		g.leader, g.elected = nil, time.Now().Add(g.leader.spec.Timeouts.Election)
	}
	complete := slices.IndexFunc(voting, func(m *member) bool { return r.logs[m.spec.Dir].rev == rev })
	if g.leader == nil && majority && complete >= 0 && !time.Now().Before(g.elected) {
		g.leader, g.elected = voting[complete], time.Now()
	}
	for id, m := range g.running {
		led := g.leader != nil && slices.Contains(inTouch, m)
		if m.setLed(led); led {
			r.logs[m.spec.Dir] = raftLog{g.store, rev}
		} else if slices.Contains(g.removed, id) && !m.network.IsCut(m.node) {
			m.end()
		}
	}
}

// whileLed runs do, and replicates what it changes, if the member has a leader.
func (m *member) whileLed(do func() error) error {
	m.raft.mu.Lock()
	defer m.raft.mu.Unlock()
	if m.raft.replicate(m.group); m.state.Ended || m.led == nil {
		return rpctypes.ErrGRPCNoLeader
	}
	leader := m.group.leader
	err := do()
	m.raft.logs[leader.spec.Dir] = raftLog{m.group.store, m.group.store.Rev()}
	m.raft.replicate(m.group)
	return err
}

// SetDrag does nothing, since this Raft has no clock.
func (m *member) SetDrag(int) {}
