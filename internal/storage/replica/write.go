package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// The least that a write waits for a copy before starting another elsewhere.
// A placement that somebody asked for is given up less readily.
const (
	leastWriteTimeout  = 200 * time.Millisecond
	leastPlacedTimeout = 3 * time.Second
)

// maxAttempts bounds the segments that one write tries.
const maxAttempts = 24

// Hints steer the copies of a piece.
type Hints struct {
	Avoid []int // nodes to use only if there is no other
	Alone bool  // write only the first copy, as another task computes the second
	// Local, if set, is called as a write to this node's disks begins or resumes,
	// and what it returns is given the bytes that were then written.
	Local func() (end func(bytes int64))
}

// WritePiece stores a box of a result on two nodes: this one, if it is
// fit, and unless hints say Alone another. The owner must be registered. Every
// call makes new files, and those that are never published are collected. They are durable only once Secure has returned them.
func (s *Store) WritePiece(ctx context.Context, owner string, box signal.Box, data []byte, hints Hints) (Piece, error) {
	if err := checkRows(box, int64(len(data))); err != nil {
		return Piece{}, err
	}
	p := Piece{Box: box, Size: int64(len(data))}
	return s.Write(ctx, segment.Job, NewName(OwnerID(owner)), p, data, Target{hints: hints, deferSync: true})
}

func checkRows(box signal.Box, size int64) error {
	if box.Streams <= 0 || size <= 0 || size%int64(box.Streams) != 0 {
		return errs.Invalid.Errorf("%d bytes are not the rows of box %+v", size, box)
	}
	return nil
}

// Target says where the copies of a piece should go. Copy 0 is the primary.
type Target struct {
	// Kept are copies that exist and count, and Want the sites for the others.
	// Where both are nil, any fit site will do.
	Kept [Copies]*Copy `json:"kept"`
	Want [Copies]*Site `json:"want"`
	// Within lists the segments that the primary should stay on, if any.
	Within []int `json:"within,omitempty"`
	// Not lists the sites that are ruled out.
	Not []Site `json:"not,omitempty"`
	// Rank, between 0 and 1, lets a wanted site that is short of room pass a copy on: it takes those ranked up to its share.
	Rank [Copies]float64 `json:"rank,omitzero"`
	// Loose says that nobody asked for the wanted sites, so a copy that is late there is hedged like any other.
	Loose bool `json:"-"`
	// CRC, if set, is the CRC-32 that the data had at its source. Each disk makes its copy only if it has written that.
	CRC    *uint32 `json:"-"`
	hints  Hints
	result bool // it may not use room that is reserved for ingest
	// essential says that it may go on a disk that counts as full.
	essential bool
	// deferSync lets its copies have receipts.
	deferSync bool
}

// kept returns the kept copies as attempts that have succeeded.
func (to Target) kept() (attempts []*attempt) {
	for role, c := range to.Kept {
		if c != nil {
			attempts = append(attempts, &attempt{Copy: *c, role: role, done: true})
		}
	}
	return attempts
}

// attempt is the writing of one copy.
type attempt struct {
	Copy
	role          int
	done, stalled bool
	err           error
	unwatch       func() // set once it is being timed
}

// Write returns p with its sum and two durable copies on different nodes. An
// attempt that fails or stalls is joined by one on another segment, and the
// first two nodes to finish win. If too few do, it withdraws the copies that it
// made. name must be new. data is not used after it returns.
func (s *Store) Write(ctx context.Context, class segment.Class, name segment.Name, p Piece, data []byte, to Target) (Piece, error) {
	sum := sync.OnceValue(func() uint64 { return p.SumOf(data) })
	if to.CRC != nil {
		sum() // first, so that the disks' checks show that it was taken of the right data
	}
	return s.write(ctx, class, name, p, ready(data, to.CRC), to, sum)
}

// write is Write for data that may still be coming. It calls sum for the piece's sum, once all has come.
func (s *Store) write(ctx context.Context, class segment.Class, name segment.Name, p Piece, data *feed, to Target, sum func() uint64) (Piece, error) {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	to.result, to.essential = class == segment.Job, class == segment.Essential
	wanted := Copies
	if to.hints.Alone {
		wanted = 1
	}
	attempts := to.kept()
	type outcome struct {
		*attempt
		receipt segment.Receipt
		failure error
	}
	outcomes := make(chan outcome)
	// start begins attempts until each role has a promising one, if it can.
	start := func() {
		for role := range wanted {
			if slices.ContainsFunc(attempts, func(a *attempt) bool { return a.role == role && a.promising() }) {
				continue
			}
			site, ok := s.choose(to, role, attempts)
			if !ok || len(attempts) == maxAttempts {
				continue
			}
			a := &attempt{Copy: Copy{Site: site, File: name}, role: role}
			attempts = append(attempts, a)
			end := s.writes.begin(site, p.Size)
			running.Go(func() {
				from := &source{feed: data}
				receipt, err := s.putTimed(ctx, putting{Copy: Copy{Site: site, File: name}, class: class, deferSync: to.deferSync}, from, to.hints)
				end(err == nil, time.Duration(from.idle.Load()))
				select {
				case outcomes <- outcome{a, receipt, err}:
				case <-ctx.Done():
				}
			})
		}
	}
	start()

	timeout, isPlaced := s.writes.timeout(p.Size, s.patience(class, leastWriteTimeout)), to.Want != [Copies]*Site{} && !to.Loose
	if isPlaced {
		timeout = max(timeout, leastPlacedTimeout)
	}
	stalls := make(chan *attempt, maxAttempts)
	// watch times the attempts that are not yet timed. Each of a role gets twice as long as the one before.
	watch := func() {
		var earlier [Copies]int
		for _, a := range attempts {
			if usual, stall := timeout<<min(earlier[a.role], 8), func() { stalls <- a }; a.stalled {
				earlier[a.role]++
			} else if a.pending() && a.unwatch == nil && isPlaced {
				timer := time.AfterFunc(usual, stall)
				a.unwatch = func() { timer.Stop() }
			} else if a.pending() && a.unwatch == nil {
				a.unwatch = s.peers.WhenLate(a.Node, rpc.Patience{Usual: usual, Most: usual + leastPlacedTimeout}, stall)
			}
		}
	}
	defer func() { s.endWatches(attempts) }()
	var expired <-chan time.Time // both are set once all the data has come
	var deadline time.Time
	var made []Copy // by this write, and so none that is kept
	for complete := data.complete; ; {
		if p.Copies = s.finished(attempts); len(p.Copies) >= wanted && complete == nil && !s.awaitsOtherRack(p.Copies, attempts) {
			return p, nil
		}
		if len(p.Copies) < wanted && (complete == nil && !monotonic.Now().Before(deadline) || !slices.ContainsFunc(attempts, (*attempt).pending)) {
			err := s.cannotWrite(to, attempts)
			//guard:withdraw-spares-notes !to.essential => true
			if !to.essential { // a note is small, and even one copy of it helps lost+found
				s.Withdraw(ctx, made)
			}
			return Piece{}, err
		}
		select {
		case <-complete:
			p.Sum, complete = sum(), nil
			deadline = monotonic.Now().Add(2*timeout + hung)
			expired = time.After(time.Until(deadline))
		case <-expired:
		case o := <-outcomes:
			if o.unwatch != nil {
				o.unwatch()
			}
			if o.Receipt = o.receipt; o.failure == nil {
				made = append(made, o.Copy)
			} else if data.spoilt() { // which is no fault of that disk
				cancel()
				running.Wait()
				s.Withdraw(ctx, s.mayHaveMade(attempts[len(to.kept()):]))
				return Piece{}, segment.ErrChanged
			}
			if o.done, o.err = o.failure == nil, o.failure; o.err != nil {
				s.writes.shun(o.Segment)
			} else if s.stopsWithAnother(o.attempt, attempts) {
				o.done, o.err = false, errors.New("it is under maintenance, as is the node of the other copy")
			}
		case a := <-stalls:
			if a.stalled = a.pending(); a.stalled && !to.Loose { // a wanted site is passed over only if it loses
				s.writes.shun(a.Segment)
			}
		case <-ctx.Done():
			if class == segment.Interactive { // an ingest may stay open for hours, unlike a job's task
				running.Wait()
				s.Withdraw(ctx, s.mayHaveMade(attempts[len(to.kept()):]))
			}
			return Piece{}, ctx.Err()
		}
		reinstate(attempts)
		if len(s.finished(attempts)) < wanted {
			start()
		}
		if complete == nil {
			watch()
		}
	}
}

// endWatches stops timing the attempts of a write that has ended, and shuns the sites that are still stalled.
//
// What those go on to write is left to the collector. A late order to remove it could take a copy that repair has since put there.
func (s *Store) endWatches(attempts []*attempt) {
	for _, a := range attempts {
		if a.unwatch != nil {
			a.unwatch()
		}
		if a.stalled && a.pending() {
			s.writes.shun(a.Segment)
		}
	}
}

func (s *Store) putTimed(ctx context.Context, to putting, from *source, hints Hints) (segment.Receipt, error) {
	if to.Node == s.self && hints.Local != nil {
		from.meter = &meter{begin: hints.Local}
		from.meter.resume(0)
	}
	receipt, err := s.put(ctx, to, from)
	from.meter.stop(err == nil)
	return receipt, err
}

func (a *attempt) pending() bool   { return !a.done && a.err == nil }
func (a *attempt) promising() bool { return a.err == nil && !a.stalled }

// stopsWithAnother reports whether an attempt's node may be stopped along with another that has the piece.
// No such site is chosen, but a copy that was given up on can still finish.
func (s *Store) stopsWithAnother(late *attempt, attempts []*attempt) bool {
	return slices.ContainsFunc(attempts, func(a *attempt) bool {
		return a.done && a.Node != late.Node && s.BothMaintained(s.Roster(), a.Node, late.Node)
	})
}

// reinstate settles attempts that finished after being given up on. They count
// again, and whatever else was started on their node no longer does.
func reinstate(attempts []*attempt) {
	for _, late := range attempts {
		if !late.done || !late.stalled || late.err != nil {
			continue
		}
		late.stalled = false
		for _, a := range attempts {
			if a != late && a.Node == late.Node && a.role != late.role {
				a.role = late.role
			}
		}
	}
}

// finished returns the durable copies, one a node, the primary first. Of more than enough, it takes two in different racks.
func (s *Store) finished(attempts []*attempt) (held []Copy) {
	for role := range Copies {
		for _, a := range attempts {
			switch {
			//guard:write-two-synced !a.done => !a.done && !a.stalled
			case !a.done || a.role != role:
			//guard:write-two-nodes OnNode(held, a.Node)
			case OnNode(held, a.Node):
			case len(held) < Copies:
				held = append(held, a.Copy)
			case s.Roster().SameRack(held[0].Node, held[1].Node):
				held[1] = a.Copy
			}
		}
	}
	return held
}

// awaitsOtherRack reports whether two copies share a rack, as when one that had stalled has finished, while a third is well on its way to another.
func (s *Store) awaitsOtherRack(held []Copy, attempts []*attempt) bool {
	r := s.Roster()
	return len(held) == Copies && r.SameRack(held[0].Node, held[1].Node) &&
		slices.ContainsFunc(attempts, func(a *attempt) bool { return a.pending() && a.promising() && !r.SameRack(a.Node, held[0].Node) })
}

func (s *Store) cannotWrite(to Target, attempts []*attempt) error {
	kind, remedy := errs.Unavailable, "start more nodes, or see `chirpdb cluster status`"
	if s.lacksRoom(attempts) || s.lacksRoomWithNodesDown(to, attempts) {
		kind, remedy = errs.Overloaded, "disks are full, so drop some signals or add nodes"
	}
	reasons := []string{fmt.Sprintf("%d of them succeeded", len(s.finished(attempts)))}
	for _, a := range attempts {
		if !a.done && len(reasons) <= 4 {
			reasons = append(reasons, fmt.Sprintf("node %d: %v", a.Node, cmp.Or(a.err, errors.New("its disk has stalled"))))
		}
	}
	return kind.Errorf("rows must be written on %d different nodes, and only %s: %s", Copies, strings.Join(reasons, "; "), remedy)
}

// lacksRoom reports whether full disks are why a write has failed. The request is then refused for good, so they
// are not to blame while enough live nodes have room, and have only stalled or been out of reach.
func (s *Store) lacksRoom(attempts []*attempt) bool {
	roster, roomy, refused := s.Roster(), map[int]bool{}, false
	for _, a := range attempts {
		if errors.Is(a.err, errs.Overloaded) {
			refused = true
		} else if roster.IsLive(a.Node) {
			roomy[a.Node] = true
		}
	}
	short := slices.ContainsFunc(slices.Collect(maps.Values(roster.notices)), func(n notice) bool { return n != shared })
	allDone := !slices.ContainsFunc(attempts, func(a *attempt) bool { return !a.done })
	return len(roomy) < Copies && (refused || short && allDone)
}

// lacksRoomWithNodesDown is lacksRoom for a write that has failed only on nodes that are down, which are all that is left to try
// once the others are known to be full. It is not so while the return of those that are expected back would be enough.
func (s *Store) lacksRoomWithNodesDown(to Target, attempts []*attempt) bool {
	roster, roomy := s.Roster(), map[int]bool{}
	for _, a := range attempts {
		if !a.done && roster.IsLive(a.Node) {
			return false
		} else if a.done || !s.Lost(roster, a.Node) {
			roomy[a.Node] = true
		}
	}
	return len(roomy) < Copies && slices.ContainsFunc(roster.Sites, func(site Site) bool {
		return roster.IsLive(site.Node) && !roomy[site.Node] && (roster.Full[site.Segment] || to.result && roster.notice(site.Segment) == reserved)
	})
}
