package recovery

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

const (
	election = 500 * time.Millisecond
	latency  = time.Millisecond
	// A member makes so many syncs before it has a port, and so many more before it has a leader.
	syncsToStart, syncsToElect = 35, 10
)

var errDown = errors.New("it does not answer")

// A world is real Nodes on simulated disks, a simulated network and a simplified Raft, in a synctest bubble.
//
// Raft is as harsh as it may be: a commit reaches only a bare majority, and the others lag.
type world struct {
	t     *testing.T
	tasks sync.WaitGroup

	mu       sync.Mutex
	machines []*machine
	// outsiders is the Config.Outsiders of the nodes that start.
	outsiders []Seat
	// leave is what each is given as it starts.
	leave Leave
	// clusters holds each incarnation's membership, and its committed log.
	clusters map[uint64]*simCluster
	used     map[uint64]bool
	// lent has the log that each promise reported, by its id.
	lent map[uint64]simLog
	// acknowledged is every commit that a client has been told of.
	acknowledged []int
	serial       int
	// steps counts the operations on disks, the network and Raft. fault runs before that numbered faultAt.
	steps, faultAt int
	fault          func(node int)
}

// simLog is a whole log. Its commits are never changed in place.
type simLog struct {
	end     Position
	commits []int
	roster  Roster
}

type simCluster struct {
	Cluster
	log simLog
}

// files is a node's disk. kept holds its logs, by the ids of their members.
type files struct {
	promise uint64
	kept    map[uint64]simLog
	roster  Roster
	restore *Restore
}

func (f files) clone() files {
	f.kept = maps.Clone(f.kept)
	return f
}

func (f files) latest() (l simLog, ok bool) {
	for _, each := range f.kept {
		if !ok || each.end.Compare(l.end) > 0 {
			l, ok = each, true
		}
	}
	return l, ok
}

type machine struct {
	files
	process *process // nil while it is down
	cut     bool
	// failing has every member that joins end at once.
	failing bool
	// full has it found nothing.
	full bool
	// stalling has every founder wait for ever.
	stalling bool
	// walled has its members reach no other, though its node does.
	walled bool
	// skew is added to the time that it tells others, and itself.
	skew time.Duration
	// sync is how long its disk takes for each of a member's syncs.
	sync time.Duration
	// electing is how much longer still its members take to have a leader.
	electing time.Duration
}

// process is one run of a node. Once it has crashed, nothing that it does has any effect.
type process struct {
	*world
	number int
	node   *Node
	end    context.CancelFunc
	member *simMember
	// dials has the seats at which it looks for the catalog.
	dials []Seat
}

type simMember struct {
	*process
	id, incarnation uint64
	// draft is a founder's log, until it opens.
	draft      *simCluster
	leaderless time.Time
	failed     bool
	// It has made its files at made, and takes part from ready.
	made, ready time.Time
}

func seats(nodes ...int) (list []Seat) {
	for _, node := range nodes {
		name := string(rune('a' + node))
		list = append(list, Seat{node, Addrs{Addr: name, CatalogAddr: name}})
	}
	return list
}

func upTo(n int) (nodes []int) {
	for node := range n {
		nodes = append(nodes, node)
	}
	return nodes
}

// newWorld makes a new cluster of some nodes, and one more machine that is yet to join. It starts none.
func newWorld(t *testing.T, nodes int) *world {
	w := &world{t: t, leave: DespiteSilence, clusters: map[uint64]*simCluster{}, used: map[uint64]bool{}, lent: map[uint64]simLog{}}
	first := Roster{Format: Format, Seats: seats(upTo(nodes)...)}
	for node := range nodes + 1 {
		m := &machine{files: files{kept: map[uint64]simLog{}, roster: first}}
		if node < nodes {
			m.kept[0] = simLog{}
		}
		w.machines = append(w.machines, m)
	}
	ctx, stop := context.WithCancel(t.Context())
	w.tasks.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(election / 10) {
			w.do(w.heartbeat)
		}
	})
	t.Cleanup(func() {
		stop()
		w.do(func() { w.crash(upTo(nodes + 1)...) })
		w.tasks.Wait()
		time.Sleep(time.Minute) // for calls that are still on their way
	})
	return w
}

func (w *world) do(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

// The methods from here to step need mu.

func (w *world) start(nodes ...int) {
	for _, node := range nodes {
		m := w.machines[node]
		if m.process != nil {
			continue
		}
		ctx, end := context.WithCancel(context.Background())
		p := &process{world: w, number: node, end: end, dials: m.roster.All()}
		p.node = New(Config{
			Self: seats(node)[0], Roster: m.roster, Outsiders: w.outsiders, Restore: m.restore, Timing: func() Timing { return Timing(election) },
			Disk: simDisk{p}, Network: simNetwork{p}, Raft: simRaft{p}, Log: slog.New(slog.DiscardHandler),
			Changed: func(r Roster, dials []Seat) {
				w.do(func() {
					if p.alive() {
						m.roster, p.dials = r, dials
					}
				})
			},
		})
		p.node.AllowFounding(w.leave)
		m.process = p
		w.tasks.Go(func() { p.node.Run(ctx) })
		w.tasks.Go(func() { p.probeDisk(ctx) })
	}
}

func (w *world) crash(nodes ...int) {
	for _, node := range nodes {
		if m := w.machines[node]; m.process != nil {
			m.process.end()
			m.process = nil
		}
	}
}

func (p *process) alive() bool { return p.machines[p.number].process == p }

// quorum returns the members that run in an incarnation, voters first, and how many of them make a commit. That is 0 if there can be no leader.
func (w *world) quorum(c *simCluster) (members []*simMember, majority int) {
	voters, up, inTime, led := 0, 0, 0, false
	for _, r := range c.Replicas {
		if !r.Learner {
			voters++
		}
		m := w.machines[r.Node()]
		if m.process == nil || m.cut || m.walled || m.process.member == nil || m.process.member.id != r.ID || m.process.member.draft != nil || r.Addr == "" ||
			time.Now().Before(m.process.member.ready) {
			continue
		}
		if r.Learner {
			members = append(members, m.process.member)
		} else {
			members, up = slices.Insert(members, 0, m.process.member), up+1
			log, ok := m.kept[r.ID]
			led = led || ok && log.end == c.log.end
			if 2*m.sync <= time.Duration(m.process.node.Timing()) { // it is silent for two syncs at a time
				inTime++
			}
		}
	}
	if !led || inTime < Majority(voters) {
		return nil, 0
	}
	// Node 0, whose disk may be put back, is in every majority that it can be. Node 1 is in as few.
	rank := func(m *simMember) int {
		if m.number == 1 {
			return len(w.machines)
		}
		return m.number
	}
	slices.SortFunc(members[:up], func(a, b *simMember) int { return rank(a) - rank(b) })
	return members, Majority(voters)
}

// heartbeat tells members of their leaders, and gives empty ones their snapshots.
func (w *world) heartbeat() {
	led := map[*simMember]bool{}
	for _, c := range w.clusters {
		members, _ := w.quorum(c)
		for _, m := range members {
			if _, ok := w.machines[m.number].kept[m.id]; !ok {
				w.machines[m.number].kept[m.id] = c.log
			}
			led[m] = true
		}
	}
	for _, machine := range w.machines {
		if p := machine.process; p != nil && p.member != nil {
			if m := p.member; led[m] {
				m.state(time.Time{})
			} else if m.leaderless.IsZero() && !m.learner() {
				m.state(time.Now())
			}
		}
	}
}

// learner reports whether the member has no election timer, and so keeps a leader that has gone. An empty one is a learner too.
func (m *simMember) learner() bool {
	if _, hasLog := m.machines[m.number].kept[m.id]; !hasLog {
		return m.draft == nil
	}
	own, _ := m.clusters[m.incarnation].find(m.id)
	return own.Learner
}

func (m *simMember) state(leaderless time.Time) {
	if m.leaderless != leaderless {
		m.leaderless = leaderless
		m.node.Wake()
	}
}

// serving returns the incarnation that can answer, if any, and checks that it has every acknowledged commit.
func (w *world) serving() (found *simCluster) {
	for _, c := range w.clusters {
		if _, majority := w.quorum(c); majority == 0 {
			continue
		}
		if found != nil {
			w.t.Errorf("incarnations %d and %d both serve", found.Incarnation, c.Incarnation)
		}
		if found = c; len(c.log.commits) < len(w.acknowledged) || !slices.Equal(c.log.commits[:len(w.acknowledged)], w.acknowledged) {
			w.t.Errorf("incarnation %d has %v, but %v was acknowledged", c.Incarnation, c.log.commits, w.acknowledged)
		}
	}
	return found
}

// commit appends an entry, which change may give a meaning.
func (w *world) commit(c *simCluster, change func()) {
	members, majority := w.quorum(c)
	change()
	w.serial++
	c.log.end.Index++
	c.log.commits = append(slices.Clip(c.log.commits), w.serial)
	w.acknowledged = c.log.commits
	for _, m := range members[:majority] {
		w.machines[m.number].kept[m.id] = c.log
	}
}

// step takes time, lets the fault strike, and then runs f unless the process has crashed.
func (p *process) step(f func() error) (err error) {
	time.Sleep(latency)
	p.do(func() {
		if p.steps++; p.steps == p.faultAt {
			p.fault(p.number)
		}
		if err = errDown; p.alive() {
			err = f()
		}
	})
	return err
}

// probeDisk times the disk while a member runs, as a host does.
func (p *process) probeDisk(ctx context.Context) {
	for sleep.For(ctx, Timing(election).Hung()/4) {
		var sync time.Duration
		var runs bool
		if p.do(func() { sync, runs = p.machines[p.number].sync, p.member != nil }); runs && sleep.For(ctx, 3*sync) {
			p.node.TimedWrite(ctx, 3*sync)
		}
	}
}

type simDisk struct{ *process }

func (d simDisk) files() *files { return &d.machines[d.number].files }

func (d simDisk) Load() (s Stored) {
	_ = d.step(func() error {
		s.Promise = d.files().promise
		if l, ok := d.files().latest(); ok {
			s.Log = &l.end
		}
		return nil
	})
	return s
}

func (d simDisk) SavePromise(incarnation uint64) error {
	var sync time.Duration
	d.do(func() { sync = d.machines[d.number].sync })
	time.Sleep(3 * sync)
	return d.step(func() error { d.files().promise = incarnation; return nil })
}

func (d simDisk) DropRestore() error {
	return d.step(func() error { d.files().restore = nil; return nil })
}

func (d simDisk) Prune(uint64) {
	_ = d.step(func() error {
		maps.DeleteFunc(d.files().kept, func(id uint64, _ simLog) bool { return d.member == nil || id != d.member.id })
		return nil
	})
}

func (d simDisk) launch(c Cluster, id uint64, draft func() *simCluster) (Member, error) {
	m := &simMember{process: d.process, id: id, incarnation: c.Incarnation, leaderless: time.Now()}
	return m, d.step(func() error {
		if d.used[id] || d.member != nil {
			d.t.Errorf("node %d starts a second member, or uses id %x twice", d.number, id)
		}
		d.used[id], m.draft = true, draft()
		sync := d.machines[d.number].sync
		m.made, m.ready = time.Now().Add(syncsToStart*sync), time.Now().Add((syncsToStart+syncsToElect)*sync+d.machines[d.number].electing)
		if m.failed = m.draft == nil && d.machines[d.number].failing; !m.failed {
			d.member = m
		}
		return nil
	})
}

func (d simDisk) Join(c Cluster, id uint64) (Member, error) {
	return d.launch(c, id, func() *simCluster { return nil })
}

func (d simDisk) Found(_ context.Context, f Founding) (Member, error) {
	var full bool
	if d.do(func() { full = d.machines[d.number].full }); full {
		return nil, ErrFull
	}
	return d.launch(f.Cluster, f.ID, func() *simCluster {
		log, _ := d.files().latest()
		if f.Lender != nil {
			log = d.lent[f.Lender.ID]
		}
		if log.end = (Position{Incarnation: f.Incarnation, Term: 1, Index: 1}); log.roster.Format == 0 || f.Restore != nil {
			log.roster = f.Roster
		}
		if f.Restore != nil {
			d.acknowledged = nil
		}
		return &simCluster{Cluster{f.Incarnation, slices.Clone(f.Replicas)}, log}
	})
}

func (m *simMember) State() (s MemberState) {
	m.do(func() {
		_, s.HasLog = m.machines[m.number].kept[m.id]
		s.Leaderless, s.Learner, s.Ended = m.leaderless, m.learner(), m.failed
		s.Copied = time.Now().Add(min(0, time.Until(m.made)))
	})
	return s
}

func (m *simMember) Applied(ctx context.Context) (r Roster, err error) {
	var stalling bool
	if m.do(func() { stalling = m.machines[m.number].stalling }); stalling {
		<-ctx.Done()
		return r, ctx.Err()
	}
	time.Sleep(max(election/5, time.Until(m.made)))
	return r, m.step(func() error { r = m.draft.log.roster; return nil })
}

func (m *simMember) Open() {
	_ = m.step(func() error {
		if m.clusters[m.incarnation] != nil {
			m.t.Errorf("incarnation %d is founded twice", m.incarnation)
		}
		m.clusters[m.incarnation], m.machines[m.number].kept[m.id], m.draft = m.draft, m.draft.log, nil
		return nil
	})
}

func (m *simMember) Stop() { _ = m.step(func() error { m.member = nil; return nil }) }

type simNetwork struct{ *process }

// send loses the request, or the answer, if either end crashes or is cut off meanwhile.
func send[T any](n simNetwork, node int, serve func(*Node) (T, error)) (reply T, err error) {
	var to *process
	reach := func() error {
		m := n.machines[node]
		if to == nil {
			to = m.process
		}
		if to == nil || !to.alive() || node != n.number && (m.cut || n.machines[n.number].cut) {
			return errDown
		}
		return nil
	}
	if err = n.step(reach); err == nil {
		reply, err = serve(to.node)
	}
	if err == nil {
		err = n.step(reach)
	}
	return reply, err
}

func (n simNetwork) Greet(ctx context.Context, node int, in Greeting) (Status, error) {
	var to *process
	n.do(func() {
		if m := n.machines[node]; n.alive() && (node == n.number || !m.cut && !n.machines[n.number].cut) {
			to = m.process
		}
	})
	if to == nil {
		return Status{}, errDown
	}
	defer time.Sleep(latency) // not a step, since it changes no disk
	s, err := to.node.Greet(ctx, in)
	n.do(func() { s.Clock = s.Clock.Add(n.machines[node].skew) })
	return s, err
}

func (n simNetwork) Promise(ctx context.Context, node int, incarnation uint64) (Status, error) {
	return send(n, node, func(to *Node) (Status, error) {
		s, err := to.Promise(ctx, incarnation)
		n.do(func() { n.lent[s.ID], _ = n.machines[node].latest() })
		return s, err
	})
}

func (n simNetwork) Found(ctx context.Context, node int, f Founding) (Roster, error) {
	return send(n, node, func(to *Node) (Roster, error) { return to.Found(ctx, f) })
}

func (n simNetwork) Start(ctx context.Context, node int, c Cluster) error {
	_, err := send(n, node, func(to *Node) (any, error) { return nil, to.Start(ctx, c) })
	return err
}

type simRaft struct{ *process }

func (r simRaft) on(f func(*simCluster)) error {
	c := r.serving()
	if !r.finds(c) {
		return errDown
	}
	f(c)
	return nil
}

// finds reports whether the process dials any node of an incarnation, which may be nil.
func (p *process) finds(c *simCluster) bool {
	return c != nil && !p.machines[p.number].cut && slices.ContainsFunc(c.Replicas, func(r Replica) bool { return holds(p.dials, r.Node()) })
}

func (r simRaft) read(f func(*simCluster)) (err error) {
	time.Sleep(latency)
	r.do(func() { err = r.on(f) })
	return err
}

func (r simRaft) Roster(context.Context) (roster Roster, err error) {
	return roster, r.read(func(c *simCluster) { roster = c.log.roster })
}

func (r simRaft) Cluster(context.Context) (cluster Cluster, err error) {
	return cluster, r.read(func(c *simCluster) { cluster = Cluster{c.Incarnation, slices.Clone(c.Replicas)} })
}

// change commits a change to one replica, which has ID 0 while it is absent.
func (r simRaft) change(id uint64, change func(*Replica)) error {
	return r.step(func() error {
		return r.on(func(c *simCluster) {
			r.commit(c, func() {
				replica, _ := c.find(id)
				c.Replicas = slices.DeleteFunc(c.Replicas, func(old Replica) bool { return old.ID == id })
				if change(&replica); replica.ID != 0 {
					c.Replicas = append(c.Replicas, replica)
				}
			})
			for _, node := range c.log.roster.Nodes() {
				steady := holds(c.log.roster.Seats, node) && holds(c.log.roster.target(), node)
				if steady && !slices.ContainsFunc(c.Of(node), func(r Replica) bool { return !r.Learner }) {
					r.t.Errorf("node %d has no voter among %+v", node, c.Replicas)
				}
			}
		})
	})
}

func (r simRaft) AddLearner(_ context.Context, add Replica) error {
	return r.change(add.ID, func(replica *Replica) { *replica = Replica{add.ID, add.Addr, true} })
}

func (r simRaft) Promote(_ context.Context, id uint64) error {
	return r.change(id, func(replica *Replica) { replica.Learner = false })
}

func (r simRaft) Move(_ context.Context, to Replica) error {
	return r.change(to.ID, func(replica *Replica) { replica.Addr = to.Addr })
}

func (r simRaft) Remove(_ context.Context, id uint64) error {
	return r.change(id, func(replica *Replica) { replica.ID = 0 })
}

// tend does what a client and the reconciler of members would: it commits, tells the nodes of the roster, and moves that towards some seats.
// It reports whether the catalog serves with those seats, each running its node's only replica.
func (w *world) tend(want []Seat) (whole bool) {
	var leader *process
	w.do(func() {
		for _, m := range w.machines {
			if m.process != nil && m.process.finds(w.serving()) {
				leader = m.process
			}
		}
	})
	if leader == nil {
		return false
	}
	ctx, raft := context.Background(), simRaft{leader}
	r, errRoster := raft.Roster(ctx)
	c, errCluster := raft.Cluster(ctx)
	if errRoster != nil || errCluster != nil {
		return false
	}
	next := r
	switch done, _ := Advance(ctx, raft, r, c); {
	case done:
		next.Seats, next.Next = r.Next, nil
	case r.Next == nil && r.Version > 0 && len(want) != len(r.Seats):
		next.Next = want
	}
	if r.Version == 0 || !next.sameQuorums(r) {
		next.Version++
	}
	err := leader.step(func() error {
		return raft.on(func(c *simCluster) { w.commit(c, func() { c.log.roster = next }) })
	})
	var running []*process
	w.do(func() {
		for _, m := range w.machines {
			if m.process != nil && !m.cut {
				running = append(running, m.process)
			}
		}
	})
	whole = err == nil && r.Version > 0 && r.Next == nil && len(r.Seats) == len(want) && len(c.Replicas) == len(want)
	for _, p := range running {
		if err == nil {
			p.node.Adopt(next)
		}
		whole = whole && p.node.Settled()
	}
	return whole
}

// await fails the test unless the catalog becomes whole by itself.
func (w *world) await(want []Seat) {
	w.t.Helper()
	for began := time.Now(); !w.tend(want); time.Sleep(election / 5) {
		if time.Since(began) > 3*time.Minute || w.t.Failed() {
			for node, m := range w.machines {
				if m.process != nil {
					w.t.Logf("node %d has %+v, and waits for: %v", node, m.files, m.process.node.Trouble())
				}
			}
			w.t.Fatal("the catalog did not come back")
		}
	}
}

// run lets time pass, with clients at work.
func (w *world) run(d time.Duration, want []Seat) {
	for began := time.Now(); time.Since(began) < d; time.Sleep(election / 5) {
		w.tend(want)
	}
}
