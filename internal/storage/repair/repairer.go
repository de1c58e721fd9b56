// Package repair keeps every group's files on the group's homes: two copies, or a file of each stripe on each.
//
// Each node looks after its own shards. It goes by their labels, so a repair reads no manifest and changes no version.
//
//   - At each tick the scheduler finds the shards that have work, and placement.Decide chooses each step (scheduler.go, repair.go).
//   - After a restart, a shard is compared with the group's other homes (compare.go). All copying is by offers (offer.go).
//   - A group with an unfit home is moved (rehouse.go), to disks that have booked room for it (booking.go, makeway.go).
//   - Pages, and rows that were placed by hand, also get a third copy on a further home (further.go, reclaim.go).
//   - A file that a read finds damaged is copied again (damage.go).
//   - On request, the janitor evens out the disks by moving groups (rebalance.go).
//
// It deletes a file only if the group has left that segment and the homes have said that they have it (handover.go), or if the
// group has nowhere to go and two other nodes have read their copies back (surplus.go). A home deletes only misnamed files (shed.go).
package repair

import (
	"net/http"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/storage/collect"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Repairer does one node's part in keeping every group on its homes.
type Repairer struct {
	versions  *version.Store
	files     *replica.Store
	peers     *rpc.Peers
	env       *upkeep.Env
	collector *collect.Collector

	scheduler  scheduler
	fillers    map[segment.Need]*filler
	reclaimer  reclaimer
	repeats    repeatCounter
	searches   searches
	lastCopies lastCopies

	// unmended has the damaged files whose last try failed.
	unmended *lru.Cache[segment.Name, backoff]
	// uncommitted has the damaged files that await their owner's commit. They are tried at every tick, but their links are scrubbed only once.
	uncommitted *lru.Cache[segment.Name, bool]
	// served has when shards of stripes were last found to have the right files.
	served *lru.Cache[serving, time.Time]

	restoring sync.Map      // of replica.Copy: the files that are being copied to this node
	leaving   sync.Map      // of upkeep.Shard: those that are deleting files
	pushes    sync.Map      // of upkeep.Shard to push: how each last fared in its group's move
	booked    sync.Map      // of replica.Store.DiskOf to *bookings
	decoding  chan struct{} // full during a turn of giveWayToJobs
}

// New returns a node's Repairer, which hears from the collector of each file that it labels.
func New(versions *version.Store, peers *rpc.Peers, env *upkeep.Env, collector *collect.Collector) *Repairer {
	rep := &Repairer{versions: versions, files: versions.Files, peers: peers, env: env, collector: collector, decoding: make(chan struct{}, 1)}
	rep.scheduler.Repairer, rep.reclaimer.Repairer, rep.fillers = rep, rep, map[segment.Need]*filler{}
	for _, need := range []segment.Need{segment.FurtherIfRoom, segment.FurtherAlways} {
		rep.fillers[need] = &filler{Repairer: rep, need: need}
	}
	rep.repeats.versions, rep.repeats.env = versions, env
	rep.files.Reclaiming, collector.OnLabel = rep.reclaimer.isReclaiming, rep.noteLabel
	rep.unmended, _ = lru.New[segment.Name, backoff](1 << 16) // only a size below 1 is refused
	rep.uncommitted, _ = lru.New[segment.Name, bool](1 << 16)
	rep.served, _ = lru.New[serving, time.Time](1 << 12)
	return rep
}

// Routes adds the calls that other nodes make.
func (rep *Repairer) Routes(mux *http.ServeMux) {
	mux.Handle("POST "+offerPath, rpc.JSON(rep.take))
	mux.Handle("POST "+bookPath, rpc.JSON(rep.bookHere))
	mux.Handle("POST "+makeWayPath, rpc.JSON(rep.makeWayHere))
	mux.Handle("POST "+reclaimPath, rpc.JSON(rep.reclaimer.askedHere))
	mux.Handle("POST "+sizePath, rpc.JSON(rep.sizeHere))
	mux.Handle("POST "+shortfallPath, rpc.JSON(rep.shortfallHere))
	mux.Handle("POST "+holdersPath, rpc.JSON(rep.holdersHere))
	mux.Handle("POST "+findPath, rpc.JSON(rep.findHere))
	mux.Handle("POST "+vouchPath, rpc.JSON(rep.vouchHere))
	mux.Handle("POST "+pushedPath, rpc.JSON(rep.pushedHere))
	mux.Handle("POST "+pendingPath, rpc.JSON(rep.scheduler.pending))
	mux.Handle("POST "+movablePath, rpc.JSON(rep.scheduler.movable))
	mux.Handle("POST "+measurePath, rpc.JSON(rep.measureHere))
}

// Duties returns the background work of every node. Once that has ended, call AwaitWorkers.
func (rep *Repairer) Duties() []upkeep.Duty {
	pace, slow := rep.versions.Pace, rep.env.SlowPace()
	duties := []upkeep.Duty{
		{What: "repairing", Every: slow, Step: rep.scheduler.step},
		{What: "mending damaged files", Every: pace, Step: rep.MendDamage},
		{What: "counting what lost+found shares", Every: slow, Step: rep.repeats.step},
		{What: "giving back the room of further copies", Every: pace, Step: rep.reclaimer.step},
	}
	for _, f := range rep.fillers {
		duties = append(duties, upkeep.Duty{What: "making further copies", Every: slow, Step: f.step})
	}
	return duties
}

// JanitorDuties returns the background work that only the janitor does.
func (rep *Repairer) JanitorDuties() []upkeep.Duty {
	return []upkeep.Duty{{What: "evening out the disks", Every: rep.versions.Pace, Step: rep.rebalance}}
}

// AwaitWorkers returns once no shard is being repaired.
func (rep *Repairer) AwaitWorkers() { rep.scheduler.tasks.Wait() }

// DiskMayHaveChanged forgets what was known of the files here, as it must after a start or the return of a disk.
func (rep *Repairer) DiskMayHaveChanged() { rep.served.Purge() }
