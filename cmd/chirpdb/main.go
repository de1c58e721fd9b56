// Command chirpdb is the whole of ChirpDB: a node, a local cluster, and the
// client commands. Each command has its own file, and adds itself to root.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	_ "github.com/kestrel-ridge/chirpdb/internal/base/headroom"
	"github.com/kestrel-ridge/chirpdb/internal/base/logsink"
	_ "github.com/kestrel-ridge/chirpdb/internal/base/unmetered"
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

	tookPipe bool            // whether an ingest has taken its pipe
	reported bool            // whether report has printed JSON
	log      *logsink.Writer // set once standard error has become a node's log
}

func main() {
	root.PersistentFlags().StringVar(&global.cluster, "cluster", os.Getenv("CHIRPDB_CLUSTER"),
		"a cluster's or a user's `directory` (default $CHIRPDB_CLUSTER)")
	root.PersistentFlags().BoolVar(&global.json, "json", false, "print JSON")
	root.PersistentFlags().IntSliceVar(&global.via, "via", nil, "talk only to these `nodes`")
	root.SetFlagErrorFunc(flagError)
	showUsage(root)
	applyFlagRules(root)

	// The first signal asks the command to stop; a second one kills it.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	cmd, err := root.ExecuteContextC(ctx)
	if err != nil {
		err = keepPipe(ctx, cmd, os.Args[1:], err)
		reportFailure(classify(err, cmd == root, ctx.Err() != nil))
	}
	if global.log != nil {
		global.log.Flush(2 * time.Second)
	}
	if err != nil {
		os.Exit(1)
	}
}
