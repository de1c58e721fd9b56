package etcd

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/timeouts"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// Credentials names the files of a node's pair and of the nodes' authority.
type Credentials struct{ CertFile, KeyFile, CAFile string }

// Identity reads the files. It does not know the users' authority, so its Server settings admit only nodes.
func (c Credentials) Identity() (*trust.Identity, error) {
	cert, certErr := os.ReadFile(c.CertFile)
	key, keyErr := os.ReadFile(c.KeyFile)
	authority, authorityErr := os.ReadFile(c.CAFile)
	if err := errors.Join(certErr, keyErr, authorityErr); err != nil {
		return nil, err
	}
	return trust.NewIdentity(trust.Pair{Cert: cert, Key: key}, authority, nil)
}

// Spec is all that a member's process is told at its start.
type Spec struct {
	Credentials
	// Dir is made for this process, and no other ever runs on it.
	Dir      string
	Listen   string
	Timeouts timeouts.Table
	// Withdrawn is the certificates to refuse.
	Withdrawn trust.Withdrawn
	// Of Founding, a member that joins uses only the cluster and its id.
	recovery.Founding
	// Founder is set if it founds the cluster. Source is the directory of the log that it copies, or "" for a new catalog.
	Founder bool
	Source  string

	// A restore also needs these: the backup's file, and the nodes as this one knows them.
	Backup string
	Known  []member.Node
}

// order is a later line on the process's standard input.
type order struct {
	Withdraw   trust.Withdrawn
	HandOver   []int
	Drag       int
	Open, Stop bool
}

// report is a line on the process's standard output. There is one at each change, and at least one in each election timeout.
type report struct {
	HasLeader, Learner, Copying, HasLog, Behind bool
	Lag                                         recovery.Lag
	// Applied is set once, by a founder.
	Applied *recovery.Roster
}

// stopGrace is how long a member may take to hand over its leadership, and then to die.
const stopGrace = time.Second

// Process is a member, run as a child of the node. etcd answers a full disk, a rotten
// file or a peer that knows better by ending its process, and the node's segments must outlive that.
type Process struct {
	cmd     *exec.Cmd
	done    chan struct{}
	applied chan recovery.Roster
	changed func()
	// silence counts the election timeouts since its last report.
	silence atomic.Int64
	drag    atomic.Int64 // the last that it was sent

	mu struct {
		sync.Mutex
		orders *json.Encoder
		state  recovery.MemberState
	}
}

// Start runs a member from this program's own binary. The process holds lock
// open until it ends. changed is called whenever its state has changed.
func Start(spec Spec, lock *os.File, changed func()) (*Process, error) {
	self, err := ownBinary()
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(self)
	cmd.Args[0], cmd.ExtraFiles = processName, []*os.File{lock}
	cmd.Env = append(os.Environ(), "NO_PROXY=*") // Raft's HTTP client would heed a proxy meant for the internet
	stdin, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	stdout, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	stderr, err := cmd.StderrPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p := &Process{cmd: cmd, done: make(chan struct{}), applied: make(chan recovery.Roster, 1), changed: changed}
	p.mu.orders, p.mu.state.Leaderless = json.NewEncoder(stdin), monotonic.Now()
	p.send(spec)
	go p.awaitSilence(spec.Timeouts.Election)
	go func() {
		var logging sync.WaitGroup
		var full bool
		logging.Go(func() { full = relog(stderr, slog.Default()) })
		for reports, r := json.NewDecoder(stdout), (report{}); reports.Decode(&r) == nil; r = (report{}) {
			if p.silence.Store(0); p.note(r) {
				changed()
			}
		}
		logging.Wait()
		_ = cmd.Wait()                        // its status is read next
		status := cmd.ProcessState.ExitCode() // -1 if it was killed
		p.mu.Lock()
		p.mu.state.Ended, p.mu.state.Damaged, p.mu.state.Full = true, status > 0 && status < exitInnocent && !full, full
		p.mu.Unlock()
		close(p.done)
		changed()
	}()
	return p, nil
}

// awaitSilence stops believing a member that has stopped reporting, and in the end kills it, so that the node starts another.
// It counts ticks, so that a pause of the whole node does not count.
func (p *Process) awaitSilence(election time.Duration) {
	const doubted = 4
	for ticks := time.Tick(election); ; {
		select {
		case <-p.done:
			return
		case <-ticks:
		}
		switch silence := p.silence.Add(1); {
		case silence == doubted:
			state := p.State()
			p.note(report{Learner: state.Learner, HasLog: state.HasLog})
			p.changed()
		case time.Duration(silence)*election > recovery.Timing(election).Hung():
			slog.Warn("ending the catalog member on this node, which has stopped reporting")
			p.kill()
			return
		}
	}
}

// note takes in a report, and returns whether the member's state has changed.
func (p *Process) note(r report) bool {
	if r.Applied != nil {
		p.applied <- *r.Applied
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if r.Copying {
		p.mu.state.Copied = monotonic.Now()
	}
	p.mu.state.Lag = r.Lag
	was := p.mu.state
	p.mu.state.Learner, p.mu.state.HasLog, p.mu.state.Behind = r.Learner, r.HasLog, r.Behind
	if r.HasLeader {
		p.mu.state.Leaderless = time.Time{}
	} else if p.mu.state.Leaderless.IsZero() {
		p.mu.state.Leaderless = monotonic.Now()
	}
	return p.mu.state != was
}

func (p *Process) send(v any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	_ = p.mu.orders.Encode(v) // it fails only if the process has ended
}

// State returns how the member stands.
func (p *Process) State() recovery.MemberState {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.mu.state
}

// Applied waits until a founder has applied its whole log, and returns the roster that results.
func (p *Process) Applied(ctx context.Context) (recovery.Roster, error) {
	select {
	case r := <-p.applied:
		return r, nil
	case <-ctx.Done():
		return recovery.Roster{}, ctx.Err()
	case <-p.done:
	}
	if p.cmd.ProcessState.ExitCode() == exitOlder {
		return recovery.Roster{}, errs.NotFound.Errorf("%w", errOlder)
	}
	if p.State().Full {
		return recovery.Roster{}, recovery.ErrFull
	}
	return recovery.Roster{}, errs.Unavailable.Errorf("its member ended with %s: see the node's log", p.cmd.ProcessState)
}

// Open has a founder make its files count, and open its port.
func (p *Process) Open() { p.send(order{Open: true}) }

// Withdraw has the member refuse these certificates, and hang up on them.
func (p *Process) Withdraw(w trust.Withdrawn) { p.send(order{Withdraw: w}) }

// HandOver has the member, if it leads, pass that on to one of some nodes.
func (p *Process) HandOver(to []int) { p.send(order{HandOver: to}) }

// SetDrag slows Raft's clock by a factor, and so lengthens the election timeout.
func (p *Process) SetDrag(drag int) {
	if p.drag.Swap(int64(drag)) != int64(drag) {
		p.send(order{Drag: drag})
	}
}

// Done is closed when the process has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// Stop ends the process. One that waits on a hung disk may linger, but has given up its port and runs no more code.
func (p *Process) Stop() {
	p.send(order{Stop: true})
	if !p.endsSoon() {
		p.kill()
	}
}

func (p *Process) endsSoon() bool {
	select {
	case <-p.done:
		return true
	case <-time.After(stopGrace):
		return false
	}
}

// kill has the member count as ended, even if its process waits in the kernel for a disk that hangs. It will run no more of its code.
func (p *Process) kill() {
	_ = p.cmd.Process.Kill() // it may have ended just now
	if !p.endsSoon() {
		p.mu.Lock()
		p.mu.state.Ended = true
		p.mu.Unlock()
		p.changed()
	}
}
