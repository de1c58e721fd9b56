package main

import (
	"cmp"
	"io"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/grpclog"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/logsink"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/server/node"
)

func init() { root.AddCommand(nodeCommand()) }

const (
	// leastMemory is the smallest budget in which a job's tasks fit.
	leastMemory = 16 << 20
	// spareThreads answer the network while every core has a task or two, and jobs'
	// transfers have more. With none free, Go polls it only every 10 ms, and each
	// hop of each call waits that long.
	spareThreads = 4
)

// nodeEnv is the real world, except in the fault harness's build.
var nodeEnv node.Env

func nodeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "node --dir D",
		Short: "Run one node in the foreground, logging to standard error",
		Args:  cobra.NoArgs,
	}
	var c node.Config
	level := slog.LevelInfo
	f := cmd.Flags()
	dir := f.String("dir", "", "the node's `directory`: a copy of nodes/N from the cluster's")
	require(cmd, "dir")
	listen := f.String("listen", "", "the `address` to listen on, as [HOST]:PORT (default: the node's own)")
	f.StringVar(&c.DataDir, "data-dir", "", "keep the catalog and segments under this `directory` (default: the node's)")
	f.StringSliceVar(&c.SegmentDirs, "segment-dirs", nil, "keep the segments in these `directories`, one on each disk, in any order")
	f.StringVar(&c.Rack, "rack", "", "the `name` of the node's rack, so that copies go to different ones")
	f.Var((*sizeFlag)(&c.Memory), "memory", "the budget for jobs and transfers (default: half the machine's, divided between its nodes)")
	f.IntVar(&c.Cores, "cores", 0, "cores to compute on (default: the machine's, divided between its nodes)")
	repairFlags(f, &c.RepairAfter, &c.Tick)
	f.TextVar(&level, "log-level", level, "the least `level` to log: debug, info, warn or error")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if c.NodeDir, err = config.OpenNode(*dir); err != nil {
			return err
		}
		if c.Listen, err = config.ParseAddress(cmp.Or(*listen, string(c.ListenAddress(net.LookupHost)))); err != nil {
			return err
		}
		memoryShare, coreShare, err := c.Share()
		if err != nil {
			return err
		}
		c.Memory, c.Cores = cmp.Or(c.Memory, memoryShare), cmp.Or(c.Cores, coreShare)
		if c.Memory < leastMemory || c.Cores < 1 {
			return errs.Invalid.Errorf("a node needs a core and %s of memory: check --cores and --memory", sizeText(leastMemory))
		}
		if c.RepairAfter < time.Second {
			return errs.Invalid.Errorf("--repair-after must be at least 1s")
		}
		if c.Tick < 0 {
			return errs.Invalid.Errorf("--tick must be positive")
		}
		release, err := c.ClaimMachine()
		if err != nil {
			return err
		}
		defer func() { _ = release() }()
		runtime.GOMAXPROCS(2*c.Cores + spareThreads)
		priority.Raise(c.Cores)
		if c.Sharing() > 1 {
			priority.ShareSeats(filepath.Join(c.Dir, ".."))
		}
		memory.SetBudget(c.Memory)
		memory.PaceCollector()
		signal.Ignore(syscall.SIGPIPE) // or the node would end with whatever reads its log
		global.log = logsink.New(os.Stderr, func(lines int) { slog.Warn("the log stalled, and some lines were dropped", "lines", lines) })
		slog.SetDefault(slog.New(slog.NewJSONHandler(global.log, &slog.HandlerOptions{Level: level})).With("node", c.ID))
		grpclog.SetLoggerV2(grpclog.NewLoggerV2(io.Discard, io.Discard, slog.NewLogLogger(slog.Default().Handler(), slog.LevelError).Writer()))
		c.Env = nodeEnv
		return node.Run(cmd.Context(), c)
	}
	return cmd
}
