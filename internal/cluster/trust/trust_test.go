package trust

import (
	"crypto/tls"
	"errors"
	"maps"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type authorities struct{ nodes, users Authority }

func newAuthorities() authorities {
	return authorities{must(NewAuthority("nodes")), must(NewAuthority("users"))}
}

func (a authorities) node(number, generation int) *Identity {
	return must(NewIdentity(must(a.nodes.IssueNode(number, generation, "127.0.0.1", "host.example")), a.nodes.Cert, a.users.Cert))
}

func (a authorities) user(name string) *Identity {
	return must(NewIdentity(must(a.users.IssueUser(name)), a.nodes.Cert, nil))
}

// shake returns whom the server sees, if both ends accept the other.
func shake(client, server *tls.Config) (Peer, error) {
	near, far := net.Pipe()
	defer far.Close()
	accepted := make(chan error)
	go func() {
		_, err := tls.Client(near, client).Read(make([]byte, 1))
		near.Close()
		accepted <- err
	}()
	// The pipe has no buffer, so two ends that both write an alert would wait for ever.
	_ = far.SetDeadline(time.Now().Add(10 * time.Second))
	conn := tls.Server(far, server)
	_, err := conn.Write([]byte{1})
	far.Close()
	if err = errors.Join(err, <-accepted); err != nil {
		return Peer{}, err
	}
	return PeerOf(new(conn.ConnectionState())), nil
}

func TestWhoMayTalkToWhom(t *testing.T) {
	ours, theirs := newAuthorities(), newAuthorities()
	node, ann := ours.node(1, 0), ours.user("ann")
	stranger := must(NewIdentity(must(theirs.users.IssueUser("ann")), ours.nodes.Cert, nil))
	nodesOnly := must(NewIdentity(must(ours.nodes.IssueNode(1, 0)), ours.nodes.Cert, nil))
	for name, test := range map[string]struct {
		client *tls.Config
		server *Identity
		ok     bool
	}{
		"a user, any node":             {ann.Client(AnyNode), node, true},
		"a user, by address":           {ann.Client("127.0.0.1"), node, true},
		"a user, by host name":         {ann.Client("host.example"), node, true},
		"a node, the node it meant":    {ours.node(2, 0).Client(NodeName(1)), node, true},
		"a node, another node":         {ours.node(2, 0).Client(NodeName(3)), node, false},
		"another cluster's user":       {stranger.Client(AnyNode), node, false},
		"another cluster's node":       {ann.Client(AnyNode), theirs.node(1, 0), false},
		"a user who poses as a node":   {node.Client(AnyNode), ours.user(AnyNode), false},
		"a user, a port for nodes":     {ann.Client(AnyNode), nodesOnly, false},
		"a node, a port for its peers": {node.Client(AnyNode), nodesOnly, true},
	} {
		if _, err := shake(test.client, test.server.Server()); (err == nil) != test.ok {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAUserIsNoNodeWhateverTheName(t *testing.T) {
	a := newAuthorities()
	for _, name := range []string{"ann", AnyNode, NodeName(1)} {
		user := a.user(name)
		peer, err := shake(user.Client(AnyNode), a.node(0, 0).Server())
		if err != nil || peer.IsNode || peer.Name != name || peer != user.Self() || peer.Serial == a.user(name).Self().Serial {
			t.Errorf("%s is seen as %+v: %v", name, peer, err)
		}
	}
}

func TestNoClockIsTooFarOutForACertificate(t *testing.T) {
	a := newAuthorities()
	for _, year := range []int{1970, 2000, 2200} {
		client, server := a.user("ann").Client(AnyNode), a.node(0, 0).Server()
		client.Time = func() time.Time { return time.Date(year, 1, 1, 0, 0, 1, 0, time.UTC) }
		server.Time = client.Time
		if _, err := shake(client, server); err != nil {
			t.Errorf("in %d: %v", year, err)
		}
	}
}

func TestWithdrawnGenerationsAreRefused(t *testing.T) {
	a, w := newAuthorities(), Withdrawn{}
	w.Note(1, 2, false)
	w.Note(1, 1, false) // old news
	w.Note(2, 0, true)
	ann := a.user("ann")
	settings := ann.Client(AnyNode) // made before the withdrawal
	ann.Withdraw(w)
	for who, want := range map[[2]int]error{{0, 0}: nil, {1, 1}: errs.Denied, {1, 2}: nil, {1, 3}: nil, {2, 9}: errs.Denied} {
		node := a.node(who[0], who[1])
		if _, err := shake(settings, node.Server()); !errors.Is(err, want) || !errors.Is(ann.Admit(node.Self()), want) {
			t.Errorf("node %d, generation %d: %v", who[0], who[1], err)
		}
	}
	if ann.Withdraw(Withdrawn{0: Forever}); ann.Admit(a.user("bob").Self()) != nil {
		t.Error("a user was taken for node 0")
	}
}

func TestListsMergeInAnyOrderAndOnlyGrow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() Withdrawn {
		w := Withdrawn{}
		for range random.IntN(6) {
			w.Note(random.IntN(4), random.IntN(4), random.IntN(8) == 0)
		}
		return w
	}
	for range 200 {
		a, b := draw(), draw()
		before, both := maps.Clone(a), a.With(b)
		if !maps.Equal(both, b.With(a)) || !maps.Equal(both, both.With(a)) || !maps.Equal(a, before) {
			t.Fatalf("%v with %v gives %v", before, b, both)
		}
		for node := range 4 {
			if both[node] != max(a[node], b[node]) {
				t.Fatalf("%v with %v gives %v", a, b, both)
			}
		}
	}
}

func TestDamagedFilesAreRefused(t *testing.T) {
	a, junk := newAuthorities(), []byte("junk")
	own := must(a.users.IssueUser("ann"))
	_, wrongKey := NewIdentity(Pair{own.Cert, a.users.Key}, a.nodes.Cert, nil)
	_, noNodes := NewIdentity(own, junk, nil)
	_, noUsers := NewIdentity(own, a.nodes.Cert, junk)
	_, noSigner := Authority{a.users.Cert, junk}.IssueUser("ann")
	if wrongKey == nil || noNodes == nil || noUsers == nil || noSigner == nil {
		t.Error(wrongKey, noNodes, noUsers, noSigner)
	}
}
