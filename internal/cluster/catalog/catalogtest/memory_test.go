package catalogtest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// converse makes seeded calls of every kind, and returns all that was answered, revisions included.
func converse(t *testing.T, server catalog.Member, seed uint64) (answers []string) {
	ctx, r := t.Context(), rand.New(rand.NewPCG(seed, 0))
	c := Client(t, 0, server)
	note := func(what string, v any, err error) {
		if err != nil {
			v = errs.From(err).Kind
		}
		answers = append(answers, fmt.Sprint(what, " ", v))
	}
	show := func(entries ...catalog.Entry) (text string) {
		for _, e := range entries {
			text += fmt.Sprintf("%s=%s@%d ", e.Key, e.Value, e.Rev)
		}
		return text
	}
	prefix := func() string { return []string{"k/", "k/a/", "k/b/", "k/a/1"}[r.IntN(4)] }
	key := func() string { return fmt.Sprintf("k/%c/%d", 'a'+r.IntN(2), r.IntN(4)) }
	follower, err := c.Follow(ctx, "k/")
	if err != nil {
		t.Fatal(err)
	}
	for i := range 300 {
		held, err := c.Get(ctx, key())
		note("get", show(held), err)
		_, now, _ := c.List(ctx, "k/", catalog.ListOptions{})
		past := max(1, now-r.Int64N(8))
		conds := []catalog.Cond{held.Same(), held.Same(), {Key: key()}, catalog.Exists(key()), catalog.Empty(prefix()), catalog.Unchanged(prefix(), past)}
		ops := []catalog.Op{catalog.PutJSON(key(), i), catalog.PutJSON(key(), -i), catalog.PutJSON(key(), i).InSession(), catalog.Delete(key()), catalog.DeletePrefix(prefix())}
		r.Shuffle(len(conds), func(i, j int) { conds[i], conds[j] = conds[j], conds[i] })
		r.Shuffle(len(ops), func(i, j int) { ops[i], ops[j] = ops[j], ops[i] })
		switch r.IntN(8) {
		case 0:
			o := catalog.ListOptions{After: []string{"", key()}[r.IntN(2)], Limit: r.IntN(4), Descending: r.IntN(2) == 0, KeysOnly: r.IntN(2) == 0, Rev: past * r.Int64N(2)}
			entries, rev, err := c.List(ctx, prefix(), o)
			note(fmt.Sprintf("list %+v", o), fmt.Sprint(show(entries...), rev), err)
		case 1:
			lists, err := c.ListMany(catalog.ReadingAt(ctx, past), prefix(), prefix())
			note("lists", show(slices.Concat(lists...)...), err)
		case 2: // a claim goes with its lease
			other := Client(t, 1, server)
			_, err := other.Claim(ctx, nil, "k/claim", i)
			note("claim", nil, err)
			claim, err := c.Get(ctx, "k/claim")
			note("claimed", show(claim), err)
			note("revoke", nil, c.Revoke(ctx, claim))
			note("revoke again", nil, c.Revoke(ctx, claim))
			other.Close()
		default:
			rev, err := c.Commit(ctx, conds[:r.IntN(3)], ops[:1+r.IntN(2)]...)
			note("commit", rev, err)
		}
	}
	for i := range 9 {
		rev, err := c.Commit(ctx, nil, []catalog.Op{catalog.PutJSON("kept", i), catalog.PutJSON("other", i), catalog.PutJSON("kept", i), catalog.PutJSON("kept", i), catalog.Delete("kept")}[i%5])
		note("write", rev, err)
		for _, after := range []int64{0, rev - 2, rev} {
			history, err := c.History(catalog.ReadingAt(ctx, rev-int64(i%2)), "kept", after, "other")
			note("history", fmt.Sprint(show(history.Entries...), show(history.Beside...), history.Whole, history.Rev), err)
		}
	}
	last, err := c.Commit(ctx, nil, catalog.Put("k/last", nil))
	note("last", last, err)
	wait, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	for changed := follower.Changed(); follower.Rev() < last && wait.Err() == nil; changed = follower.Changed() {
		select {
		case <-changed:
		case <-wait.Done():
		}
	}
	note("followed", show(follower.Entries()...), wait.Err())
	return answers
}

func TestMemoryAnswersAsEtcdDoes(t *testing.T) {
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	NewMemory(1).Register(server)
	go server.Serve(port) //nolint:errcheck // it ends with the test
	t.Cleanup(server.Stop)
	want, got := converse(t, Start(t), 1), converse(t, catalog.Member{Addr: port.Addr().String()}, 1)
	for i := range want {
		if got[i] != want[i] {
			t.Fatalf("answer %d is %q, and etcd's is %q", i, got[i], want[i])
		}
	}
}

func TestNoPageOfAListingHasMuchMoreThanItsBytesWhateverItsRecords(t *testing.T) {
	const records, long = 90, 200 << 10
	check := func(t *testing.T) {
		c, ctx := New(t), t.Context()
		var want []string
		for i := range records { // the short ones come first, and give no warning
			want = append(want, fmt.Sprintf("k/%02d", i))
			if _, err := c.Commit(ctx, nil, catalog.Put(want[i], make([]byte, long*(i/70)))); err != nil {
				t.Fatal(err)
			}
		}
		for _, o := range []catalog.ListOptions{{}, {Latest: true, FirstPage: 3}, {Descending: true}} {
			var got []string
			for page, err := range c.Pages(ctx, "k/", o) {
				bytes := 0
				for _, e := range page.Entries {
					got, bytes = append(got, e.Key), bytes+len(e.Value)
				}
				if err != nil || bytes > catalog.PageBytes+long {
					t.Fatalf("%+v: a page has %d bytes (%v)", o, bytes, err)
				}
			}
			if o.Descending {
				slices.Reverse(got)
			}
			if all, _, err := c.List(ctx, "k/", o); err != nil || len(all) != records || !slices.Equal(got, want) {
				t.Errorf("%+v: the pages have %v, and the list has %d (%v)", o, got, len(all), err)
			}
		}
	}
	t.Run("etcd", check)
	t.Run("in memory", func(t *testing.T) { memnet.Test(t, check) })
}
