package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/client"
)

// Mixed is many users' jobs of several sizes, beside reads and a recorder.
//
// Each size has an even signal and a packed one. A job is half as likely to be
// of the next size up, and twice as likely to be on the packed signal. Users'
// shares fall off as 1/rank.
type Mixed struct {
	Users   []*client.Client
	Log2s   []int // rising
	Method  string
	Mirrors string
	// Load is the rate of arrivals, as a share of what the cluster is found to manage.
	Load     float64
	Duration time.Duration
	// Workers is how many jobs are kept going to find that.
	Workers int
	Log     io.Writer

	subjects []*subject
}

// subject is a signal that jobs run on.
type subject struct {
	*Stored
	size   int // index in Log2s
	weight float64
	sample *Sample
}

// MixedResult has latencies from submit to commit, and those of the traffic.
type MixedResult struct {
	Capacity   float64 `json:"capacity_jobs_per_second"`
	Throughput float64 `json:"jobs_per_second"`
	Refused    Latency `json:"refused"`
	Sizes      []Size  `json:"sizes"`
	// Each is quiet, then loaded.
	Reads   [2]Latency `json:"reads"`
	Ingests [2]Latency `json:"ingests"`
}

// Size is how jobs of one size did.
type Size struct {
	Log2 int `json:"log2"`
	// Alone is the mean of the median times of its two signals on an idle cluster.
	Alone  float64 `json:"alone"`
	Loaded Latency `json:"loaded"`
}

// Run measures jobs alone, then the capacity, then the mix.
func (m *Mixed) Run(ctx context.Context) (result MixedResult, err error) {
	defer func() {
		for _, s := range m.subjects {
			err = errors.Join(err, s.Drop(context.WithoutCancel(ctx), m.Users[0]))
		}
	}()
	if result.Sizes, err = m.prepare(ctx); err != nil {
		return result, err
	}
	// The first round opens connections, and outlasts the removal of the results so far.
	for _, span := range []time.Duration{m.Duration / 10, m.Duration / 4} {
		if result.Reads[0], result.Ingests[0], err = m.traffic(ctx, time.Now().Add(span)); err != nil {
			return result, err
		}
	}
	if result.Capacity, err = m.capacity(ctx, m.Duration/3); err != nil {
		return result, err
	}
	fmt.Fprintf(m.Log, "%s: capacity is %.2f jobs a second; the mix begins\n", time.Now().Format(time.TimeOnly), result.Capacity)

	began, loaded := time.Now(), make([]waits, len(m.Log2s))
	var refused waits
	var done atomic.Int64
	group, all := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		result.Reads[1], result.Ingests[1], err = m.traffic(all, began.Add(m.Duration))
		return err
	})
	group.Go(func() error {
		return arrivals(all, began.Add(m.Duration), time.Duration(float64(time.Second)/(m.Load*result.Capacity)), func() error {
			s, asked := m.pick(), time.Now()
			seconds, err := m.job(all, s)
			if errors.Is(err, client.ErrOverloaded) {
				refused.add(time.Since(asked).Seconds())
				return nil
			}
			loaded[s.size].add(seconds)
			done.Add(1)
			return err
		})
	})
	err = group.Wait()
	result.Refused, result.Throughput = refused.summary(), float64(done.Load())/time.Since(began).Seconds()
	for i := range result.Sizes {
		result.Sizes[i].Loaded = loaded[i].summary()
	}
	return result, err
}

func (m *Mixed) prepare(ctx context.Context) ([]Size, error) {
	c := m.Users[0]
	packed, err := Packed(ctx, c, 3)
	if err != nil {
		return nil, err
	}
	sizes := make([]Size, len(m.Log2s))
	for i, log2 := range m.Log2s {
		sizes[i].Log2 = log2
		for j, on := range [][]int{nil, packed} {
			o := Observation{Samples: 1 << log2, Sweep: 1 << min(20, log2-4), Seed: rand.Uint64()}
			o.OnSegments, o.Mirrors = on, m.Mirrors
			stored, err := o.Ingest(ctx, c, nil)
			if err != nil {
				return nil, err
			}
			s := &subject{Stored: stored, size: i, weight: float64(1+j) / float64(int(1)<<i)}
			m.subjects = append(m.subjects, s)
			if s.sample, err = s.Sample(ctx, c, m.request(s)); err != nil {
				return nil, err
			}
			var alone waits
			for range 3 {
				seconds, err := m.job(ctx, s)
				if err != nil {
					return nil, err
				}
				alone.add(seconds)
			}
			sizes[i].Alone += alone.summary().P50 / 2
			fmt.Fprintf(m.Log, "2^%d on segments %v, alone: %.2f s\n", log2, on, alone.seconds)
		}
	}
	return sizes, nil
}

func (m *Mixed) request(s *subject) client.JobRequest {
	return client.JobRequest{Args: client.Args{Op: client.Dedisperse, DMs: []float64{s.DM}}, Input: s.Name, Method: m.Method}
}

// draw returns an index below n, each as likely as its weight.
func draw(n int, weight func(int) float64) (chosen int) {
	total := 0.0
	for i := range n {
		if total += weight(i); rand.Float64()*total < weight(i) {
			chosen = i
		}
	}
	return chosen
}

func (m *Mixed) pick() *subject {
	return m.subjects[draw(len(m.subjects), func(i int) float64 { return m.subjects[i].weight })]
}

// job runs, checks and drops one job, and returns its time from submit to commit.
func (m *Mixed) job(ctx context.Context, s *subject) (float64, error) {
	c := m.Users[draw(len(m.Users), func(i int) float64 { return 1 / float64(i+1) })]
	job, err := c.Run(ctx, m.request(s), nil)
	if err != nil {
		return 0, err
	}
	return job.Seconds, s.sample.Check(ctx, c, job)
}

// capacity keeps the cluster full for a while, and returns the jobs of the mix's
// mean size that it finished in a second. The traffic runs too, since on a small
// cluster it takes a good part of what there is.
func (m *Mixed) capacity(ctx context.Context, span time.Duration) (float64, error) {
	began := time.Now()
	var samples atomic.Int64
	group, all := errgroup.WithContext(ctx)
	group.Go(func() error {
		_, _, err := m.traffic(all, began.Add(span))
		return err
	})
	for range m.Workers {
		group.Go(func() (err error) {
			for err == nil && time.Since(began) < span {
				s := m.pick()
				_, err = m.job(all, s)
				samples.Add(s.Samples)
			}
			return err
		})
	}
	err := group.Wait()
	var weighted, weights float64
	for _, s := range m.subjects {
		weighted, weights = weighted+s.weight*float64(s.Samples), weights+s.weight
	}
	return float64(samples.Load()) / (weighted / weights) / time.Since(began).Seconds(), err
}

func (m *Mixed) traffic(ctx context.Context, until time.Time) (reads, ingests Latency, err error) {
	scan, err := recording(ctx)
	if err != nil {
		return reads, ingests, err
	}
	var read, saved waits
	group, all := errgroup.WithContext(ctx)
	user := func() *client.Client { return m.Users[rand.IntN(min(4, len(m.Users)))] }
	group.Go(func() error {
		return arrivals(all, until, readEvery, func() error { return m.pick().read(all, user(), &read) })
	})
	group.Go(func() error {
		return arrivals(all, until, scanEvery, func() error { return record(all, user(), scan, &saved) })
	})
	err = group.Wait()
	return read.summary(), saved.summary(), err
}
