// Command year measures storage on a local cluster of real processes, which it makes in a directory.
//
//	go run ./bench/year bin/chirpdb DIR sizes [SCALE...]   commands and restarts, where scale 100 is a year's metadata
//	go run ./bench/year bin/chirpdb DIR restart VERSIONS...  the size of the catalog, and the time of a restart
//	go run ./bench/year bin/chirpdb DIR slow               ingest and reads beside slow clients
//	go run ./bench/year bin/chirpdb DIR rebuild            the rates of a rebuild and of a scrub
//	go run ./bench/year bin/chirpdb DIR sealing            jobs beside sealing, and the room that stripes take
//	go run ./bench/year bin/chirpdb DIR decoding           jobs beside a rebuild of stripes, and its rate
//	go run ./bench/year bin/chirpdb DIR long               the rate and room of a long seal, on 75 nodes
//	go run ./bench/year bin/chirpdb DIR losses             reads and jobs on a sealed recording, as three nodes die at once
//	go run ./bench/year bin/chirpdb DIR upgrade            the migrations, in a DIR that an earlier release's sizes has filled
//
// Scale 100 needs about 25 GB of disk. SCALE/N keeps the versions to N, and 100/320000 needs 10 GB.
package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
)

var ctx = context.Background()

func main() {
	modes := map[string]struct {
		nodes   int
		options []string
		measure func(*site, []string)
	}{
		"sizes": {3, nil, sizes}, "restart": {3, nil, restart}, "slow": {3, nil, slow}, "upgrade": {3, nil, upgrade}, "rebuild": {6, []string{"--repair-after=6s", "--tick=200ms"}, rebuild},
		"sealing": {18, nil, sealing}, "decoding": {18, []string{"--repair-after=8s"}, decoding}, "losses": {18, []string{"--repair-after=6s"}, threeLosses}, "long": {75, nil, longSeal},
	}
	if len(os.Args) < 4 || modes[os.Args[3]].nodes == 0 {
		log.Fatal("usage: year PROGRAM DIR sizes|restart|slow|rebuild|sealing|decoding|long|losses|upgrade")
	}
	mode := modes[os.Args[3]]
	s := start(must(filepath.Abs(os.Args[1])), must(filepath.Abs(os.Args[2])), mode.nodes, mode.options...)
	defer s.run("cluster", "stop")
	mode.measure(s, os.Args[4:])
}

func start(program, scratch string, nodes int, options ...string) *site {
	s := &site{program: program, scratch: scratch, dir: filepath.Join(scratch, "cluster")}
	check(os.MkdirAll(scratch, 0o700))
	began := time.Now()
	s.run(append([]string{"cluster", "start", "--nodes", strconv.Itoa(nodes), "--segments-per-node=1", "--memory=256MiB"}, options...)...)
	s.startedIn = time.Since(began)
	s.Cluster, s.admin = must(config.Open(s.dir)), must(client.Open(s.dir))
	return s
}

// check panics, so that the cluster is stopped.
func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

// site is the cluster. Each node has one segment, of the same number.
type site struct {
	*config.Cluster
	program, scratch, dir string
	admin                 *client.Client
	startedIn             time.Duration
}

func (s *site) run(args ...string) string {
	cmd := exec.Command(s.program, append(args, "--cluster", s.dir)...)
	cmd.Dir = s.scratch
	out, err := cmd.CombinedOutput()
	if err != nil {
		panic(fmt.Errorf("chirpdb %s: %w: %s", strings.Join(args, " "), err, out))
	}
	return string(out)
}

func (s *site) segmentDir(node int) string {
	return filepath.Join(s.NodeDir(node), fmt.Sprint("segment-", node))
}

// noise returns a source of two streams.
func noise(bytes int64) client.Source {
	meta := client.Meta{Kind: client.Voltage, Coding: client.ComplexInt8, Samples: bytes / 4, NChan: 1, NPol: 2, FreqMHz: 1400, BWMHz: 16, Rate: 16e6}
	data := make([]byte, bytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // it never fails
	return client.FromBytes(meta, data)
}

func timed(work func()) time.Duration {
	began := time.Now()
	work()
	return time.Since(began)
}

func median(times []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(times))[len(times)/2].Round(100 * time.Microsecond)
}
