package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// classify gives a kind to the errors that arise on this machine without one.
func classify(err error, unknownCommand, interrupted bool) *errs.Error {
	failure := errs.From(err)
	if interrupted {
		failure.Message = strings.ReplaceAll(failure.Message, context.Canceled.Error(), "interrupted")
	}
	switch {
	case failure.Kind != errs.Internal:
	case unknownCommand:
		failure.Kind = errs.Invalid
	case errors.Is(err, fs.ErrNotExist):
		failure.Kind = errs.NotFound
	case errors.Is(err, fs.ErrExist):
		failure.Kind = errs.Exists
	case errors.Is(err, fs.ErrPermission):
		failure.Kind = errs.Denied
	}
	return failure
}

// reportFailure says why the command failed. With --json, standard output holds
// one JSON value: the failure, unless a report came before it.
func reportFailure(failure *errs.Error) {
	if global.log != nil {
		slog.Error(failure.Message, "kind", failure.Kind)
		return
	}
	// A mistyped flag stops the parsing before it reaches --json.
	global.json = global.json || slices.Contains(os.Args, "--json")
	if global.json && global.reported {
		_ = json.NewEncoder(os.Stderr).Encode(failure) // there is nowhere left to complain
		return
	}
	if global.json {
		_ = report(failure, nil)
	}
	fmt.Fprintln(os.Stderr, "chirpdb:", failure.Message)
}
