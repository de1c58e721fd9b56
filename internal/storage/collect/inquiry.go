package collect

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// A wide job leaves files on hundreds of nodes, and each must learn when those are committed, and again when they are freed.
// So collectors ask the janitor, which reads the catalog once for all who have asked in half a round.
//
// Invariant: the reading that answers an inquiry begins after the inquiry has arrived. It is then as good as the collector's own,
// whichever node makes it and however late the answer comes.

const inquiryPath = "/node/maintain/inquiry"

// inquiry is a collector's question about files that it has already listed.
type inquiry struct {
	Owners []uint64 `json:"owners"`
	// Committed is those of them whose files show that they have had a holding.
	Committed []uint64 `json:"committed,omitempty"`
}

// finding is the catalog's answer about one owner.
type finding struct {
	*version.Owner
	// Holdings stands for the Owner's in JSON. Nothing can be committed on them, since they lose their revisions.
	Holdings []*version.Holding
	// Freed says that the catalog has deleted a holding of an owner that was said to be committed.
	Freed bool
}

// inquirer answers an inquiry, with a finding for each owner.
type inquirer func(context.Context, inquiry) (map[uint64]finding, error)

// askCatalog answers an inquiry by reading the catalog at once.
func (col *Collector) askCatalog(ctx context.Context, q inquiry) (map[uint64]finding, error) {
	findings := map[uint64]finding{}
	for ids := range slices.Chunk(upkeep.Union(q.Owners), upkeep.OwnersAtOnce) {
		owners, err := col.versions.Owners(ctx, ids, false)
		if err != nil {
			return nil, err
		}
		for _, o := range owners {
			findings[o.ID] = finding{Owner: o, Holdings: slices.Collect(maps.Values(o.Holdings))}
		}
	}
	for ids := range slices.Chunk(upkeep.Union(q.Committed), upkeep.OwnersAtOnce) { // afterwards, so that a holding which has gone has been noted
		freed, err := col.versions.Freed(ctx, ids)
		if err != nil {
			return nil, err
		}
		for _, id := range ids {
			findings[id] = finding{findings[id].Owner, findings[id].Holdings, freed[id]}
		}
	}
	return findings, nil
}

// askJanitor has the janitor answer an inquiry together with others, which costs the catalog less. Without a janitor, it reads the catalog itself.
func (col *Collector) askJanitor(ctx context.Context, q inquiry) (findings map[uint64]finding, _ error) {
	if janitor, elected := col.versions.Members.Leader(upkeep.JanitorName); !elected || col.peers.Call(ctx, janitor, inquiryPath, q, &findings) != nil {
		return col.askCatalog(ctx, q)
	}
	for _, f := range findings {
		f.Owner.Holdings = map[version.HoldingID]*version.Holding{}
		for _, h := range f.Holdings {
			f.Owner.Holdings[h.ID] = h
		}
	}
	return findings, nil
}

func (col *Collector) inquireHere(ctx context.Context, q inquiry) (map[uint64]finding, error) {
	return col.inquiries.join(ctx, q, col.env.SlowPace()/2, col.askCatalog)
}

// inquiryPool merges the inquiries that arrive together, so that one reading answers them all.
type inquiryPool struct {
	mu   sync.Mutex
	open *jointInquiry // the one whose reading has yet to begin, if any
}

type jointInquiry struct {
	inquiry
	answered chan struct{}
	findings map[uint64]finding
	err      error
}

// join answers an inquiry together with all that arrive within some time of the first.
func (p *inquiryPool) join(ctx context.Context, q inquiry, within time.Duration, ask inquirer) (map[uint64]finding, error) {
	p.mu.Lock()
	joint := p.open
	if joint == nil {
		joint = &jointInquiry{answered: make(chan struct{})}
		p.open = joint
		time.AfterFunc(within, func() {
			p.mu.Lock()
			//guard:inquiry-closed nil => joint
			p.open = nil
			p.mu.Unlock()
			joint.findings, joint.err = ask(context.WithoutCancel(ctx), joint.inquiry)
			close(joint.answered)
		})
	}
	joint.Owners, joint.Committed = append(joint.Owners, q.Owners...), append(joint.Committed, q.Committed...)
	p.mu.Unlock()

	select {
	case <-joint.answered:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	findings := map[uint64]finding{}
	for _, id := range q.Owners {
		findings[id] = joint.findings[id]
	}
	return findings, joint.err
}
