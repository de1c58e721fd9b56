package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
)

// ingestRate is twice the observatory's average, in bytes a second.
const ingestRate = 128e6

// sealing measures jobs beside an ingest that is being sealed, and the room that its stripes take.
func sealing(s *site, _ []string) {
	const recordings, size = 8, 500e6
	u, source := newUser(s), noise(size)
	s.run("seal", "stored", "--free-spare")
	idle := func() { time.Sleep(8 * time.Second) }
	u.jobsBeside("a warm-up", func() { time.Sleep(3 * time.Second) })
	u.jobsBeside("nothing", idle)
	var names []string
	u.jobsBeside("the ingest", func() {
		for i := range recordings {
			names = append(names, fmt.Sprint("recording", i))
			took := timed(func() { must(s.admin.Ingest(ctx, names[i], source, client.IngestOptions{})) })
			time.Sleep(size*time.Second/ingestRate - took)
		}
	})
	fmt.Printf("%d of %d recordings were then unsealed\n", must(s.admin.Health(ctx)).Unsealed.Versions, recordings)
	took := timed(func() { s.run(append([]string{"seal", "--free-spare"}, names...)...) })
	idle() // for the spares to be collected
	fmt.Printf("sealing the rest took %.1f s; the disks have %.3f bytes a byte\n", took.Seconds(), float64(sum(s.held()))/float64(recordings*size+u.stored.Bytes))
}

// decoding kills a node that has stripes, and measures jobs while it is merely away, and then while it is rebuilt.
func decoding(s *site, _ []string) {
	u, source, lost := newUser(s), noise(1e9), len(s.Nodes)-1
	for i := range 16 {
		must(s.admin.Ingest(ctx, fmt.Sprint("recording", i), source, client.IngestOptions{}))
		s.run("seal", "--free-spare", fmt.Sprint("recording", i))
	}
	time.Sleep(7 * time.Second) // for the spares to be collected
	sealed := s.files()
	s.kill(lost)
	// rebuilt counts the lost node's files that each other node has.
	rebuilt := func() (counts []int64) {
		for node, names := range s.files()[:lost] {
			names = slices.DeleteFunc(names, func(name string) bool {
				return !slices.Contains(sealed[lost], name) || slices.Contains(sealed[node], name)
			})
			counts = append(counts, int64(len(names)))
		}
		return counts
	}
	until := func(files int) {
		for sum(rebuilt()) < int64(files) {
			time.Sleep(100 * time.Millisecond)
		}
	}
	u.jobsBeside("the loss", func() { time.Sleep(4 * time.Second) })
	u.jobsBeside("the wait", func() { until(1) })
	u.jobsBeside("the rebuild", func() {
		took := timed(func() { until(len(sealed[lost]) * 9 / 10) })
		fmt.Printf("nine tenths of %d MB took %.1f s; the nodes gained %v files\n", s.held()[lost]/1e6, took.Seconds(), rebuilt())
	})
}

// files lists each node's segment.
func (s *site) files() [][]string {
	names := make([][]string, len(s.Nodes))
	for node := range names {
		for _, entry := range must(os.ReadDir(s.segmentDir(node))) {
			names[node] = append(names[node], entry.Name())
		}
	}
	return names
}

// longSeal times the seal of one recording of 8 GB, and measures its room.
func longSeal(s *site, _ []string) {
	const size = 8e9
	must(s.admin.Ingest(ctx, "long", noise(size), client.IngestOptions{}))
	took := timed(func() { s.run("seal", "long", "--free-spare") })
	time.Sleep(10 * time.Second) // for the spare to be collected
	fmt.Printf("sealed and proved %.0f MB/s; the disks have %.3f bytes a byte\n", size/1e6/took.Seconds(), float64(sum(s.held()))/size)
}

// jobsBeside runs one job after another while some work lasts, and prints their times.
func (u *user) jobsBeside(what string, work func()) {
	var ended atomic.Bool
	var jobs sync.WaitGroup
	var times []time.Duration
	failures := 0
	jobs.Go(func() {
		request := client.JobRequest{Input: "stored", Into: "result"}
		for request.Op, request.DMs = client.Dedisperse, []float64{30}; !ended.Load(); {
			began := time.Now()
			_, err := u.admin.Run(ctx, request, nil)
			if times = append(times, time.Since(began).Round(time.Millisecond)); err == nil {
				_, err = u.admin.Purge(ctx, "result")
			}
			if err != nil {
				failures++
				fmt.Println(err)
			}
		}
	})
	work()
	ended.Store(true)
	jobs.Wait()
	slices.Sort(times)
	fmt.Printf("beside %s: %d jobs, %d failed, median %v, p95 %v\n", what, len(times), failures, median(times), times[len(times)*95/100])
}

func (s *site) kill(nodes ...int) {
	for _, node := range nodes {
		if pid := must(s.PID(node)); pid != 0 {
			check(syscall.Kill(pid, syscall.SIGKILL))
		}
	}
}

// threeLosses kills three nodes at once, again and again, beside jobs, and each time reads a sealed recording whole.
// At most two of them are among the first six, which have the catalog.
func threeLosses(s *site, _ []string) {
	const draws, members = 10, 6
	u := newUser(s)
	u.read(int64(len(u.buffer)))
	want := slices.Clone(u.buffer)
	s.run("seal", "stored", "--free-spare")
	for draw := 0; draw < draws; {
		lost := rand.Perm(len(s.Nodes))[:3]
		if slices.Max(lost) < members {
			continue
		}
		draw++
		u.jobsBeside(fmt.Sprint("the loss of nodes ", lost), func() {
			time.Sleep(rand.N(time.Second))
			s.kill(lost...)
			for whole := false; !whole; {
				whole = *must(s.admin.Inspect(ctx, "stored")).Survives == 3
				clear(u.buffer)
				if u.read(int64(len(want))); !bytes.Equal(u.buffer, want) {
					panic("a read gave other samples")
				}
			}
		})
		s.run("cluster", "start")
	}
}
