package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
)

func urlCommand() *cobra.Command {
	var withPassword, jdbc bool
	printURL := func(ctx context.Context, c *client.Client, _ []string) error {
		format := c.SQLCertificateURL
		if withPassword {
			format = c.SQLURL
		} else if jdbc {
			format = c.JDBCURL
		}
		url, err := format(ctx)
		if err != nil {
			return err
		}
		return report(map[string]string{"url": url}, func(w io.Writer) { fmt.Fprintln(w, url) })
	}
	cmd := &cobra.Command{
		Use:   "url",
		Short: "Print a PostgreSQL connection string that names several nodes",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if global.cluster, err = clusterDir(); err != nil {
				return err
			}
			return connected(printURL)(cmd, args)
		},
	}
	cmd.Flags().BoolVar(&withPassword, "with-password", false, "log in by your password, which is then in the string, and not by your certificate")
	cmd.Flags().BoolVar(&jdbc, "jdbc", false, "print the string for PostgreSQL's JDBC driver")
	cmd.MarkFlagsMutuallyExclusive("with-password", "jdbc")
	return cmd
}
