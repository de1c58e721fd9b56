package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
)

const (
	mostHogThreads = 1024
	longestHog     = time.Hour
	// Two writers leave a third program a third of the disk.
	hogWriters = 2
)

func init() { root.AddCommand(hogCommand()) }

// hogFlags say how to load a machine.
type hogFlags struct {
	threads int
	dirs    []string
	length  time.Duration
}

func (h *hogFlags) declare(cmd *cobra.Command) {
	cmd.Flags().IntVar(&h.threads, "cpu", 0, "busy `threads`; two for each core make triple load")
	cmd.Flags().StringArrayVar(&h.dirs, "disk", nil, "keep the disk under this `directory` at triple load (may be repeated)")
	cmd.Flags().DurationVar(&h.length, "for", time.Minute, "how long, up to 1h")
}

func (h *hogFlags) check() error {
	switch {
	case h.threads < 0 || h.threads > mostHogThreads:
		return errs.Invalid.Errorf("--cpu is %d; give from 1 to %d threads", h.threads, mostHogThreads)
	case h.threads == 0 && len(h.dirs) == 0:
		return errs.Invalid.Errorf("nothing to load; give --cpu THREADS, --disk DIRECTORY or both")
	case h.length <= 0 || h.length > longestHog:
		return errs.Invalid.Errorf("--for is %v; give a time up to %v, such as 30s", h.length, longestHog)
	}
	return nil
}

func hogCommand() *cobra.Command {
	var h hogFlags
	cmd := &cobra.Command{
		Use:   "hog",
		Short: "Load this machine's processors or disks for a while",
		Example: `  taskset -c 0,1 chirpdb hog --cpu 4 --for 30s    # triple load on two cores
  chirpdb hog --disk /data/segment7`,
		Args:    cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) error { return h.check() },
		RunE:    func(cmd *cobra.Command, _ []string) error { return hog(cmd.Context(), h.threads, h.dirs, h.length) },
	}
	h.declare(cmd)
	return cmd
}

func hog(ctx context.Context, threads int, dirs []string, length time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, length)
	defer cancel()
	// The kernel shares a core between threads, so each goroutine needs its own.
	cores := runtime.NumCPU()
	runtime.GOMAXPROCS(cores + hogWriters*len(dirs) + 1)
	began := time.Now()
	var written atomic.Int64
	hogs, ctx := errgroup.WithContext(ctx)
	if session, _ := unix.Getsid(0); session == os.Getpid() && threads <= cores {
		for range threads {
			hogs.Go(func() error { load.HogCPU(ctx); return nil })
		}
	} else {
		for first := 0; first < threads; first += cores {
			hogs.Go(func() error { return hogInSession(ctx, min(cores, threads-first), length) })
		}
	}
	for k := range hogWriters * len(dirs) {
		hogs.Go(func() error {
			n, err := load.HogDisk(ctx, dirs[k/hogWriters])
			written.Add(n)
			return err
		})
	}
	if err := hogs.Wait(); err != nil {
		return err
	}
	seconds := time.Since(began).Seconds()
	return report(map[string]any{"seconds": seconds, "threads": threads, "written_bytes": written.Load()}, func(w io.Writer) {
		fmt.Fprintf(w, "ran %d busy threads and wrote %s in %.1f s\n", threads, sizeText(written.Load()), seconds)
	})
}

// hogInSession runs some threads in a session of their own. Linux by default shares a core between
// sessions first, so any number of threads in one session would leave another program half,
// and more if the session had work on other cores.
func hogInSession(ctx context.Context, threads int, length time.Duration) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	runtime.LockOSThread() // the child is killed when this thread ends
	defer runtime.UnlockOSThread()
	cmd := exec.CommandContext(ctx, self, "hog", "--cpu", fmt.Sprint(threads), "--for", length.String()) //nolint:gosec // This program.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	if err := cmd.Run(); ctx.Err() == nil {
		return err
	}
	return nil
}
