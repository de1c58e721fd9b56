package main

import (
	"fmt"
	"strconv"
	"time"
)

// restart grows the catalog through some numbers of versions, and at each gives its size and times a restart of the whole cluster.
func restart(s *site, counts []string) {
	time.Sleep(6 * time.Second) // for a new cluster's census
	f := newFiller(s)
	for _, text := range counts {
		versions := must(strconv.Atoi(text))
		f.addVersions(versions, 0)
		s.run("cluster", "stop")
		took := timed(func() { s.run("cluster", "start") })
		fmt.Printf("%d versions: %d bytes each, and a restart takes %.1f s\n", versions, must(f.catalog.Status(ctx)).Bytes/int64(versions), took.Seconds())
		s.reportMemory()
	}
}
