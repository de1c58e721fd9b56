package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/bench"
	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
)

func init() {
	mixed, users := bench.Mixed{Log: os.Stderr}, 0
	cmd := &cobra.Command{
		Use:   "mixed",
		Short: "Time many users' jobs of several sizes, beside reads and an ingest",
		Long: "Time jobs alone, find the cluster's capacity, then offer it a share of that from many users, beside reads and\n" +
			"an ingest. It needs the cluster's directory, in which it adds the users bench-0, bench-1 and so on.",
		Args: cobra.NoArgs,
		RunE: benchmarking(func(ctx context.Context, admin *client.Client) error {
			if users < 1 || mixed.Workers < 1 || !(mixed.Load > 0) || len(mixed.Log2s) == 0 || slices.Min(mixed.Log2s) < 20 || slices.Max(mixed.Log2s) > 40 {
				return errs.Invalid.Errorf("--users, --workers and --load must be positive, and each --log2 between 20 and 40")
			}
			var err error
			if mixed.Users, err = benchUsers(ctx, admin, users); err != nil {
				return err
			}
			result, err := mixed.Run(ctx)
			if err != nil {
				return err
			}
			return report(result, func(w io.Writer) { printMixed(w, result) })
		}),
	}
	f := cmd.Flags()
	f.IntVar(&users, "users", 60, "users")
	f.IntSliceVar(&mixed.Log2s, "log2", []int{26, 28, 30}, "the jobs' sizes, as powers of two")
	f.StringVar(&mixed.Method, "method", "", "force subbands or transpose")
	f.StringVar(&mixed.Mirrors, "mirrors", "paired", "scattered or paired")
	f.Float64Var(&mixed.Load, "load", 0.5, "arrivals, as a share of capacity")
	f.DurationVar(&mixed.Duration, "for", time.Minute, "how long jobs arrive")
	f.IntVar(&mixed.Workers, "workers", 8, "jobs kept going to find the capacity")
	benchCommand.AddCommand(cmd)
}

// benchUsers returns the clients of n users, adding the users if need be. They
// are closed when ctx ends.
func benchUsers(ctx context.Context, admin *client.Client, n int) (clients []*client.Client, err error) {
	dir, err := config.Open(global.cluster)
	if err != nil {
		return nil, err
	}
	for i := range n {
		name := fmt.Sprint("bench-", i)
		err := dir.AddUser(api.Caller{Name: name}, func(a api.Account) error { return admin.AddUser(ctx, a) })
		if err != nil && !errors.Is(err, errs.Exists) {
			return nil, err
		}
		c, err := client.Open(dir.UserDir(name))
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { c.Close() })
		clients = append(clients, c)
	}
	return clients, nil
}

func printMixed(w io.Writer, r bench.MixedResult) {
	fmt.Fprintln(w, "SECONDS\tCOUNT\tP50\tP95\tP99\tALONE\tP95/ALONE")
	for i, load := range []string{"quiet", "loaded"} {
		fmt.Fprintf(w, "read, %s\t%s\t\t\ningest, %s\t%s\t\t\n", load, r.Reads[i], load, r.Ingests[i])
	}
	fmt.Fprintf(w, "refusal\t%s\t\t\n", r.Refused)
	worst := 0.0
	for _, size := range r.Sizes {
		worst = max(worst, size.Loaded.P95/size.Alone)
		fmt.Fprintf(w, "job of 2^%d\t%s\t%.3f\t%.2f\n", size.Log2, size.Loaded, size.Alone, size.Loaded.P95/size.Alone)
	}
	fmt.Fprintf(w, "capacity %.2f jobs/s, done %.2f jobs/s, %d refused, worst p95 %.2f times alone\n", r.Capacity, r.Throughput, r.Refused.Count, worst)
}
