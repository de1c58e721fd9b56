// Command chirpdb is the whole of ChirpDB: a node, a local cluster, and the
// client commands. Each command has its own file, and adds itself to root.
package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"text/tabwriter"

	"github.com/spf13/cobra"
)

var root = &cobra.Command{
	Use:           "chirpdb",
	Short:         "A sharded database that runs Fourier transforms where the signal is stored",
	SilenceErrors: true,
	SilenceUsage:  true,
}

// global holds the flags that every command takes.
var global struct {
	cluster string
	json    bool
	via     []int
	dir     string // of the commands that need a whole cluster's directory
}

func main() {
	root.PersistentFlags().StringVar(&global.cluster, "cluster", os.Getenv("CHIRPDB_CLUSTER"),
		"a cluster's or a user's `directory` (default $CHIRPDB_CLUSTER)")
	root.PersistentFlags().BoolVar(&global.json, "json", false, "print JSON")
	root.PersistentFlags().IntSliceVar(&global.via, "via", nil, "talk only to these `nodes`")
	root.SetFlagErrorFunc(flagError)
	showUsage(root)

	// The first signal asks the command to stop; a second one kills it.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := root.ExecuteContext(ctx); err != nil {
		message := err.Error()
		if ctx.Err() != nil {
			message = strings.ReplaceAll(message, context.Canceled.Error(), "interrupted")
		}
		fmt.Fprintln(os.Stderr, "chirpdb:", message)
		os.Exit(1)
	}
}

// report prints v if --json was given. Otherwise it calls text, whose
// tab-separated columns are aligned.
func report(v any, text func(w io.Writer)) error {
	if global.json {
		out := json.NewEncoder(os.Stdout)
		out.SetIndent("", "  ")
		out.SetEscapeHTML(false)
		return out.Encode(v)
	}
	out := bufio.NewWriter(os.Stdout)
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	text(w)
	return cmp.Or(w.Flush(), out.Flush())
}

// group returns a command that only holds others.
func group(name, short string, commands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{
		Use:   name,
		Short: short,
		Args:  cobra.NoArgs, // without this and RunE, a mistyped subcommand would succeed
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(commands...)
	return cmd
}
