package user_test

import (
	"context"
	"errors"
	"regexp"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/user"
)

func account(name, serial string, admin bool) api.Account {
	return api.Account{User: api.User{Caller: api.Caller{Name: name, Admin: admin}}, Serial: serial}
}

func expect(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

// twoNodes returns two nodes' registries, in a cluster whose first user is root.
func twoNodes(t *testing.T) (nodes [2]*user.Registry, restart func() *user.Registry) {
	member, next := catalogtest.Start(t), 0
	restart = func() *user.Registry {
		next++
		r, err := user.New(t.Context(), catalogtest.Client(t, next, member), account("root", "1", true))
		expect(t, err, nil)
		return r
	}
	return [2]*user.Registry{restart(), restart()}, restart
}

func TestRemovalEndsAccessEverywhereForGood(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		nodes, _ := twoNodes(t)
		ctx := t.Context()
		expect(t, nodes[0].Add(ctx, account("ann", "2", false)), nil)
		expect(t, nodes[0].Add(ctx, account("ann", "2", false)), nil)
		expect(t, nodes[0].Add(ctx, account("ann", "3", true)), errs.Exists)
		if who, err := nodes[1].Check(ctx, "ann", "2"); err != nil || who != (api.Caller{Name: "ann"}) {
			t.Fatal(who, err)
		}
		working, stop := nodes[1].Guard(ctx, "ann", "2")
		defer stop()

		expect(t, nodes[0].Remove(ctx, "ann", time.Time{}), nil)
		_, err := nodes[1].Check(ctx, "ann", "2")
		expect(t, err, errs.Denied)
		<-working.Done()
		expect(t, context.Cause(working), errs.Denied)

		expect(t, nodes[0].Add(ctx, account("ann", "3", false)), nil)
		_, err = nodes[1].Check(ctx, "ann", "3")
		expect(t, err, nil)
		_, err = nodes[1].Check(ctx, "ann", "2")
		expect(t, err, errs.Denied)
		if nodes[1].WasValid("ann", "2") {
			t.Error("the old credential is still remembered as good")
		}
	})
}

func TestOneAdministratorAlwaysRemains(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		nodes, restart := twoNodes(t)
		ctx := t.Context()
		expect(t, nodes[0].Remove(ctx, "root", time.Time{}), errs.Invalid)
		expect(t, nodes[0].Add(ctx, account("boss", "2", true)), nil)

		outcomes := make(chan error)
		go func() { outcomes <- nodes[0].Remove(ctx, "root", time.Time{}) }()
		go func() { outcomes <- nodes[1].Remove(ctx, "boss", time.Time{}) }()
		a, b := <-outcomes, <-outcomes
		if (a == nil) == (b == nil) {
			t.Fatalf("exactly one removal should succeed: %v, %v", a, b)
		}
		expect(t, errors.Join(a, b), errs.Invalid)

		if users, err := restart().List(ctx); err != nil || len(users) != 1 || !users[0].Admin {
			t.Fatal(users, err)
		}
	})
}

func TestARestartDoesNotReviveTheFirstUser(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		nodes, restart := twoNodes(t)
		expect(t, nodes[0].Add(t.Context(), account("boss", "2", true)), nil)
		expect(t, nodes[0].Remove(t.Context(), "root", time.Time{}), nil)
		_, err := restart().Check(t.Context(), "root", "1")
		expect(t, err, errs.Denied)
	})
}

func TestALateAddDoesNotUndoARemoval(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		nodes, _ := twoNodes(t)
		ctx, ann := t.Context(), account("ann", "2", false)
		expect(t, nodes[0].Add(ctx, ann), nil)
		expect(t, nodes[0].Remove(ctx, "ann", time.Time{}), nil)
		expect(t, nodes[1].Add(ctx, ann), errs.Conflict)
		_, err := nodes[1].Check(ctx, "ann", "2")
		expect(t, err, errs.Denied)
	})
}

func TestDecoySaltsLookRealAndAreTheSameEverywhere(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		nodes, restart := twoNodes(t)
		salt := string(nodes[0].Decoy("nobody").Salt)
		if !regexp.MustCompile(`^[A-Z2-7]{26}$`).MatchString(salt) || salt == string(nodes[0].Decoy("noone").Salt) {
			t.Errorf("the salt is %q", salt)
		}
		for _, other := range []*user.Registry{nodes[1], restart()} {
			if theirs := string(other.Decoy("nobody").Salt); theirs != salt {
				t.Errorf("one node gives %q, and another %q", salt, theirs)
			}
		}
	})
}
