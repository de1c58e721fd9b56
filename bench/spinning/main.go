//go:build linux

// Spinning runs a cluster on modelled spinning disks, and prints the seconds of a head that each kind of work takes for each GB.
// It needs root, to mount the disks. The steps run in order, each with nothing in the page cache, and every result is verified.
//
//	make build && go build -o bin/ ./bench/spinning
//	sudo bin/spinning -nodes 7 ingest fold voltages idle
//	sudo bin/spinning -nodes 14 ingest seal voltages rebuild
//
// A cluster of eight nodes or more seals a recording unasked, so there the second step should be seal.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

const (
	// perDisk is about the main job's share of each of 300 disks.
	perDisk     = 64 << 20
	dm          = 20
	repairAfter = 8 * time.Second
	// settling is for the nodes' first audits.
	settling = 5 * time.Second
)

// A step returns the bytes that its time is divided by, given the recording's.
type step func(ctx context.Context, c *cluster, recorded int64) (spent tally, bytes int64, err error)

var steps = map[string]step{
	"ingest":   command("ingest s FILE"),
	"seal":     command("seal s --free-spare"),
	"fold":     job("--output profile --period 0.005 --channels 512"),
	"voltages": job(""),
	"rebuild":  rebuild,
	"idle": func(ctx context.Context, c *cluster, recorded int64) (tally, int64, error) {
		sleep.For(ctx, 20*time.Second)
		return c.take(), recorded, ctx.Err()
	},
}

func main() {
	program := flag.String("chirpdb", "bin/chirpdb", "the `program` to time")
	nodes := flag.Int("nodes", 7, "how many `nodes`, each with one disk")
	port := flag.Int("port", 23000, "the first node's `port`")
	under := flag.String("under", "/dev/shm", "the `directory` for all files, which should be in memory")
	flag.Parse()
	for _, name := range flag.Args() {
		if steps[name] == nil || flag.Arg(0) != "ingest" {
			log.Fatal("the steps are ingest, and then any of seal, fold, voltages, rebuild and idle")
		}
	}
	home, err := os.MkdirTemp(*under, "chirpdb-spinning-")
	if err != nil {
		log.Fatal(err)
	}
	c := &cluster{program: *program, home: home}
	if err := errors.Join(measure(c, *nodes, *port, flag.Args()), c.close()); err != nil {
		log.Fatal(err)
	}
}

func (c *cluster) recording() string { return filepath.Join(c.home, "s.dada") }

func measure(c *cluster, nodes, port int, names []string) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	recorded := int64(nodes) * perDisk
	if err := c.do(ctx, "generate -o %s --samples %d --dm %d --bw 400", c.recording(), recorded/2, dm); err != nil {
		return err
	}
	if err := c.start(ctx, nodes, port); err != nil {
		return err
	}
	sleep.For(ctx, settling)
	fmt.Println("step      seconds  head s/GB  moving  seeking  syncing  read  written  seeks/GB  flushes/GB")
	for _, name := range names {
		for _, d := range c.disks {
			if err := d.cool(); err != nil {
				return err
			}
		}
		c.take()
		began := time.Now()
		t, bytes, err := steps[name](ctx, c, recorded)
		if err != nil {
			return err
		}
		gb, share := float64(bytes)/1e9, func(d time.Duration) float64 { return 100 * d.Seconds() / t.busy().Seconds() }
		fmt.Printf("%-8s %8.1f %10.1f %6.0f%% %7.0f%% %7.0f%% %4.1fx %7.1fx %9.0f %11.0f\n", name, time.Since(began).Seconds(), t.busy().Seconds()/gb,
			share(t.moving), share(t.seeking), share(t.syncing), float64(t.read)/1e9/gb, float64(t.written)/1e9/gb, float64(t.seeks)/gb, float64(t.flushes)/gb)
		if name == "fold" || name == "voltages" {
			if err := errors.Join(c.do(ctx, "verify r"), c.do(ctx, "drop r --purge")); err != nil {
				return err
			}
		}
	}
	return nil
}

func job(options string) step {
	return command(fmt.Sprintf("dedisperse s --into r --dm %d %s", dm, options))
}

// command is the step that runs one, with the recording's path for FILE.
func command(words string) step {
	return func(ctx context.Context, c *cluster, recorded int64) (tally, int64, error) {
		err := c.do(ctx, "%s", strings.ReplaceAll(words, "FILE", c.recording()))
		return c.take(), recorded, err
	}
}

// rebuild kills a node, and counts from the first large read to the last large transfer. Its bytes are those that were written.
func rebuild(ctx context.Context, c *cluster, _ int64) (spent tally, bytes int64, _ error) {
	const look, quiet, patience, large = 100 * time.Millisecond, 5 * time.Second, time.Minute, 2 << 20
	c.killLast()
	var lull tally // since the last large transfer
	for deadline := time.Now().Add(repairAfter + patience); time.Now().Before(deadline) && sleep.For(ctx, look); {
		t := c.take()
		if spent.read == 0 && t.read < large {
			continue
		}
		if lull.add(t); t.read+t.written >= large {
			spent.add(lull)
			lull, deadline = tally{}, time.Now().Add(quiet)
		}
	}
	if spent.written == 0 {
		return spent, 0, errors.Join(ctx.Err(), errors.New("nothing was rebuilt"))
	}
	return spent, spent.written, ctx.Err()
}
