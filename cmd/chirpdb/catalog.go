package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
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
	}, restoreCommand()))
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
			duty := "witness"
			if s.Member && s.Votes {
				duty = "member, witness"
			} else if s.Member {
				duty = "member (joining), witness"
			}
			fmt.Fprintf(w, "%d\t%s\t%s\t%t\n", s.Node, s.Address, duty, s.Node < len(nodes) && nodes[s.Node].Up)
		}
	})
}

// backUpCatalog replaces the file only with a backup that it has read to its end.
func backUpCatalog(ctx context.Context, c *client.Client, args []string) error {
	var info catalog.BackupInfo
	var records int
	err := c.BackUpCatalog(ctx, func(backup io.Reader) error {
		file, err := renameio.NewPendingFile(args[0], renameio.WithStaticPermissions(0o600))
		if err != nil {
			return err
		}
		defer file.Cleanup() //nolint:errcheck // it only removes a temporary file
		if _, err := io.Copy(file, backup); err != nil {
			return err
		}
		if info, records, err = checkBackup(io.NewSectionReader(file, 0, 1<<62)); err != nil {
			return errs.Unavailable.Errorf("the node broke off the backup: try again")
		}
		if err := file.CloseAtomicallyReplace(); err != nil {
			return err
		}
		return disk.SyncDir(filepath.Dir(args[0]))
	})
	if err != nil {
		return err
	}
	return report(map[string]any{"file": args[0], "records": records, "revision": info.Revision}, func(w io.Writer) {
		fmt.Fprintf(w, "saved %d records to %s\n", records, args[0])
	})
}

func checkBackup(r io.Reader) (info catalog.BackupInfo, records int, err error) {
	info, entries, err := catalog.ReadBackup(r)
	if err != nil {
		return info, 0, err
	}
	for _, err = range entries {
		records++
	}
	return info, records, err
}

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore FILE --dir D",
		Short: "Put a backup in place of a stopped cluster's catalog",
		Long: `Put a backup in place of a stopped cluster's catalog. Versions made since the backup are
recovered from the segments; changes to users and jobs are forgotten.
For a local cluster, name the cluster's directory. Otherwise run this on the machine of any node,
with the --dir and --data-dir that the node runs with, and start that node before the others.`,
		Args: cobra.ExactArgs(1),
	}
	dirFlag(cmd.Flags())
	dataDir := cmd.Flags().String("data-dir", "", "the node's data `directory`, if it has one")
	users := cmd.Flags().StringSlice("users", nil, "the `names` whose credentials are still good, or '*' for all; without it, they are only listed")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		nodes, err := nodesToRestore(*dataDir)
		if err != nil {
			return err
		}
		backup, err := os.Open(args[0])
		if err != nil {
			return err
		}
		defer backup.Close()
		info, err := node.RestoreCatalog(cmd.Context(), backup, *users, nodes...)
		if err != nil {
			return err
		}
		return report(map[string]any{"node": nodes[0].ID, "taken": info.Taken, "revision": info.Revision}, func(w io.Writer) {
			fmt.Fprintf(w, "Restored the catalog of %s on node %d. Now start the cluster.\n", timeText(info.Taken), nodes[0].ID)
		})
	}
	return cmd
}

// nodesToRestore returns the node that --dir names, or all those of the local cluster that it names.
func nodesToRestore(dataDir string) ([]node.Config, error) {
	path, err := clusterDir()
	if err != nil {
		return nil, err
	}
	whole, err := config.Open(path)
	if errors.Is(err, errs.NotFound) {
		dir, err := config.OpenNode(path)
		return []node.Config{{NodeDir: dir, DataDir: dataDir}}, err
	} else if err != nil {
		return nil, err
	}
	if whole.Local == nil || dataDir != "" {
		return nil, errs.Invalid.Errorf("%s is a cluster's directory: on the machine of one node, name that node's own", path)
	}
	var nodes []node.Config
	for _, n := range whole.Members() {
		dir, err := config.OpenNode(whole.NodeDir(n.ID))
		if err != nil {
			return nil, err
		}
		dir.Nodes = whole.Nodes
		nodes = append(nodes, node.Config{NodeDir: dir})
	}
	return nodes, nil
}
