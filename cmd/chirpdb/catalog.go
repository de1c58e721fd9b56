package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/host"
	"github.com/kestrel-ridge/chirpdb/internal/server/node"
)

func init() {
	root.AddCommand(group("catalog", "Show, back up and restore the catalog", &cobra.Command{
		Use:   "status",
		Short: "List the nodes that keep the catalog",
		Args:  cobra.NoArgs,
		RunE:  connected(catalogStatus),
	}, &cobra.Command{
		Use:   "backup FILE",
		Short: "Save the catalog of a running cluster: names, versions, jobs and users, but no samples",
		Args:  cobra.ExactArgs(1),
		RunE:  connected(backUpCatalog),
	}, restoreCommand(), createCommand()))
}

func createCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create --dir D",
		Short: "Create the empty catalog of a new cluster on separate machines, once its nodes have started",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			dir, err := openCluster()
			if err != nil {
				return err
			}
			if err := dir.CreateCatalog(cmd.Context()); err != nil {
				return err
			}
			c, err := client.Open(dir.Dir, global.via...) // so that this directory remembers the catalog
			if err != nil {
				return err
			}
			defer c.Close()
			return catalogStatus(cmd.Context(), c, nil)
		},
	}
	dirFlag(cmd.Flags())
	return cmd
}

func catalogStatus(ctx context.Context, c *client.Client, _ []string) error {
	status, err := c.CatalogStatus(ctx)
	if err != nil {
		return err
	}
	nodes, err := c.Nodes(ctx)
	if err != nil {
		return err
	}
	return report(status, func(w io.Writer) {
		fmt.Fprintln(w, "NODE\tADDRESS\tDUTY\tUP")
		for _, s := range status.Seats {
			duty := "member"
			if !s.Votes {
				duty = "member (joining)"
			}
			fmt.Fprintf(w, "%d\t%s\t%s\t%t\n", s.Node, s.Address, duty, s.Node < len(nodes) && nodes[s.Node].Up)
		}
		if status.Leader != nil {
			fmt.Fprintf(w, "Node %d leads.\n", *status.Leader)
		}
		for _, rack := range status.NeededRacks {
			fmt.Fprintf(w, "The catalog would stop without rack %s, which has half of its members or more.\n", rack)
		}
	})
}

// backUpCatalog replaces the file only with a backup that it has read to its end.
func backUpCatalog(ctx context.Context, c *client.Client, args []string) error {
	var info catalog.BackupInfo
	var records int
	err := c.BackUpCatalog(ctx, func(backup io.Reader) error {
		// It is checked before any of it goes out, since a pipe or a tape can't take it back.
		file, err := disk.Scratch(nil).Create("")
		if err != nil {
			return err
		}
		defer file.Close()
		size, err := io.Copy(file, backup)
		if err != nil {
			return err
		}
		if info, records, err = checkBackup(io.NewSectionReader(file, 0, size)); err != nil {
			return err
		}
		return writeOutput(args[0], 0o600, func(w io.Writer) error {
			_, err := io.Copy(w, io.NewSectionReader(file, 0, size))
			return err
		})
	})
	if err != nil || isStdout(args[0]) {
		return err
	}
	return report(map[string]any{"file": args[0], "records": records, "revision": info.Revision}, func(w io.Writer) {
		fmt.Fprintf(w, "saved %d records to %s\n", records, args[0])
	})
}

// checkBackup reads to its end a backup that a node has sent. Only a restore needs to know its migrations.
func checkBackup(r io.Reader) (info catalog.BackupInfo, records int, err error) {
	info, entries, err := catalog.ReadBackup(r)
	if err == nil {
		for _, err = range entries {
			if records++; errors.Is(err, errs.Invalid) {
				err = nil
			}
		}
	}
	if info.Format > 0 && errors.Is(err, errs.Invalid) {
		err = fmt.Errorf("this command is older than the cluster, so can't check its backup, and saved nothing: %w", err)
	} else if err != nil {
		err = errs.Unavailable.Errorf("the node broke off the backup: try again")
	}
	return info, records, err
}

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore [FILE] --dir D",
		Short: "Start a catalog that has lost too many of its members' disks",
		Long: `Leave a backup on a stopped node. By itself this loses nothing: the catalog still recovers from its
members' logs when the cluster starts, and waits if too few of them survive.
With --accept-loss it starts even then, from the latest surviving log or the backup, and forgets later commits.
For a local cluster, name the cluster's directory. Otherwise run this on the machine of any node,
with the --dir, --data-dir and --segment-dirs that the node runs with. If that node has lost its records,
--accept-loss needs to know which nodes to wait for: give the cluster's directory with --cluster, or --last-node.`,
		Args: cobra.MaximumNArgs(1),
	}
	var req host.RestoreRequest
	dirFlag(cmd.Flags())
	dataDir := cmd.Flags().String("data-dir", "", "the node's data `directory`, if it has one")
	segmentDirs := cmd.Flags().StringSlice("segment-dirs", nil, "the node's segment `directories`, if it has any")
	cmd.Flags().StringSliceVar(&req.Users, "users", nil, "the `names` whose credentials are still good, or '*' for all; without it, they are only listed")
	cmd.Flags().BoolVar(&req.AcceptLoss, "accept-loss", false, "if too few logs survive, start without the commits that are missing")
	cmd.Flags().IntSliceVar(&req.Without, "without", nil, "with --accept-loss, the `nodes` not to wait for; their certificates are withdrawn")
	cmd.Flags().IntVar(&req.LastNode, "last-node", 0, "with --accept-loss, the highest `number` that a node has had, even one since removed")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if req.LastNode != 0 && (req.LastNode < config.MinNodes-1 || req.LastNode >= config.MaxNodes) {
			return errs.Invalid.Errorf("--last-node takes a number from %d to %d", config.MinNodes-1, config.MaxNodes-1)
		}
		if !req.AcceptLoss && (len(args) == 0 || len(req.Without) > 0) {
			return errs.Invalid.Errorf("only a restore with --accept-loss can do without a backup, or without nodes")
		}
		nodes, err := nodesToRestore(cmd.Context(), *dataDir, *segmentDirs, req.Without)
		if err != nil {
			return err
		}
		req.Joined = nodes[0].HasJoined()
		whole := clusterOf(nodes[0].NodeDir)
		if whole != nil {
			consultCluster(whole, nodes[0].NodeDir, &req)
		}
		if len(args) > 0 {
			backup, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer backup.Close()
			req.Backup = backup
		}
		info, err := node.RestoreCatalog(req, nodes...)
		if err != nil {
			return err
		}
		noteGivenUp(cmd.Context(), whole, req.Without)
		if len(req.Without) > 0 {
			fmt.Fprintf(os.Stderr, "Replace or remove nodes %v once the others serve.\n", req.Without)
		}
		return report(map[string]any{"node": nodes[0].ID, "taken": info.Taken, "revision": info.Revision, "accept_loss": req.AcceptLoss}, func(w io.Writer) {
			if info.Revision > 0 {
				fmt.Fprintf(w, "Node %d has the backup of %s. ", nodes[0].ID, timeText(info.Taken))
			}
			fmt.Fprintln(w, "Now start the cluster. If enough logs survive, the catalog recovers from them and loses nothing.")
			if req.AcceptLoss {
				fmt.Fprintln(w, "If not, it waits for every node that is neither removed nor named by --without, starts from the latest log or backup, and forgets later commits. Users can then read only their own signals, until `chirpdb catalog reopen`.")
			} else {
				fmt.Fprintln(w, "If not, it waits until this command is given --accept-loss.")
			}
		})
	}
	return cmd
}

// clusterOf returns the directory of a node's cluster, or nil if neither --dir nor --cluster names that.
func clusterOf(dir *config.NodeDir) *config.Cluster {
	for _, path := range []string{global.dir, global.cluster} {
		if whole, err := config.Open(path); path != "" && err == nil && whole.ID == dir.Cluster && len(whole.Nodes) >= len(dir.Nodes) {
			return whole
		}
	}
	return nil
}

// consultCluster tells a node's settings and a request of the later nodes, addresses, certificates and removals in the cluster's directory.
func consultCluster(whole *config.Cluster, dir *config.NodeDir, req *host.RestoreRequest) {
	for id, n := range dir.Nodes {
		if later := whole.Nodes[id]; later.Generation > n.Generation && id != dir.ID {
			dir.Nodes[id].Address, dir.Nodes[id].Generation = later.Address, later.Generation
		}
	}
	dir.Nodes = append(dir.Nodes, whole.Nodes[len(dir.Nodes):]...)
	req.LastNode, req.Issued, req.Removed = max(req.LastNode, len(dir.Nodes)-1), whole.Issued(), whole.Removals()
}

// noteGivenUp tells the cluster's directory which nodes a restore gives up, so that it makes them no certificate in vain. The restore stands even if that fails.
func noteGivenUp(ctx context.Context, whole *config.Cluster, nodes []int) {
	if whole == nil || !slices.ContainsFunc(whole.Nodes, func(n config.Node) bool { return n.GivenUp != slices.Contains(nodes, n.ID) }) {
		return
	}
	if err := whole.NoteGivenUp(ctx, nodes); err != nil {
		fmt.Fprintln(os.Stderr, "The cluster's directory could not note which nodes are given up:", err)
	}
}

// nodesToRestore returns the node that --dir names, or all those of the local cluster that it names, but for some.
func nodesToRestore(ctx context.Context, dataDir string, segmentDirs []string, without []int) ([]node.Config, error) {
	path, err := clusterDir()
	if err != nil {
		return nil, err
	}
	whole, err := config.Open(path)
	if errors.Is(err, errs.NotFound) {
		dir, err := config.OpenNode(path)
		return []node.Config{{NodeDir: dir, DataDir: dataDir, SegmentDirs: segmentDirs}}, err
	} else if err != nil {
		return nil, err
	}
	if whole.Local == nil || dataDir != "" || segmentDirs != nil {
		return nil, errs.Invalid.Errorf("%s is a cluster's directory: on the machine of one node, name that node's own", path)
	}
	unlock, err := whole.Lock(ctx)
	if err != nil {
		return nil, err
	}
	defer unlock.Close()
	var nodes []node.Config
	for _, n := range whole.Members() {
		if slices.Contains(without, n.ID) {
			continue
		}
		if err := whole.RemakeIfDeleted(n.ID); err != nil {
			return nil, err
		}
		dir, err := config.OpenNode(whole.NodeDir(n.ID))
		if err != nil {
			return nil, err
		}
		dir.Nodes = whole.Nodes
		nodes = append(nodes, node.Config{NodeDir: dir})
	}
	if nodes == nil {
		return nil, errs.Invalid.Errorf("--without names every node")
	}
	return nodes, nil
}
