//go:build linux

package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/faults/defect"
	"github.com/kestrel-ridge/chirpdb/faults/loss"
	"github.com/kestrel-ridge/chirpdb/faults/rig"
)

func init() {
	cmd := &cobra.Command{Use: "loss", Short: "Measure what losing a node in mid-job costs", Args: cobra.NoArgs}
	var c loss.Config
	cluster := rig.Config{
		Direct: true, Args: []string{"--memory", "1GiB", "--cores", "1"},
		Died: func(node int, how error) { fmt.Printf("Node %d ended by itself: %v\n", node, how) },
	}
	f := cmd.Flags()
	f.IntVar(&cluster.Nodes, "nodes", 16, "how many nodes")
	f.Int64Var(&c.Samples, "samples", 1<<27, "the size of the job")
	f.StringVar(&c.Method, "method", "transpose", "subbands or transpose")
	f.StringSliceVar(&c.Roles, "lose", []string{"worker", "driver", "admitter", "leader"}, "the roles of the lost node")
	f.StringSliceVar(&c.Ways, "by", []string{"kill", "pause"}, "the ways to lose it")
	f.IntSliceVar(&c.Percents, "at", []int{10, 50, 90}, "the percentages of tasks done")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if cluster.Dir, err = os.MkdirTemp("", "faults-loss-"); err != nil {
			return err
		}
		defer os.RemoveAll(cluster.Dir)
		if cluster.Program, err = rig.Build(cmd.Context(), cluster.Dir, defect.None); err != nil {
			return err
		}
		r, err := rig.Start(cmd.Context(), cluster)
		if err != nil {
			return err
		}
		defer r.Close()
		return loss.Measure(cmd.Context(), r, c, os.Stdout)
	}
	root.AddCommand(cmd)
}
