package host_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/host"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

func timed(f func()) time.Duration {
	began := time.Now()
	f()
	return time.Since(began)
}

func reportSpread(b *testing.B, name string, times []time.Duration) {
	slices.Sort(times)
	for label, at := range map[string]int{"p50": 50, "p99": 99} {
		b.ReportMetric(times[len(times)*at/100].Seconds()*1000, name+"-"+label+"-ms")
	}
}

// client returns one like the node's own, under another number.
func (c *cluster) client(node int) *catalog.Catalog {
	cfg := catalog.Config{Node: node, TLS: identity(c.config(c.view.Self())).Client(trust.AnyNode)}
	for _, s := range c.Roster().Seats {
		cfg.Members = append(cfg.Members, catalog.Member{Node: s.Node, Addr: s.CatalogAddr})
	}
	client := must(catalog.New(cfg))
	c.t.Cleanup(client.Close)
	return client
}

// BenchmarkCommit alternates commits, pins and reads.
func BenchmarkCommit(b *testing.B) {
	for _, nodes := range []int{4, 16} {
		b.Run(fmt.Sprint(nodes, "nodes"), func(b *testing.B) {
			c, op := newCluster(b, nodes), catalog.Put("k", make([]byte, 1024))
			var with, without, reads []time.Duration
			for b.Loop() {
				with = append(with, timed(func() { must(c.Catalog().Commit(b.Context(), nil, op)) }))
				without = append(without, timed(func() { must(c.Catalog().Commit(b.Context(), nil, op.InSession())) }))
				reads = append(reads, timed(func() { must(c.Catalog().Get(b.Context(), "k")) }))
			}
			reportSpread(b, "commit", with)
			reportSpread(b, "pin", without)
			reportSpread(b, "get", reads)

			var writers sync.WaitGroup
			took := timed(func() {
				for range 64 {
					writers.Go(func() {
						for range 100 {
							must(c.Catalog().Commit(b.Context(), nil, op))
						}
					})
				}
				writers.Wait()
			})
			b.ReportMetric(6400/took.Seconds(), "commits/s-64-writers")
		})
	}
}

// BenchmarkReadsBesideCommits times reads of keys that the commits, some 200 a second, don't touch.
func BenchmarkReadsBesideCommits(b *testing.B) {
	c := newCluster(b, 6)
	c.write(1)
	time.Sleep(2 * time.Second) // for the client to find the leader
	go func() {
		for sleep.For(b.Context(), rand.N(8*time.Millisecond)) {
			_, _ = c.Catalog().Commit(b.Context(), nil, catalog.Put("other", nil)) // the last is cut short
		}
	}()
	var present, absent, lists []time.Duration
	for b.Loop() {
		time.Sleep(rand.N(2 * time.Millisecond))
		present = append(present, timed(func() { must(c.Catalog().Get(b.Context(), "key/000000")) }))
		absent = append(absent, timed(func() { must(c.Catalog().Get(b.Context(), "key/none")) }))
		time.Sleep(rand.N(2 * time.Millisecond))
		lists = append(lists, timed(func() { must(c.Catalog().ListMany(b.Context(), "key/")) }))
	}
	reportSpread(b, "present", present)
	reportSpread(b, "absent", absent)
	reportSpread(b, "list", lists)
}

// BenchmarkFailover times the first commit after a member fails, and its node being seen as down.
func BenchmarkFailover(b *testing.B) {
	for role, victim := range map[string]int{"leader": 0, "follower": 1} {
		for fault, signal := range map[string]syscall.Signal{"killed": syscall.SIGKILL, "paused": syscall.SIGSTOP} {
			b.Run(role+"-"+fault, func(b *testing.B) {
				c := newCluster(b, 4)
				var commits, downs []time.Duration
				for b.Loop() {
					c.await("all nodes", func() bool { return c.view.Live(0) && c.view.Live(1) && c.view.Live(2) })
					time.Sleep(time.Second + rand.N(time.Second))
					c.lead(0)
					client := c.client(victim + 400) // it starts with the victim
					must(client.Get(b.Context(), "k"))
					c.signal(victim, signal)
					began := time.Now()
					must(client.Commit(b.Context(), nil))
					c.write(1)
					commits = append(commits, time.Since(began))
					c.await("the node to be down", func() bool { return !c.view.Live(victim) })
					downs = append(downs, time.Since(began))
					if signal == syscall.SIGSTOP {
						c.kill(victim)
					} else {
						_ = c.processes[victim].Wait() // it was killed
					}
					c.start(victim)
					c.awaitWhole()
				}
				reportSpread(b, "commit", commits)
				reportSpread(b, "down", downs)
			})
		}
	}
}

// BenchmarkMillionKeys needs about 7 GB of disk. Run it with -benchtime 1x -v.
func BenchmarkMillionKeys(b *testing.B) {
	c, ctx := newCluster(b, 4), b.Context()
	step := func(name string, f func()) { fmt.Println(name, timed(f)) }
	record := bytes.Repeat([]byte("0123456789"), 60)
	step("load", func() {
		for batch := range 1000 {
			var ops []catalog.Op
			for i := range 1000 {
				ops = append(ops, catalog.Put(fmt.Sprintf("version/signal%04d/%010d", batch, i), record))
			}
			must(c.Catalog().Commit(ctx, nil, ops...))
		}
	})
	step("1000 commits", func() { c.write(1000) })
	step("first 100", func() { _, _, err := c.Catalog().List(ctx, "version/", catalog.ListOptions{Limit: 100}); check(err) })
	step("last of a signal", func() {
		_, _, err := c.Catalog().List(ctx, "version/signal0500/", catalog.ListOptions{Limit: 1, Descending: true})
		check(err)
	})
	step("list all", func() {
		for _, err := range c.Catalog().All(ctx, "version/", catalog.ListOptions{}) {
			check(err)
		}
	})
	var backup *bytes.Buffer
	step("backup", func() { backup = c.backUp() })
	step("restart of all members", func() { c.kill(0, 1, 2); c.start(0, 1, 2); c.verify() })
	step("all members vote", c.awaitWhole)
	step("wiped member votes again", func() { c.kill(0); c.wipe(0); c.start(0); c.awaitWhole() })
	c.kill(0, 1, 2)
	for node := range 3 {
		c.wipe(node)
	}
	step("restore", func() {
		check(c.restore("ours", host.RestoreRequest{Backup: backup, AcceptLoss: true}))
		c.start(0, 1, 2)
		c.verify()
	})
}

// BenchmarkBusyNode counts how often a node loses its claim in 20 s beside goroutines that never yield.
// Run it on two cores.
func BenchmarkBusyNode(b *testing.B) {
	for _, load := range [][2]int{{4, 2}, {2, 2}, {2, 8}, {2, 32}, {2, 128}} {
		threads, spinners := load[0], load[1]
		b.Run(fmt.Sprint(threads, "threads-", spinners, "spinners"), func(b *testing.B) {
			c := newCluster(b, 4)
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(threads))
			var stop atomic.Bool
			defer stop.Store(true)
			for range spinners {
				go func() {
					for !stop.Load() { //nolint:revive // it spins
					}
				}()
			}
			lost := 0
			var commits []time.Duration
			for began := time.Now(); time.Since(began) < 20*time.Second; {
				claim, err := c.Catalog().Claim(b.Context(), nil, "claim", 0)
				for err == nil && time.Since(began) < 20*time.Second {
					commits = append(commits, timed(func() { _, err = c.Catalog().Commit(b.Context(), []catalog.Cond{claim.Fence}) }))
				}
				if err != nil {
					lost++
				}
			}
			b.ReportMetric(float64(lost), "lost")
			reportSpread(b, "commit", append(commits, 0))
		})
	}
}

// enrol adds nodes to the registry until it has so many.
func (c *cluster) enrol(ctx context.Context, nodes int) {
	must(c.Catalog().Commit(ctx, nil, catalog.DeletePrefix("member/node/")))
	addrs := make([]member.Addrs, nodes)
	for _, n := range c.nodes {
		addrs[n.ID] = n.Addrs
	}
	check(member.Seed(ctx, c.Catalog(), member.Layout(addrs, 4)))
}

// crowd joins those nodes as views in this process, and returns how long they took.
func (c *cluster) crowd(ctx context.Context, nodes int) time.Duration {
	var joins sync.WaitGroup
	return timed(func() {
		for node := len(c.nodes); node < nodes; node++ {
			client := c.client(node)
			joins.Go(func() { must(member.Join(ctx, client, node, 0)) })
		}
		joins.Wait()
	})
}

// members returns the processes of the catalog's members, by node.
func (c *cluster) members() map[int]procfs.Proc {
	members := map[int]procfs.Proc{}
	for _, p := range must(procfs.AllProcs()) {
		stat, _ := p.Stat()
		for id, node := range c.processes {
			if stat.PPID == node.Process.Pid {
				members[id] = p
			}
		}
	}
	return members
}

// BenchmarkSlowLeader gives the leader of 300 nodes a millisecond in each half second, for six seconds, and counts
// the connections that are then made to it and to the others. Each is a handshake that slows them more.
func BenchmarkSlowLeader(b *testing.B) {
	const leader = 0
	c := newCluster(b, 6)
	c.enrol(b.Context(), 300)
	time.Sleep(20 * time.Second) // while the members restart with longer timeouts
	c.awaitWhole()
	c.lead(leader)
	c.crowd(b.Context(), 300)
	time.Sleep(10 * time.Second) // while they find the leader
	members := c.members()
	sockets := func(sign float64, counts map[bool]float64) {
		for node, p := range members {
			counts[node == leader] += sign * float64(must(p.FileDescriptorsLen()))
		}
	}
	added := map[bool]float64{}
	sockets(-1, added)
	for range 12 {
		check(syscall.Kill(members[leader].PID, syscall.SIGSTOP))
		time.Sleep(500 * time.Millisecond)
		check(syscall.Kill(members[leader].PID, syscall.SIGCONT))
		time.Sleep(time.Millisecond)
	}
	sockets(1, added)
	b.ReportMetric(added[true], "to-leader")
	b.ReportMetric(added[false], "to-others")
}

// BenchmarkThousandNodes joins a thousand views in this process, and measures them and the members at rest.
func BenchmarkThousandNodes(b *testing.B) {
	const nodes = 1000
	c := newCluster(b, 4)
	c.enrol(b.Context(), nodes)
	b.ReportMetric(c.crowd(b.Context(), nodes).Seconds(), "join-s")
	cpu := func() (clients, members float64) {
		for _, p := range c.members() {
			members += must(p.Stat()).CPUTime()
		}
		return must(must(procfs.Self()).Stat()).CPUTime(), members
	}
	time.Sleep(5 * time.Second)
	clients, members := cpu()
	time.Sleep(20 * time.Second)
	clientsAfter, membersAfter := cpu()
	b.ReportMetric((clientsAfter-clients)/20/nodes*100, "%core/node")
	b.ReportMetric((membersAfter-members)/20*100, "%core-all-members")

	victim, condemned := 0, map[int]bool{}
	c.lead(victim)
	c.kill(victim)
	for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(10 * time.Millisecond) {
		for node := range nodes {
			if !c.view.Live(node) && node != victim {
				condemned[node] = true
			}
		}
	}
	b.ReportMetric(float64(len(condemned)), "condemned-with-leader")
}

// BenchmarkReturn times the first commit that needs a member which has missed two changes of leader and ten busy seconds.
func BenchmarkReturn(b *testing.B) {
	c, op := newCluster(b, 4), catalog.Put("k", make([]byte, 1024))
	var commits []time.Duration
	for b.Loop() {
		const leader, away, other = 0, 1, 2
		c.lead(leader)
		c.signal(away, syscall.SIGSTOP)
		for _, node := range []int{other, leader} {
			c.lead(node)
			must(c.Catalog().Commit(b.Context(), nil, op))
		}
		for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(20 * time.Millisecond) {
			must(c.Catalog().Commit(b.Context(), nil, op))
			for range 4 {
				must(c.Catalog().Get(b.Context(), "k"))
			}
		}
		c.signal(away, syscall.SIGCONT)
		c.signal(other, syscall.SIGSTOP)
		commits = append(commits, timed(func() {
			c.await("a commit", func() bool {
				_, err := c.Catalog().Commit(b.Context(), nil, op)
				return err == nil
			})
		}))
		b.Log(commits)
		c.signal(other, syscall.SIGCONT)
		c.awaitWhole()
	}
	reportSpread(b, "commit", commits)
}
