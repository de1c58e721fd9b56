package main

import (
	"context"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
)

func init() {
	add := &cobra.Command{
		Use:   "add NAME",
		Short: "Add a user, and make the directory to hand to them",
		Args:  cobra.ExactArgs(1),
	}
	admin := add.Flags().Bool("admin", false, "let the user manage users and nodes, and drop or cancel anything")
	monitor := add.Flags().Bool("monitor", false, "make a credential that can read only metrics, health and the cluster's status")
	same := add.Flags().Bool("same", false, "this is the person who had the name before, and gets their signals back")
	add.MarkFlagsMutuallyExclusive("admin", "monitor")
	add.RunE = administering(func(ctx context.Context, dir *config.Cluster, c *client.Client, args []string) error {
		who := api.Caller{Name: args[0], Admin: *admin, Monitor: *monitor}
		register := func(a api.Account) error {
			a.Same = *same
			return c.AddUser(ctx, a)
		}
		if err := dir.AddUser(who, register); err != nil {
			return err
		}
		return reportUser("Added", dir, who)
	})
	dirFlag(add.Flags())

	root.AddCommand(group("user", "Add, renew, remove and list users, set their quotas, and show their usage", add, renewCommand(), quotaCommand(), usageCommand(), &cobra.Command{
		Use:   "remove NAME",
		Short: "End a user's access on every node; their signals stay",
		Args:  cobra.ExactArgs(1),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) error {
			if err := c.RemoveUser(ctx, args[0]); err != nil {
				return err
			}
			return report(map[string]string{"name": args[0]}, func(w io.Writer) { fmt.Fprintf(w, "removed %s\n", args[0]) })
		}),
	}, &cobra.Command{
		Use:   "list",
		Short: "List the users",
		Args:  cobra.NoArgs,
		RunE: connected(func(ctx context.Context, c *client.Client, _ []string) error {
			users, err := c.Users(ctx)
			if err != nil {
				return err
			}
			return report(api.UserList{Users: users}, func(w io.Writer) {
				fmt.Fprintln(w, "NAME\tADMIN\tSINCE\tMONITOR")
				for _, u := range users {
					fmt.Fprintf(w, "%s\t%t\t%s\t%t\n", u.Name, u.Admin, timeText(u.Created), u.Monitor)
				}
			})
		}),
	}))
}

func reportUser(done string, dir *config.Cluster, who api.Caller) error {
	home := dir.UserDir(who.Name)
	return report(map[string]any{"name": who.Name, "admin": who.Admin, "monitor": who.Monitor, "dir": home}, func(w io.Writer) {
		fmt.Fprintf(w, "%s %s. Give them a private copy of %s, to name with --cluster or CHIRPDB_CLUSTER.\n", done, who.Name, home)
	})
}

func quotaCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "quota NAME [SIZE|none]",
		Short: "Show or set the most that a user's results may take",
		Args:  cobra.RangeArgs(1, 2),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) (err error) {
			var q client.Quota
			switch size := new(sizeFlag); {
			case len(args) == 1:
				q, err = c.Quota(ctx, args[0])
			case args[1] == "none":
				q, err = c.SetQuota(ctx, args[0], nil)
			case size.Set(args[1]) != nil:
				err = errs.Invalid.Errorf("%q is not a quota: write a size such as 500GiB or 2TB, or none", args[1])
			default:
				q, err = c.SetQuota(ctx, args[0], (*int64)(size))
			}
			if err != nil {
				return err
			}
			return report(q, func(w io.Writer) {
				limit := "no quota"
				if q.Bytes != nil {
					limit = "a quota of " + humanize.IBytes(uint64(*q.Bytes))
				}
				fmt.Fprintf(w, "%s has %s of results, and %s\n", q.Name, humanize.IBytes(uint64(q.Used)), limit)
			})
		}),
	}
}

func usageCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "usage",
		Short: "Show the disk space and the job time that each user takes",
		Args:  cobra.NoArgs,
		RunE: connected(func(ctx context.Context, c *client.Client, _ []string) error {
			users, err := c.Usage(ctx)
			if err != nil {
				return err
			}
			return report(api.UsageList{Users: users}, func(w io.Writer) {
				fmt.Fprintln(w, "NAME\tRECORDINGS\tRESULTS\tON DISK\tJOBS\tJOB SECONDS\tNODE SECONDS")
				for _, u := range users {
					fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d\t%.1f\t%.1f\n", u.Name,
						sizeText(u.RecordingBytes), sizeText(u.ResultBytes), sizeText(u.DiskBytes), u.Jobs, u.JobSeconds, u.NodeSeconds)
				}
			})
		}),
	}
}

func renewCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "renew NAME --dir D",
		Short: "Make a user's directory again, and withdraw the old one; this needs only the cluster's keys",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			dir, err := openCluster()
			if err != nil {
				return err
			}
			unlock, err := dir.Lock(cmd.Context())
			if err != nil {
				return err
			}
			defer unlock.Close()
			renewed, err := dir.RenewUser(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			return reportUser("Renewed", dir, renewed.Caller)
		},
	}
	dirFlag(cmd.Flags())
	return cmd
}
