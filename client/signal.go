package client

import (
	"context"
	"fmt"
	"iter"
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

// List yields signals in order of name, fetching r.Limit of them at a time. It
// ends after an error.
func (c *Client) List(ctx context.Context, r ListRequest) iter.Seq2[Signal, error] {
	return func(yield func(Signal, error) bool) {
		for after := r.After; ; {
			query := url.Values{
				"name": {r.Name}, "prefix": {r.Prefix}, "after": {after},
				"versions": {strconv.FormatBool(r.Versions)}, "limit": {strconv.Itoa(r.Limit)},
			}
			page, err := call[api.SignalList](ctx, c, brief, get("/v1/signals?"+query.Encode()))
			if err != nil {
				yield(Signal{}, err)
				return
			}
			for _, s := range page.Signals {
				if !yield(s, nil) {
					return
				}
			}
			if after = page.Next; after == "" {
				return
			}
		}
	}
}

// Drop removes NAME@VERSION, or every version of NAME. The reply lists no
// versions if the node that dropped them failed before it could answer.
func (c *Client) Drop(ctx context.Context, name string) (Dropped, error) {
	ref, err := signal.ParseRef(name)
	if err != nil {
		return Dropped{}, err
	}
	// The request names the last version it means. Repeated, or acted on late by
	// a paused node, it then spares whatever has taken the name since.
	var through int64
	versions := ListRequest{Name: ref.Name, Versions: true}
	if ref.Version > 0 {
		versions.After, versions.Limit = Ref{Name: ref.Name, Version: ref.Version - 1}.String(), 1
	}
	for s, err := range c.List(ctx, versions) {
		if err != nil {
			return Dropped{}, err
		}
		if through = s.Version; ref.Version > 0 {
			break
		}
	}
	if through == 0 || ref.Version > 0 && through != ref.Version {
		return Dropped{}, errs.NotFound.Errorf("there is no signal %s to drop", name)
	}
	dropped := Dropped{Name: ref.Name}
	err = c.destroy(ctx, named("/v1/signal", name)+fmt.Sprint("&through=", through), &dropped)
	return dropped, err
}

// Check reads every row of a version from disk.
func (c *Client) Check(ctx context.Context, name string) (Check, error) {
	return call[Check](ctx, c, brief, post(named("/v1/check", name), nil))
}

// Redistribute moves a version's rows, and returns when they have moved.
func (c *Client) Redistribute(ctx context.Context, r RedistributeRequest) (Redistributed, error) {
	return call[Redistributed](ctx, c, brief, post("/v1/redistribute", r))
}
