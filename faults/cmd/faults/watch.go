package main

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/faults/workload"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

func workloadFlags(f *pflag.FlagSet, c *workload.Config) {
	f.Uint64Var(&c.Seed, "seed", 1, "decides what each client does")
	f.IntVar(&c.Users, "users", 3, "users, each with a recorder, two submitters of jobs and a reader")
	f.BoolVar(&c.Rebalancer, "rebalancer", false, "add an administrator, who forces a rebalance of anyone's recording in every job")
	f.Int64Var(&c.Samples, "samples", 1<<20, "the most samples in one ingest: at least 524288")
	f.DurationVar(&c.Think, "think", 100*time.Millisecond, "the longest rest between a client's steps")
	f.DurationVar(&c.Timeout, "timeout", 90*time.Second, "the longest wait for progress, repair or collection")
}

func init() {
	cmd := &cobra.Command{
		Use:   "watch --dir D",
		Short: "Run the workload on an existing cluster, while somebody else causes the faults",
		Long: `Run the workload on an existing cluster, while somebody else causes the faults.

Every node must be up at the start, and again at the end. Nothing else may add signals meanwhile,
since files are counted. Those of an interrupted move go after ten minutes,
so --timeout must be longer than that. The users that it adds are left in the cluster.`,
		Args: cobra.NoArgs,
	}
	var c workload.Config
	workloadFlags(cmd.Flags(), &c)
	cmd.Flags().StringVar(&c.Dir, "dir", "", "the cluster's `directory`, with its authority")
	length := cmd.Flags().Duration("for", time.Minute, "how long the clients work")
	cmd.Flags().IntSliceVar(&c.Leaving, "leaving", nil, "the `nodes` that will be drained or removed, whose segments no client asks for")
	record := cmd.Flags().String("record", "record.jsonl", "the `file` for all that was sent and got")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		out, err := os.Create(*record)
		if err != nil {
			return err
		}
		defer out.Close()
		log := history.NewLog(out)
		fmt.Println("The record's clock starts at", time.Now().UTC().Format(time.RFC3339Nano))
		w, err := workload.Start(cmd.Context(), c, log)
		if err != nil {
			return err
		}
		sleep.For(cmd.Context(), *length)
		if w.Finish(); cmd.Context().Err() != nil {
			return cmd.Context().Err()
		}
		return judge(log.Ops())
	}
	root.AddCommand(cmd)
}
