// Command probe measures what a job's floor is made of: the rate at which each
// machine receives in an all-to-all over plain TCP, and at which it makes synced
// writes. Start it on every machine within a minute:
//
//	probe -self 0 -dir /data a b c ...
//
// Give the medians to `chirpdb bench --wire --write`.
package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

const (
	port  = ":7399"
	lanes = 4
	block = 1 << 20
)

func main() {
	self := flag.Int("self", 0, "this machine's place in the list of hosts")
	dir := flag.String("dir", os.TempDir(), "a directory on the disk to time")
	total := flag.Int("mib", 600, "MiB that each machine receives, and writes")
	flag.Parse()
	hosts := flag.Args()
	if len(hosts) < 2 || *self < 0 || *self >= len(hosts) {
		log.Fatal("name at least two hosts, with this one at -self")
	}
	wire, err := allToAll(slices.Concat(hosts[*self+1:], hosts[:*self]), max(1, *total/(len(hosts)-1)))
	if err != nil {
		log.Fatal(err)
	}
	write, err := syncedWrites(*dir, *total)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("wire %.0f MB/s, write %.0f MB/s\n", wire/1e6, write/1e6)
}

// allToAll receives some blocks from each other host. A host answers a first byte
// only when it has reached all the others, so that all start together.
func allToAll(others []string, blocks int) (rate float64, err error) {
	listener, err := net.Listen("tcp", port)
	if err != nil {
		return 0, err
	}
	defer listener.Close()
	var pulling, sending errgroup.Group
	conns := make([]net.Conn, len(others))
	for i, host := range others {
		for began := time.Now(); conns[i] == nil; {
			if conns[i], err = net.Dial("tcp", host+port); err != nil && time.Since(began) > time.Minute {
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
	pulling.SetLimit(lanes)
	for _, conn := range conns {
		pulling.Go(func() error { return pull(conn, blocks) })
	}
	if err := pulling.Wait(); err != nil {
		return 0, err
	}
	rate = float64(len(others)*blocks*block) / time.Since(began).Seconds()
	return rate, sending.Wait()
}

var payload = bytes.Repeat([]byte("chirp..."), block/8)

func send(conn net.Conn, blocks int) error {
	defer conn.Close()
	_, err := conn.Write([]byte{0})
	if err == nil {
		_, err = conn.Read(make([]byte, 1))
	}
	for ; err == nil && blocks > 0; blocks-- {
		_, err = conn.Write(payload)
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
func syncedWrites(under string, blocks int) (rate float64, err error) {
	dir, err := os.MkdirTemp(under, "probe")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(dir)
	const fileBlocks = 32
	data, files := bytes.Repeat(payload, fileBlocks), max(1, blocks/fileBlocks)
	disk, began := segment.Open(0, segment.Dir(dir), func(segment.Name) {}), time.Now()
	var writing errgroup.Group
	writing.SetLimit(lanes)
	for i := range files {
		writing.Go(func() error {
			return disk.Write(context.Background(), segment.Job, segment.Name{Serial: uint64(i)}, int64(len(data)), bytes.NewReader(data))
		})
	}
	err = writing.Wait()
	return float64(files*len(data)) / time.Since(began).Seconds(), err
}
