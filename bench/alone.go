package bench

import (
	"context"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/client"
)

// checksAtOnce is how many chains' results wait for the reference, and so take room, at a time.
const checksAtOnce = 3

// see keeps a window of a result that the step gave under load, for checkAlone.
func (s *step) see(ctx context.Context, c *client.Client, job client.Job) error {
	sample, err := takeWindows(ctx, c, lastResult(job), 1)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seen = append(s.seen, sample.windows...)
	return nil
}

// checkAlone runs again each chain that the load ran. The reference checks those results, and they check every one that the load got.
// It then times each chain, one job at a time.
func (m *Mixed) checkAlone(ctx context.Context) error {
	chains := slices.DeleteFunc(slices.Clone(m.chains), func(c *chain) bool { return len(c.steps[0].seen) == 0 })
	m.announce("checking %d chains", len(chains))
	user := m.Users[0]
	run := func(ctx context.Context, r client.JobRequest) (client.Job, error) { return user.Run(ctx, r, nil) }
	checks, checking := errgroup.WithContext(ctx)
	checks.SetLimit(checksAtOnce)
	if m.NoAlone {
		checks.SetLimit(max(checksAtOnce, runtime.GOMAXPROCS(0)))
	}
	for _, c := range chains {
		checks.Go(func() error {
			return m.run(checking, user, c, run, func(s *step, job client.Job) (err error) {
				if s.alone = job.Seconds; m.NoReference {
					s.checked, err = takeSample(checking, user, lastResult(job))
				} else {
					s.checked, err = c.signal.stored.sampleOf(checking, user, job)
				}
				if err != nil {
					return err
				}
				return s.checked.matchesIn(checking, user, job, s.seen)
			})
		})
	}
	if err := checks.Wait(); err != nil || m.NoAlone {
		return err
	}
	m.announce("timing them alone")
	for _, c := range chains {
		err := m.run(ctx, user, c, run, func(s *step, job client.Job) error {
			s.alone = min(s.alone, job.Seconds)
			fmt.Fprintf(m.Log, "%.3f s alone: %v %s %s, DM %.4g, %d channels, edges %q, by %s on %d nodes\n",
				s.alone, c.signal, s.Op, s.Output, s.DMs, s.Channels, s.Edges, job.Method, job.Nodes)
			return s.checked.matchesIn(ctx, user, job, s.checked.windows[:1])
		})
		if err != nil {
			return err
		}
	}
	return nil
}
