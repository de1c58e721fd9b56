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

// settle is long enough for the nodes' reports to show a change of load.
const settle = 3300 * time.Millisecond

// Hogs loads this machine around each job, with shell commands that run until
// they are killed. With both set, the load moves just after planning.
type Hogs struct {
	// Early is running when a job is planned. Late takes its place from Delay
	// after that.
	Early, Late string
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
