package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

// ingestsAtOnce is enough to fill a client's link.
const ingestsAtOnce = 4

// Stream is users who each submit a job as soon as their last one has ended.
//
// The signals all hold the same samples, so one result that passed the reference
// checks every job. User i works on signal i modulo Signals.
type Stream struct {
	Observation
	Users   []*client.Client
	Signals int
	Request client.JobRequest // without its operation, input and DM
	// Users start at random times in the first half of Warmup, and jobs are
	// counted for Duration after it.
	Warmup, Duration time.Duration
	Log              io.Writer

	inputs []*Stored
	sample *Sample

	mu          sync.Mutex
	streamTally streamTally
	failed      int
}

// StreamResult describes the jobs that ended after the warm-up.
type StreamResult struct {
	// Throughput counts a job by the share of its life that lay in the measured span.
	Throughput float64 `json:"jobs_per_second"`
	Failed     int     `json:"failed"`
	// Holders is how many nodes hold a copy of some input. The fullest of them
	// holds Skew times their mean.
	Holders int     `json:"holders"`
	Skew    float64 `json:"skew"`

	Seconds  Latency `json:"seconds"`
	Queued   Latency `json:"queued"`
	Planning Latency `json:"planning"`
	Commit   Latency `json:"commit"`
	Nodes    Latency `json:"nodes"`
	Redone   Latency `json:"tasks_redone"`
}

type streamTally struct {
	jobs                                             float64
	seconds, queued, planning, commit, nodes, redone waits
}

// Run stores the signals, runs the stream, and drops everything. A job that
// fails is counted, and a wrong result is an error.
func (s *Stream) Run(ctx context.Context) (result StreamResult, err error) {
	defer func() {
		for _, input := range s.inputs {
			if input != nil {
				err = errors.Join(err, input.Drop(context.WithoutCancel(ctx), s.Users[0]))
			}
		}
	}()
	if err := s.ingest(ctx); err != nil {
		return result, err
	}
	if result.Holders, result.Skew, err = s.spread(ctx); err != nil {
		return result, err
	}
	if s.sample, err = s.inputs[0].Sample(ctx, s.Users[0], s.request(0)); err != nil {
		return result, err
	}
	fmt.Fprintf(s.Log, "%s: the stream begins\n", time.Now().Format(time.TimeOnly))
	from := time.Now().Add(s.Warmup)
	group, all := errgroup.WithContext(ctx)
	for i := range s.Users {
		group.Go(func() error { return s.user(all, group, i, from, from.Add(s.Duration)) })
	}
	err = group.Wait()
	t := &s.streamTally
	result.Throughput, result.Failed = t.jobs/s.Duration.Seconds(), s.failed
	result.Seconds, result.Queued, result.Planning = t.seconds.summary(), t.queued.summary(), t.planning.summary()
	result.Commit, result.Nodes, result.Redone = t.commit.summary(), t.nodes.summary(), t.redone.summary()
	return result, err
}

func (s *Stream) ingest(ctx context.Context) error {
	fmt.Fprintf(s.Log, "%s: storing %d signals\n", time.Now().Format(time.TimeOnly), s.Signals)
	s.inputs = make([]*Stored, s.Signals)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(ingestsAtOnce)
	for i := range s.inputs {
		group.Go(func() error {
			stored, err := s.Ingest(ctx, s.Users[0], nil)
			if err == nil {
				s.inputs[i] = stored
			}
			return err
		})
	}
	return group.Wait()
}

// spread returns how many nodes hold the inputs, and the most on one over the mean.
func (s *Stream) spread(ctx context.Context) (holders int, skew float64, err error) {
	held := map[int]int64{}
	var most, total int64
	for _, input := range s.inputs {
		info, err := s.Users[0].Info(ctx, input.Name)
		if err != nil {
			return 0, 0, err
		}
		for _, rows := range append(info.Segments, info.MirrorSegments...) {
			held[rows.Node] += rows.Bytes
			most, total = max(most, held[rows.Node]), total+rows.Bytes
		}
	}
	return len(held), float64(most) * float64(len(held)) / float64(total), nil
}

func (s *Stream) request(user int) client.JobRequest {
	request, input := s.Request, s.inputs[user%len(s.inputs)]
	request.Op, request.Input, request.DMs = client.Dedisperse, input.Name, []float64{input.DM}
	return request
}

// user runs one user's jobs. Their checks go on beside the next job.
func (s *Stream) user(ctx context.Context, checks *errgroup.Group, i int, from, to time.Time) error {
	c := s.Users[i]
	for pause := rand.N(s.Warmup/2 + 1); sleep.For(ctx, pause) && time.Now().Before(to); {
		began := time.Now()
		job, err := c.Run(ctx, s.request(i), nil)
		if ctx.Err() != nil {
			break
		}
		s.count(job, err, began, from, to)
		if pause = time.Second; err == nil {
			pause = 0
			checks.Go(func() error { return s.sample.Check(ctx, c, job) })
		}
	}
	return ctx.Err()
}

func (s *Stream) count(job client.Job, err error, began, from, to time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, t := time.Now(), &s.streamTally
	if err != nil {
		s.failed++
		fmt.Fprintf(s.Log, "%s: job %s: %v\n", now.Format(time.TimeOnly), job.ID, err)
		return
	}
	if now.Before(from) {
		return
	}
	life := now.Sub(began)
	t.jobs += max(0, life-max(0, from.Sub(began))-max(0, now.Sub(to))).Seconds() / life.Seconds()
	t.seconds.add(job.Seconds)
	t.queued.add(job.QueuedSeconds)
	t.planning.add(job.PlanSeconds)
	t.commit.add(job.CommitSeconds)
	t.nodes.add(float64(job.Nodes))
	t.redone.add(float64(job.TasksRedone))
}
