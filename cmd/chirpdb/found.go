package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

func init() {
	group, _, _ := root.Find([]string{"catalog"}) // catalog.go sorts first, and has added it
	group.AddCommand(foundCommand(), &cobra.Command{
		Use:   "reopen",
		Short: "Let users read each other's signals again, once projects and embargoes are right after a restore with --accept-loss",
		Args:  cobra.NoArgs,
		RunE: connected(func(ctx context.Context, c *client.Client, _ []string) error {
			if err := c.Reopen(ctx); err != nil {
				return err
			}
			return report(struct{}{}, func(w io.Writer) { fmt.Fprintln(w, "Projects and embargoes now decide who may read what.") })
		}),
	})
}

func foundCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "found [ID --into NAME | --purge]",
		Short: "List the versions that a restore with --accept-loss left in lost+found, bring one back, or delete them all",
		Args:  cobra.MaximumNArgs(1),
	}
	into := cmd.Flags().String("into", "", "the `name`, which must be free, for a copy of the version")
	purge := cmd.Flags().Bool("purge", false, "delete everything in lost+found, for good")
	cmd.RunE = connected(func(ctx context.Context, c *client.Client, args []string) error {
		if *purge && (len(args) > 0 || *into != "") {
			return errs.Invalid.Errorf("--purge deletes all of lost+found, and takes no ID or --into: first bring back what you want to keep")
		} else if *purge {
			return purgeFound(ctx, c)
		}
		if (len(args) == 0) != (*into == "") {
			return errs.Invalid.Errorf("to bring a version back, give both its ID and --into NAME")
		}
		if len(args) == 0 {
			return listFound(ctx, c)
		}
		made, err := c.BringBack(ctx, args[0], *into)
		if err != nil {
			return err
		}
		return report(made, func(w io.Writer) {
			fmt.Fprintf(w, "brought back %s as %s\nIt belongs to %s, and is %s.\n", args[0], made.Ref(), made.Owner, made.Access)
		})
	})
	return cmd
}

func purgeFound(ctx context.Context, c *client.Client) error {
	if err := c.PurgeFound(ctx); err != nil {
		return err
	}
	return report(struct{}{}, func(w io.Writer) { fmt.Fprintln(w, "purged lost+found") })
}

func listFound(ctx context.Context, c *client.Client) error {
	found, err := c.Found(ctx)
	if err != nil {
		return err
	}
	return report(found, func(w io.Writer) {
		fmt.Fprintln(w, "ID\tWAS\tOWNER\tCREATED\tJOB\tSIZE\tSTATE")
		for _, v := range found.Versions {
			job, state := "-", "whole"
			if v.Signal.Made != nil {
				job = v.Signal.Made.Job
			}
			if v.MissingRows > 0 {
				state = fmt.Sprintf("lacks %d of %d rows", v.MissingRows, v.Signal.Rows)
			} else if v.Signal.Open {
				state = "never closed"
			}
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", v.ID, v.Signal.Ref(), v.Signal.Owner, timeText(v.Signal.Created), job, sizeText(v.Signal.Bytes), state)
		}
		if len(found.Unsearched) > 0 {
			fmt.Fprintf(w, "Nodes %v may hold more: they are down, have a failed disk, or are still sorting their files.\n", found.Unsearched)
		}
	})
}
