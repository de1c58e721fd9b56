package member_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member/membertest"
)

// restored returns a cluster whose catalog was restored with loss at some time.
func restored(t *testing.T, nodes int, micros string) *membertest.Cluster {
	c := membertest.New(t, nodes, 1)
	_, err := c.Catalogs[0].Commit(t.Context(), nil, catalog.Put(catalog.RestoredKey, []byte(micros)))
	want(t, err, nil)
	return c
}

func stateOf(t *testing.T, c *catalog.Catalog, key string) member.State {
	e, err := c.Get(t.Context(), key)
	want(t, err, nil)
	n, _ := member.NodeIn(e)
	return n.State
}

func TestARememberedRemovalOnlyDrainsANodeAndOnlyOnce(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, ctx := restored(t, 4, "5"), t.Context()
		settings := slices.Clone(c.Views[0].Nodes())
		settings[3].State = member.Removed
		for _, state := range []member.State{member.Draining, member.Active} {
			want(t, member.Recall(ctx, c.Catalogs[0], settings), nil)
			if got := stateOf(t, c.Catalogs[0], "member/node/000003"); got != state {
				t.Fatalf("the node is %s, not %s", got, state)
			}
			want(t, c.Views[0].Activate(ctx, 3), nil)
		}
	})
}

func TestNodesThatARestoreHasGivenOneAddressCanBeChanged(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, ctx := restored(t, 4, "5"), t.Context()
		view, settings := c.Views[0], slices.Clone(c.Views[0].Nodes())
		c.Stop(3)
		again := member.Node{ID: 4, Addrs: settings[3].Addrs, State: member.Active, Segments: []int{4}}
		settings[3].State = member.Removed
		want(t, member.Recall(ctx, c.Catalogs[0], append(settings, again)), nil)

		want(t, view.Drain(ctx, 4), nil)
		want(t, view.Activate(ctx, 4), nil)
		_, err := view.Replace(ctx, 3, again.Addrs, 1)
		want(t, err, errs.Exists)
		_, err = view.Replace(ctx, 4, again.Addrs, 1)
		want(t, err, nil)
		want(t, view.Remove(ctx, 3), nil)
		_, err = view.Add(ctx, again.Addrs, 1)
		want(t, err, errs.Exists)
	})
}

func TestANodeIsReplacedAtTheAddressOfARemovedOneThatARestoreBroughtBack(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, ctx := restored(t, 5, "5"), t.Context()
		view, settings := c.Views[0], slices.Clone(c.Views[0].Nodes())
		c.Stop(1)
		c.Stop(4)
		settings[4].State = member.Removed
		settings[1].Addrs, settings[1].Generation = settings[4].Addrs, 1
		want(t, member.Recall(ctx, c.Catalogs[0], settings), nil)
		want(t, view.Drain(ctx, 4), nil) // which waits for the view

		_, err := view.Replace(ctx, 4, settings[4].Addrs, 1)
		want(t, err, errs.Exists)
		_, err = view.Replace(ctx, 1, settings[1].Addrs, 2)
		want(t, err, nil)
	})
}

func TestAReplacementThatARemovedNodeHoldsUpNamesTheRemedy(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, ctx := restored(t, 4, "5"), t.Context()
		view, settings := c.Views[0], slices.Clone(c.Views[0].Nodes())
		c.Stop(3)
		again := member.Node{ID: 4, Addrs: settings[3].Addrs, State: member.Active, Segments: []int{4}}
		want(t, member.Recall(ctx, c.Catalogs[0], append(settings, again)), nil)

		_, err := view.Replace(ctx, 4, again.Addrs, 1)
		if want(t, err, errs.Exists); !strings.Contains(err.Error(), "cluster drain 3") {
			t.Errorf("the refusal is %q", err)
		}
		want(t, view.Drain(ctx, 3), nil)
		_, err = view.Replace(ctx, 4, again.Addrs, 1)
		want(t, err, nil)
	})
}

// An earlier restore of the same backup may have put it back in use.
func TestARestoreRetiresNoNodeThatItsBackupLists(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := membertest.New(t, 4, 1)
		settings := slices.Clone(c.Views[0].Nodes())
		settings[3].State = member.Removed
		var states []member.State
		for e, err := range member.Amend(c.Catalogs[0].All(t.Context(), "member/node/", catalog.ListOptions{}), settings, 0) {
			want(t, err, nil)
			n, _ := member.NodeIn(e)
			states = append(states, n.State)
		}
		if len(states) != 4 || states[3] != member.Draining {
			t.Errorf("the nodes are %v", states)
		}
	})
}

func TestARestoreEndsMaintenance(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := membertest.New(t, 3, 1)
		want(t, c.Views[0].Maintain(t.Context(), 2, func([]member.Node) (time.Time, error) { return time.Now().Add(time.Hour), nil }), nil)
		var maintained []bool
		for e, err := range member.Amend(c.Catalogs[0].All(t.Context(), "member/node/", catalog.ListOptions{}), c.Views[0].Nodes(), 0) {
			want(t, err, nil)
			n, _ := member.NodeIn(e)
			maintained = append(maintained, n.Maintained(time.Now))
		}
		if !slices.Equal(maintained, []bool{false, false, false}) {
			t.Errorf("the nodes under maintenance are %v", maintained)
		}
	})
}

func TestARestoredCatalogGivesNoSegmentTwice(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, ctx := restored(t, 3, fmt.Sprint(time.Date(2026, time.June, 1, 0, 0, 0, 0, time.UTC).UnixMicro())), t.Context()
		_, err := c.Views[0].Add(ctx, member.Addrs{Addr: "new.invalid:1"}, 2)
		want(t, err, nil)
		_, err = c.Views[1].Grow(ctx, []int{1}, 1)
		want(t, err, nil)
		if _, err = c.Views[2].Grow(ctx, []int{2, 3, 4, 5}, 0); err != nil {
			t.Errorf("a node that got disks after the backup: %v", err)
		}
	})
}

func TestAMachineWhoseNumberWasGivenAgainIsRefused(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, ctx := restored(t, 3, fmt.Sprint(time.Date(2026, time.June, 1, 0, 0, 0, 0, time.UTC).UnixMicro())), t.Context()
		added, err := c.Views[0].Add(ctx, member.Addrs{Addr: "new.invalid:1"}, 1)
		want(t, err, nil)
		for generation := range 2 {
			old := member.Node{ID: 3, Addrs: member.Addrs{Addr: "old.invalid:1"}, Segments: []int{3}, State: member.Active, Generation: generation}
			want(t, member.Recall(ctx, c.Catalogs[0], []member.Node{old}), nil)
			want(t, member.Introduce(ctx, c.Catalogs[0], old, "old"), errs.Conflict)
		}
		want(t, member.Introduce(ctx, c.Catalogs[0], added, "new"), nil)
	})
}

// A machine that has been given up may claim its place just before it learns so, and the claim outlasts it.
func TestTheClaimOfAWithdrawnMachineHoldsUpNoReplacement(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, ctx := restored(t, 4, "5"), t.Context()
		view, settings := c.Views[0], slices.Clone(c.Views[0].Nodes())
		c.Stop(3)
		settings[3].Generation = 2
		want(t, member.Recall(ctx, c.Catalogs[0], settings), nil)
		want(t, view.Drain(ctx, 2), nil) // which waits for the view

		replaceBeside := func(boot string) error {
			_, err := c.Catalogs[0].Commit(ctx, nil, catalog.PutJSON("member/live/000003", boot))
			want(t, err, nil)
			_, err = view.Replace(ctx, 3, settings[3].Addrs, 3)
			return err
		}
		want(t, replaceBeside("present.2"), errs.Conflict)
		want(t, replaceBeside("withdrawn.1"), nil)
	})
}
