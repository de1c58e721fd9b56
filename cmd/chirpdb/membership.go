package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
)

func init() {
	clusterCommand.AddCommand(addCommand(), drainCommand(), removeCommand(), replaceCommand())
}

func nodeNumber(text string) (int, error) {
	id, err := strconv.Atoi(text)
	if err != nil {
		return 0, errs.Invalid.Errorf("%q is not a node's number: `chirpdb cluster status` lists them", text)
	}
	return id, nil
}

func nodeArg(dir *config.Cluster, text string) (config.Node, error) {
	id, err := nodeNumber(text)
	if err != nil {
		return config.Node{}, err
	}
	n, err := dir.Member(id)
	if err != nil {
		return config.Node{}, err
	}
	return *n, nil
}

// placer enters a node's address in the catalog, and takes from it the node's generation and the numbers of its segments.
func placer(ctx context.Context, dir *config.Cluster, c *client.Client) func(config.Node) error {
	return func(n config.Node) error {
		placed, err := c.PlaceNode(ctx, n.ID, client.PlaceNode{Address: string(n.Address), Segments: len(n.Segments), Generation: n.Generation})
		if err == nil {
			dir.Nodes[n.ID].Segments, dir.Nodes[n.ID].Generation = placed.Segments, placed.Generation
		}
		return err
	}
}

// launch starts a node if the cluster is local, and says where it belongs.
func launch(ctx context.Context, dir *config.Cluster, node int) error {
	if dir.Local != nil {
		if err := startNodes(ctx, dir, dir.Nodes[node]); err != nil {
			return err
		}
	}
	return reportPlaces(dir, "", dir.Nodes[node])
}

func addCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "add --dir D [--host HOST[:PORT]]", Short: "Add a node to a running cluster", Args: cobra.NoArgs}
	host := cmd.Flags().String("host", "", "where the node is reached; a local cluster needs none")
	segments := cmd.Flags().Int("segments", 0, "segments on the node (default: as many as the last one has)")
	cmd.RunE = administering(func(ctx context.Context, dir *config.Cluster, c *client.Client, _ []string) error {
		if !cmd.Flags().Changed("segments") {
			*segments = len(dir.Nodes[len(dir.Nodes)-1].Segments)
		}
		added, err := dir.AddNode(*host, *segments, placer(ctx, dir, c))
		if err != nil {
			return err
		}
		if err := launch(ctx, dir, added.ID); err != nil {
			return err
		}
		return dir.FinishAdding()
	})
	return cmd
}

func replaceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replace NODE [--host HOST[:PORT]]",
		Short: "Give a lost node's place to a new machine, whose rows are then rebuilt",
		Args:  cobra.ExactArgs(1),
	}
	host := cmd.Flags().String("host", "", "where the new machine is reached (default: where the old one was)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx := cmd.Context()
		dir, err := openCluster()
		if err != nil {
			return err
		}
		c, err := connectTo(dir, global.via)
		if errors.Is(err, errs.NotFound) && !anyServes(ctx, dir) { // a lost credential can be renewed only once one does
			return replaceWithoutCatalog(ctx, dir, args[0], *host, err)
		} else if err != nil {
			return err
		}
		defer c.Close()
		reached := false
		err = exclusively(ctx, dir, c, func() error {
			reached = true
			n, err := nodeArg(dir, args[0])
			if err != nil {
				return err
			}
			if err := dir.ReplaceNode(n.ID, *host, placer(ctx, dir, c)); err != nil {
				return err
			}
			return launch(ctx, dir, n.ID)
		})
		if reached || !errors.Is(err, errs.Unavailable) {
			return err
		}
		return replaceWithoutCatalog(ctx, dir, args[0], *host, err)
	}
	return cmd
}

func anyServes(ctx context.Context, dir *config.Cluster) bool {
	statuses, _ := dir.Status(ctx) // whatever stops this stops the replacement too
	return slices.ContainsFunc(statuses, func(s config.Status) bool { return s.Up })
}

// replaceWithoutCatalog makes a node's directory while the catalog is down, since that may be waiting for this very node.
func replaceWithoutCatalog(ctx context.Context, dir *config.Cluster, node, host string, cause error) error {
	unlock, err := dir.Lock(ctx)
	if err != nil {
		return err
	}
	defer unlock.Close()
	n, err := nodeArg(dir, node)
	if err != nil {
		return err
	}
	if err := dir.RemakeNode(ctx, n.ID, host); err != nil {
		return fmt.Errorf("%w (%v)", err, cause) //nolint:errorlint // its kind is not this error's
	}
	fmt.Fprintf(os.Stderr, "The catalog is out of reach, so node %d's old credential is withdrawn only once the new machine has joined.\n", n.ID)
	if dir.Local != nil && !anyRuns(dir) { // it could not serve alone
		fmt.Fprintln(os.Stderr, "No node is running: `chirpdb cluster start` starts this one with the others.")
		return reportPlaces(dir, "", dir.Nodes[n.ID])
	}
	return launch(ctx, dir, n.ID)
}

func anyRuns(dir *config.Cluster) bool {
	return slices.ContainsFunc(dir.Members(), func(n config.Node) bool {
		pid, err := dir.PID(n.ID)
		return pid != 0 || err != nil
	})
}

func drainCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "drain NODE [--segment S]", Short: "Start moving a node's rows and duties, or one disk's rows, to the others", Args: cobra.ExactArgs(1)}
	undo := cmd.Flags().Bool("cancel", false, "put the node or the segment back in use")
	segment := cmd.Flags().Int("segment", 0, "drain only the segment with this `number`, as before its disk is changed")
	cmd.RunE = administering(func(ctx context.Context, dir *config.Cluster, c *client.Client, args []string) error {
		n, err := nodeArg(dir, args[0])
		if err != nil {
			return err
		}
		if cmd.Flags().Changed("segment") {
			return drainSegment(ctx, c, n.ID, *segment, !*undo)
		}
		now, err := c.DrainNode(ctx, n.ID, !*undo)
		if err != nil {
			return err
		}
		return reportState(now)
	})
	return cmd
}

func drainSegment(ctx context.Context, c *client.Client, node, segment int, drain bool) error {
	now, err := c.DrainSegment(ctx, node, segment, drain)
	if err != nil {
		return err
	}
	state := "in use"
	if drain {
		state = "draining: `chirpdb cluster status` says when it is drained"
	}
	return report(now, func(w io.Writer) { fmt.Fprintf(w, "segment %d on node %d is %s\n", segment, node, state) })
}

func reportState(n client.Node) error {
	return report(n, func(w io.Writer) { fmt.Fprintf(w, "node %d is %s\n", n.ID, n.State) })
}

func removeCommand() *cobra.Command {
	var acceptLoss bool
	cmd := &cobra.Command{
		Use:   "remove NODE",
		Short: "Drain a node, wait until every row has two copies elsewhere, and retire it for good",
		Args:  cobra.ExactArgs(1),
		RunE: withCluster(func(ctx context.Context, dir *config.Cluster, c *client.Client, args []string) error {
			return removeNode(ctx, dir, c, args, acceptLoss)
		}),
	}
	cmd.Flags().BoolVar(&acceptLoss, "accept-loss", false, "retire a node that is down and will never return, even if it has the last copy of some rows")
	return cmd
}

// removeNode does not hold the directory while it waits, since another command may be what it waits for.
func removeNode(ctx context.Context, dir *config.Cluster, c *client.Client, args []string, acceptLoss bool) error {
	var n config.Node
	err := exclusively(ctx, dir, c, func() (err error) {
		// A restored catalog may list a node that the directory knows was removed.
		if i := slices.IndexFunc(dir.Nodes, func(n config.Node) bool { return strconv.Itoa(n.ID) == args[0] }); i >= 0 {
			n = dir.Nodes[i]
			return nil
		}
		n, err = nodeArg(dir, args[0])
		return err
	})
	if err != nil {
		return err
	}
	removed, err := awaitRemoval(ctx, c, n.ID, acceptLoss)
	if err != nil {
		return err
	}
	unlock, err := dir.Lock(ctx) // the client may have talked only to the node that has gone
	if err != nil {
		return err
	}
	defer unlock.Close()
	if dir.Local != nil {
		if err := dir.Stop(ctx, n); err != nil {
			return err
		}
	}
	dir.Nodes[n.ID].Removed, dir.Nodes[n.ID].RemovedAt = true, time.Now().UTC()
	if err := dir.Save(); err != nil {
		return err
	}
	return reportState(removed)
}

func awaitRemoval(ctx context.Context, c *client.Client, node int, acceptLoss bool) (client.Node, error) {
	begin, again := c.RemoveNode, c.FinishRemoval
	if acceptLoss {
		begin, again = c.GiveUpNode, c.FinishGivingUp
	}
	var said string
	removed, err := begin(ctx, node)
	for errors.Is(err, errs.Conflict) && sleep.For(ctx, time.Second/2) {
		if said != err.Error() {
			said = err.Error()
			fmt.Fprintln(os.Stderr, "waiting:", said)
		}
		removed, err = again(ctx, node)
	}
	return removed, err
}
