package client

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
)

const (
	// relearnAfter is how long a client relies on what it has learnt.
	relearnAfter = time.Minute
	// Two nodes are asked at once, and one more for each that fails or disagrees and
	// after each askAnother, up to mostAsked. Every one costs a handshake.
	mostAsked  = 8
	askAnother = 50 * time.Millisecond
	// secondOpinion is how long the others have once one node has answered.
	secondOpinion = 2 * time.Second
)

// vettedPeers calls nodes only after learning from the cluster which certificates have been withdrawn.
// The user's directory may be older than a withdrawal, and a withdrawn node would not tell.
type vettedPeers struct {
	*rpc.Peers
	credential *config.Credential
	addresses  func() []string // by node
	learning   singleflight.Group
	learnt     atomic.Pointer[time.Time]
	// avoid is what the latest reply had in api.AvoidHeader.
	avoid atomic.Pointer[[]int]
}

func newVettedPeers(credential *config.Credential, addresses func() []string) *vettedPeers {
	p := &vettedPeers{credential: credential, addresses: addresses}
	p.Peers = rpc.NewPeers(-1, credential.Identity, func(node int) string {
		if all := addresses(); node < len(all) {
			return all[node]
		}
		return ""
	}).Saying(api.ReleaseHeader, api.Release)
	var kept rpc.Withdrawn
	if text, err := os.ReadFile(p.file()); err == nil && json.Unmarshal(text, &kept) == nil { // or else it is learnt again
		credential.Identity.Withdraw(kept)
	}
	return p
}

// file keeps what has been learnt, for a day when only a withdrawn node answers.
func (p *vettedPeers) file() string {
	return filepath.Join(p.credential.Dir, "withdrawn-"+p.credential.Cluster+".json")
}

// Do is that of rpc.Peers.
func (p *vettedPeers) Do(ctx context.Context, node int, method, path string, body ...[]byte) (*rpc.Reply, error) {
	if _, err := p.vet(ctx, node); err != nil {
		return nil, err
	}
	reply, err := p.Peers.Do(ctx, node, method, path, body...)
	if err == nil {
		p.credential.NoteOrigin(reply.Header)
		var avoid []int
		_ = json.Unmarshal([]byte(reply.Header.Get(api.AvoidHeader)), &avoid) // it is usually absent
		p.avoid.Store(&avoid)
	}
	return reply, err
}

// unsound reports whether the cluster last said that a node is down, slow or flapping.
func (p *vettedPeers) unsound(node int) bool {
	avoid := p.avoid.Load()
	return avoid != nil && slices.Contains(*avoid, node)
}

// vet learns of withdrawals if that is due, and then returns the nodes that were first to answer.
func (p *vettedPeers) vet(ctx context.Context, first int) (quickest []int, _ error) {
	if at := p.learnt.Load(); at != nil && time.Since(*at) <= relearnAfter {
		return nil, nil
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case shared := <-p.learning.DoChan("", func() (any, error) { return p.learn(context.WithoutCancel(ctx), first) }):
		return shared.Val.([]int), shared.Err
	}
}

// learn asks one node and some others, and returns two that agree, if any do. It fails only if none can be reached.
func (p *vettedPeers) learn(ctx context.Context, first int) (agreed []int, _ error) {
	nodes, addresses := []int{first}, p.addresses()
	for _, node := range rand.Perm(len(addresses)) {
		if node != first && addresses[node] != "" && len(nodes) < mostAsked {
			nodes = append(nodes, node)
		}
	}
	withdrawn, agreed, err := p.poll(ctx, nodes)
	if err != nil {
		return nil, err
	}
	id := p.credential.Identity
	known := id.Withdrawn()
	if agreed == nil {
		delete(withdrawn, rpc.LastRestore) // one node can't undo a removal
	} else if !maps.Equal(known, known.With(withdrawn)) {
		text, _ := json.Marshal(withdrawn) // a map of numbers
		_ = disk.WriteFile(p.file(), text) // the directory may be read-only
	}
	if withdrawn[rpc.LastRestore] > known[rpc.LastRestore] {
		id.Follow(withdrawn.With(p.credential.Withdrawn)) // the user's directory may be newer than both
	} else {
		id.Withdraw(withdrawn)
	}
	p.learnt.Store(new(time.Now()))
	return agreed, nil
}

// poll returns the first list on which two nodes agree, so that one can neither hide its own
// withdrawal nor have the others refused. Failing that, it returns all that any of them withdraws.
func (p *vettedPeers) poll(ctx context.Context, nodes []int) (all rpc.Withdrawn, agreed []int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		node int
		list rpc.Withdrawn
		err  error
	}
	answers, asked := make(chan answer, len(nodes)), 0
	var lists []answer
	reached := false
	late := time.NewTicker(askAnother)
	defer late.Stop()
	for heard, extra := 0, 0; heard < len(nodes); {
		// One more answer may agree with a list in hand. Without one it takes two.
		for ; asked < min(heard+extra+2-min(1, len(lists)), len(nodes)); asked++ {
			go func(node int) {
				list, err := p.ask(ctx, node)
				answers <- answer{node, list, err}
			}(nodes[asked])
		}
		var a answer
		select {
		case a = <-answers:
			heard++
		case <-late.C:
			extra++
			continue
		}
		if errors.Is(a.err, rpc.ErrUnreachable) {
			err = a.err
			continue
		}
		if !reached {
			reached = true
			defer time.AfterFunc(secondOpinion, cancel).Stop()
		}
		if a.err != nil {
			continue
		}
		if i := slices.IndexFunc(lists, func(other answer) bool { return maps.Equal(other.list, a.list) }); i >= 0 {
			return a.list, []int{lists[i].node, a.node}, nil
		}
		lists, all = append(lists, a), all.With(a.list)
	}
	if reached {
		err = nil
	}
	return all, nil, err
}

func (p *vettedPeers) ask(ctx context.Context, node int) (list rpc.Withdrawn, err error) {
	reply, err := p.Peers.Do(ctx, node, http.MethodGet, rpc.WithdrawnPath)
	if err != nil {
		return nil, err
	}
	defer reply.Close()
	text, err := io.ReadAll(reply)
	if err == nil {
		err = json.Unmarshal(text, &list)
	}
	return list, err
}
