package host_test

import (
	"bytes"
	"context"
	"flag"
	"net/http"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/etcd"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

var resume = flag.Bool("resume", false, "have the member with undone entries return from a pause, not a crash, which takes longer")

func (c *cluster) raftLog(node int) etcd.Log {
	return must(etcd.ReadLog(filepath.Join(c.catalogDir(node), "member-0"), 0))
}

// Two members of three can commit, but two witnesses of four cannot make that safe.
func TestAnUnwitnessedCommitIsShownToNobody(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.write(1)
	follower := must(c.Catalog().Follow(t.Context(), "key/"))
	victim := (c.leader() + 1) % 3
	c.closePort()
	c.kill(victim)
	briefly := func() context.Context {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		t.Cleanup(cancel)
		return ctx
	}
	const old, young = "key/000000", "key/young"
	if _, err := c.Catalog().Commit(briefly(), nil, catalog.Put(young, nil), catalog.Delete(old)); err == nil {
		t.Fatal("a commit was acknowledged by two witnesses")
	}
	if e, err := c.Catalog().Get(briefly(), young); err == nil && e.Rev != 0 {
		t.Error("a read saw the new key")
	}
	if e, err := c.Catalog().Get(briefly(), old); err == nil && e.Rev == 0 {
		t.Error("a read saw the deletion")
	}
	if list, _, err := c.Catalog().List(briefly(), "key/", catalog.ListOptions{}); err == nil && list[0].Key != old {
		t.Error("a listing saw the commit")
	}
	if follower.Get(young).Rev != 0 {
		t.Error("a follower saw the commit")
	}

	c.start(victim)
	c.await("a commit", func() bool {
		_, err := c.Catalog().Commit(t.Context(), nil, catalog.Put(young, nil))
		return err == nil
	})
	c.await("the follower to see it", func() bool { return follower.Get(young).Rev != 0 })
}

// Node 0 votes for node 2, which is then not heard of, and forgets that it did. Were that term or an
// earlier one used again, node 2 could return as its leader and overwrite what had been committed.
func TestAMemberThatForgetsItsVoteNeverReturnsToThatTerm(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	tls := c.identity(2, 0).Client(trust.AnyNode)
	clusterID := must(pb.NewMaintenanceClient(c.dial(0)).Status(t.Context(), &pb.StatusRequest{})).Header.ClusterId
	c.kill(1, 2)
	putBack, voter := c.copyDisk(0), c.raftLog(0)
	term := voter.End.Term + 100
	ask := must(http.NewRequestWithContext(t.Context(), http.MethodPost, catalog.Scheme+c.nodes[0].CatalogAddr+"/raft", bytes.NewReader(must(proto.Marshal(&raftpb.Message{
		Type: raftpb.MsgVote.Enum(), From: new(c.raftLog(2).ID), To: &voter.ID, Term: &term,
		LogTerm: &voter.End.Term, Index: new(voter.End.Index + 100), Context: []byte("CampaignTransfer"),
	})))))
	ask.Header.Set("X-Etcd-Cluster-ID", types.ID(clusterID).String())
	ask.Header.Set("X-Server-Version", version.Version)
	reply, err := (&http.Transport{TLSClientConfig: tls, DisableKeepAlives: true}).RoundTrip(ask)
	check(err)
	if check(reply.Body.Close()); reply.StatusCode != http.StatusNoContent {
		t.Fatalf("the request for a vote got %s", reply.Status)
	}
	c.kill(0)
	putBack()
	c.start(0, 1)
	c.verify()
	c.write(1)
	if now := c.raftLog(0).End.Term; now <= term {
		t.Errorf("it was asked to vote in term %d, and has since committed in term %d", term, now)
	}

	// Nor may a commit from before the start be witnessed late, when the member has been judged without it.
	peers := rpc.NewPeers(2, c.identity(2, 0), func(node int) string { return c.nodes[node].Addr })
	defer peers.Close()
	var receipt struct{ Era catalog.Mark }
	late := catalog.Mark{Term: term, Index: voter.End.Index + 1}
	if check(peers.Call(t.Context(), 3, rpc.Prefix+"catalog/witness", late, &receipt)); !late.Before(receipt.Era) {
		t.Errorf("a witness took %v as current, in era %v", late, receipt.Era)
	}
}

// Nodes 0 and 2 commit what too few witnesses hear of. Node 0 forgets it, and goes on with node 1.
// Raft has no rule for node 2, which has applied entries that are no longer in the log.
func TestAMemberWhoseEntriesWereUndoneIsRebuilt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.write(1)
	c.awaitWhole()
	putBack := c.copyDisk(0)
	c.kill(1, 3)
	for had := c.raftLog(2).End; c.raftLog(2).End.Index < had.Index+10; {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		_, _ = c.Catalog().Commit(ctx, nil, catalog.Put("key/undone", nil)) // nobody is told that it was made
		cancel()
	}
	c.signal(2, syscall.SIGSTOP)
	c.kill(0)
	putBack()
	c.start(0, 1, 3)
	c.verify()
	c.write(1)
	if *resume {
		c.signal(2, syscall.SIGCONT)
	} else {
		c.kill(2)
		c.start(2)
	}
	c.awaitLog(2, "starting afresh")
	c.awaitWhole()
	c.kill(0)
	c.write(1)
	c.verify()
}
