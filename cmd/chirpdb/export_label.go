package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/polyco"
)

// exportLabel writes a file for each of the user's results that has a label. One that fails does not stop the others.
func (o *exportOptions) exportLabel(ctx context.Context, c *client.Client) error {
	if !strings.Contains(o.path, api.InputName) {
		return errs.Invalid.Errorf("every result would be written to %s: put %s in that to stand for its name", o.path, api.InputName)
	}
	found, err := listAll(ctx, c, client.ListRequest{Versions: true, Where: client.Where{Label: o.label}})
	found = slices.DeleteFunc(found, func(s client.Signal) bool { return s.LabelUser(cmp.Or(s.Maker, s.Owner)) != c.User() })
	if err != nil || len(found) == 0 {
		return cmp.Or(err, errs.NotFound.Errorf("%s has no results with the label %q", c.User(), o.label))
	}
	found = withoutReplaced(found)
	var failures []error
	all := []written{}
	for i, s := range found {
		name := s.Name
		if i+1 < len(found) && found[i+1].Name == name {
			name = s.Ref().String() // no signal's name has an @
		}
		made, err := o.exportOne(ctx, c, s.Ref().String(), strings.ReplaceAll(o.path, api.InputName, name))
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

// withoutReplaced leaves out of a listing each result that a later version of its name has made again: from the same versions
// with the same options, or with --if-stale because it was out of date.
func withoutReplaced(results []client.Signal) (kept []client.Signal) {
	seen, updates := map[string]bool{}, map[string][]*api.Provenance{}
	for _, s := range slices.Backward(results) {
		made := s.Made
		making, _ := json.Marshal([]any{s.Name, made.Input, made.InputChecksum, made.Response, made.Request.Args, made.Result}) // it came as JSON
		subject, _ := json.Marshal([]any{s.Name, made.Input.Name, made.Response.Name, made.Request.Selection})
		outdated := slices.ContainsFunc(updates[string(subject)], func(later *api.Provenance) bool {
			return !made.SameInputs(later) || polyco.Revises(later.Request.Par, made.Request.Par)
		})
		if !seen[string(making)] && !outdated || s.Withheld {
			kept = append(kept, s)
		}
		if seen[string(making)] = true; made.Request.IfStale && !s.Withheld {
			updates[string(subject)] = append(updates[string(subject)], made)
		}
	}
	slices.Reverse(kept)
	return kept
}
