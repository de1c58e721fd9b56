package etcd

import (
	"encoding/json"
	"errors"
	"maps"
	"os"
	"os/exec"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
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
	Dir         string
	Incarnation uint64
	Listen      string
	// Addr is where the others reach it. Peers, which includes Addr, matters only while Dir has no log.
	Addr  string
	Peers []string
	// Nodes is about how many nodes the cluster has.
	Nodes int
	// Found starts a new catalog of Peers, instead of joining them.
	Found bool
	// Behind confines the member, until its log reaches Floor, to the peers given to Trust.
	Behind bool
	Floor  catalog.Mark
	// Era is the least term in which it may take part.
	Era uint64
	// Withdrawn is the certificates to refuse.
	Withdrawn trust.Withdrawn
}

// order is a later line on the process's standard input.
type order struct {
	Trust    uint64
	Withdraw trust.Withdrawn
	Era      uint64
	Stop     bool
	// One of these answers each report that asks for a witness.
	Witnessed   bool
	Unwitnessed string
}

// report is a line on the process's standard output: a mark to be witnessed, unless it is only Applied.
type report struct {
	Mark    catalog.Mark
	Applied bool
}

// Keeper is what a member needs of its node. It gets one call at a time.
type Keeper interface {
	// Applied is told how far the member has come: first at its start, and then if it stalls in an earlier era.
	Applied(catalog.Mark)
	// Witness returns nil once the member may show everything up to a mark.
	Witness(catalog.Mark) error
}

// stopGrace is how long a member may take to hand over its leadership.
const stopGrace = time.Second

// Process is a member, run as a child of the node. etcd answers a full disk, a rotten
// file or a peer that knows better by ending its process, and the node's segments must outlive that.
type Process struct {
	cmd       *exec.Cmd
	done      chan struct{}
	withdrawn trust.Withdrawn // as last sent

	sending sync.Mutex
	orders  *json.Encoder
}

// Start runs a member from this program's own binary.
func Start(spec Spec, keeper Keeper) (*Process, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(self)
	cmd.Args[0], cmd.Stderr = processName, os.Stderr
	cmd.Env = append(os.Environ(), "NO_PROXY=*") // Raft's HTTP client would heed a proxy meant for the internet
	stdin, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	stdout, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p := &Process{cmd: cmd, orders: json.NewEncoder(stdin), done: make(chan struct{})}
	go func() {
		_ = cmd.Wait() // Stop reads the status
		close(p.done)
	}()
	p.send(spec)
	go func() {
		for reports, r := json.NewDecoder(stdout), (report{}); reports.Decode(&r) == nil; {
			if r.Applied {
				keeper.Applied(r.Mark)
			} else if err := keeper.Witness(r.Mark); err != nil {
				p.send(order{Unwitnessed: err.Error()})
			} else {
				p.send(order{Witnessed: true})
			}
		}
	}()
	return p, nil
}

func (p *Process) send(v any) {
	p.sending.Lock()
	defer p.sending.Unlock()
	_ = p.orders.Encode(v) // it fails only if the process has ended
}

// Withdraw has the member refuse these certificates, and hang up on them. Only one goroutine may call it.
func (p *Process) Withdraw(w trust.Withdrawn) {
	if !maps.Equal(p.withdrawn, w) {
		p.withdrawn = w
		p.send(order{Withdraw: w})
	}
}

// Trust lets a confined member talk to a replica whose log reaches the floor.
func (p *Process) Trust(id uint64) { p.send(order{Trust: id}) }

// Enter has the member, whenever it leads, do so in a term past era.
func (p *Process) Enter(era uint64) { p.send(order{Era: era}) }

// Done is closed when the process has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// Stop ends the process, and reports whether it had failed in a way that puts its data in doubt.
func (p *Process) Stop() (damaged bool) {
	p.send(order{Stop: true})
	select {
	case <-p.done:
	case <-time.After(stopGrace):
		_ = p.cmd.Process.Kill() // it may have ended just now
		<-p.done
	}
	status := p.cmd.ProcessState.ExitCode() // -1 if it was killed
	return status > 0 && status != exitInnocent
}
