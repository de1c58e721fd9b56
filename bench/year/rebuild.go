package main

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// rebuild stops one node on an idle cluster, and another while a user reads.
func rebuild(s *site, _ []string) {
	u, source := newUser(s), noise(128<<20)
	for i := range 20 {
		must(s.admin.Ingest(ctx, fmt.Sprint("recording", i), source, client.IngestOptions{}))
	}
	for lost, reading := range map[int]bool{len(s.Nodes) - 1: false, len(s.Nodes) - 2: true} {
		time.Sleep(2 * time.Second) // for the files to be labelled
		check(s.Stop(ctx, s.Nodes[lost]))
		before := s.held()
		var began time.Time
		var quiet, beside []time.Duration
		for gained := int64(0); gained < before[lost]*99/100; time.Sleep(10 * time.Millisecond) {
			if gained = sum(s.held()) - sum(before); gained <= 0 {
				began = time.Now()
			}
			if reading && gained <= 0 {
				quiet = append(quiet, u.read(2<<20))
			} else if reading {
				beside = append(beside, u.read(2<<20))
			}
		}
		took, gains := time.Since(began), s.held()
		for node := range gains {
			gains[node] = (gains[node] - before[node]) / 1e6
		}
		fmt.Printf("rebuilt %d MB at %.0f MB/s; the nodes gained %v MB\n", before[lost]/1e6, float64(before[lost])/1e6/took.Seconds(), gains)
		if reading {
			fmt.Printf("a read of 2 MiB took %v before, and %v meanwhile (%d reads, at most %v)\n", median(quiet), median(beside), len(beside), slices.Max(beside))
		}
	}
	scrub(s)
}

// held returns the bytes in each node's segment.
func (s *site) held() []int64 {
	held := make([]int64, len(s.Nodes))
	for node := range held {
		for _, entry := range must(os.ReadDir(s.segmentDir(node))) {
			if info, err := entry.Info(); err == nil && new(segment.Name).UnmarshalText([]byte(entry.Name())) == nil {
				held[node] += info.Size()
			}
		}
	}
	return held
}

func sum(values []int64) (total int64) {
	for _, v := range values {
		total += v
	}
	return total
}

// scrub times what the scrubber does to a file, without its pauses. It reads from the device.
func scrub(s *site) {
	const files, size = 8, 64 << 20
	seg, data := s.openStaging(), make([]byte, size)
	var took time.Duration
	for range files {
		name := replica.NewName(1)
		check(seg.Write(ctx, segment.Interactive, name, size, bytes.NewReader(data)))
		took += timed(func() { check(seg.Scrub(ctx, name, size)) })
	}
	fmt.Printf("a segment can be scrubbed at %.0f MB/s\n", files*size/1e6/took.Seconds())
}
