package segment

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

const (
	// probePrefix starts the name of one that each mount makes anew. Its absence shows that
	// the directory has been emptied, unmounted or mounted over under a running node.
	// That name also starts those of drafts, which are to replace other files.
	probePrefix = "probe"
)

// indexWait is how long a mount waits for the index, which is long enough for all but large segments.
const indexWait = 200 * time.Millisecond

// Segment is the files of one disk. Its methods are safe for concurrent use.
type Segment struct {
	ID    int
	disk  Disk
	queue queue
	// damaged is told of each file that a read found missing or rotten.
	damaged func(Name)
	// probing has the outcome of the probe under way, if there is one.
	probing  chan bool
	patience time.Duration // left for that
	trial    trial
	reads    reads
	opens    reads // counted apart, since a disk whose reads hang may still open files from memory
	// readPace and syncPace are for Seeks and SyncsSlowly.
	readPace, syncPace pace
	extents            *extents
	flaws              *flaws
	// mounts is for Mounts.
	mounts atomic.Int64
	// linkChanges is for LinkChanges.
	linkChanges atomic.Int64
	// mountPoint is that of the directory at the last mount.
	mountPoint string

	mending    sync.Map // the names that mendSoon has in hand
	unfinished sync.Map // of path to *claim: the files that are being written
	renaming   ioLock   // held while a path changes hands

	deferred deferred

	names struct {
		ioLock                // held during a sync of the directory
		begun    atomic.Int64 // syncs
		done     int64        // the last that succeeded
		failures atomic.Int64
	}

	indexing struct {
		ioLock           // held during each use of the index, and taken before mu
		db     *database // nil if closed
		due    atomic.Bool
	}

	mu        sync.Mutex
	probe     string // the file that Probe looks for
	nextProbe string // that of the mount under way, or else of the last
	older     []Disk // the other directories that worked at the last mount
	indexed   bool   // the index has been, or is being, compared with the disk since the last mount
	comparing bool
	totals    totals         // changed only with both locks held
	changed   map[Name]int64 // what the index has yet to be told: a size, gone or doubted
	rotten    map[Name]bool
	ruined    map[Name]bool // some of those; see SetRuined
	wrong     map[Name]bool // some of those too; see NoteWrong
	space     space
	failure   error
	awake     context.Context // see whileAwake
	hang      context.CancelCauseFunc
	sorting   *sorting      // nil until Unsorted has looked at this mount
	arrivals  map[Name]bool // the files that have been made between the mount and that look
}

// ioLock is a lock that is held while a disk works. Waiting for a sync.Mutex would stop a simulated clock.
type ioLock chan struct{}

func (l ioLock) Lock()   { l <- struct{}{} }
func (l ioLock) Unlock() { <-l }

// TryLock takes the lock if it is free.
func (l ioLock) TryLock() bool {
	select {
	case l <- struct{}{}:
		return true
	default:
		return false
	}
}

// Open mounts a disk, in a time that does not depend on what it holds. A disk that can't be
// used gives a failed segment, so that the node's other segments work on. damaged must not block.
func Open(id int, disk Disk, damaged func(Name)) *Segment {
	s := &Segment{ID: id, disk: disk, damaged: damaged, totals: newTotals(), changed: map[Name]int64{}, extents: newExtents(), flaws: newFlaws()}
	s.rotten, s.ruined, s.wrong = map[Name]bool{}, map[Name]bool{}, map[Name]bool{}
	s.names.ioLock, s.indexing.ioLock, s.renaming = make(ioLock, 1), make(ioLock, 1), make(ioLock, 1)
	s.deferred.syncing = make(ioLock, 1)
	s.deferred.lapses.Store(1 + mathrand.Uint64N(1<<62))
	s.awake, s.hang = context.WithCancelCause(context.Background())
	s.failure, s.trial.looked = errors.New("it is not mounted"), monotonic.Now()
	s.Probe()
	return s
}

// mount proves that the disk is this segment's, and takes writes.
func (s *Segment) mount() (probe string, err error) {
	if err := s.checkMountPoint(); err != nil {
		return "", err
	}
	for i, d := range directories(s.disk) {
		if err := s.claimDir(d); err != nil && (i == 0 || errors.Is(err, errHolds)) {
			return "", err
		}
	}
	probe = probePrefix + "-" + rand.Text()
	s.mu.Lock()
	s.nextProbe = probe
	s.mu.Unlock()
	if err = s.timeSync(func() error { return touch(s.disk, probe) }); noSpace(err) {
		return s.markerIn(directories(s.disk)[0])
	}
	return probe, err
}

func (s *Segment) olderDirs() []Disk {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.older
}

func (s *Segment) probeName() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.probe
}

// leftOver reports whether an entry of the directory is a probe or a draft of an earlier mount.
func (s *Segment) leftOver(entry string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return strings.HasPrefix(entry, probePrefix) && !strings.HasPrefix(entry, s.probe) && entry != s.nextProbe
}

// errRemounted is the failure of work that was under way when the disk failed and was mounted again.
var errRemounted = errors.New("its disk has been mounted again meanwhile")

// remountedOr returns errRemounted in place of an error with a probe or a draft of an earlier mount.
// A mount removes those. If their loss failed the disk, the next mount would remove those of the next writes, and so on without end.
func (s *Segment) remountedOr(entry string, err error) error {
	if errors.Is(err, fs.ErrNotExist) && s.leftOver(entry) {
		return errRemounted
	}
	return err
}

// touch makes a small file durably. Only its name matters if the disk is full.
func touch(d Disk, name string) error {
	f, err := d.Create(name, int64(len(magic1)))
	if err != nil {
		return err
	}
	_, err = f.Write([]byte(magic1))
	if err = errors.Join(err, f.Sync(), f.Close(), d.Sync()); noSpace(err) {
		return nil
	} else if err != nil {
		_ = d.Remove(name) // or a disk that stays so would gain a file at each try
	}
	return err
}

// examine is Probe without its time limit.
func (s *Segment) examine() (returned bool) {
	probe, older := s.probeName(), s.olderDirs()
	// Without one of its older directories the segment works on, but is mounted again, since it has lost their files.
	// So it is when one returns, whose files count again and must be watched.
	failed := s.Status().Failure != nil || len(s.answering(older)) < len(older) || len(s.answering(directories(s.disk)[1:])) > len(older)
	var err error
	if failed {
		//guard:receipt-mount s.deferred.lapses.Add(1) => s.deferred.lapses.Load()
		s.deferred.lapses.Add(1)
		probe, err = s.mount()
		older = s.answering(directories(s.disk)[1:])
	} else {
		_, err = s.disk.Size(probe)
	}
	s.mu.Lock()
	if failed || err != nil {
		s.failure, s.sorting, s.arrivals, s.probe, s.older, s.indexed = err, nil, map[Name]bool{}, probe, older, false
	}
	s.mu.Unlock()
	if settled := s.settleSoon(); failed && err == nil {
		s.mounts.Add(1)
		select {
		case <-settled:
		case <-time.After(indexWait):
		}
	}
	if s.roomFor(Interactive, 0) == nil { // which updates the space
		s.retryRefused(probePrefix + "-room-" + rand.Text())
	}
	return failed && err == nil
}

// Mounts counts the times that the disk has been mounted: once when it is opened, and again at each return.
func (s *Segment) Mounts() int64 { return s.mounts.Load() }

// fail takes the disk out of use until it is mounted again.
func (s *Segment) fail(err error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failure = err
	return err
}

func noSpace(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// shortage reports whether an error is about the process and not the disk.
func shortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// writeFailed records what an error of the disk, if any, says about it.
func (s *Segment) writeFailed(err error) error {
	if err == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if noSpace(err) {
		s.space.refused = true
		return s.errFull()
	}
	if !shortage(err) && !errors.Is(err, errOlderHung) && !errors.Is(err, errRemounted) {
		s.failure = err
	}
	return errs.Unavailable.Errorf("writing to segment %d: %w", s.ID, err)
}

// readFailed records what an error of the disk, if any, says about a file.
func (s *Segment) readFailed(name Name, err error) error {
	switch {
	case err == nil:
		return nil
	case shortage(err):
		return errs.Unavailable.Errorf("reading from segment %d: %w", s.ID, err)
	case errors.Is(err, fs.ErrNotExist):
		s.doubt(name)
		s.settleSoon()
		s.damaged(name)
		return errs.NotFound.Errorf("segment %d lacks file %s", s.ID, name)
	}
	s.noteRotten(name)
	return errs.Corrupt.Errorf("file %s on segment %d is damaged: %w", name, s.ID, err)
}

// Has reports whether a file is present and whole, can be opened, and is not known to be rotten, on a
// disk that has not failed. It reads no data.
func (s *Segment) Has(name Name, size int64) bool { return s.Check(name, size) == nil }

// Check is Has, but says why not. The error is errs.NotFound or errs.Corrupt only if the fault is the file's.
func (s *Segment) Check(name Name, size int64) error {
	err := s.unlessHung(func() error {
		stored, err := s.disk.Size(name.String())
		if err := s.unfinishedAs(name); err != nil {
			return err
		}
		if err == nil && stored != layout(size).storedSize() && stored != layout(size).version1Size() {
			return io.ErrUnexpectedEOF
		} else if err != nil {
			return err
		}
		return s.tryOpen(name)
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.failure != nil || shortage(err) || errors.Is(err, errDeferred):
		return errs.Unavailable.Errorf("segment %d can't look for file %s: %w", s.ID, name, cmp.Or(s.failure, err))
	case errors.Is(err, fs.ErrNotExist):
		return errs.NotFound.Errorf("segment %d lacks file %s", s.ID, name)
	case err != nil || s.rotten[name]:
		return errs.Corrupt.Errorf("file %s on segment %d is damaged", name, s.ID)
	}
	return nil
}

// Works reports whether the disk is in its place at this moment, so that a file which it lacks is really missing.
func (s *Segment) Works() bool {
	err := s.unlessHung(func() error {
		_, err := s.disk.Size(s.probeName())
		return err
	})
	return (err == nil || shortage(err)) && s.Status().Failure == nil
}

// Size returns how many bytes of data a file seems to have.
func (s *Segment) Size(name Name) (int64, error) {
	return until(s.whileAwake(), func() (int64, error) { return s.dataSize(name.String()) })
}

// IsRotten reports whether a file is known to be beyond what its parity can mend.
func (s *Segment) IsRotten(name Name) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.rotten[name]
}

// dataSize finds how many bytes of data a file has.
func (s *Segment) dataSize(path string) (int64, error) {
	stored, err := s.disk.Size(path)
	if err != nil {
		return 0, err
	}
	f, err := s.disk.Open(path)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	return int64(layoutOf(f, stored)), nil
}

// Remove deletes a file. It is not synced: if a crash brings the file back, it
// is collected again. It queues with jobs, so that it keeps up with them.
func (s *Segment) Remove(ctx context.Context, name Name) error {
	err := s.unlessHung(func() error {
		return s.queue.do(ctx, Job, func() error {
			s.unfinished.Delete(name.String())
			if err := s.disk.Remove(name.String()); !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			return s.removeMissing(name)
		})
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.forget(name)
	if s.Status().Failure != nil { // it may come back with the disk
		s.doubt(name)
	}
	s.settle()
	return nil
}

// removeMissing is for a file that seems to be gone. So do all, while a disk is away for too short a time to be found failed.
// A disk that has been found so is compared with its index when it returns.
func (s *Segment) removeMissing(name Name) error {
	if _, err := s.disk.Size(s.probeName()); errors.Is(err, fs.ErrNotExist) && s.Status().Failure == nil {
		return errs.Unavailable.Errorf("the disk of segment %d is not in its place", s.ID)
	}
	return s.disk.Remove(name.String()) // it may just have come back
}

// Status is the state of a segment's disk.
type Status struct {
	Files int
	Bytes int64
	Free  int64
	Queue int // operations under way or waiting
	Full  bool
	// Kept is the free bytes of the disk that no result may take: those for the catalog, for other programs and for ingest.
	Kept int64
	// Reserved says that what room is left is kept for ingest and repair.
	Reserved bool
	// ExtraRoom is how many more bytes further copies of rows may take.
	ExtraRoom int64
	// Reclaiming says that they are to give back what they have.
	Reclaiming bool
	// Reclaimable is the bytes that they could give back now. Whoever refuses work for lack of room counts those as free.
	Reclaimable int64
	// Indexing says that the index is being compared with the disk, so Files and Bytes may be out of date.
	Indexing bool
	Failure  error
	// LostDirs has the paths of the older directories that the segment works without.
	LostDirs []string
}

// Status returns what is known without asking the disk. A file that has just been replaced may count twice.
func (s *Segment) Status() Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	status := Status{
		Files: s.totals.all.Files, Bytes: s.totals.stored(), Free: s.space.free, Reclaimable: s.space.reclaimable, Queue: s.queue.length(),
		Full: s.space.full || s.space.refused, Kept: s.space.kept, Reserved: s.space.reserved, Indexing: (!s.indexed || s.comparing) && s.failure == nil, Failure: s.failure,
	}
	if status.Reclaiming = status.Reserved || status.Full || monotonic.Now().Before(s.space.reclaimedUntil); !status.Reclaiming {
		status.ExtraRoom = s.space.extra
	}
	for _, d := range directories(s.disk)[1:] {
		if s.failure == nil && !slices.Contains(s.older, d) {
			status.LostDirs = append(status.LostDirs, d.Path(""))
		}
	}
	for _, size := range s.changed {
		if size >= 0 {
			status.Files, status.Bytes = status.Files+1, status.Bytes+size
		}
	}
	return status
}
