package service

import (
	"context"
	"slices"
	"time"
)

// Most jobs need not wait. Each is offered to the admitter before it is written,
// and if its turn has come it enters the catalog as running. That saves a commit,
// and the reads of a client that waits for it. The admitter then supervises the
// job as it would one that its predecessor had started.

const (
	// promiseLasts is how long room is kept for a job that has not appeared.
	promiseLasts = time.Second
	// offerPatience bounds the wait for an answer. The queue is always there instead.
	offerPatience = 250 * time.Millisecond
)

type offer struct {
	record  *record
	started chan bool // has room for the answer
}

// offer starts a job that is not yet in the catalog, if the admitter agrees.
func (s *Service) offer(ctx context.Context, r *record) {
	ctx, cancel := context.WithTimeout(ctx, offerPatience)
	defer cancel()
	var started *record
	if s.askAdmitter(ctx, offerPath, r, &started) == nil && started != nil {
		*r = *started
	}
}

// serveOffer returns the record as started, or nil.
func (s *Service) serveOffer(ctx context.Context, r record) (*record, error) {
	a := s.admitter.Load()
	if a == nil {
		return nil, s.notAdmitting()
	}
	o := offer{&r, make(chan bool, 1)}
	select {
	case a.offers <- o:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if !<-o.started {
		return nil, nil
	}
	return &r, nil
}

// promise starts an offered job if the queue would.
func (a *admitter) promise(r *record) bool {
	if !slices.Contains(a.next(a.Clock.Now(), r.demand()), r.ID) {
		return false
	}
	a.nameDriver(r, -1)
	a.promised[r.ID] = r.demand()
	return true
}
