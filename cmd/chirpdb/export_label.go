package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// exportLabel writes a file for each of the user's results that has a label. One that fails does not stop the others.
func (o *exportOptions) exportLabel(ctx context.Context, c *client.Client) error {
	if !strings.Contains(o.path, api.InputName) {
		return errs.Invalid.Errorf("every result would be written to %s: put %s in that to stand for its name", o.path, api.InputName)
	}
	found, err := listAll(ctx, c, client.ListRequest{Versions: true, Where: client.Where{Label: o.label}})
	found = slices.DeleteFunc(found, func(s client.Signal) bool {
		user := s.LabelUser(cmp.Or(s.Maker, s.Owner))
		if user == "" && slices.Contains([]string{s.Maker, s.Owner}, c.User()) {
			fmt.Fprintf(os.Stderr, "note: %s is left out, since it has changed hands\n", s.Ref())
		}
		return user != c.User()
	})
	if err != nil || len(found) == 0 {
		return cmp.Or(err, errs.NotFound.Errorf("%s has no results with the label %q", c.User(), o.label))
	}
	found, replaced := withoutReplaced(found, sourcesBy(ctx, c))
	for _, r := range replaced {
		fmt.Fprintf(os.Stderr, "note: %s is left out, since %s has replaced it\n", r.Ref, r.By)
	}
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
	err = report(map[string]any{"exports": all, "replaced": replaced}, func(w io.Writer) {
		for _, made := range all {
			made.describe(w)
		}
	})
	return cmp.Or(err, errors.Join(failures...))
}

// replacedResult is one that an export leaves out.
type replacedResult struct {
	client.Ref
	By client.Ref `json:"by"`
}

// withoutReplaced leaves out of a listing each result that a later version of its name repeats, or has brought up to date.
// Both must come from the same signals, which sourcesOf names. In any doubt, it keeps a result.
func withoutReplaced(results []client.Signal, sourcesOf func(client.Ref) string) (kept []client.Signal, replaced []replacedResult) {
	replaced = []replacedResult{}
	later := map[[2]string][]*client.Signal{} // by name and input
	for _, s := range slices.Backward(results) {
		slot := [2]string{s.Name, s.Made.Input.Name}
		by := slices.IndexFunc(later[slot], func(l *client.Signal) bool {
			if s.Withheld || l.Withheld || s.Made.Result != l.Made.Result || !l.Made.SharesSlot(s.Made) {
				return false
			}
			sameSources := sourcesOf(s.Ref()) != "" && sourcesOf(s.Ref()) == sourcesOf(l.Ref())
			return sameSources && (l.Made.Repeats(s.Made) || l.Made.Updates(s.Made))
		})
		if by >= 0 {
			replaced = append(replaced, replacedResult{s.Ref(), later[slot][by].Ref()})
		} else {
			kept = append(kept, s)
		}
		later[slot] = append(later[slot], &s)
	}
	slices.Reverse(kept)
	slices.Reverse(replaced)
	return kept, replaced
}

// sourcesBy returns a function that names the signals which a result was made from. It gives "" if those are not known.
func sourcesBy(ctx context.Context, c *client.Client) func(client.Ref) string {
	known := map[client.Ref]string{}
	return func(ref client.Ref) string {
		if _, asked := known[ref]; !asked {
			known[ref] = ""
			// An ID with no version's number may stand for several signals that had a name in turn.
			vague := func(id string) bool { return !strings.Contains(id, "@") }
			if info, err := c.Info(ctx, ref.String()); err == nil && !slices.ContainsFunc(info.Sources, vague) {
				known[ref] = strings.Join(info.Sources, " ")
			}
		}
		return known[ref]
	}
}
