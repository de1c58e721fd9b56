package client

import (
	"context"
	"errors"
	"iter"
	"maps"
	"net/url"
	"strconv"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func named(path, name string) string { return path + "?name=" + url.QueryEscape(name) }

// Info describes NAME, the latest version of a signal, or NAME@VERSION.
func (c *Client) Info(ctx context.Context, name string) (SignalInfo, error) {
	return call[SignalInfo](ctx, c, brief, get(named("/v1/signal", name)))
}

// InfoToRead is Info for a caller who will read the version. It fails, with the cause, if the description is Withheld.
func (c *Client) InfoToRead(ctx context.Context, name string) (SignalInfo, error) {
	info, err := c.Info(ctx, name)
	if err != nil || !info.Withheld {
		return info, err
	}
	_, release, err := c.Hold(ctx, info.Ref())
	if release(); err != nil {
		return info, err
	}
	return c.Info(ctx, info.Ref().String()) // the caller has just been let in
}

// Inspect is Info, but also has the nodes look for the version's files, and so gives Survives.
func (c *Client) Inspect(ctx context.Context, name string) (SignalInfo, error) {
	return call[SignalInfo](ctx, c, brief, get(named("/v1/signal", name)).with("survives", true))
}

// Remake submits the job that made a result again. The new version has the same name.
func (c *Client) Remake(ctx context.Context, name string) (Job, error) {
	return c.RemakeWithKey(ctx, name, "")
}

// RemakeWithKey is Remake for a job with a Key. A repeat with the same key returns the same job.
func (c *Client) RemakeWithKey(ctx context.Context, name, key string) (Job, error) {
	r, err := call[JobRequest](ctx, c, brief, get(named("/v1/signal/request", name)))
	if err != nil {
		return Job{}, err
	}
	r.Key = key
	return c.Submit(ctx, r)
}

// List yields signals in order of name, looking at r.Limit of them at a time. It
// ends after an error.
func (c *Client) List(ctx context.Context, r ListRequest) iter.Seq2[Signal, error] {
	return func(yield func(Signal, error) bool) {
		for r := r; ; {
			page, err := c.page(ctx, r)
			if err != nil {
				yield(Signal{}, err)
				return
			}
			for _, s := range page.Signals {
				if !yield(s, nil) {
					return
				}
			}
			if r.After = page.Next; r.After == "" {
				return
			}
		}
	}
}

func (c *Client) page(ctx context.Context, r ListRequest) (api.SignalList, error) {
	query := url.Values{
		"name": {r.Name}, "prefix": {r.Prefix}, "after": {r.After},
		"trash": {strconv.FormatBool(r.Trash)}, "versions": {strconv.FormatBool(r.Versions)}, "limit": {strconv.Itoa(r.Limit)},
	}
	maps.Copy(query, r.Query())
	return call[api.SignalList](ctx, c, brief, get("/v1/signals?"+query.Encode()))
}

// Drop removes NAME@VERSION, or every version of NAME. Recordings go to the trash. It
// fails with ErrConflict, and drops nothing, if one of them is brought back or handed over meanwhile.
func (c *Client) Drop(ctx context.Context, name string) (Dropped, error) {
	return c.drop(ctx, name, false)
}

// Purge is Drop without the trash. It also takes the versions that are there already.
func (c *Client) Purge(ctx context.Context, name string) (Dropped, error) {
	return c.drop(ctx, name, true)
}

func (c *Client) drop(ctx context.Context, name string, purge bool) (Dropped, error) {
	ref, err := signal.ParseRef(name)
	if err != nil {
		return Dropped{}, err
	}
	const tries = 5
	for try := 1; ; try++ {
		// The request names the last version it means. Repeated, or acted on late by
		// a paused node, it then spares whatever has taken the name since.
		last, seen, err := c.newest(ctx, ref, false)
		var trashed Signal
		if found := ref.Version > 0 && last.Version > 0; err == nil && purge && !found {
			trashed, seen, err = c.newest(ctx, ref, true)
		}
		if err != nil {
			return Dropped{}, err
		}
		through := max(last.Version, trashed.Version)
		if through == 0 {
			return Dropped{}, errs.NotFound.Errorf("there is no signal %s to drop", name)
		}
		dropped, err := callAsOf[Dropped](ctx, c, seen, remove(named("/v1/signal", name)).with("through", through).with("purge", purge))
		// A recording that is still growing changes by itself. The trash keeps it, whatever else has happened.
		if !errors.Is(err, errs.Conflict) || !last.Open || purge || try == tries {
			return dropped, err
		}
	}
}

// DropLabel removes the results that the user's jobs with a label have made, all or none, and returns them. It spares
// those that were given away, received or loaded, and fails with ErrConflict while any of the jobs is unfinished.
func (c *Client) DropLabel(ctx context.Context, label string) ([]Ref, error) {
	reply, err := c.DropResults(ctx, label)
	return reply.Dropped, err
}

// DropResults is DropLabel, but also returns the results that only lose the label, since a request with IfStale counts on them.
func (c *Client) DropResults(ctx context.Context, label string) (DroppedResults, error) {
	return callAsOfNow[DroppedResults](ctx, c, remove("/v1/results").with("label", label))
}

// newest returns the highest version that ref covers, outside the trash or in it, and the revision at which it last looked.
// The version's number is 0 if there is none.
func (c *Client) newest(ctx context.Context, ref Ref, trash bool) (newest Signal, revision int64, _ error) {
	versions := ListRequest{Name: ref.Name, Versions: true, Trash: trash}
	if ref.Version > 0 {
		versions.After, versions.Limit = Ref{Name: ref.Name, Version: ref.Version - 1}.String(), 1
	}
	for {
		page, err := c.page(ctx, versions)
		if n := len(page.Signals); n > 0 && (ref.Version == 0 || page.Signals[0].Version == ref.Version) {
			newest = page.Signals[n-1]
		}
		if versions.After = page.Next; err != nil || ref.Version > 0 || page.Next == "" {
			return newest, page.Revision, err
		}
	}
}

// Undrop brings NAME@VERSION, or every version of NAME, back from the trash.
func (c *Client) Undrop(ctx context.Context, name string) (Dropped, error) {
	return callAsOfNow[Dropped](ctx, c, post(named("/v1/undrop", name), nil))
}

// UndropInto copies a version from the trash to a new name, for when its own has been taken.
func (c *Client) UndropInto(ctx context.Context, name, into string) (Dropped, error) {
	if err := signal.CheckName(into); err != nil {
		return Dropped{}, err
	}
	return callAsOfNow[Dropped](ctx, c, post(named("/v1/undrop", name), nil).with("into", into))
}

// CloseIngest ends an open ingest, so that jobs can use it. It keeps every saved batch, and makes gaps of those missing before the last.
func (c *Client) CloseIngest(ctx context.Context, name string) (Closed, error) {
	return c.closeIngest(ctx, name, false)
}

// CloseIngestWithGaps is another name for CloseIngest.
func (c *Client) CloseIngestWithGaps(ctx context.Context, name string) (Closed, error) {
	return c.CloseIngest(ctx, name)
}

// CloseIngestAndDiscard ends an open ingest at its first missing batch. Those that were saved beyond it are deleted for good.
// It fails with ErrConflict if the ingest goes on meanwhile.
func (c *Client) CloseIngestAndDiscard(ctx context.Context, name string) (Closed, error) {
	return c.closeIngest(ctx, name, true)
}

func (c *Client) closeIngest(ctx context.Context, name string, discard bool) (Closed, error) {
	info, err := c.Info(ctx, name)
	if err != nil || !info.Open {
		return Closed{SignalInfo: info}, err
	}
	r := post("/v1/ingest/close", api.CloseIngest{Ref: info.Ref(), Saved: !discard, Prefix: discard, Discard: discard})
	if discard {
		return callAsOfNow[Closed](ctx, c, r)
	}
	var closed Closed
	err = c.retry(ctx, lasting, anyNode, func(node int) error { return c.sendInTurn(ctx, node, r, &closed) })
	return closed, err
}

// AcceptLoss makes a new version of a recording, in which whatever is lost
// in both copies is a gap. If nothing is, it returns the latest version.
func (c *Client) AcceptLoss(ctx context.Context, name string) (SignalInfo, error) {
	return callAsOfNow[SignalInfo](ctx, c, post(named("/v1/accept-loss", name), nil))
}

// Check reads every row of a version from disk.
func (c *Client) Check(ctx context.Context, name string) (Check, error) {
	return call[Check](ctx, c, brief, post(named("/v1/check", name), nil))
}

// Redistribute moves a version's rows, and returns when they have moved.
func (c *Client) Redistribute(ctx context.Context, r RedistributeRequest) (Redistributed, error) {
	return setting[Redistributed](ctx, c, post("/v1/redistribute", r))
}

// Seal puts a recording into stripes, unless it is in them already, and returns when those are proven.
func (c *Client) Seal(ctx context.Context, r SealRequest) (Sealed, error) {
	return setting[Sealed](ctx, c, post("/v1/seal", r))
}
