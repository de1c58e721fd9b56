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
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// exportLabel writes a file for each of the user's results that has a label. One that fails does not stop the others.
func (o *exportOptions) exportLabel(ctx context.Context, c *client.Client) error {
	if !strings.Contains(o.path, api.InputName) {
		return errs.Invalid.Errorf("every result would be written to %s: put %s in that to stand for its name", o.path, api.InputName)
	}
	all, err := listAll(ctx, c, labelled(o.label))
	found := slices.DeleteFunc(slices.Clone(all), func(s client.Signal) bool {
		user := s.LabelUser(cmp.Or(s.Maker, s.Owner))
		if user == "" && slices.Contains([]string{s.Maker, s.Owner}, c.User()) {
			fmt.Fprintf(os.Stderr, "note: %s is left out, since it has changed hands\n", s.Ref())
		}
		return user != c.User()
	})
	if err != nil || len(found) == 0 {
		return cmp.Or(err, errs.NotFound.Errorf("%s has no results with the label %q", c.User(), o.label))
	}
	sourcesOf := sourcesBy(ctx, c)
	found, replaced := withoutReplaced(found, sourcesOf)
	for _, r := range replaced {
		fmt.Fprintf(os.Stderr, "note: %s is left out, since %s has replaced it\n", r.Ref, r.By)
	}
	var failures []error
	exports := []written{}
	for i, s := range found {
		path := strings.ReplaceAll(o.path, api.InputName, s.Name)
		if i+1 < len(found) && found[i+1].Name == s.Name || isOfNamesake(ctx, c, path, &s, sourcesOf) {
			path = strings.ReplaceAll(o.path, api.InputName, s.Ref().String()) // no signal's name has an @
		}
		made, err := o.exportOne(ctx, c, s.Ref().String(), path)
		if ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		} else if err != nil {
			failures = append(failures, fmt.Errorf("%s was not written: %w", s.Ref(), err))
		} else {
			exports = append(exports, made)
		}
	}
	err = report(map[string]any{"exports": exports, "replaced": replaced}, func(w io.Writer) {
		for _, made := range exports {
			made.describe(w)
		}
	})
	return cmp.Or(err, errors.Join(append(failures, checkNoneCame(ctx, c, o.label, all))...))
}

func labelled(label string) client.ListRequest {
	return client.ListRequest{Versions: true, Where: client.Where{Label: label}}
}

// checkNoneCame fails an export that lacks results which a drop of its label would take: those of jobs that
// are under way, or that have ended since the listing. A job ends in the commit of its results, so the jobs are read first.
func checkNoneCame(ctx context.Context, c *client.Client, label string, listed []client.Signal) error {
	active, err := c.Jobs(ctx, client.JobFilter{User: c.User(), Label: label, Active: true})
	if err != nil {
		return err
	} else if len(active) > 0 {
		return errs.Conflict.Errorf("the export lacks the results of unfinished jobs, %d in all: run `chirpdb jobs --label %s --wait`, and export again", len(active), label)
	}
	seen := map[client.Ref]bool{}
	for _, s := range listed {
		seen[s.Ref()] = true
	}
	for s, err := range c.List(ctx, labelled(label)) {
		if err != nil {
			return err
		} else if !seen[s.Ref()] && s.LabelUser(cmp.Or(s.Maker, s.Owner)) == c.User() {
			return errs.Conflict.Errorf("the export lacks %s, which was made while it ran: export again", s.Ref())
		}
	}
	return nil
}

// isOfNamesake reports whether a file that a result would replace may be the only copy of another observation's result.
// It may if another signal had the name of the result's input before, and the file is older than that input.
func isOfNamesake(ctx context.Context, c *client.Client, path string, result *client.Signal, sourcesOf func(client.Ref) string) bool {
	file, err := os.Stat(path)
	if err != nil || !file.Mode().IsRegular() || result.Version == 1 || file.ModTime().After(result.Created) {
		return false
	}
	for id := range strings.FieldsSeq(sourcesOf(result.Ref())) {
		text, _, _ := strings.Cut(id, ":")
		first, err := signal.ParseRef(text)
		if err != nil || first.Version == 1 {
			continue
		}
		if source, err := describeKept(ctx, c, first); err != nil || source.Name == "" || file.ModTime().Before(source.Created) {
			fmt.Fprintf(os.Stderr, "note: %s may be of an earlier signal called %s, and is kept\n", path, first.Name)
			return true
		}
	}
	return false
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
