package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
)

func urlCommand() *cobra.Command {
	var withPassword bool
	printURL := func(ctx context.Context, c *client.Client, _ []string) error {
		url, err := c.SQLURL(ctx)
		if err == nil && !withPassword {
			url, err = hidePassword(url)
		}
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
	cmd.Flags().BoolVar(&withPassword, "with-password", false, "put your password in the string, not in a private file that it names")
	return cmd
}

func hidePassword(url string) (string, error) {
	credential, err := config.OpenCredential(global.cluster)
	if err != nil {
		return "", err
	}
	if url, err = credential.HidePassword(url); err != nil {
		return "", fmt.Errorf("saving the password: %w; make that directory writable, or give --with-password", err)
	}
	return url, nil
}
