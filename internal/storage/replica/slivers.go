package replica

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// A short range of many channels, or of a strided result, takes a sliver from each of many pieces. Slivers on one node share
// requests. They still do when they are late, since a request for each would swamp holders that are only busy.
const (
	maxSliver       = 64 << 10
	sliversTogether = 32
	// A node answers a request's slivers one by one. If that has taken overlapAfter, they are waiting for
	// a slow disk or for a cache to fill, and it works on up to mostOverlapped of the rest at once.
	overlapAfter   = leastReadTimeout / 4
	mostOverlapped = 16
)

// sliver is a gapless piece of which little is wanted.
type sliver struct {
	*Piece
	turns  []Copy  // with the next to ask first
	cached *atHome // set while that is its home: see getRequest
	read   bool    // or is being read apart

	failed int       // how many requests in a row have ended in an error
	late   int       // how many have timed out
	since  time.Time // when the first of those did
	// stalled says that every copy has been late, and that the last request brought nothing.
	stalled bool
}

func (r *reading) newSliver(ctx context.Context, p *Piece) *sliver {
	if home := r.homeFor(ctx, p, r.coding.Bytes(p.Box.Overlap(r.box))); home != nil {
		return &sliver{Piece: p, turns: []Copy{cacheCopy(home.Node)}, cached: home}
	}
	return &sliver{Piece: p, turns: r.byPromise(ctx, p.Copies)}
}

// sharing is what the slivers of one request have in common.
type sharing struct {
	node int
	// segment is -1 until all their copies have been late. From then on one hung disk must not hold up what its neighbours have.
	segment int
	least   time.Duration // that the request is waited for
}

func (r *reading) sharingOf(p *sliver) sharing {
	with := sharing{p.turns[0].Node, -1, leastReadTimeout}
	if p.late >= len(p.turns) {
		with.segment = p.turns[0].Segment
	}
	isLast := !slices.ContainsFunc(p.turns[1:], r.isPrompt)
	if p.cached != nil {
		with.least = r.patienceWith(p.cached, 0).Most
	} else if isLast && (p.Stripe == nil || p.late > 0) { // a sealed piece is decoded only if its own disk stalls
		with.least = leastLastTimeout
	}
	return with
}

// readInRounds reads some pieces by a request each, and some slivers by shared ones. The slivers that
// a round leaves unread are grouped afresh for the next, by their next copies.
func (r *reading) readInRounds(ctx context.Context, pieces []*Piece, slivers []*sliver) error {
	fetchWhole := r.fetchThrough
	if r.recorded != nil {
		fetchWhole = r.fetchVouched
	}
	for ; len(pieces)+len(slivers) > 0; pieces = nil {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(readWidth)
		requests := map[sharing][]*sliver{}
		send := func(with sharing) {
			some := requests[with]
			delete(requests, with)
			group.Go(func() error { return r.readTogether(ctx, with, some) })
		}
		for _, p := range pieces {
			group.Go(func() error { return r.readPiece(ctx, p, fetchWhole) })
		}
		for _, p := range slivers {
			if fetch := r.apart(p); fetch != nil {
				p.read = true
				group.Go(func() error { return r.readPiece(ctx, p.Piece, fetch) })
				continue
			}
			with := r.sharingOf(p)
			if requests[with] = append(requests[with], p); len(requests[with]) == sliversTogether {
				send(with)
			}
		}
		for with := range requests {
			send(with)
		}
		if err := group.Wait(); err != nil {
			return err
		}
		slivers = slices.DeleteFunc(slivers, func(p *sliver) bool { return p.read })
	}
	return nil
}

// apart returns the way to read a sliver that shared requests can't get, or nil while they may.
func (r *reading) apart(p *sliver) fetcher {
	switch overdue := p.stalled && time.Since(p.since) > hung; {
	case p.failed >= len(p.turns): // they may have failed at other slivers, or at different pages of this one
		return r.fetch
	case p.cached != nil:
	case p.Stripe != nil && (overdue || (p.stalled || !slices.ContainsFunc(p.turns, r.isQuick)) && r.turnsToDecoding(r.class, p.Piece, p.turns)):
		return func(ctx context.Context, class segment.Class, p *Piece, sel selection, parts [][]byte) error {
			return r.fetchAround(ctx, class, p, sel, parts, errSlow, true)
		}
	case overdue:
		return func(context.Context, segment.Class, *Piece, selection, [][]byte) error {
			return errs.Unavailable.Errorf("%w (%w, such as segment %d on node %d)", ErrNoCopy, errSlow, p.turns[0].Segment, p.turns[0].Node)
		}
	}
	return nil
}

// readTogether asks one node for some slivers. It keeps those that arrive whole, and turns the rest to their next copies.
func (r *reading) readTogether(ctx context.Context, with sharing, slivers []*sliver) error {
	var runs int64
	for _, p := range slivers {
		runs += r.selection(p.Piece, r.box.From, r.box.To).mostRuns()
	}
	release, err := reserveRuns(ctx, r.askedRuns, r.class, runs)
	if err != nil {
		return err
	}
	defer release()
	var requests []getRequest
	var parts [][]byte
	arrivals := make([]arrival, len(slivers))
	for i, p := range slivers {
		in := r.newArrival(r.selection(p.Piece, r.box.From, r.box.To))
		defer in.stored.Release()
		arrivals[i], parts = in, append(parts, in.parts...)
		requests = append(requests, getRequest{selection: in.selection, Copy: p.turns[0], Class: r.class, Left: totalLen(in.parts), Cached: p.cached})
	}
	first, size := slivers[0], totalLen(parts)
	timeout := r.reads.timeout(size, r.patience(r.class, with.least))
	if first.late > 0 {
		doubled := r.reads.timeout(size, leastReadTimeout) << min(first.late, 8)
		timeout = max(timeout, min(doubled, hung-time.Since(first.since)))
	}
	var attempt context.Context
	var cancel context.CancelFunc
	end := func(bool, time.Duration) {}
	if first.cached != nil { // a home's time is that of filling its cache
		attempt, cancel = r.peers.UntilLate(ctx, with.node, rpc.Patience{Most: timeout})
	} else {
		attempt, cancel = r.askCopy(ctx, first.turns[0], timeout, with.least == leastReadTimeout)
		end = r.reads.begin(first.turns[0].Site, size)
	}
	defer cancel()
	parts, err = r.get(attempt, parts, requests...)
	if end(err == nil, 0); err != nil && ctx.Err() != nil {
		return ctx.Err()
	}
	arrived, slow := size-totalLen(parts), attempt.Err() != nil
	for i, p := range slivers {
		switch arrived -= requests[i].Left; {
		case arrived >= 0:
			r.decode(p.Piece, arrivals[i])
			p.read = true
		case p.cached != nil && (first.read || errors.Is(err, errs.Conflict) && !p.cached.Waits): // the home is still filling its cache
			waiting := *p.cached
			waiting.Waits, p.cached = true, &waiting
		case p.cached != nil:
			r.reads.shun(p.turns[0].Segment)
			p.turns, p.cached = r.byPromise(ctx, p.Copies), nil
		case slow:
			r.reads.shun(p.turns[0].Segment)
			if p.late++; p.late == 1 {
				p.since = monotonic.Now()
			}
			p.stalled = !first.read && p.late >= max(2, len(p.turns))
			p.turns, p.failed = append(p.turns[1:], p.turns[0]), 0
		default:
			p.turns, p.failed = append(p.turns[1:], p.turns[0]), p.failed+1
		}
	}
	return nil
}

// answerOverlapped answers for several slivers at once, and writes them in order.
func (s *Store) answerOverlapped(ctx context.Context, requests []getRequest, w io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		data bytes.Buffer
		err  chan error
	}
	var begun []*answer
	for len(requests)+len(begun) > 0 {
		for ; len(requests) > 0 && len(begun) < mostOverlapped; requests = requests[1:] {
			r, a := requests[0], &answer{err: make(chan error, 1)}
			begun = append(begun, a)
			go func() { a.err <- s.answer(ctx, r, &a.data) }()
		}
		if err := <-begun[0].err; err != nil {
			return err
		}
		if _, err := begun[0].data.WriteTo(w); err != nil {
			return err
		}
		begun = slices.Delete(begun, 0, 1)
	}
	return nil
}
