// Command faults checks a cluster against its promises while things go wrong.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/faults/history"
)

var root = &cobra.Command{Use: "faults", Short: "Check a cluster against its promises while things go wrong", SilenceUsage: true}

func main() {
	// The first signal asks the command to stop; a second one kills it.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	err := root.ExecuteContext(ctx)
	if stop(); err != nil {
		os.Exit(1)
	}
}

func init() {
	root.AddCommand(&cobra.Command{
		Use: "check RECORD", Short: "Check a record that was made earlier", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			f, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer f.Close()
			return judge(history.Load(f))
		},
	})
}

// judge prints what a record holds, and fails if it breaks a promise.
func judge(ops []history.Op, err error) error {
	if err != nil {
		return err
	}
	fmt.Println(history.Summary(ops))
	const shown = 10
	violations := history.Violations(ops)
	for _, v := range violations[:min(shown, len(violations))] {
		fmt.Println("VIOLATION", v)
	}
	if len(violations) > 0 {
		return fmt.Errorf("%d violations", len(violations))
	}
	fmt.Println("Every promise was kept.")
	return nil
}
