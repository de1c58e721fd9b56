package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
)

// link is a slow way to the nodes. With a stall, each connection stops after so many bytes each way.
type link struct {
	bytesPerSecond float64
	stall          int
}

// dial returns a client whose connections go through the link until life ends.
func (l link) dial(life context.Context, s *site) *client.Client {
	const chunk = 32 << 10
	dir, limiter := must(os.MkdirTemp(s.scratch, "user")), rate.NewLimiter(rate.Limit(l.bytesPerSecond), chunk)
	check(os.CopyFS(dir, os.DirFS(s.UserDir("admin"))))
	relay := func(to, from net.Conn) {
		defer to.Close()
		for sent := 0; l.stall == 0 || sent < l.stall; sent += chunk {
			if n, err := io.CopyN(to, from, chunk); limiter.WaitN(life, int(n)) != nil || err != nil {
				return
			}
		}
		<-life.Done()
	}
	credential := must(config.OpenCredential(dir))
	var via []int
	for node, address := range credential.Nodes {
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		context.AfterFunc(life, func() { listener.Close() })
		credential.Nodes[node], via = listener.Addr().String(), append(via, node)
		go func() {
			for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
				far := must(net.Dial("tcp", address))
				check(far.(*net.TCPConn).SetReadBuffer(2 * chunk))
				go relay(far, near)
				go relay(near, far)
			}
		}()
	}
	check(os.WriteFile(filepath.Join(dir, "client.json"), must(json.Marshal(credential)), 0o600))
	return must(client.Open(dir, via...))
}

// user ingests and reads, and keeps the times.
type user struct {
	*site
	source client.Source
	stored client.Signal
	buffer []byte
}

func newUser(s *site) *user {
	u := &user{site: s, source: noise(128 << 20), buffer: make([]byte, 128<<20)}
	u.stored = must(s.admin.Ingest(ctx, "stored", u.source, client.IngestOptions{})).Signal
	return u
}

func (u *user) read(bytes int64) time.Duration {
	return timed(func() { check(u.admin.Read(ctx, u.stored, u.stored.Range(0, bytes/4), u.buffer[:bytes])) })
}

// work adds some times of an ingest of 128 MiB, a read of that, and a read of 2 MiB.
func (u *user) work(times *[3][]time.Duration) {
	for range 3 {
		times[0] = append(times[0], timed(func() { must(u.admin.Ingest(ctx, "timed", u.source, client.IngestOptions{})) }))
		must(u.admin.Purge(ctx, "timed"))
		times[1] = append(times[1], u.read(128<<20))
		for range 5 {
			times[2] = append(times[2], u.read(2<<20))
		}
	}
}

// slow alternates between a quiet cluster and one with each kind of slow client.
func slow(s *site, _ []string) {
	u, large := newUser(s), noise(512<<20)
	upload := func(life context.Context, c *client.Client) {
		_, _ = c.Ingest(life, fmt.Sprint("upload", time.Now().UnixNano()), large, client.IngestOptions{}) // it is cancelled
	}
	download := func(life context.Context, c *client.Client) {
		for dst := make([]byte, len(u.buffer)); life.Err() == nil; {
			_ = c.Read(life, u.stored, u.stored.Range(0, u.stored.Samples), dst) // it is cancelled, or stalls
		}
	}
	for _, others := range []struct {
		name    string
		clients int
		link
		work func(context.Context, *client.Client)
	}{
		{"an uploader at 5 MB/s", 1, link{5e6, 0}, upload}, {"17 readers at 1 MB/s", 17, link{1e6, 0}, download},
		{"4 stalled uploaders", 4, link{1e9, 1 << 20}, upload}, {"17 stalled readers", 17, link{1e9, 256 << 10}, download},
	} {
		var quiet, beside [3][]time.Duration
		for range 3 {
			u.work(&quiet)
			life, end := context.WithCancel(ctx)
			var running sync.WaitGroup
			for range others.clients {
				c := others.dial(life, s)
				running.Go(func() {
					defer c.Close()
					others.work(life, c)
				})
			}
			time.Sleep(3 * time.Second)
			u.work(&beside)
			end()
			running.Wait()
		}
		for i, what := range []string{"ingest 128 MiB", "read 128 MiB", "read 2 MiB"} {
			fmt.Printf("%-22s %-15s quiet %-8v beside %-8v %.2f times\n", others.name, what, median(quiet[i]), median(beside[i]), median(beside[i]).Seconds()/median(quiet[i]).Seconds())
		}
	}
	s.reportMemory()
}
