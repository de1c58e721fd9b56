package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// exportLabel writes a file for each of the user's results that has a label. Of a name's versions it takes the
// latest that has it. One that fails does not stop the others.
func (o *exportOptions) exportLabel(ctx context.Context, c *client.Client) error {
	if !strings.Contains(o.path, api.InputName) {
		return errs.Invalid.Errorf("every result would be written to %s: put %s in that to stand for its name", o.path, api.InputName)
	}
	found, err := listAll(ctx, c, client.ListRequest{Versions: true, Where: client.Where{Label: o.label, Owner: c.User()}})
	if err != nil || len(found) == 0 {
		return cmp.Or(err, errs.NotFound.Errorf("%s has no results with the label %q", c.User(), o.label))
	}
	slices.Reverse(found)
	found = slices.CompactFunc(found, func(a, b client.Signal) bool { return a.Name == b.Name })
	var failures []error
	all := []written{}
	for _, s := range slices.Backward(found) {
		made, err := o.exportOne(ctx, c, s.Ref().String(), strings.ReplaceAll(o.path, api.InputName, s.Name))
		if ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		} else if err != nil {
			failures = append(failures, fmt.Errorf("%s was not written: %w", s.Ref(), err))
		} else {
			all = append(all, made)
		}
	}
	err = report(map[string]any{"exports": all}, func(w io.Writer) {
		for _, made := range all {
			made.describe(w)
		}
	})
	return cmp.Or(err, errors.Join(failures...))
}
