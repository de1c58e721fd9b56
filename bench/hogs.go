package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

const (
	// settle is long enough for the nodes' reports to show a change of load.
	settle = 3300 * time.Millisecond
	// watchEvery is how often a hog asks how far a job has come.
	watchEvery = 50 * time.Millisecond
)

// Hogs loads this machine around each job, with shell commands that run until
// they are killed. With both set, the load moves just after planning.
type Hogs struct {
	// Early is running when a job is planned. Late takes its place Delay after a Share of the job's tasks is done.
	Early, Late string
	Share       float64
	Delay       time.Duration
}

// run runs a job under the hogs.
func (h Hogs) run(ctx context.Context, c *client.Client, r client.JobRequest) (job client.Job, err error) {
	if h.Early == "" && h.Late == "" {
		return c.Run(ctx, r, nil)
	}
	stop, err := startHog(h.Early)
	if err != nil {
		return job, err
	}
	defer func() { err = errors.Join(err, stop()) }()
	sleep.For(ctx, settle)
	if job, err = c.Submit(ctx, r); err != nil {
		return job, err
	}
	if h.Late != "" {
		if err := awaitShare(ctx, c, job, h.Share); err != nil {
			return job, err
		}
		sleep.For(ctx, h.Delay)
		late, err := startHog(h.Late)
		if err != nil {
			return job, err
		}
		err, stop = stop(), late
		if err != nil {
			return job, err
		}
	}
	return c.Wait(ctx, job.ID, nil)
}

// awaitShare returns once a share of a job's tasks is done, or the job has ended.
func awaitShare(ctx context.Context, c *client.Client, job client.Job, share float64) (err error) {
	for err == nil && !job.State.Ended() && float64(job.TasksDone) < share*float64(max(1, job.Tasks)) {
		sleep.For(ctx, watchEvery)
		job, err = c.Job(ctx, job.ID)
	}
	return err
}

// InMidJob follows a cluster's jobs, one at a time, until ctx ends. It calls load once a share
// of a job's tasks is done, with a context that ends with the job.
func InMidJob(ctx context.Context, c *client.Client, share float64, load func(context.Context) error) (err error) {
	for err == nil && sleep.For(ctx, watchEvery) {
		var jobs []client.Job
		if jobs, err = c.Jobs(ctx, client.JobFilter{Active: true}); len(jobs) == 0 {
			continue
		}
		oldest := jobs[len(jobs)-1]
		if err = awaitShare(ctx, c, oldest, share); err != nil {
			break
		}
		running, ended := context.WithCancel(ctx)
		go func() {
			_, _ = c.Wait(running, oldest.ID, nil) // a failure is its owner's to report
			ended()
		}()
		err = load(running)
		ended()
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// hogInTurns rests and runs a command in turns of one length, until some time.
func hogInTurns(ctx context.Context, command string, turn time.Duration, until time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	for sleep.For(ctx, turn) {
		stop, err := startHog(command)
		if err != nil {
			return err
		}
		sleep.For(ctx, turn)
		if err := stop(); err != nil {
			return err
		}
	}
	return nil
}

// startHog starts a command, if there is one. stop ends it with all its
// children, and fails if it had not lasted.
func startHog(command string) (stop func() error, err error) {
	if command == "" {
		return func() error { return nil }, nil
	}
	cmd := exec.Command("sh", "-c", command) //nolint:gosec,noctx // The user's own command, which stop ends.
	cmd.Stderr, cmd.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		return nil, fmt.Errorf("cannot start the hog %q: %w", command, err)
	}
	return func() error {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // its state says whether it still ran
		if _ = cmd.Wait(); cmd.ProcessState.Exited() {
			return errs.Invalid.Errorf("the hog %q ended by itself: give a command that runs until it is killed", command)
		}
		return nil
	}, nil
}
