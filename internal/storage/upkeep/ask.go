package upkeep

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
)

// AskAll makes a call on every node within reach, and returns the replies by node, and the nodes that gave none. It leaves out removed nodes.
func AskAll[Reply any](ctx context.Context, k *Env, path string, request any) (replies map[int]Reply, silent []int) {
	var nodes []int
	for node, n := range k.files.Roster().Nodes {
		if n.State != member.Removed {
			nodes = append(nodes, node)
		}
	}
	return AskSome[Reply](ctx, k, nodes, path, request)
}

// AskSome makes a call on each of some nodes. It returns the replies by node, and the nodes that gave none.
func AskSome[Reply any](ctx context.Context, k *Env, nodes []int, path string, request any) (replies map[int]Reply, silent []int) {
	const width, timeout = 32, 10 * time.Second
	roster := k.files.Roster()
	var mu sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(width)
	replies = map[int]Reply{}
	for _, node := range nodes {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			var reply Reply
			answered := k.files.Reachable(roster, node) && k.peers.Call(ctx, node, path, request, &reply) == nil
			mu.Lock()
			defer mu.Unlock()
			if answered {
				replies[node] = reply
			} else {
				silent = append(silent, node)
			}
			return nil
		})
	}
	_ = calls.Wait() // none fails
	return replies, silent
}
