package bench

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

// Traffic is the background of a busy cluster: short reads, listings and a recorder.
const (
	readSamples = 1 << 18 // half a MiB of 8-bit samples
	readEvery   = 50 * time.Millisecond
	listEvery   = 250 * time.Millisecond
	scanSamples = 1 << 22
	scanEvery   = 125 * time.Millisecond
	// mostBacklog is how much of each kind may be unanswered, as the time that it takes to arrive.
	mostBacklog = 10 * time.Second
)

// Latency summarises some waits, in seconds.
type Latency struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50"`
	P95   float64 `json:"p95"`
	P99   float64 `json:"p99"`
}

func (l Latency) String() string {
	return fmt.Sprintf("%d\t%.3f\t%.3f\t%.3f", l.Count, l.P50, l.P95, l.P99)
}

// waits collects latencies from many goroutines.
type waits struct {
	mu      sync.Mutex
	seconds []float64
}

func (w *waits) add(seconds float64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.seconds = append(w.seconds, seconds)
}

func (w *waits) summary() Latency {
	if len(w.seconds) == 0 {
		return Latency{}
	}
	return Latency{len(w.seconds), Quantile(w.seconds, 0.5), Quantile(w.seconds, 0.95), Quantile(w.seconds, 0.99)}
}

// arrivals calls do at random times, a mean gap apart, until the deadline. It
// never waits for one call before making the next, as real users would not. But it calls skip
// instead while most are unanswered, or a phase on a slow link would outlast its deadline by minutes.
func arrivals(ctx context.Context, until time.Time, gap time.Duration, most int, do func() error, skip func()) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var calls errgroup.Group
	calls.SetLimit(most)
	call := func() error {
		err := do()
		if err != nil {
			fail(err)
		}
		return err
	}
	for next := time.Now(); next.Before(until) && sleep.For(ctx, time.Until(next)); {
		if !calls.TryGo(call) {
			skip()
		}
		next = next.Add(time.Duration(rand.ExpFloat64() * float64(gap)))
	}
	_ = calls.Wait() // the first error is the cause
	return context.Cause(ctx)
}

// read times a short read at a random place, and compares it with the generator.
func (s *Stored) read(ctx context.Context, c *client.Client, w *waits) error {
	box := randomBox(s.Meta, readSamples)
	got, want := make([]byte, s.BoxBytes(box)), make([]byte, s.BoxBytes(box))
	began := time.Now()
	if err := c.Read(ctx, s.Signal, box, got); err != nil {
		return err
	}
	w.add(time.Since(began).Seconds())
	if err := s.pulsar.Read(ctx, box, want); err != nil || bytes.Equal(got, want) {
		return err
	}
	return errs.Corrupt.Errorf("%s reads wrongly in %+v", s.Name, box)
}

// list times a listing of all signals.
func list(ctx context.Context, c *client.Client, w *waits) error {
	began := time.Now()
	for _, err := range c.List(ctx, client.ListRequest{}) {
		if err != nil {
			return err
		}
	}
	w.add(time.Since(began).Seconds())
	return nil
}

// recording makes one stream's samples beforehand, so that an ingest's times are the
// cluster's and not the generator's.
func recording(ctx context.Context, o Observation) (client.Source, error) {
	pulsar, err := o.generator()
	if err != nil {
		return client.Source{}, err
	}
	meta := pulsar.Meta()
	data := make([]byte, meta.Coding.Bytes(o.Samples))
	err = pulsar.Read(ctx, meta.Range(0, o.Samples), data)
	return client.FromBytes(meta, data), err
}

// record times a short ingest, from its start to each batch's acknowledgement.
func record(ctx context.Context, c *client.Client, scan client.Source, w *waits) error {
	name, began := newName(), time.Now()
	_, err := c.Ingest(ctx, name, scan, client.IngestOptions{Saved: func(client.Batch) { w.add(time.Since(began).Seconds()) }})
	if err == nil {
		_, err = c.Purge(ctx, name)
	}
	return err
}
