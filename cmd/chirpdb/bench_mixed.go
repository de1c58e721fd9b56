package main

import (
	"cmp"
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
	mixed := bench.Mixed{Log: os.Stderr}
	var users, signals, recordings int
	var log2s []int
	var seed uint64
	var mirrors string
	var layouts []string
	var sweeps []float64
	var crowd bool
	var folds float64
	cmd := &cobra.Command{
		Use:   "mixed",
		Short: "Time many users' jobs, beside reads, listings and ingests",
		Long: "Run phases of load, and then check and time each kind of job alone. The same flags give the same arrivals.\n" +
			"It needs the cluster's directory, in which it adds the users bench-0, bench-1 and so on. The phases:\n" +
			"  steady  jobs arrive at random, at --rate\n" +
			"  bursts  the same jobs, but half of them come together, once in each --burst, as does a burst of ingests\n" +
			"  flood   as steady, while one more user keeps --flood jobs submitted\n" +
			"  full    each of --workers users starts a job as soon as the last has ended\n" +
			"  quiet   no jobs, for a fifth of --for; one always comes first\n" +
			"With --crowd the traffic is more uneven: most recordings are packed, a few are very popular, some have hundreds of\n" +
			"channels, and bursts last 3 s. The most popular lie on the nodes whose numbers end in 7, so put any hogs there.",
		Args: cobra.NoArgs,
		RunE: benchmarking(func(ctx context.Context, admin *client.Client) (err error) {
			if min(users, signals, recordings, mixed.Workers, mixed.Flood) < 1 || !(mixed.Rate > 0 && mixed.Rate <= 1e3) || min(mixed.Duration, mixed.Burst, mixed.HogTurn) <= 0 {
				return errs.Invalid.Errorf("--users, --signals, --recordings, --workers, --flood, --for, --burst and --hog-turn must be positive, and --rate too, up to 1000")
			}
			if !(folds >= 0 && folds <= 1) {
				return errs.Invalid.Errorf("--folds must be between 0 and 1")
			}
			if len(log2s) == 0 || slices.Min(log2s) < 22 || slices.Max(log2s) > 40 {
				return errs.Invalid.Errorf("each --log2 must be between 22 and 40")
			}
			if err := cmp.Or(checkSweeps(sweeps), checkAmong(layouts, bench.Layouts), checkAmong([]string{mirrors}, []string{bench.Paired, bench.Scattered})); err != nil {
				return err
			}
			if len(layouts) == 0 {
				layouts = []string{bench.Even, bench.Even, bench.Even, mirrors}
			}
			if mixed.Users, err = benchUsers(ctx, admin, users+1); err != nil {
				return err
			}
			slices.Sort(log2s)
			log2s = slices.Compact(log2s)
			mixed.Script = bench.NewScript(seed, log2s, signals, layouts, sweeps...)
			if crowd {
				nodes, err := admin.Nodes(ctx)
				if err != nil {
					return err
				}
				mixed.Script = bench.NewCrowd(seed, len(nodes), log2s, recordings, folds)
			}
			result, err := mixed.Run(ctx)
			if err != nil {
				return err
			}
			return report(result, func(w io.Writer) {
				for _, phase := range result {
					phase.Print(w)
				}
			})
		}),
	}
	f := cmd.Flags()
	f.Uint64Var(&seed, "seed", 1, "fixes the signals, the requests and their arrivals")
	f.IntVar(&users, "users", 60, "users")
	f.IntSliceVar(&log2s, "log2", []int{26, 28, 30}, "the signals' sizes, as powers of two")
	f.IntVar(&signals, "signals", 4, "signals of each size")
	f.StringSliceVar(&mixed.Phases, "phases", []string{"steady", "bursts", "flood", "full"}, "what to run, in order; full:30s gives one its own length")
	f.DurationVar(&mixed.Duration, "for", 2*time.Minute, "how long jobs arrive in each phase")
	f.Float64Var(&mixed.Rate, "rate", 0.5, "arrivals a second")
	f.DurationVar(&mixed.Burst, "burst", time.Minute, "the time between bursts")
	f.IntVar(&mixed.Flood, "flood", 70, "jobs in a flood")
	f.IntVar(&mixed.Workers, "workers", 16, "jobs kept going at full load")
	f.StringVar(&mixed.Method, "method", "", "force subbands or transpose")
	f.BoolVar(&mixed.Sealed, "sealed", false, "seal the even signals and free their spares, which takes 8 nodes")
	f.StringVar(&mirrors, "mirrors", "paired", "of packed signals: scattered or paired")
	f.StringSliceVar(&layouts, "layouts", nil, "of each size's signals in turn, the most popular first: even, hashed, paired or scattered (default: every fourth is packed)")
	f.Float64SliceVar(&sweeps, "sweeps", nil, "give each signal a further job with each of these sweeps, as shares of its length")
	f.StringVar(&mixed.Hog, "hog", "", "a shell `command` that loads this machine, off and on while jobs run")
	f.DurationVar(&mixed.HogTurn, "hog-turn", 5*time.Second, "how long it rests, and then runs")
	f.BoolVar(&mixed.NoReference, "no-reference", false, "compare results only with each other, as when timing an older build")
	f.BoolVar(&mixed.NoAlone, "no-alone", false, "save time, by not timing each job on an idle cluster")
	f.BoolVar(&crowd, "crowd", false, "offer a crowd's traffic, with sizes all through the range of --log2, and a few jobs of each size over 2^30")
	f.IntVar(&recordings, "recordings", 12, "of a crowd")
	f.Float64Var(&folds, "folds", 0.2, "the share of a crowd's jobs that are folds")
	cmd.MarkFlagsMutuallyExclusive("crowd", "mirrors", "layouts")
	cmd.MarkFlagsMutuallyExclusive("crowd", "signals")
	cmd.MarkFlagsMutuallyExclusive("crowd", "sweeps")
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
