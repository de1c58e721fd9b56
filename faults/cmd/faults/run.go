//go:build linux

package main

import (
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/faults/defect"
	"github.com/kestrel-ridge/chirpdb/faults/nemesis"
	"github.com/kestrel-ridge/chirpdb/faults/rig"
)

func init() {
	cmd := &cobra.Command{
		Use:   "run",
		Short: "Build a cluster from this source tree, and run the workload on it under seeded faults",
		Args:  cobra.NoArgs,
	}
	var c nemesis.Config
	f := cmd.Flags()
	workloadFlags(f, &c.Config)
	f.IntVar(&c.Nodes, "nodes", 6, "how many nodes: at least 4, or 5 for both-copies")
	f.IntVar(&c.From, "from", 3, "how many nodes there are at first: the rest are added under load")
	f.StringSliceVar(&c.Faults, "faults", slices.Concat(nemesis.Faults(), nemesis.Ailments(), nemesis.Changes()), "the faults to do")
	f.IntVar(&c.Rounds, "rounds", 1, "how many times to do each")
	f.DurationVar(&c.Hold, "hold", 4*time.Second, "the longest that a fault lasts, once work is seen to go on")
	flaw := f.String("defect", "", fmt.Sprintf("build with a flaw that must be caught: %s or %s", defect.OneCopy, defect.NoSync))
	keep := f.Bool("keep", false, "keep the record and the logs even if the run passes")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if c.Dir, err = os.MkdirTemp("", fmt.Sprintf("faults-%d-", c.Seed)); err != nil {
			return err
		}
		fmt.Println("The record and the nodes' logs are in", c.Dir, "and stay if the run fails.")
		if c.Program, err = rig.Build(cmd.Context(), c.Dir, defect.Defect(*flaw)); err != nil {
			return err
		}
		if err := judge(nemesis.Run(cmd.Context(), c)); err != nil || *keep {
			return err
		}
		return os.RemoveAll(c.Dir)
	}
	root.AddCommand(cmd)
}
