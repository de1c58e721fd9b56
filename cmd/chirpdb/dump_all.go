package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/astro/dump"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// dumpAll writes a file for each version that is found. One that fails does not stop the others.
func (o *dumpOptions) dumpAll(ctx context.Context, c *client.Client) error {
	if !strings.Contains(o.path, api.InputName) {
		return errs.Invalid.Errorf("every version would be written to %s: put %s in that to stand for NAME@VERSION", o.path, api.InputName)
	}
	o.find.Versions = true
	found, err := listAll(ctx, c, o.find)
	if err != nil || len(found) == 0 {
		return cmp.Or(err, errs.NotFound.Errorf("no version meets these conditions: try them with `chirpdb list --versions`"))
	}
	var failures []error
	written, current := []dumped{}, 0
	for _, v := range found {
		if v.Open {
			fmt.Fprintf(os.Stderr, "note: %s is still being ingested, and is left out\n", v.Ref())
			continue
		} else if v.IsJoin() && !v.IsAmendment() {
			fmt.Fprintf(os.Stderr, "note: %s is a join, and is left out: its rows are those of its members\n", v.Ref())
			continue
		}
		switch done, err := o.dumpOne(ctx, c, &v); {
		case ctx.Err() != nil:
			return cmp.Or(err, ctx.Err())
		case err != nil:
			failures = append(failures, fmt.Errorf("%s was not dumped: %w", v.Ref(), err))
		case done.Current:
			current++
		default:
			written = append(written, done)
		}
	}
	err = report(map[string]any{"dumps": written, "current": current}, func(w io.Writer) {
		for _, done := range written {
			done.describe(w)
		}
		if current > 0 {
			fmt.Fprintln(w, countText(current, "dump is current", "dumps are current"))
		}
	})
	return cmp.Or(err, errors.Join(failures...))
}

// holdsDump reports whether a file is a whole dump of a version, and would load as private as that is now.
// If the file is named for the version, it refuses to give up the dump of another, which may be that one's only copy.
func holdsDump(path string, v *client.Signal, namedForIt bool) (bool, error) {
	stat, err := os.Stat(path)
	if isStdout(path) || err == nil && !stat.Mode().IsRegular() {
		return false, errs.Invalid.Errorf("--if-stale must read what %s has, which is not a plain file: name one, or leave the option out", path)
	} else if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	if stat, err = file.Stat(); err != nil { // another run may have replaced it
		return false, err
	}
	head, flaw := dump.Skim(file, stat.Size())
	if flaw != nil && !errors.Is(flaw, errs.Invalid) {
		return false, flaw
	} else if head == nil {
		return false, nil
	}
	had := &head.Signal
	same := had.Ref() == v.Ref() && had.Checksum == v.Checksum && had.Created.Equal(v.Created)
	if !same && namedForIt {
		return false, errs.Exists.Errorf("%s is the dump of another version (%s, made at %s), and is kept: move it away, or use a folder for each cluster", path, had.Ref(), timeText(had.Created))
	}
	return same && flaw == nil && slices.EqualFunc(had.Embargoes, v.Embargoes, func(a, b api.Embargo) bool {
		return a.Owner == b.Owner && a.Project == b.Project && a.PublicFrom.Equal(b.PublicFrom.Time)
	}), nil
}
