// Package service takes a transform from submission to its commit.
//
// A job's life, and who may change its catalog record at each step:
//
//  1. Any node checks and prices the request, and queues it (submit.go). If
//     the admitter has room, this step and the next share a commit (offer.go).
//  2. The one elected admitter picks its plan and nodes, and names its driver. It
//     names another, under the next epoch, if that one falls silent (admitter.go).
//  3. The driver hands its tasks to workers (driver.go, run.go), as package dispatch
//     decides. It runs a long job in sections, and records a checkpoint after each (sections.go).
//  4. The driver checks the tasks' proofs, and publishes all results in one
//     transaction that also ends the job (commit.go).
//
// Each change is conditional on the record's revision. So a job ends once, and
// a driver that was replaced, or whose job was cancelled, commits nothing.
package service

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/clock"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/store"
)

const (
	drivePath    = rpc.Prefix + "job/drive"
	progressPath = rpc.Prefix + "job/progress"
	stopPath     = rpc.Prefix + "job/stop"
	reportPath   = rpc.Prefix + "job/report"
	offerPath    = rpc.Prefix + "job/offer"
	withdrawPath = rpc.Prefix + "job/withdraw"
	lackPath     = rpc.Prefix + "job/lack"
	startPath    = rpc.Prefix + "job/await-start"

	// admission is the name that the admitter holds.
	admission = "admission"
)

// Config is what the service is made of.
type Config struct {
	Catalog *catalog.Catalog
	Members *member.View
	Peers   *rpc.Peers
	Clock   *clock.Clock
	Store   *store.Store
	Monitor *load.Monitor
	Picture *load.Picture
	// Seats lists the nodes that have a duty to the catalog.
	Seats func() []int
	// Memory is this node's budget for running tasks and kept tiles. Tiles past
	// it go to unnamed files in SpillDirs.
	Memory    int64
	SpillDirs []string
	Scratch   disk.Scratch
}

// Service is one node's part in jobs: front desk, driver, worker, and candidate
// for admitter.
type Service struct {
	Config
	worker *worker.Worker
	// life outlasts the requests that start drivers.
	life context.Context
	end  context.CancelFunc
	// admitter is set while this node has that role.
	admitter                atomic.Pointer[admitter]
	failed                  atomic.Int64        // see Failures
	planning, planningSmall *semaphore.Weighted // see planningTurns
	started                 time.Time
	// largeListing is full while a listing has that turn.
	largeListing chan struct{}
	earlyJoins   sync.Map // from earlyKey to *earlyJoin
	// usesPruned is the key after which pruneUses goes on.
	usesPruned atomic.Value

	mu struct {
		sync.Mutex
		drivers map[string]*driver
	}
}

// New returns a service, which should then be given Routes and be Run. The store must not be running yet.
func New(c Config) *Service {
	s := &Service{Config: c, started: monotonic.Now(), largeListing: make(chan struct{}, 1), planning: semaphore.NewWeighted(planningTurns)}
	s.planningSmall = semaphore.NewWeighted(planningTurns)
	s.life, s.end = context.WithCancel(context.Background())
	s.mu.drivers = map[string]*driver{}
	s.worker = worker.New(worker.Config{
		Peers: c.Peers, Store: c.Store, Monitor: c.Monitor, Memory: c.Memory, SpillDirs: c.SpillDirs, Scratch: c.Scratch, Current: s.current,
	})
	c.Store.Saved, c.Store.Files.SetAside = s.worker.Ingested, s.worker.SetAside
	return s
}

// Routes adds the calls that nodes make to each other.
func (s *Service) Routes(mux *http.ServeMux) {
	s.worker.Routes(mux)
	mux.Handle("POST "+drivePath, rpc.JSON(s.drive))
	mux.Handle("POST "+progressPath, rpc.JSON(s.progress))
	mux.Handle("POST "+reportPath, rpc.JSON(s.serveReport))
	mux.Handle("POST "+offerPath, rpc.JSON(s.serveOffer))
	mux.Handle("POST "+withdrawPath, rpc.JSON(s.serveWithdrawal))
	mux.Handle("POST "+lackPath, rpc.JSON(s.serveLack))
	mux.Handle("POST "+startPath, rpc.JSON(s.awaitStart))
	mux.Handle("POST "+queuePath, rpc.JSON(s.serveQueue))
	mux.Handle("POST "+strainPath, rpc.JSON(s.serveStrain))
	mux.Handle("POST "+stopPath, rpc.JSON(s.stop))
	mux.Handle("POST "+worker.ComplainPath, rpc.JSON(s.complain))
	mux.Handle("POST "+worker.HoldersPath, rpc.JSON(s.locate))
}

// Run does the background work until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	defer s.end()
	go s.worker.Run(ctx)
	s.Members.Lead(ctx, admission, s.admit)
	return nil
}

func (s *Service) current(ctx context.Context, run worker.Run) (bool, error) {
	r, err := s.active(ctx, run.Job)
	if errors.Is(err, errs.NotFound) {
		return false, nil
	}
	return err == nil && (r.Run < run.Number || r.Run == run.Number && r.Section <= run.Section), err
}

// up lists, in order, the nodes that are fit to be given work.
func (s *Service) up() []int {
	var nodes []int
	for _, node := range s.Members.Nodes() {
		if node.State != member.Removed && s.reachable(node.ID) {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

// Spared lists the nodes that should neither drive jobs nor work on them.
func (s *Service) Spared() []int {
	dutiful := s.Seats()
	if node, ok := s.Members.Leader(admission); ok && !slices.Contains(dutiful, node) {
		dutiful = append(slices.Clip(dutiful), node)
	}
	return plan.Spared(dutiful, len(s.up()), s.Monitor.Cores())
}

func (s *Service) reachable(node int) bool {
	return s.Store.Files.Reachable(s.Store.Files.Roster(), node)
}

// callWhileUp gives up on a node that still answers but stays out of touch with
// the catalog. That one can neither open a job's inputs nor commit it.
func (s *Service) callWhileUp(ctx context.Context, node int, path string, in, out any) error {
	calling, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for node != s.Peers.Self() && sleep.For(calling, retryPause) {
			if since := s.Members.DownSince(node); !since.IsZero() && time.Since(since) > resignAfter {
				cancel()
			}
		}
	}()
	err := s.Peers.Call(calling, node, path, in, out)
	if err != nil && calling.Err() != nil && ctx.Err() == nil {
		return errs.Unavailable.Errorf("node %d is out of touch with the catalog", node)
	}
	return err
}
