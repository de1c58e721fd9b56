package replica

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/health"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// This file decides when a read of a sealed piece is to decode it, and on which node.

const (
	// readsPerDetour bounds decoding for the sake of speed. It reads K times as much, and so could slow every other disk in turn.
	readsPerDetour = 10
	// mostDetours is how many bytes of that allowance a node can save up, and has at its start.
	mostDetours = 64 << 20
)

// detours is a node's allowance for decoding pieces whose copies are only slow.
type detours struct {
	mu    sync.Mutex
	spent int64
}

func (d *detours) earn(read int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.spent = max(0, d.spent-read/readsPerDetour)
}

func (d *detours) take(size int64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.spent >= mostDetours {
		return false
	}
	d.spent += size
	return true
}

// fetchSealed is fetch for a sealed piece. It asks the copies that are within reach, and decodes if they fail or are slow.
// If that fails too, it waits for any copy as it would without a stripe, and then searches for the spare.
func (s *Store) fetchSealed(ctx context.Context, class segment.Class, p *Piece, sel selection, parts [][]byte) error {
	s.detours.earn(totalLen(parts))
	near := slices.DeleteFunc(slices.Clone(p.Copies), func(c Copy) bool { return !s.Serves(c) })
	giveUp := func() bool { return s.turnsToDecoding(class, p, near) }
	plain := errSlow
	if slices.ContainsFunc(near, s.isQuick) || !giveUp() {
		if parts, plain = s.fetchCopies(ctx, class, near, sel, parts, detour{open: giveUp}); plain == nil || ctx.Err() != nil {
			return plain
		}
	}
	return s.fetchAround(ctx, class, p, sel, parts, plain, len(near) < len(p.Copies))
}

// turnsToDecoding reports whether to give up on a sealed piece's slow copies, and if so charges the allowance.
// Going round a silent node is free, since no disk is slow then.
func (s *Store) turnsToDecoding(class segment.Class, p *Piece, copies []Copy) bool {
	return !slices.ContainsFunc(copies, s.Serves) || class != segment.Background && s.decodesQuickly(p) && (!slices.ContainsFunc(copies, s.isPrompt) || s.detours.take(p.Size))
}

// fetchAround is the rest of fetchSealed, once the copies have given the error plain. Some may have been left unasked.
func (s *Store) fetchAround(ctx context.Context, class segment.Class, p *Piece, sel selection, parts [][]byte, plain error, unasked bool) error {
	parts, coded := s.fetchDecoded(ctx, class, p, sel, parts)
	if coded == nil || ctx.Err() != nil {
		return coded
	}
	if unasked || errors.Is(plain, errSlow) {
		if parts, plain = s.fetchCopies(ctx, class, p.Copies, sel, parts, detour{}); !errors.Is(plain, ErrNoCopy) {
			return plain
		}
	}
	if s.fetchSpare(ctx, class, p, sel, parts) {
		return nil
	}
	if errors.Is(plain, ErrEveryCopyBad) && errors.Is(coded, ErrNoCopy) { // which says whether the rest are bad too
		return errs.Unavailable.Errorf("%s, and %w", plain.Error(), coded)
	}
	return errs.Unavailable.Errorf("%w, and %s", plain, coded.Error())
}

// Serves reports whether a copy's node is within reach, and its disk has not failed.
func (s *Store) Serves(c Copy) bool {
	r := s.Roster()
	return s.Reachable(r, c.Node) && !r.Failed[c.Segment]
}

// isQuick reports whether a copy serves, and its disk is not known to be slow.
func (s *Store) isQuick(c Copy) bool {
	return s.Serves(c) && s.isPrompt(c) && s.Roster().Health.Disk(c.Segment) == health.Sound
}

// decodesQuickly reports whether K other members of a piece's stripe are quick.
func (s *Store) decodesQuickly(p *Piece) bool {
	quick := 0
	for role, m := range p.Stripe.Members {
		if role != p.Role && (p.Stripe.isFiller(role) || s.isQuick(m.Copy) && !s.reads.shunned(m.Segment)) {
			quick++
		}
	}
	return quick >= p.Stripe.K
}

// Decoder returns the node that is to decode a piece and cache it: a home of its stripe, which has one source at hand.
// Readers agree on it, so that they share one decoding, and a lost node's pieces are dealt among many.
func (s *Store) Decoder(p *Piece) int {
	node, best := s.self, uint64(0)
	for _, m := range s.soundHomes(p) {
		// The highest draw wins, so the loss of another home changes the decoder of only its own pieces.
		if draw := (p.Stripe.Members[p.Role].Sum ^ m.File.Serial) * 0x9e3779b97f4a7c15; draw >= best {
			node, best = m.Node, draw
		}
	}
	return node
}

// soundHomes returns the other members of a piece's stripe whose nodes are within reach and in good health.
func (s *Store) soundHomes(p *Piece) (homes []Member) {
	r := s.Roster()
	for role, m := range p.Stripe.Members {
		if role != p.Role && s.Contact(r, m.Node).Prompt() && r.Health.Node(m.Node) == health.Sound {
			homes = append(homes, m)
		}
	}
	return homes
}

// Holders returns the nodes that a piece is best read on. A sealed one is held as it was while it has a spare, and
// by its decoder while no copy serves. Reading it then takes K of the other members, on the nodes that are its sources.
func (s *Store) Holders(p *Piece) (holders, sources []int) {
	copies := p.Copies
	if !p.SpareIsLeft && slices.ContainsFunc(p.Spare, s.Serves) {
		copies = p.Spare
	} else if p.Stripe != nil && !slices.ContainsFunc(copies, s.Serves) {
		out := 1
		for _, c := range p.sources() {
			if s.Serves(c) {
				sources = append(sources, c.Node)
			} else {
				out++
			}
		}
		if spare := p.Stripe.Parity() - out; spare >= 0 {
			return []int{s.Decoder(p)}, sources[:len(sources)-spare]
		}
	}
	for _, c := range copies {
		holders = append(holders, c.Node)
	}
	return holders, nil
}

// fetchDecoded fills parts from a piece's decoder, or failing that decodes here. It returns what it did not reach.
func (s *Store) fetchDecoded(ctx context.Context, class segment.Class, p *Piece, sel selection, parts [][]byte) (left [][]byte, err error) {
	if class == segment.Background && len(parts) == 1 && int64(len(parts[0])) == p.Size { // a repair or a move, which reads it once
		return parts, s.decode(ctx, class, p.Stripe, p.Role, parts[0], func([]byte) error { return nil })
	}
	request := getRequest{selection: sel, Class: class, Decoded: new(p.Stripe.File(p.Role))}
	if decoder := s.Decoder(p); decoder != s.self {
		attempt, cancel := s.peers.UntilLate(ctx, decoder, rpc.Patience{Most: s.reads.timeout(int64(p.Stripe.K)*p.Size, homeTimeout)})
		defer cancel()
		request.Copy.Node, request.Left = decoder, totalLen(parts)
		if parts, err = s.get(attempt, parts, request); err == nil {
			return nil, nil
		}
	}
	request.Copy.Node, request.Left = s.self, totalLen(parts)
	return s.get(ctx, parts, request)
}

// getDecoded answers a request to a piece's decoder.
func (s *Store) getDecoded(ctx context.Context, r getRequest, w io.Writer) error {
	p, sent := r.Decoded, &noting{w: w}
	decode := func(ctx context.Context, use func([]byte) error) error {
		return s.decode(ctx, r.Class, p.Stripe, p.Role, nil, use)
	}
	err := s.cache.read(ctx, cacheKey{file: p.Copies[0].File, decoded: true}, p.Size, r.spans(), sent, decode)
	if err == nil || errors.Is(err, ErrNoCopy) || ctx.Err() != nil {
		return err
	}
	r.Left -= sent.bytes // the fault is the cache's, as when it has no room
	return decode(ctx, func(data []byte) error {
		for _, span := range r.spans() {
			if _, err := w.Write(data[span.From:span.To]); err != nil {
				return err
			}
		}
		return nil
	})
}
