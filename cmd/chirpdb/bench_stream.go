package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/bench"
	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
)

func init() {
	stream, users, log2 := bench.Stream{Log: os.Stderr}, 0, 0
	cmd := &cobra.Command{
		Use:   "stream",
		Short: "Count the jobs that a full cluster finishes",
		Long: "Keep one job going for each user, check a part of every result, and count those finished. It needs the\n" +
			"cluster's directory, in which it adds the users bench-0, bench-1 and so on.",
		Args: cobra.NoArgs,
		RunE: benchmarking(func(ctx context.Context, admin *client.Client) error {
			if users < 1 || stream.Signals < 1 || stream.Duration <= 0 || stream.Warmup < 0 || log2 < 12 || log2 > 40 {
				return errs.Invalid.Errorf("--users, --signals, --for and --warmup must be positive, and --log2 between 12 and 40")
			}
			cores, err := coresUp(ctx)
			if err != nil {
				return err
			}
			if stream.Users, err = benchUsers(ctx, admin, users); err != nil {
				return err
			}
			stream.Samples, stream.DM, stream.Seed = 1<<log2, stream.DMFor(1<<min(20, log2-4)), rand.Uint64()
			result, err := stream.Run(ctx)
			if err != nil {
				return err
			}
			perCore := result.Throughput * 3600 / float64(cores)
			return report(map[string]any{"stream": result, "cores": cores, "jobs_per_core_hour": perCore}, func(w io.Writer) {
				printStream(w, result)
				fmt.Fprintf(w, "%.2f jobs/s on %d cores, %d failed, %.1f jobs an hour for each core\n", result.Throughput, cores, result.Failed, perCore)
			})
		}),
	}
	f := cmd.Flags()
	f.IntVar(&users, "users", 4, "users, and so jobs at once")
	f.IntVar(&stream.Signals, "signals", 1, "input signals, which the users share")
	f.IntVar(&log2, "log2", 26, "each has 2^`N` samples")
	f.StringVar(&stream.Request.Method, "method", "", "force subbands or transpose")
	f.StringVar(&stream.Request.SecondCopy, "second-copy", "", "force the results' second copies to be sent or computed")
	f.IntVar(&stream.Request.Width, "width", 0, "force a spread over this many `nodes`")
	f.DurationVar(&stream.Warmup, "warmup", 10*time.Second, "how long jobs run before they are counted")
	f.DurationVar(&stream.Duration, "for", 30*time.Second, "how long they are counted")
	benchCommand.AddCommand(cmd)
}

// coresUp adds up the cores of the nodes that answer.
func coresUp(ctx context.Context) (cores int, err error) {
	dir, err := config.Open(global.cluster)
	if err != nil {
		return 0, err
	}
	nodes, err := dir.Status(ctx)
	for _, node := range nodes {
		cores += node.Cores
	}
	return cores, err
}

func printStream(w io.Writer, r bench.StreamResult) {
	fmt.Fprintf(w, "\tCOUNT\tP50\tP95\tP99\nseconds\t%s\nqueued\t%s\nplanning\t%s\ncommit\t%s\nnodes\t%s\ntasks redone\t%s\n",
		r.Seconds, r.Queued, r.Planning, r.Commit, r.Nodes, r.Redone)
	fmt.Fprintf(w, "the inputs lie on %d nodes, the fullest with %.1f times the mean\n", r.Holders, r.Skew)
}
