// Package probe measures the rates from which a job's roofline is worked out: an
// all-to-all over plain TCP, synced writes, and arithmetic in cache.
package probe

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

const (
	lanes = 4
	block = 1 << 20
)

// Rates are what one machine manages in a second, or by Add a whole cluster.
type Rates struct {
	// Bytes received, and bytes written and synced.
	Wire  float64 `json:"wire"`
	Write float64 `json:"write"`
	// WireProcessor is the bytes that its cores could both send and receive, if they did nothing else.
	WireProcessor float64 `json:"wire_processor"`
	// Samples split into sub-bands; and then filtered, or filtered and joined.
	Split    float64 `json:"split"`
	Power    float64 `json:"power"`
	Voltages float64 `json:"voltages"`
}

// Add returns the rates of two sets of machines together.
func (r Rates) Add(o Rates) Rates {
	return Rates{r.Wire + o.Wire, r.Write + o.Write, r.WireProcessor + o.WireProcessor, r.Split + o.Split, r.Power + o.Power, r.Voltages + o.Voltages}
}

func (r Rates) String() string {
	return fmt.Sprintf("probe: wire %.0f MB/s (processors alone %.0f), write %.0f MB/s; millions of samples a second: split %.0f, then to power %.0f or voltages %.0f",
		r.Wire/1e6, r.WireProcessor/1e6, r.Write/1e6, r.Split/1e6, r.Power/1e6, r.Voltages/1e6)
}

// Machine probes this machine, which is addresses[self], and the disk under dir. Each
// other machine must do the same within a minute. Each receives and writes some MiB.
func Machine(addresses []string, self int, dir string, mib int) (Rates, error) {
	listener, err := net.Listen("tcp", addresses[self])
	if err != nil {
		return Rates{}, err
	}
	defer listener.Close()
	return measure(listener, slices.Concat(addresses[self+1:], addresses[:self]), lanes, dir, mib)
}

// Local probes a machine whose nodes talk over loopback.
func Local(dir string, mib int) (Rates, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return Rates{}, err
	}
	defer listener.Close()
	cores := runtime.GOMAXPROCS(0)
	return measure(listener, slices.Repeat([]string{listener.Addr().String()}, cores), cores, dir, mib)
}

func measure(listener net.Listener, others []string, atOnce int, dir string, mib int) (r Rates, err error) {
	blocks, before := max(1, mib/len(others)), ProcessorTime()
	if r.Wire, err = allToAll(listener, others, atOnce, blocks); err != nil {
		return r, err
	}
	r.WireProcessor = float64(len(others)*blocks*block*runtime.GOMAXPROCS(0)) / (ProcessorTime() - before).Seconds()
	r.arithmetic()
	for range 2 { // the first round may touch memory for the first time
		rate, err := syncedWrites(dir, atOnce, mib)
		if err != nil {
			return r, err
		}
		r.Write = max(r.Write, rate)
	}
	return r, nil
}

// ProcessorTime returns how much this process has used.
func ProcessorTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // it fails only for bad arguments
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

// allToAll receives some blocks from each other host. A host answers a first byte
// only when it has reached all the others, so that all start together.
func allToAll(listener net.Listener, others []string, atOnce, blocks int) (rate float64, err error) {
	var pulling, sending errgroup.Group
	conns := make([]net.Conn, len(others))
	for i, host := range others {
		for began := time.Now(); conns[i] == nil; {
			if conns[i], err = net.Dial("tcp", host); err != nil && time.Since(began) > time.Minute {
				return 0, err
			} else if err != nil {
				time.Sleep(100 * time.Millisecond)
			}
		}
	}
	for range others {
		conn, err := listener.Accept()
		if err != nil {
			return 0, err
		}
		sending.Go(func() error { return send(conn, blocks) })
	}
	for _, conn := range conns {
		if _, err := conn.Read(make([]byte, 1)); err != nil {
			return 0, err
		}
	}
	began := time.Now()
	pulling.SetLimit(atOnce)
	for _, conn := range conns {
		pulling.Go(func() error { return pull(conn, blocks) })
	}
	if err := pulling.Wait(); err != nil {
		return 0, err
	}
	rate = float64(len(others)*blocks*block) / time.Since(began).Seconds()
	return rate, sending.Wait()
}

var payload = sync.OnceValue(func() []byte { return bytes.Repeat([]byte("chirp..."), block/8) })

func send(conn net.Conn, blocks int) error {
	defer conn.Close()
	_, err := conn.Write([]byte{0})
	if err == nil {
		_, err = conn.Read(make([]byte, 1))
	}
	for ; err == nil && blocks > 0; blocks-- {
		_, err = conn.Write(payload())
	}
	return err
}

func pull(conn net.Conn, blocks int) error {
	defer conn.Close()
	_, err := conn.Write([]byte{0})
	for into := make([]byte, block); err == nil && blocks > 0; blocks-- {
		_, err = io.ReadFull(conn, into)
	}
	return err
}

// syncedWrites writes files as a segment does, past the page cache.
func syncedWrites(under string, atOnce, blocks int) (rate float64, err error) {
	dir, err := os.MkdirTemp(under, "probe")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(dir)
	const fileBlocks = 32
	data, files := bytes.Repeat(payload(), fileBlocks), max(1, blocks/fileBlocks)
	disk, began := segment.Open(0, segment.Dir(dir), func(segment.Name) {}), time.Now()
	var writing errgroup.Group
	writing.SetLimit(atOnce)
	for i := range files {
		writing.Go(func() error {
			return disk.Write(context.Background(), segment.Job, segment.Name{Serial: uint64(i)}, int64(len(data)), bytes.NewReader(data))
		})
	}
	err = writing.Wait()
	return float64(files*len(data)) / time.Since(began).Seconds(), err
}
