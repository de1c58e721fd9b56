package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
)

func init() {
	root.AddCommand(group("project", "Add, change, remove and list the projects that keep signals private", addProjectCommand(), setProjectCommand(), &cobra.Command{
		Use:   "remove NAME",
		Short: "Remove a project; its signals stay private, to their owners and administrators",
		Args:  cobra.ExactArgs(1),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) error {
			if err := c.RemoveProject(ctx, args[0]); err != nil {
				return err
			}
			return report(map[string]string{"name": args[0]}, func(w io.Writer) { fmt.Fprintf(w, "removed project %s\n", args[0]) })
		}),
	}, &cobra.Command{
		Use:   "list",
		Short: "List the projects and their members",
		Args:  cobra.NoArgs,
		RunE: connected(func(ctx context.Context, c *client.Client, _ []string) error {
			projects, err := c.Projects(ctx)
			if err != nil {
				return err
			}
			return report(api.ProjectList{Projects: projects}, func(w io.Writer) {
				fmt.Fprintln(w, "NAME\tMEMBERS")
				for _, p := range projects {
					fmt.Fprintf(w, "%s\t%s\n", p.Name, strings.Join(p.Members, ","))
				}
			})
		}),
	}))
}

func addProjectCommand() *cobra.Command {
	var members []string
	var same bool
	cmd := &cobra.Command{
		Use:   "add NAME",
		Short: "Add a project",
		Args:  cobra.ExactArgs(1),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) error {
			if same {
				return reportProject(c.AddSameProject(ctx, args[0], members...))
			}
			return reportProject(c.AddProject(ctx, args[0], members...))
		}),
	}
	cmd.Flags().StringSliceVar(&members, "members", nil, "the `users` who may read its private signals")
	cmd.Flags().BoolVar(&same, "same", false, "this is the project that had the name before, so its members may read those signals")
	return cmd
}

func setProjectCommand() *cobra.Command {
	var change client.ProjectChange
	cmd := &cobra.Command{
		Use:   "set NAME",
		Short: "Change a project's members",
		Args:  cobra.ExactArgs(1),
		RunE: connected(func(ctx context.Context, c *client.Client, args []string) error {
			change.Name = args[0]
			return reportProject(c.ChangeProject(ctx, change))
		}),
	}
	cmd.Flags().StringSliceVar(&change.Members, "members", nil, "make these `users` its only members")
	cmd.Flags().StringSliceVar(&change.Add, "add", nil, "let in these `users`")
	cmd.Flags().StringSliceVar(&change.Remove, "remove", nil, "take out these `users`")
	cmd.MarkFlagsOneRequired("members", "add", "remove")
	return cmd
}

func reportProject(p client.Project, err error) error {
	if err != nil {
		return err
	}
	return report(p, func(w io.Writer) {
		fmt.Fprintf(w, "project %s has members: %s\n", p.Name, cmp.Or(strings.Join(p.Members, ", "), "none"))
	})
}
