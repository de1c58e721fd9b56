package main

import (
	"context"
	"fmt"
	"os"
	"slices"

	"github.com/kestrel-ridge/chirpdb/client"
)

// withoutOverlaps leaves out of some recordings those whose samples would count twice. A join stands for its members, unless one of
// them has been amended or appended to since, or a third user has made the join. Its members then stand for it, if all were found.
func withoutOverlaps(ctx context.Context, c *client.Client, found []client.Signal) ([]client.Signal, error) {
	latest, left := map[string]*client.Signal{}, map[string]bool{}
	for i, v := range found {
		latest[v.Name] = &found[i]
	}
	members := 0
	for _, join := range found {
		if hasRows(&join) {
			continue
		}
		o := overlap{client: c, found: latest, covered: true}
		if err := o.add(ctx, join.Members); err != nil {
			return nil, err
		}
		isThirdUsers := join.Owner != c.User() && slices.ContainsFunc(o.same, func(v *client.Signal) bool { return v.Owner != join.Owner })
		switch {
		case o.covered && len(o.later) > 0:
			left[join.Name] = true
			fmt.Fprintf(os.Stderr, "note: the join %s is left out, and its members are taken, since it lacks the later %s: join them again\n", join.Ref(), o.later[0].Ref())
		case o.covered && isThirdUsers:
			left[join.Name] = true
			fmt.Fprintf(os.Stderr, "note: %s's join %s is left out, since its members are taken\n", join.Owner, join.Ref())
		default:
			for _, v := range o.later {
				fmt.Fprintf(os.Stderr, "note: %s is taken too, though the join %s has an earlier version of it: join it again\n", v.Ref(), join.Ref())
			}
			for _, v := range o.same {
				if !left[v.Name] {
					left[v.Name], members = true, members+1
				}
			}
		}
	}
	if members > 0 {
		fmt.Fprintf(os.Stderr, "note: %s left out, since a join that was found has the same samples\n", countText(members, "recording is", "recordings are"))
	}
	return slices.DeleteFunc(found, func(v client.Signal) bool { return left[v.Name] }), nil
}

// overlap is what a join reads of some recordings that were found.
type overlap struct {
	client *client.Client
	found  map[string]*client.Signal // by name
	// same are the very versions that it reads, and later are amendments and appends of others.
	same, later []*client.Signal
	// covered says that those have all of its samples.
	covered bool
}

func (o *overlap) add(ctx context.Context, members []client.Member) error {
	for _, m := range members {
		v := o.found[m.Name]
		isSame := v != nil && v.Ref() == m.Ref
		var member client.Signal
		if isSame {
			o.same, member = append(o.same, v), *v
		} else if v != nil || m.Nested > 0 {
			var err error
			if member, err = describeKept(ctx, o.client, m.Ref); err != nil {
				return err
			}
		}
		isLater := v != nil && v.Version > m.Version && (v.Checksum == m.Checksum || v.Start == member.Start && v.Samples > m.Samples)
		if isLater {
			o.later = append(o.later, v)
		}
		if hasRows(&member) {
			o.covered = o.covered && (isSame || isLater)
		} else if err := o.add(ctx, member.Members); err != nil {
			return err
		}
	}
	return nil
}

// describeKept returns a version that is listed or in the trash, or else an empty description.
func describeKept(ctx context.Context, c *client.Client, ref client.Ref) (client.Signal, error) {
	for _, inTrash := range []bool{false, true} {
		for v, err := range c.List(ctx, client.ListRequest{Name: ref.Name, Versions: true, Trash: inTrash}) {
			if err != nil || v.Ref() == ref {
				return v, err
			}
		}
	}
	return client.Signal{}, nil
}
