package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/bench"
	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
)

func init() { root.AddCommand(benchCommand) }

// benchCommand times the main job. Other benchmarks are its subcommands.
var benchCommand = newBenchCommand()

// benchCluster holds the flags that say where any benchmark runs.
var benchCluster struct {
	nodes, segments int
	under           string
	local           config.Local
	made            bool // for this run
}

type jobBench struct {
	bench.Observation
	request                   client.JobRequest
	log2, sweep, packed, nDMs int
	warmups, repeats          int
	whole                     bool
	probes                    []string
}

func newBenchCommand() *cobra.Command {
	var b jobBench
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Time dedispersion on fresh data, checking every result",
		Long: "Time dedispersion from submit to commit, on a 400 MHz band made from a seed. Every result is checked\n" +
			"against the float64 reference. The median is printed last. Without --cluster, a local cluster is made for the run,\n" +
			"and this machine is probed for the roofline.",
		Args: cobra.NoArgs,
		RunE: benchmarking(b.run),
	}
	where := cmd.PersistentFlags()
	where.IntVar(&benchCluster.nodes, "nodes", 4, "nodes of the local cluster")
	where.IntVar(&benchCluster.segments, "segments-per-node", 4, "segments on each of its nodes")
	where.StringVar(&benchCluster.under, "under", os.TempDir(), "the `directory` in which it is made")
	where.Var((*sizeFlag)(&benchCluster.local.Memory), "memory", "each of its nodes' budget for jobs")
	where.BoolVar(&benchCluster.local.Pin, "pin", false, "pin each of its nodes to its own cores")

	f := cmd.Flags()
	f.IntVar(&b.log2, "log2", 28, "the signal has 2^`N` samples in each stream")
	f.Int64Var(&b.Samples, "samples", 0, "or this many")
	f.Float64Var(&b.DM, "dm", 71, "the dispersion `measure`")
	f.IntVar(&b.sweep, "sweep", 0, "or that of a sweep of 2^`N` samples")
	cmd.MarkFlagsMutuallyExclusive("dm", "sweep")
	f.Float64Var(&b.FreqMHz, "freq", 1400, "centre of the band in `MHz`")
	f.Float64Var(&b.BWMHz, "bw", 400, "its width in `MHz`")
	f.IntVar(&b.NChan, "nchan", 1, "channels")
	f.IntVar(&b.NPol, "npol", 1, "polarisations")
	f.BoolVar(&b.Float, "float", false, "store float32, not 8-bit samples")
	f.Uint64Var(&b.Seed, "seed", 0, "the data's seed (default: a new one)")
	f.StringVar(&b.Name, "signal", "", "use the stored signal of this `name`; if there is none, make it and keep it")
	f.IntVar(&b.packed, "packed", 0, "pack the signal on one segment of each of `N` nodes")
	f.StringVar(&b.Mirrors, "mirrors", "", "scattered or paired")
	f.BoolVar(&b.Sealed, "sealed", false, "seal the signal and free its spare, which takes 8 nodes")
	cmd.MarkFlagsMutuallyExclusive("sealed", "packed")
	cmd.MarkFlagsMutuallyExclusive("sealed", "mirrors")
	f.StringVar(&b.request.Method, "method", "", "force subbands or transpose")
	f.StringVar(&b.request.Placement, "placement", "", "force stay, spread, cache, rebalance, or naive: equal shares on the nodes with the rows")
	f.StringVar(&b.request.SecondCopy, "second-copy", "", "force the result's second copy to be sent or computed")
	f.IntVar(&b.request.Width, "width", 0, "force the `nodes` of a spread")
	f.StringVar((*string)(&b.request.Output), "output", "", "voltage, filterbank or profile")
	f.IntVar(&b.request.Bits, "bits", 0, "24, 16 or 8 for each number of stored voltages")
	f.IntVar(&b.request.Channels, "channels", 0, "channels of a detected output")
	f.IntVar(&b.request.Average, "average", 0, "spectra in one filterbank sample")
	f.IntVar(&b.request.Products, "products", 0, "1 for total power, or 4")
	f.Float64Var(&b.request.Period, "period", 0, "seconds to fold at (default 0.0894)")
	f.IntVar(&b.request.Bins, "bins", 0, "phase bins of a profile")
	f.StringVar(&b.request.Edges, "edges", "", "trim, pad or wrap")
	f.StringVar(&b.request.Reference, "reference", "", "band, channel, or MHz")
	f.IntVar(&b.nDMs, "dms", 1, "DMs in each job")
	f.BoolVar(&b.whole, "verify", false, "compare every sample with the reference, not random patches")
	f.StringSliceVar(&b.probes, "probes", nil, "`files` with the output of bench probe --json on every machine, for the roofline")
	f.IntVar(&b.warmups, "warmups", 1, "jobs before the timed ones")
	f.IntVar(&b.repeats, "repeats", 3, "timed jobs")
	return cmd
}

// benchmarking makes the RunE of a benchmark. Unless a cluster is named, it runs
// on a local one that is then removed.
func benchmarking(run func(context.Context, *client.Client) error) func(*cobra.Command, []string) error {
	onCluster := connected(func(ctx context.Context, c *client.Client, _ []string) error { return run(ctx, c) })
	return func(cmd *cobra.Command, args []string) (err error) {
		if global.cluster != "" {
			return onCluster(cmd, args)
		}
		if global.cluster, err = os.MkdirTemp(benchCluster.under, "chirpdb-bench-"); err != nil {
			return err
		}
		defer os.RemoveAll(global.cluster)
		benchCluster.made = true
		local, err := config.InitLocal(global.cluster, benchCluster.nodes, benchCluster.segments, 0, benchCluster.local)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, local.Stop(context.WithoutCancel(cmd.Context()), local.Members()...)) }()
		if err := startNodes(cmd.Context(), local); err != nil {
			return err
		}
		return onCluster(cmd, args)
	}
}

func (b *jobBench) run(ctx context.Context, c *client.Client) (err error) {
	if b.repeats < 1 || b.warmups < 0 || b.nDMs < 1 || min(b.log2, b.sweep) < 0 || max(b.log2, b.sweep) > 40 {
		return errs.Invalid.Errorf("--repeats and --dms must be at least 1, and --log2 and --sweep between 0 and 40")
	}
	if b.Samples == 0 {
		b.Samples = 1 << b.log2
	}
	if b.Seed == 0 {
		b.Seed = rand.Uint64N(1e9)
	}
	if b.sweep > 0 {
		b.DM = b.DMFor(1 << b.sweep)
	}
	if b.request.Output == client.Profile {
		b.request.Period = cmp.Or(b.request.Period, bench.Period)
	}
	rates, err := benchRates(b.probes)
	if err != nil {
		return err
	}
	packed, err := bench.LayOut(ctx, c, bench.Scattered, b.packed)
	if err != nil {
		return err
	}
	b.OnSegments = packed.OnSegments
	input, err := b.FindOrIngest(ctx, c)
	if err != nil {
		return err
	}
	if b.Name == "" {
		defer func() { err = errors.Join(err, input.Drop(context.WithoutCancel(ctx), c)) }()
	}
	b.request.Op, b.request.Input = client.Dedisperse, input.Name
	for i := range b.nDMs {
		b.request.DMs = append(b.request.DMs, input.DM*(1+float64(i)/64))
	}
	samples := float64(input.Samples) * float64(input.Streams())
	fmt.Fprintf(os.Stderr, "%s: %d streams of %d samples, DM %g, seed %d\n", input.Name, input.Streams(), input.Samples, input.DM, b.Seed)

	var jobs []client.Job
	var seconds []float64
	var work bench.Work
	var wire []float64
	checker := bench.Checker{Client: c, Generated: input, Whole: b.whole}
	for i := -b.warmups; i < b.repeats; i++ {
		job, err := c.Run(ctx, b.request, nil)
		if err != nil {
			return err
		}
		if work, err = input.Work(ctx, c, job); err != nil {
			return err
		}
		worst, err := checker.Job(ctx, job)
		if err = errors.Join(err, bench.DropResults(ctx, c, job)); err != nil {
			return err
		}
		logJob(job, samples, worst)
		if i >= 0 {
			jobs, seconds = append(jobs, job), append(seconds, job.Seconds)
			wire = append(wire, float64(job.WireBytes)/samples)
		}
	}
	median := bench.Quantile(seconds, 0.5)
	summary := map[string]any{"seed": b.Seed, "jobs": jobs, "seconds": median, "wire_bytes_a_sample": bench.Quantile(wire, 0.5)}
	var roofline bench.Roofline
	if rates.Wire > 0 {
		roofline = work.Roofline(rates)
		summary["probe"], summary["roofline"] = rates, roofline
	}
	return report(summary, func(w io.Writer) {
		if rates.Wire > 0 {
			fmt.Fprintf(w, "%s\n%.2f times the roofline of %v\n", rates, median/roofline.Seconds(), roofline)
		}
		fmt.Fprintf(w, "%.1f wire bytes a sample\n", bench.Quantile(wire, 0.5))
		fmt.Fprintf(w, "range %.3f to %.3f s, median %.3f s\n", bench.Quantile(seconds, 0), bench.Quantile(seconds, 1), median)
	})
}

// logJob prints one line about a job on some samples, whose error was worst.
func logJob(job client.Job, samples, worst float64) {
	fmt.Fprintf(os.Stderr, "%.3f s (predicted %.3f, planning %.3f, commit %.3f): %s, %s on %d nodes, copy %s, %d tasks, %d redone, %.1f wire bytes a sample, error %.1e;",
		job.Seconds, job.PredictedSeconds, job.PlanSeconds, job.CommitSeconds, job.Method, job.Placement, job.Nodes, job.SecondCopy,
		job.Tasks, job.TasksRedone, float64(job.WireBytes)/samples, worst)
	for _, stage := range job.Stages {
		fmt.Fprintf(os.Stderr, " %s %.2f", stage.Name, stage.Seconds)
	}
	if job.CoreSeconds.Total() > 0 {
		fmt.Fprint(os.Stderr, "; ", job.CoreSeconds)
	}
	fmt.Fprintln(os.Stderr)
}
