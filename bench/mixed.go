package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/bench/probe"
	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
)

// Phases are the kinds of load that Mixed can run.
var Phases = []string{"steady", "bursts", "flood", "full", "quiet"}

// practiceSamples is each node's share of the recording on which the nodes practise.
const practiceSamples = 1 << 20

// packedOn is how many nodes have the first copies of a signal that is not even.
const packedOn = 3

// An ingest burst is this many recorders at once, each with this many scans in a row.
const burstRecorders, burstScans = 16, 8

// Mixed runs a script on a cluster.
type Mixed struct {
	*Script
	Users    []*client.Client // the last is the one that floods
	Phases   []string         // each NAME or NAME:DURATION
	Duration time.Duration    // of a phase that has none of its own
	Rate     float64          // chains a second
	Burst    time.Duration    // between bursts
	Flood    int              // jobs that a flood keeps submitted
	Workers  int              // chains kept going at full load
	Method   string
	Sealed   bool // as in Observation
	// Hog is a shell command that loads this machine. In each phase that has jobs, it rests and runs in turns of HogTurn.
	Hog     string
	HogTurn time.Duration
	// NoReference compares results only with that of the same job alone. That saves much time on a small client,
	// but misses an error that every run makes. It suits an older build, some of whose results the reference can't check.
	NoReference bool
	// NoAlone runs each chain only once after the load, and several at a time. That saves time
	// on a cluster that is dear to hold, but the times alone and the slowdowns then mean little.
	NoAlone bool
	Log     io.Writer

	scan client.Source // what the recorders ingest
}

// Run runs a quiet phase and those asked for. Only then does it check and time each chain alone, so the load meets
// recordings that no job has read or cached.
func (m *Mixed) Run(ctx context.Context) (results []Phase, err error) {
	var names []string
	var spans []time.Duration
	for _, text := range slices.Concat([]string{"quiet"}, m.Phases) {
		name, span, err := m.parsePhase(text)
		if err != nil {
			return nil, err
		}
		names, spans = append(names, name), append(spans, span)
	}
	defer func() { err = errors.Join(err, m.dropInputs(context.WithoutCancel(ctx))) }()
	if err := m.ingest(ctx); err != nil {
		return nil, err
	}
	if err := m.practise(ctx); err != nil {
		return nil, err
	}
	// This opens connections, and outlasts the removal of the practice.
	if _, err := m.phase(ctx, "warm-up", m.Duration/20); err != nil {
		return nil, err
	}
	var tallies []*tally
	for i, name := range names {
		t, err := m.phase(ctx, name, spans[i])
		if err != nil {
			return nil, err
		}
		jobs := t.jobs.summary()
		m.announce("%d jobs, not yet checked, had a p50 of %.2f s and a p95 of %.2f", jobs.Count, jobs.P50, jobs.P95)
		tallies = append(tallies, t)
	}
	err = m.checkAlone(ctx)
	for i, t := range tallies {
		if results = append(results, t.phase(names[i], spans[i])); err != nil { // they may show the cause
			results[i].Print(m.Log)
		}
	}
	return results, err
}

// parsePhase reads NAME or NAME:DURATION.
func (m *Mixed) parsePhase(text string) (name string, span time.Duration, err error) {
	name, length, own := strings.Cut(text, ":")
	switch {
	case !slices.Contains(Phases, name):
		return "", 0, errs.Invalid.Errorf("there is no phase %q: choose from %v", name, Phases)
	case !own && name == "quiet":
		return name, m.Duration / 5, nil
	case !own:
		return name, m.Duration, nil
	}
	if span, err = time.ParseDuration(length); err != nil || span <= 0 {
		return "", 0, errs.Invalid.Errorf("%q is no length for a phase: write one like %s:90s", length, name)
	}
	return name, span, nil
}

func (m *Mixed) ingest(ctx context.Context) error {
	m.announce("storing %d signals", len(m.signals))
	c := m.Users[0]
	nodes, err := c.Nodes(ctx)
	if err != nil {
		return err
	}
	for _, s := range m.signals {
		if s.Distribution, err = s.distribution(nodes); err != nil {
			return err
		}
		s.Sealed = m.Sealed
		stored, err := s.Ingest(ctx, c, nil)
		if err != nil {
			return err
		}
		s.stored = stored
	}
	for _, chain := range m.chains {
		if s := chain.signal; chain.steps[0].Op == client.Filter {
			response, err := recording(ctx, Observation{Samples: s.Samples, Float: true})
			if err != nil {
				return err
			}
			response.Meta.FreqMHz, response.Meta.BWMHz = 0, 0 // a plain array suits any band
			info, err := c.Ingest(ctx, newName(), response, client.IngestOptions{})
			if err != nil {
				return err
			}
			s.response = info.Name
		}
	}
	m.scan, err = recording(ctx, Observation{Samples: scanSamples})
	return err
}

// practise runs some jobs on every node, which so learns its rates and makes its connections.
func (m *Mixed) practise(ctx context.Context) (err error) {
	c := m.Users[0]
	nodes, err := c.Nodes(ctx)
	if err != nil {
		return err
	}
	o := Observation{Samples: practiceSamples * int64(len(nodes))}
	o.DM = o.DMFor(o.Samples / 10)
	stored, err := o.Ingest(ctx, c, nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, stored.Drop(context.WithoutCancel(ctx), c)) }()
	for _, by := range []string{method.Subbands, method.Transpose, method.Subbands} {
		job, err := c.Run(ctx, client.JobRequest{Args: client.Args{Op: client.Dedisperse, DMs: []float64{o.DM}}, Input: stored.Name, Method: by, Width: len(nodes)}, nil)
		if err = cmp.Or(err, DropResults(ctx, c, job)); err != nil {
			return err
		}
	}
	return nil
}

func (m *Mixed) dropInputs(ctx context.Context) (err error) {
	for _, s := range m.signals {
		if s.response != "" {
			_, failure := m.Users[0].Purge(ctx, s.response)
			err = errors.Join(err, failure)
		}
		if s.stored != nil {
			err = errors.Join(err, s.stored.Drop(ctx, m.Users[0]))
		}
	}
	return err
}

func (m *Mixed) announce(format string, args ...any) {
	fmt.Fprintf(m.Log, "%s: %s\n", time.Now().Format(time.TimeOnly), fmt.Sprintf(format, args...))
}

// runner runs one job to its end.
type runner func(context.Context, client.JobRequest) (client.Job, error)

// run runs a chain's jobs, shows each to done, and then drops their results.
func (m *Mixed) run(ctx context.Context, user *client.Client, c *chain, run runner, done func(*step, client.Job) error) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("on %v: %w", c.signal, err)
		}
	}()
	input := c.signal.stored.Name
	for _, s := range c.steps {
		request := client.JobRequest{Args: s.Args, Input: input}
		if s.Op == client.Dedisperse {
			request.Method = m.Method
		}
		if s.Op == client.Filter {
			request.Response = c.signal.response
		}
		job, failure := run(ctx, request)
		if failure != nil {
			return failure
		}
		defer func() { err = errors.Join(err, DropResults(context.WithoutCancel(ctx), user, job)) }()
		if err := done(s, job); err != nil {
			return err
		}
		input = versionOf(lastResult(job))
	}
	return nil
}

// offer runs a chain under load, and calls ended once its last job has.
// Only a wrong answer ends the benchmark; other failures are counted.
func (m *Mixed) offer(ctx context.Context, userNumber int, c *chain, t *tally, ended func()) error {
	defer ended()
	user := m.Users[userNumber]
	atOnce := func(ctx context.Context, r client.JobRequest) (client.Job, error) { return user.Run(ctx, r, nil) }
	return t.unlessWrong(m.run(ctx, user, c, atOnce, func(s *step, job client.Job) error {
		if t.addJob(c.signal, s, job); s == c.steps[len(c.steps)-1] {
			ended()
		}
		return s.see(ctx, user, job)
	}))
}

// phase offers one kind of load for a span, and waits for the jobs to end.
func (m *Mixed) phase(ctx context.Context, name string, span time.Duration) (*tally, error) {
	began, users := time.Now(), len(m.Users)-1
	until := began.Add(span)
	m.announce("phase %s begins", name)
	busy := probe.ProcessorTime()
	t, flood := newTally(until, m.Log), newTally(until, m.Log)
	outer := ctx
	group, ctx := errgroup.WithContext(ctx)
	at := func(after time.Duration, do func() error) {
		group.Go(func() error {
			if !sleep.For(ctx, time.Until(began.Add(after))) {
				return ctx.Err()
			}
			return do()
		})
	}
	arrive := func(burst time.Duration) {
		for _, a := range m.arrivals(users, m.Rate, span, burst) {
			at(a.at, func() error { return m.offer(ctx, a.user, a.chain, t, func() {}) })
		}
	}
	repeat := func(do func() error) {
		group.Go(func() (err error) {
			for err == nil && time.Now().Before(until) && sleep.For(ctx, 10*time.Millisecond) {
				err = do()
			}
			return err
		})
	}
	switch name {
	case "steady":
		arrive(0)
	case "bursts":
		arrive(m.Burst)
		for after := m.Burst / 2; after < span; after += m.Burst {
			for i := range burstRecorders {
				at(after, func() error { return m.recordBurst(ctx, m.Users[i%users], t) })
			}
		}
	case "flood":
		arrive(0)
		for range m.Flood {
			repeat(func() error { return m.flood(ctx, until, flood) })
		}
	case "full":
		for i := range m.Workers {
			random := rand.New(rand.NewPCG(m.seed, uint64(2+i)))
			repeat(func() error { // the check and the drop go on beside the next chain
				c := m.drawChain(random)
				running, ended := context.WithCancel(ctx)
				group.Go(func() error { return m.offer(ctx, i%users, c, t, ended) })
				<-running.Done()
				return nil
			})
		}
	}
	if m.Hog != "" && name != "quiet" && name != "warm-up" {
		group.Go(func() error { return hogInTurns(ctx, m.Hog, m.HogTurn, until) })
	}
	m.traffic(ctx, group, t)
	err := group.Wait()
	t.counts.FloodJobs = int(flood.inTime)
	t.counts.ClientBusy = (probe.ProcessorTime() - busy).Seconds() / time.Since(began).Seconds() / float64(runtime.GOMAXPROCS(0))
	return t, cmp.Or(err, t.traceSlowest(outer, m.Users[0]))
}

// flood runs one of a flood's jobs, unless the phase ends first.
func (m *Mixed) flood(ctx context.Context, until time.Time, t *tally) error {
	user, c := m.Users[len(m.Users)-1], m.floodChain()
	job, err := user.Submit(ctx, client.JobRequest{Args: c.steps[0].Args, Input: c.signal.stored.Name, Method: m.Method})
	if err != nil {
		sleep.For(ctx, time.Second)
		return t.unlessWrong(err)
	}
	defer time.AfterFunc(time.Until(until), func() { _, _ = user.Cancel(ctx, job.ID) }).Stop() // it may have ended
	switch job, err = user.Wait(ctx, job.ID, nil); {
	case errors.Is(err, errs.Cancelled):
		return nil
	case err == nil:
		t.addJob(c.signal, c.steps[0], job)
		err = errors.Join(c.steps[0].see(ctx, user, job), DropResults(ctx, user, job))
	}
	return t.unlessWrong(err)
}

func (m *Mixed) recordBurst(ctx context.Context, user *client.Client, t *tally) (err error) {
	for i := 0; i < burstScans && err == nil; i++ {
		err = t.unlessWrong(record(ctx, user, m.scan, &t.burstAcks))
	}
	return err
}

// traffic starts the reads, listings and ingests of a few users, and watches the nodes.
func (m *Mixed) traffic(ctx context.Context, group *errgroup.Group, t *tally) {
	user := func() *client.Client { return m.Users[rand.IntN(min(4, len(m.Users)-1))] }
	every := func(gap time.Duration, do func() error) {
		group.Go(func() error {
			return arrivals(ctx, t.until, gap, int(mostBacklog/gap), func() error { return t.unlessWrong(do()) }, t.skip)
		})
	}
	every(readEvery, func() error { return m.signals[rand.IntN(len(m.signals))].stored.read(ctx, user(), &t.reads) })
	every(listEvery, func() error { return list(ctx, user(), &t.lists) })
	every(scanEvery, func() error { return record(ctx, user(), m.scan, &t.acks) })
	every(time.Second/2, func() error {
		nodes, err := user().Nodes(ctx)
		t.addNodes(nodes)
		return err
	})
}
