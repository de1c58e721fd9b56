package segment

import (
	"cmp"
	"errors"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

const (
	// A disk is full when less than 1/reserveShare of it, or maxReserve if that
	// is smaller, is free: logs and other programs may share it.
	reserveShare = 50
	maxReserve   = 1 << 30

	// These are shares of the segment's capacity, which is what it holds and what is free.
	// Other programs' files are left out, so that a crowded laptop still runs jobs.
	//
	// The catalog's member takes up to 8 GiB, and as much again when it rejoins.
	catalogShare      = 10
	maxCatalogReserve = 16 << 30
	// A recording can't be made again, so jobs' results are refused first.
	ingestShare = 20
	// A rebuild in an outage leaves this much more, for results.
	jobShare = 20
	// Further copies of rows leave this much to ingests, jobs and repairs.
	furtherShare = 4
)

// space is what was last seen of a disk's room.
type space struct {
	free           int64 // but for what is left to the catalog
	kept           int64 // see Status.Kept
	room           int64 // see Room
	working        int64 // see WorkingRoom
	extra          int64 // see Status.ExtraRoom
	full, reserved bool
	// refused says that the disk has refused a write for lack of room, whatever it claims to have, as under a quota.
	refused bool
	catalog bool // see HostCatalog
	beside  int64
	// spilled is the bytes in open files of Spill, and spilling those that are being written to them.
	spilled, spilling int64
	promised          int64     // see Promise
	reclaimedUntil    time.Time // see Reclaim
	reclaimable       int64     // see Status.Reclaimable
}

// HostCatalog says whether the catalog's member keeps its files on this disk, and so needs room to be left for it.
// That is a share of the whole disk's capacity, so beside is the bytes of the other segments on it.
func (s *Segment) HostCatalog(hosts bool, beside int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.space.catalog, s.space.beside = hosts, beside
}

// Promise keeps more room from results, for ingests under way. At most half of the capacity is kept, so that no ingest can stop all jobs on empty disks.
func (s *Segment) Promise(bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.space.promised = bytes
}

// Reclaim asks, for a while, for the room that further copies of rows have taken.
func (s *Segment) Reclaim(d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if until := monotonic.Now().Add(d); until.After(s.space.reclaimedUntil) {
		s.space.reclaimedUntil = until
	}
}

// SetReclaimable sets Status.Reclaimable. Only the caller knows of which groups the segment is a further home.
func (s *Segment) SetReclaimable(bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.space.reclaimable = bytes
}

// roomFor returns an error unless the segment can take a file.
func (s *Segment) roomFor(c Class, size int64) error {
	free, total, err := s.disk.Space()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure = cmp.Or(s.failure, err); s.failure != nil { // the first cause says the most
		return errs.Unavailable.Errorf("the disk of segment %d has failed: %w", s.ID, s.failure)
	}
	capacity, reserve := min(free+s.totals.stored()+s.space.spilled, total), min(total/reserveShare, maxReserve)
	var forCatalog int64
	if s.space.catalog {
		forCatalog = min(min(capacity+s.space.beside, total)/catalogShare, maxCatalogReserve)
	}
	s.space.kept = min(free, forCatalog+reserve+capacity/ingestShare)
	free -= forCatalog
	room := free - reserve
	s.space.room, s.space.extra = max(0, room), max(0, room-capacity/furtherShare-min(s.space.promised, capacity/2))
	forIngest := capacity/ingestShare + min(s.space.promised, capacity/2)
	s.space.working = forIngest + capacity/jobShare
	s.space.free, s.space.full, s.space.reserved = max(0, free), room <= 0, room <= forIngest
	if c != Essential && (s.space.full || size > room+reserve/2) {
		return s.errFull()
	}
	if c == Job && room-s.space.spilling <= forIngest {
		return errs.Overloaded.Errorf("the disk of segment %d is full, but for room that is kept for ingest", s.ID)
	}
	return nil
}

// Room returns how many more bytes the disk takes before it counts as full.
func (s *Segment) Room() (int64, error) {
	err := s.unlessHung(func() error { return s.roomFor(Essential, 0) })
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.space.refused {
		return 0, err
	}
	return s.space.room, err
}

// ExtraRoom returns Status.ExtraRoom as it is now.
func (s *Segment) ExtraRoom() int64 {
	_, _ = s.Room() // a failure shows in Status
	return s.Status().ExtraRoom
}

// WorkingRoom returns how much of the last Room jobs and ingests need.
func (s *Segment) WorkingRoom() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.space.working
}

// retryRefused has a disk that refused a write count as full until it takes one.
func (s *Segment) retryRefused(path string) {
	s.mu.Lock()
	refused := s.space.refused
	s.mu.Unlock()
	if !refused {
		return
	}
	f, err := s.disk.Create(path, chunkSize)
	if err != nil {
		return
	}
	_, err = f.Write(make([]byte, chunkSize))
	err = errors.Join(err, f.Sync(), f.Close(), s.disk.Remove(path))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.space.refused = err != nil
}

func (s *Segment) errFull() error {
	return errs.Overloaded.Errorf("the disk of segment %d is full", s.ID)
}
