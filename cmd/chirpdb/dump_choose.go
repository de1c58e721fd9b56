package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// dumpChoice is the versions that a folder needs: those that some conditions find, the latest version of each recording
// among them, and the members of each join. A member may be in the trash, and need not meet the conditions.
type dumpChoice struct {
	client *client.Client
	// chosen has each version once, and a join after its members.
	chosen []chosenVersion
	// latest has the number of each chosen recording's latest version, not counting an open ingest. It lacks a name that is free.
	latest map[string]int64

	seen map[client.Ref]bool
	// recordings has the listed versions of each recording whose name has the prefix, and of the others that have been asked for.
	recordings map[string][]client.Signal
	prefix     string
	// trash is nil until a member is looked for there.
	trash map[client.Ref]client.Signal
}

// chosenVersion is a version, and the listed one by which it is read: itself, or a join.
type chosenVersion struct {
	client.Signal
	listed client.Ref
}

// hasRows is false for a join, whose rows are its members'. An amendment's dump has its recording's.
func hasRows(v *client.Signal) bool { return !v.IsJoin() || v.IsAmendment() }

func chooseDumps(ctx context.Context, c *client.Client, find client.ListRequest) (*dumpChoice, error) {
	find.Versions = true
	found, err := listAll(ctx, c, find)
	if err != nil {
		return nil, err
	} else if len(found) == 0 {
		return nil, errs.NotFound.Errorf("no version meets these conditions: try them with `chirpdb list --versions`")
	}
	recordings, every := found, client.Where{Kind: api.Recording}
	if find.Query().Encode() != every.Query().Encode() {
		if recordings, err = listAll(ctx, c, client.ListRequest{Prefix: find.Prefix, Versions: true, Where: every}); err != nil {
			return nil, err
		}
	}
	d := &dumpChoice{client: c, latest: map[string]int64{}, seen: map[client.Ref]bool{}, recordings: map[string][]client.Signal{}, prefix: find.Prefix}
	for _, v := range recordings {
		d.recordings[v.Name] = append(d.recordings[v.Name], v)
	}
	for _, v := range found {
		if v.Open {
			fmt.Fprintf(os.Stderr, "note: %s is still being ingested, and is left out\n", v.Ref())
		} else if err := d.add(ctx, v, v.Ref()); err != nil {
			return nil, err
		}
	}
	return d, nil
}

// add chooses a version, and all that must go with it.
func (d *dumpChoice) add(ctx context.Context, v client.Signal, listed client.Ref) error {
	if d.seen[v.Ref()] {
		return nil
	}
	d.seen[v.Ref()] = true
	if !hasRows(&v) {
		for _, m := range v.Members {
			if err := d.addMember(ctx, m.Ref, v.Owner, listed); err != nil {
				return err
			}
		}
	}
	d.chosen = append(d.chosen, chosenVersion{v, listed})
	if v.Made != nil {
		return nil
	}
	versions, err := d.versionsOf(ctx, v.Name)
	for _, latest := range slices.Backward(versions) {
		if !latest.Open {
			d.latest[v.Name] = latest.Version
			return d.add(ctx, latest, latest.Ref())
		}
	}
	return err
}

// addMember is add for a version that a listed join reads, itself or through another join. Only its owner's joins read it in the trash.
func (d *dumpChoice) addMember(ctx context.Context, member client.Ref, joinsOwner string, join client.Ref) error {
	versions, err := d.versionsOf(ctx, member.Name)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(versions, func(v client.Signal) bool { return v.Ref() == member }); i >= 0 {
		return d.add(ctx, versions[i], member)
	}
	if err := d.listTrash(ctx); err != nil {
		return err
	}
	dropped, found := d.trash[member]
	if found && dropped.Owner == joinsOwner {
		return d.add(ctx, dropped, join)
	}
	info, err := d.client.Info(ctx, join.String())
	if err != nil {
		return err
	} else if info.Unreadable == "" {
		return errs.Conflict.Errorf("%s, a member of %s, changed while the versions were listed, so nothing is dumped: run this again", member, join)
	}
	fmt.Fprintf(os.Stderr, "note: %s is left out: %s\n", member, info.Unreadable)
	return nil
}

// versionsOf returns the listed versions of a name, if it is a recording's.
func (d *dumpChoice) versionsOf(ctx context.Context, name string) (_ []client.Signal, err error) {
	if _, known := d.recordings[name]; !known && !strings.HasPrefix(name, d.prefix) {
		d.recordings[name], err = listAll(ctx, d.client, client.ListRequest{Name: name, Versions: true, Where: client.Where{Kind: api.Recording}})
	}
	return d.recordings[name], err
}

func (d *dumpChoice) listTrash(ctx context.Context) error {
	if d.trash != nil {
		return nil
	}
	dropped, err := listAll(ctx, d.client, client.ListRequest{Trash: true})
	d.trash = map[client.Ref]client.Signal{}
	for _, v := range dropped {
		d.trash[v.Ref()] = v
	}
	return err
}

// isUndone reports whether a version is later than its recording's latest, and so has been dropped.
func (d *dumpChoice) isUndone(ref client.Ref) bool {
	latest, listed := d.latest[ref.Name]
	return listed && ref.Version > latest
}
