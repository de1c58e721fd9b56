package main

import (
	"cmp"
	"context"
	"errors"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
)

// connect opens the client that --cluster and --via describe.
func connect() (*client.Client, error) {
	if global.cluster == "" {
		return nil, errs.Invalid.Errorf("no cluster was named: give --cluster DIRECTORY, or set CHIRPDB_CLUSTER")
	}
	return client.Open(global.cluster, global.via...)
}

// connected makes the RunE of a command that is a client.
func connected(run func(ctx context.Context, c *client.Client, args []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		c, err := connect()
		if err != nil {
			return err
		}
		defer c.Close()
		return run(cmd.Context(), c, args)
	}
}

func dirFlag(f *pflag.FlagSet) {
	f.StringVar(&global.dir, "dir", "", "the cluster's `directory` (default: that of --cluster)")
}

func clusterDir() (string, error) {
	dir := cmp.Or(global.dir, global.cluster)
	if dir == "" {
		return "", errs.Invalid.Errorf("no cluster was named: give --dir DIRECTORY, or set CHIRPDB_CLUSTER")
	}
	return dir, nil
}

func openCluster() (*config.Cluster, error) {
	dir, err := clusterDir()
	if err != nil {
		return nil, err
	}
	return config.Open(dir)
}

// connectTo opens a client of the cluster in dir: as the user that --cluster
// names if that is one of this cluster's, and otherwise as its first administrator.
func connectTo(dir *config.Cluster, via []int) (*client.Client, error) {
	if credential, err := config.OpenCredential(global.cluster); err == nil && credential.Cluster == dir.ID {
		return client.Open(global.cluster, via...)
	}
	return client.Open(dir.Dir, via...)
}

// administration is a command that changes both a cluster's directory and its catalog.
type administration func(context.Context, *config.Cluster, *client.Client, []string) error

// withCluster makes the RunE of an administration that takes the directory's lock itself.
func withCluster(run administration) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		dir, err := openCluster()
		if err != nil {
			return err
		}
		c, err := connectTo(dir, global.via)
		if err != nil {
			return err
		}
		defer c.Close()
		return run(cmd.Context(), dir, c, args)
	}
}

// asAdministrator makes the RunE of a command under `cluster` that needs only a credential, and not the cluster's keys.
func asAdministrator(run func(ctx context.Context, c *client.Client, args []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		if global.dir == "" {
			return connected(run)(cmd, args)
		}
		return withCluster(func(ctx context.Context, _ *config.Cluster, c *client.Client, args []string) error {
			return run(ctx, c, args)
		})(cmd, args)
	}
}

// administering makes the RunE of an administration that runs alone.
func administering(run administration) func(*cobra.Command, []string) error {
	return withCluster(func(ctx context.Context, dir *config.Cluster, c *client.Client, args []string) error {
		return exclusively(ctx, dir, c, func() error { return run(ctx, dir, c, args) })
	})
}

// exclusively holds a cluster's directory, brings it and the catalog up to date with each other, and calls change.
func exclusively(ctx context.Context, dir *config.Cluster, c *client.Client, change func() error) error {
	unlock, err := dir.Lock(ctx)
	if err != nil {
		return err
	}
	defer unlock.Close()
	nodes, err := c.Nodes(ctx)
	if err != nil {
		return err
	}
	err = errors.Join(dir.NoteFounded(), dir.NoteCertificates(ctx, nodes))
	if err == nil && (dir.Adopt(nodes) || dir.UsersAreBehind()) {
		err = dir.Save()
	}
	if err != nil {
		return err
	}
	for _, n := range dir.Nodes[len(nodes):] { // a restored catalog lacks these
		known := client.PlaceNode{Address: string(n.Address), Generation: n.Generation, Recalled: &api.RecalledNode{Segments: n.Segments, Removed: n.Removed}}
		if _, err := c.PlaceNode(ctx, n.ID, known); err != nil {
			return err
		}
	}
	return change()
}
