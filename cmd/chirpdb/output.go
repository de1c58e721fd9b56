package main

import (
	"io"
	"io/fs"
	"os"

	"golang.org/x/term"

	"github.com/kestrel-ridge/chirpdb/internal/astro/format"
	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// writeOutput has write fill a file, a pipe, a device or standard output, and syncs it.
func writeOutput(path string, perm fs.FileMode, write func(io.Writer) error) error {
	if !isStdout(path) {
		return format.WriteStream(path, perm, write)
	}
	if term.IsTerminal(int(os.Stdout.Fd())) {
		return errs.Invalid.Errorf("the output is not text: send it to a pipe or a file")
	}
	global.reported = true // nothing else may go there, not even an error's JSON
	if err := write(os.Stdout); err != nil {
		return err
	}
	return disk.Sync(os.Stdout)
}

// isStdout also knows standard output by its other names, such as /dev/stdout.
func isStdout(path string) bool {
	file, err1 := os.Stat(path)
	stdout, err2 := os.Stdout.Stat()
	return path == "-" || err1 == nil && err2 == nil && os.SameFile(file, stdout)
}
