package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/astro/dump"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// A load numbers each name afresh, so the names and numbers in a join's file may mean other data here.
// Each member is therefore known by its own file, which lies beside the join's and has its checksum and description.

func isJoinFile(path string) bool {
	return strings.HasSuffix(strings.TrimSuffix(path, undoneSuffix), joinSuffix)
}

// readHead returns the version that a dump or a join's file describes.
func readHead(path string) (client.Signal, error) {
	file, err := os.Open(path)
	if err != nil {
		return client.Signal{}, errs.Invalid.Errorf("%w: name a dump, or - for standard input", err)
	}
	defer file.Close()
	head, _, err := dump.NewReader(file).Head()
	return head.Signal, err
}

// loadJoin makes a join as its file describes it, with any amendment. It is safe to repeat.
func loadJoin(ctx context.Context, c *client.Client, path string, o client.LoadOptions) (info client.SignalInfo, _ error) {
	want, err := readHead(path)
	if err != nil {
		return info, err
	} else if !want.IsJoin() || !strings.Contains(path, want.Ref().String()) {
		return info, errs.Invalid.Errorf("%s is not a join's file under the name that dump gave it, by which its members' dumps are found", path)
	}
	name, pattern := cmp.Or(o.Name, want.Name), strings.TrimSuffix(strings.TrimSuffix(path, undoneSuffix), joinSuffix)
	// A join of that name with the same checksum may be an earlier try's.
	had, err := c.Info(ctx, name)
	taken := err == nil
	if !taken && !errors.Is(err, errs.NotFound) {
		return info, err
	} else if taken && (hasRows(&had.Signal) || had.Checksum != want.Checksum) {
		return info, errs.Exists.Errorf("signal %s exists: load the join under another name, or drop that first", name)
	}
	var members []string
	var longest client.Access
	private := hasOwnEmbargo(&want)
	for _, m := range want.Members {
		member, dumped, err := loadMember(ctx, c, strings.ReplaceAll(pattern, want.Ref().String(), m.String()), m, o)
		if err != nil {
			return info, fmt.Errorf("%s can't be made without its member %s: %w", want.Ref(), m.Ref, err)
		}
		members, private = append(members, member.Ref().String()), private || isStricter(dumped, member.Access)
		if member.Outlasts(longest) {
			longest = member.Access
		}
	}
	// The join is never more public than it was, even for a moment. A project here may be another than the dumped one of that name.
	join := c.Join
	if private = private || isStricter(want.Access, longest); private {
		join = c.JoinPrivately
		fmt.Fprintf(os.Stderr, "note: %s had an embargo of its own, or one that its members here lack, and is private to its owner until they `set` its project\n", name)
	}
	if private && taken && !hasOwnEmbargo(&had.Signal) {
		if _, err := c.Set(ctx, client.SetRequest{Signal: name, Project: new(api.OwnerOnly)}); err != nil {
			return info, fmt.Errorf("%s exists, but is not yet private: %w", name, err)
		}
	}
	if info, err = join(ctx, name, members...); err == nil && !isAsDumped(&info.Signal, &want) {
		info, err = c.Amend(ctx, amendmentTo(&want, &info.Signal))
	}
	if err != nil {
		return info, err
	} else if !isAsDumped(&info.Signal, &want) {
		return info, errs.Conflict.Errorf("%s has been made, but is not described as %s was: compare the two, and amend it", info.Ref(), want.Ref())
	}
	return giveOwner(ctx, c, info, cmp.Or(o.Owner, want.Owner))
}

func hasOwnEmbargo(v *client.Signal) bool {
	return slices.ContainsFunc(v.Embargoes, func(e client.Embargo) bool { return strings.HasPrefix(e.Signal, v.Name+"@") })
}

// isStricter reports whether a dumped embargo still holds, and lasts longer than one here.
func isStricter(dumped, here client.Access) bool {
	return !dumped.PublicAt(time.Now()) && dumped.Outlasts(here)
}

// loadMember returns the version that has a member's samples and description, and loads it if there is none.
// It also returns the access that the member had. stem is the name that its dump would have.
func loadMember(ctx context.Context, c *client.Client, stem string, m client.Member, o client.LoadOptions) (info client.SignalInfo, dumped client.Access, _ error) {
	paths := []string{stem, stem + undoneSuffix, stem + joinSuffix, stem + joinSuffix + undoneSuffix}
	path := paths[max(0, slices.IndexFunc(paths, exists))]
	want, err := readHead(path)
	if err != nil {
		return info, dumped, err
	} else if want.Ref() != m.Ref || want.Checksum != m.Checksum {
		return info, dumped, errs.Conflict.Errorf("%s is the dump of other samples", path)
	}
	o.Name = fmt.Sprintf("%s.v%d", m.Name, m.Version)
	for _, name := range []string{m.String(), o.Name, m.Name} {
		switch had, err := c.Info(ctx, name); {
		case err == nil && isAsDumped(&had.Signal, &want):
			return had, want.Access, nil
		case err != nil && !errors.Is(err, errs.NotFound):
			return info, dumped, err
		case err != nil && name == m.Name && want.IsJoin(): // or the load of its own file would make it twice
			o.Name = m.Name
		}
	}
	if want.IsJoin() {
		info, err = loadJoin(ctx, c, path, o)
		return info, want.Access, err
	}
	file, err := os.Open(path)
	if err != nil {
		return info, dumped, err
	}
	defer file.Close()
	bar := newProgress("load " + path)
	info, err = c.Load(ctx, file, o, bar.Set)
	if bar.Close(); err == nil {
		fmt.Fprintf(os.Stderr, "note: %s is loaded as %s\n", path, info.Ref())
	}
	return info, want.Access, err
}

// isAsDumped reports whether a version has the samples and the description of a dumped one.
func isAsDumped(v, dumped *client.Signal) bool {
	sameBand := v.FreqMHz == dumped.FreqMHz && v.BWMHz == dumped.BWMHz && v.Rate == dumped.Rate
	return v.Checksum == dumped.Checksum && v.Samples == dumped.Samples && sameBand && v.Start == dumped.Start && maps.Equal(v.Header, dumped.Header)
}

// amendmentTo returns the request that gives a join a dumped description.
func amendmentTo(want, join *client.Signal) client.AmendRequest {
	r := client.AmendRequest{Signal: join.Ref().String(), FreqMHz: want.FreqMHz, BWMHz: want.BWMHz, Rate: want.Rate, Start: want.Start.String(), Header: map[string]string{}}
	for _, header := range []map[string]string{want.Header, join.Header} {
		for key := range header {
			if want.Header[key] != join.Header[key] {
				r.Header[key] = want.Header[key]
			}
		}
	}
	return r
}

// giveOwner gives a join to an owner, if the caller may.
func giveOwner(ctx context.Context, c *client.Client, join client.SignalInfo, owner string) (client.SignalInfo, error) {
	if owner != join.Owner {
		if _, err := c.Set(ctx, client.SetRequest{Signal: join.Name, Owner: owner}); errors.Is(err, errs.Unavailable) {
			return join, err
		} else if err != nil {
			fmt.Fprintf(os.Stderr, "note: %s was %s's, and is now yours: %v\n", join.Ref(), owner, err)
		}
	}
	return c.Info(ctx, join.Ref().String())
}
