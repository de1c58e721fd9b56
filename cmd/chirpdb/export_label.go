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
	"time"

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
		versioned := i+1 < len(found) && found[i+1].Name == s.Name
		if !versioned && isOfAnotherObservation(ctx, c, path, &s, sourcesOf) {
			fmt.Fprintf(os.Stderr, "note: %s may be of an earlier observation, and is kept\n", path)
			versioned = true
		}
		if versioned {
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

// isOfAnotherObservation reports whether a file that a result would replace may be the only copy of another observation's result.
// The file is taken to be of the version that was its name's latest when it was written.
func isOfAnotherObservation(ctx context.Context, c *client.Client, path string, result *client.Signal, sourcesOf func(client.Ref) string) bool {
	file, err := os.Stat(path)
	if err != nil || !file.Mode().IsRegular() || result.Version == 1 || file.ModTime().After(result.Created) {
		return false
	}
	sources := sourcesOf(result.Ref())
	if earlier := latestAt(ctx, c, result.Name, file.ModTime()); earlier.Version != 0 {
		return sources == "" || sourcesOf(earlier) != sources
	}
	// That version is gone. It had the same input only if it was named for it, and no other signal has had that name.
	return !strings.Contains(result.Name, result.Made.Input.Name) || sources == "" || slices.ContainsFunc(strings.Fields(sources), func(id string) bool {
		text, _, _ := strings.Cut(id, ":") // an ID begins with the signal's first version
		first, err := signal.ParseRef(text)
		return err != nil || first.Version > 1
	})
}

// latestAt returns the last version of a name that was made before some time. It gives none if that may have been deleted, or can't be listed.
func latestAt(ctx context.Context, c *client.Client, name string, at time.Time) (latest client.Ref) {
	for v, err := range c.List(ctx, client.ListRequest{Name: name, Versions: true}) {
		if err != nil {
			break
		} else if v.Created.Before(at) {
			latest = v.Ref()
		} else if v.Version == latest.Version+1 {
			return latest
		}
	}
	return client.Ref{}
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
