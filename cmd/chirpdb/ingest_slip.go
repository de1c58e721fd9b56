package main

import (
	"context"
	"io/fs"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
)

// This file keeps a recorder's pipe whole, whatever else is wrong with its command.

// outliveLog keeps the command running once its terminal or the reader of its messages has gone.
func outliveLog() { signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP) }

// keepPipe spools the pipe of an ingest that failed before it took that, as for a slip in an option. It returns the failure, with where the bytes are.
// The parser has stopped at the slip, so it reads the arguments itself.
func keepPipe(ctx context.Context, cmd *cobra.Command, args []string, failure error) error {
	verb := slices.Index(args, "ingest")
	if global.tookPipe || verb < 0 || cmd != root && cmd.Name() != "ingest" {
		return failure
	}
	at := slices.IndexFunc(args[verb:], isRecordersPipe)
	if at < 0 {
		return failure
	}
	outliveLog()
	pipe := client.Pipe{Connect: connect, Note: printNote, SpoolDir: lastValue(args, "--spool")}
	if dir := lastValue(args, "--cluster"); dir != "" {
		global.cluster = dir
	}
	pipe.Credentials = global.cluster
	_ = (*sizeFlag)(&pipe.SpoolBytes).Set(lastValue(args, "--spool-size")) // which may be the slip
	pipe.File = os.Stdin
	if path := args[verb+at]; path != "-" {
		go printNote("waiting for the writer of " + path + ", whose bytes will only be spooled: " + failure.Error())
		file, err := openFIFO(ctx, path)
		if err != nil {
			return failure
		}
		pipe.File = file
	}
	name := "NAME"
	if at > 1 && !strings.HasPrefix(args[verb+at-1], "-") {
		name = args[verb+at-1]
	}
	return pipe.Keep(ctx, name, failure)
}

// isRecordersPipe reports whether an argument names a pipe or a socket.
func isRecordersPipe(arg string) bool {
	info, err := os.Stat(arg)
	if arg == "-" {
		info, err = os.Stdin.Stat()
	}
	return err == nil && info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) != 0
}

// openFIFO waits for a writer, or for ctx to end.
func openFIFO(ctx context.Context, path string) (*os.File, error) {
	opened := make(chan struct{})
	var f *os.File
	var failure error
	go func() {
		defer close(opened)
		f, failure = os.Open(path)
	}()
	select {
	case <-opened:
		return f, failure
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// lastValue returns the last value that some arguments give an option, or "".
func lastValue(args []string, option string) (value string) {
	for i, arg := range args {
		if joined, ok := strings.CutPrefix(arg, option+"="); ok {
			value = joined
		} else if arg == option && i+1 < len(args) && !strings.HasPrefix(args[i+1], "-") {
			value = args[i+1]
		}
	}
	return value
}
