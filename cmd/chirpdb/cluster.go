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
	"github.com/spf13/pflag"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
)

// clusterCommand holds the commands that work on a cluster's directory.
var clusterCommand = group("cluster", "Make, run and change a cluster")

func init() {
	dirFlag(clusterCommand.PersistentFlags())
	clusterCommand.AddCommand(initCommand(), startCommand(), stopCommand(), urlCommand())
	root.AddCommand(clusterCommand)
}

func initCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init --dir D --hosts HOST[:PORT],...",
		Short: "Make the credentials and settings of a cluster of separate machines",
		Long: fmt.Sprintf(`Make the credentials and settings of a cluster of separate machines.
Each node takes %d ports, from %d on unless its entry has a port. Name each machine once.`, config.PortsPerNode, config.DefaultPort),
		Args: cobra.ArbitraryArgs, // hosts may also be set apart by spaces
	}
	hosts := cmd.Flags().StringSlice("hosts", nil, "where each node is reached")
	segments := cmd.Flags().Int("segments-per-node", 4, "segments on each node: usually one for each disk")
	cmd.RunE = func(_ *cobra.Command, more []string) error {
		path, err := clusterDir()
		if err != nil {
			return err
		}
		dir, err := config.Init(path, append(*hosts, more...), *segments, nil)
		if err != nil {
			return err
		}
		return reportPlaces(dir, "Then run here, once: chirpdb catalog create --dir "+path+"\n", dir.Nodes...)
	}
	return cmd
}

// reportPlaces says where to run some nodes, and what to do then.
func reportPlaces(dir *config.Cluster, then string, nodes ...config.Node) error {
	type place struct {
		config.Node
		Dir string `json:"dir"`
	}
	var places []place
	for _, n := range nodes {
		places = append(places, place{n, dir.NodeDir(n.ID)})
	}
	return report(map[string]any{"nodes": places}, func(w io.Writer) {
		fmt.Fprintln(w, "NODE\tADDRESS\tDIRECTORY")
		for _, p := range places {
			fmt.Fprintf(w, "%d\t%s\t%s\n", p.ID, p.Address, p.Dir)
		}
		if dir.Local == nil {
			fmt.Fprintln(w, "Copy each directory to its machine, and there run: chirpdb node --dir DIRECTORY")
			fmt.Fprint(w, then)
		}
	})
}

func startCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "start --dir D",
		Short: "Run a cluster on this machine, or start whichever of its nodes are down",
		Args:  cobra.NoArgs,
	}
	f := cmd.Flags()
	nodes := f.Int("nodes", 4, "nodes in a new cluster")
	segments := f.Int("segments-per-node", 4, "segments on each node of a new cluster")
	port := f.Int("port", 0, "the first port of a new cluster (default: any that are free)")
	var local config.Local
	f.Var((*sizeFlag)(&local.Memory), "memory", "each node's budget for jobs (default: an equal share of half the machine's)")
	f.BoolVar(&local.Pin, "pin", false, "keep each node on its own cores")
	repairFlags(f, &local.RepairAfter, &local.Tick)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		path, err := clusterDir()
		if err != nil {
			return err
		}
		dir, err := config.Open(path)
		if errors.Is(err, errs.NotFound) {
			dir, err = config.InitLocal(path, *nodes, *segments, *port, local)
		}
		if err != nil {
			return err
		}
		unlock, err := dir.Lock(cmd.Context())
		if err != nil {
			return err
		}
		defer unlock.Close()
		if err := applyStartFlags(f, dir, local); err != nil {
			return err
		}
		if err := startCluster(cmd.Context(), dir); err != nil {
			return err
		}
		unlock.Close() // other commands may be needed during a long upgrade
		statuses, err := awaitUpgrade(cmd.Context(), dir)
		if err != nil {
			return err
		}
		return report(map[string]any{"nodes": statuses}, func(w io.Writer) {
			fmt.Fprintf(w, "%d nodes are serving. To use them: export CHIRPDB_CLUSTER=%s\n", len(statuses), dir.Dir)
		})
	}
	return cmd
}

// applyStartFlags refuses flags that contradict an existing cluster's shape, and keeps
// those that say how its nodes are run.
func applyStartFlags(f *pflag.FlagSet, dir *config.Cluster, local config.Local) error {
	for name, has := range map[string]int{
		"nodes": len(dir.Members()), "segments-per-node": len(dir.Nodes[0].Segments), "port": dir.Nodes[0].Address.Port(),
	} {
		if given, _ := f.GetInt(name); f.Changed(name) && given != has && given != 0 {
			return errs.Invalid.Errorf("the cluster in %s already has --%s %d: leave the option out, or name a new directory", dir.Dir, name, has)
		}
	}
	if dir.Local == nil {
		return nil
	}
	if f.Changed("memory") {
		dir.Local.Memory = local.Memory
	}
	if f.Changed("pin") {
		dir.Local.Pin = local.Pin
	}
	if f.Changed("repair-after") {
		dir.Local.RepairAfter = local.RepairAfter
	}
	if f.Changed("tick") {
		dir.Local.Tick = local.Tick
	}
	return dir.Save()
}

// startCluster starts every node. One that was replaced while the catalog was down, and whose
// certificate a restore withdraws as the others start, is replaced again.
func startCluster(ctx context.Context, dir *config.Cluster) error {
	failure := startNodes(ctx, dir)
	others := slices.DeleteFunc(dir.Members(), config.Node.Unregistered)
	if failure == nil || len(others) == 0 || len(others) == len(dir.Members()) || startNodes(ctx, dir, others...) != nil {
		return failure
	}
	c, err := connectTo(dir, global.via)
	if err != nil {
		return errors.Join(failure, err)
	}
	defer c.Close()
	nodes, err := c.Nodes(ctx)
	if err != nil {
		return errors.Join(failure, err)
	}
	before := dir.Members()
	dir.Adopt(nodes)
	for _, n := range before {
		if !n.Unregistered() || startNodes(ctx, dir, n) == nil {
			continue
		}
		if err := dir.ReplaceNode(n.ID, "", placer(ctx, dir, c)); err != nil {
			return err
		}
	}
	return startNodes(ctx, dir)
}

func startNodes(ctx context.Context, dir *config.Cluster, nodes ...config.Node) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	return dir.Start(ctx, program, nodes...)
}

// awaitUpgrade returns the nodes' statuses once none is upgrading. It shows the progress meanwhile.
func awaitUpgrade(ctx context.Context, dir *config.Cluster) ([]config.Status, error) {
	const reportEvery = 5 * time.Second
	for poll, reported := time.Second/20, time.Now(); ; poll = min(2*poll, time.Second) {
		statuses, err := dir.Status(ctx)
		if err != nil || !slices.ContainsFunc(statuses, func(s config.Status) bool { return s.Upgrading }) {
			return statuses, err
		}
		if time.Since(reported) >= reportEvery {
			reported = time.Now()
			if s, err := statusOf(ctx, dir); err == nil && s.Storage != nil && s.Storage.Migration != nil {
				fmt.Fprintf(os.Stderr, "Upgrading: %s.\n", s.Storage.Migration)
			}
		}
		sleep.For(ctx, poll)
	}
}

func stopCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "stop --dir D",
		Short: "Stop the nodes of a cluster on this machine",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			dir, err := openCluster()
			if err != nil {
				return err
			}
			if err := dir.Stop(cmd.Context(), dir.Nodes...); err != nil {
				return err
			}
			return report(map[string]bool{"stopped": true}, func(w io.Writer) { fmt.Fprintln(w, "stopped") })
		},
	}
}
