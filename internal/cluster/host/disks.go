package host

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/etcd"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

const lockFile = "member.lock"

// disks is the node's recovery.Disk.
type disks struct {
	host *Host
	// layout grows when a new disk gets its segment.
	layout atomic.Pointer[layout]
	former []*home
	// leftOut has the former homes that are only read.
	leftOut, doubtful []*home
	// fixed has floorFile.
	fixed *home
	// current is the index of the home in which the next member starts. It moves on when that fails.
	current atomic.Int32
	// lock is held by the node and by its member, so a later node process waits for both to end.
	lock    *os.File
	process atomic.Pointer[runningMember]
	// latestHome is that of the latest log, until the running member's has taken its place.
	latestHome atomic.Pointer[home]
	// floor is the last that this process has raised.
	floor atomic.Pointer[recovery.Position]

	// promise is the last one saved in the home promisedAt.
	promise    uint64
	promisedAt *home
	// latest is the directory of the latest log, and running that of the member.
	latest, running string
}

func newDisks(h *Host) (*disks, error) {
	lock, err := os.OpenFile(filepath.Join(h.cfg.Dir, lockFile), os.O_RDWR|os.O_CREATE, 0o600)
	d := &disks{host: h, lock: lock, fixed: &home{dir: h.cfg.fixed()}}
	d.layout.Store(&layout{})
	d.add(h.cfg.homes(), h.cfg.Segments)
	for _, dir := range h.cfg.formerHomes() {
		d.former = append(d.former, &home{dir: dir})
	}
	for _, dir := range h.cfg.LeftOut {
		d.leftOut = append(d.leftOut, &home{dir: dir, readOnly: true})
	}
	for _, dir := range h.cfg.Doubtful {
		d.doubtful = append(d.doubtful, &home{dir: dir, readOnly: true})
	}
	return d, err
}

// layout is Config's Homes and Segments.
type layout struct {
	homes    []*home
	segments map[int]string
}

// add takes in the homes that are new. The others keep their indexes.
func (d *disks) add(dirs []string, segments map[int]string) {
	homes := slices.Clone(d.homes())
	for _, dir := range dirs {
		if !slices.ContainsFunc(homes, func(h *home) bool { return h.dir == dir }) {
			homes = append(homes, &home{dir: dir})
		}
	}
	d.layout.Store(&layout{homes, segments})
}

func (d *disks) homes() []*home { return d.layout.Load().homes }

// all has the former homes too.
func (d *disks) all() []*home { return slices.Concat(d.homes(), d.former) }

// awaitLock returns true once no member of an earlier process of this node can be running.
func (d *disks) awaitLock(ctx context.Context) bool {
	for warn := monotonic.Now().Add(time.Second); ; {
		err := unix.Flock(int(d.lock.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		if err == nil {
			return true
		}
		if monotonic.Now().After(warn) {
			slog.Warn("waiting for this node's last catalog member to end", "lock", d.lock.Name(), "error", err)
			warn = monotonic.Now().Add(time.Minute)
		}
		if !sleep.For(ctx, retryAfter/5) {
			return false
		}
	}
}

func (d *disks) limit() time.Duration {
	return d.host.timing().Hung() * time.Duration(d.host.catalog.Timeouts().Drag)
}

func (d *disks) home() *home { return d.homes()[d.current.Load()] }

// leave moves on from a home, if it is still the one in use.
func (d *disks) leave(h *home, why error) {
	i := int32(slices.Index(d.homes(), h)) // -1 for a former one
	if next := (i + 1) % int32(len(d.homes())); next != i && d.current.CompareAndSwap(i, next) {
		slog.Warn("the catalog member on this node is moving to another directory", "from", h.dir, "to", d.homes()[next].dir, "cause", why)
	}
}

// Load reads every home, since one that failed may have come back. The highest promise stands.
func (d *disks) Load() (s recovery.Stored) {
	d.latest, d.running = "", ""
	// A disk that was away or left out when the logs were cleared has an old one. That must not stand in for a later one that is away now.
	floor, _ := within(d.fixed, d.limit(), func() (recovery.Position, error) { return d.fixed.readFloor(), nil }) // it is zero if it can't be read
	var latestHome *home
	var sound, leftOut []storedLog
	for _, h := range slices.Concat(d.all(), d.leftOut) {
		c, err := d.read(h)
		if err != nil {
			slog.Warn("reading the catalog's files", "error", err)
			d.leave(h, err)
		}
		s.Promise = max(s.Promise, c.promise)
		if c.marked {
			s.Log = &recovery.Position{}
		}
		if c.floor.Compare(floor) > 0 {
			floor = c.floor
		}
		if c.witnessed.Compare(s.Witnessed) > 0 {
			s.Witnessed = c.witnessed
		}
		for _, l := range c.logs {
			s.Promise = max(s.Promise, l.end.Incarnation)
			switch {
			case errors.Is(l.err, fs.ErrNotExist):
				if !h.readOnly {
					d.discard(l)
				}
			case l.err != nil:
				slog.Warn("ignoring a damaged log of the catalog", "dir", l.dir, "error", l.err)
			case h.readOnly:
				leftOut = append(leftOut, l)
			case !slices.ContainsFunc(sound, l.same):
				sound = append(sound, l)
			}
		}
	}
	// Members that keep failing must not fill the disk. The log from before the trouble is kept, and the latest two.
	// If that has left the last member no room, only the latest is, which has every commit that the others have.
	slices.SortFunc(sound, func(a, b storedLog) int { return a.end.Compare(b.end) })
	for i, l := range sound {
		s.Log, d.latest, latestHome = &l.end, l.dir, l.home
		if i > 0 && i < len(sound)-2 || d.isFull(l.home) && sound[len(sound)-1].end.Continues(l.end) {
			d.discard(l)
		}
	}
	for _, l := range leftOut {
		if s.Log == nil || l.end.Compare(*s.Log) > 0 {
			s.Log, d.latest, latestHome = &l.end, l.dir, l.home
		}
	}
	// A node's first member starts where its last ran, which may have left a draining segment.
	if i := slices.Index(d.homes(), latestHome); i >= 0 && d.process.Load() == nil && d.promisedAt == nil && d.rank(latestHome) == properHome {
		d.current.Store(int32(i))
	}
	d.latestHome.Store(latestHome)
	outranked := d.outranked(s.Log)
	s.Outdated = s.Log != nil && (outranked || s.Log.Compare(floor) < 0)
	return s
}

// isFull reports whether the last member ended for lack of room in a home.
func (d *disks) isFull(h *home) bool {
	last := d.process.Load()
	return last != nil && last.home == h && last.State().Full
}

// read gives nothing of a rival's home. It allows for as long as the last reading took, even one that was given up, so that a slow disk is read in the end.
func (d *disks) read(h *home) (contents, error) {
	if err := d.use(h, func() error { return nil }); err != nil {
		return contents{}, err
	}
	return within(h, d.limit()+2*time.Duration(h.reading.Load()), func() (contents, error) {
		defer func(began time.Time) { h.reading.Store(int64(time.Since(began))) }(monotonic.Now())
		return h.read(d.host.cfg.Members)
	})
}

// outranked reports whether a doubtful home has a later log than the node's own, which may be nil.
func (d *disks) outranked(own *recovery.Position) bool {
	return slices.ContainsFunc(d.doubtful, func(h *home) bool {
		c, _ := d.read(h) // it is empty if it can't be read
		later := slices.ContainsFunc(c.logs, func(l storedLog) bool { return l.err == nil && (own == nil || l.end.Compare(*own) > 0) })
		if later {
			slog.Warn("a former data directory has a later log of the catalog, which is the original's if this node is a copy. "+
				"If it is one, stop it and delete that directory's line under `data_dirs` in its disks.json. If not, start it once with that --data-dir", "dir", h.dir)
		}
		return later
	})
}

// forgetLeftOut only logs a failure, which has the next start read them again.
func (d *disks) forgetLeftOut() {
	if forget := d.host.cfg.ForgetLeftOut; forget != nil {
		if err := d.fixed.do(d.limit(), forget); err != nil {
			slog.Warn("noting that former data directories are not needed", "error", err)
		}
	}
}

func (d *disks) discard(l storedLog) {
	_ = l.home.do(d.limit(), func() error { return os.RemoveAll(l.dir) }) // or else Prune does
}

// SavePromise moves to another home if the one in use cannot take it.
func (d *disks) SavePromise(incarnation uint64) (err error) {
	text := sealed(binary.LittleEndian.AppendUint64(nil, incarnation))
	for range d.homes() {
		h := d.home()
		if d.promisedAt == h && d.promise == incarnation {
			return nil
		}
		if err = d.use(h, func() error { return h.rewrite(promiseFile, text) }); err == nil {
			d.promise, d.promisedAt = incarnation, h
			return nil
		}
		d.leave(h, err)
	}
	return err
}

func (d *disks) Found(ctx context.Context, f recovery.Founding) (recovery.Member, error) {
	spec := etcd.Spec{Founding: f, Founder: true, Source: d.latest}
	if f.Restore != nil {
		spec.Backup, spec.Known = filepath.Join(d.host.cfg.Dir, backupFile), d.host.cfg.known()
		for node := range f.Restore.Without {
			if generation := f.Roster.Withdrawn[node]; node < len(spec.Known) && generation < trust.Forever {
				spec.Known[node].Generation = max(spec.Known[node].Generation, generation)
			}
		}
	}
	if f.Lender != nil {
		d.releaseRoom("")
		spec.Source = filepath.Join(d.dirOf(f), borrowedDir)
		if err := d.host.borrow(ctx, *f.Lender, spec.Source); err != nil {
			d.discard(storedLog{home: d.promisedAt, dir: d.dirOf(f)})
			return nil, fmt.Errorf("copying the log of node %d: %w", f.Lender.Node(), err)
		}
	}
	return d.start(spec)
}

func (d *disks) Join(c recovery.Cluster, id uint64) (recovery.Member, error) {
	return d.start(etcd.Spec{Founding: recovery.Founding{Cluster: c, ID: id}})
}

// dirOf returns the directory of a member that is about to start, which is beside its promise.
func (d *disks) dirOf(f recovery.Founding) string {
	return filepath.Join(d.promisedAt.dir, fmt.Sprintf(logName, f.Incarnation, f.ID))
}

func (d *disks) start(spec etcd.Spec) (recovery.Member, error) {
	cfg, h := d.host.cfg, d.promisedAt
	spec.Credentials, spec.Listen, spec.Timeouts = cfg.credentials(), cfg.Listen, d.host.catalog.Timeouts()
	spec.Dir, spec.Withdrawn = d.dirOf(spec.Founding), d.host.Roster().Withdrawn
	spec.Timeouts.Drag = d.host.node.Drag() // the client may have yet to hear of it
	d.releaseRoom("")                       // before anything of the new member's is written
	p, err := cfg.Members.Start(spec, d.lock, d.host.memberChanged)
	if err != nil {
		return nil, err
	}
	running := &runningMember{p, d, h, spec.Dir, spec.Timeouts.Election}
	last := d.process.Swap(running)
	p.Withdraw(d.host.Roster().Withdrawn) // it may just have grown
	d.running = spec.Dir
	if last == nil || last.home != h {
		d.host.saveRosterSoon()
	}
	go d.watch(p, h)
	return running, nil
}

// watch times a member's disk, and ends the member if that hangs, since etcd would wait for ever. If the node has another home, any failure is enough.
func (d *disks) watch(p Process, h *home) {
	for took := time.Duration(0); ; {
		hung := d.host.timing().Hung()
		select {
		case <-p.Done():
			return
		case <-time.After(hung/4 + min(4*took, hung)): // a slow disk has no time to spare
		}
		began := monotonic.Now()
		if err := d.use(h, func() error { return h.write(probeFile, nil) }); errors.Is(err, errHung) || err != nil && len(d.homes()) > 1 {
			d.failedIn(h, err)
			p.Stop()
			return
		}
		took = time.Since(began)
		go d.host.node.TimedWrite(d.host.life, took)
		if d.host.node.Settled() {
			d.reserveRoom()
		}
	}
}

// runningMember is a process, and the home that it runs in.
type runningMember struct {
	Process
	disks *disks
	home  *home
	dir   string
	// election is the timeout that it was started with.
	election time.Duration
}

// Open also frees the room of a borrowed log.
func (m runningMember) Open() {
	m.disks.discard(storedLog{home: m.home, dir: filepath.Join(m.dir, borrowedDir)})
	m.Process.Open()
}

// Stop also gives up a home in which the member failed, as it does when the disk is full.
func (m runningMember) Stop() {
	m.Process.Stop()
	if m.disks.promisedAt = nil; m.State().Damaged || m.State().Full {
		m.disks.failedIn(m.home, errors.New("it failed there"))
	}
}

// Prune only logs a failure. What stays is an old log, which a later one outranks.
func (d *disks) Prune(restored uint64) {
	keep := d.running
	d.releaseRoom(keep)
	for _, h := range d.all() {
		if err := d.use(h, func() error { return h.prune(keep, restored) }); err != nil {
			slog.Warn("clearing away the catalog's old logs", "error", err)
		}
	}
	if d.latestHome.Store(nil); keep == "" {
		return
	}
	d.reserveRoom()
	if err := d.raiseFloor(keep); err != nil {
		slog.Warn("noting where the catalog's log ends", "error", err)
		return
	}
	d.forgetLeftOut()
}

// raiseFloor goes by where the running log starts, which is past the end of any earlier one. Its last entries may not be synced yet.
func (d *disks) raiseFloor(running string) error {
	members := d.host.cfg.Members
	floor, err := within(d.process.Load().home, d.limit(), func() (recovery.Position, error) {
		incarnation, _ := parseLogName(filepath.Base(running))
		log, err := members.ReadLog(running)
		return recovery.Position{Incarnation: incarnation, Term: log.StartTerm, Index: log.Start}, err
	})
	if err != nil {
		return err
	}
	d.floor.Store(&floor)
	return d.fixed.do(d.limit(), func() error { return d.fixed.writeFloor(floor) })
}

func (d *disks) DropRestore() error { return dropRestore(d.host.cfg.Dir) }
