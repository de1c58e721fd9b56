package sim

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version/versiontest"
)

// slowest is the longest that a client may wait for anything. No fault lasts more than 20 s.
const slowest = 45 * time.Second

// finish ends a case once its faults are over. Beyond what the workload requires of any cluster, it
// looks inside this one. buffers is the memory that was in use before the case.
func (s *stage) finish(buffers int64) {
	s.work.Await(history.Finishes, s.serving)
	s.awaitRepair()
	s.ExpectTwoCopies()
	s.awaitMargins()
	s.awaitDecodable()
	if err := versiontest.CheckReferences(s.catalogNow()); err != nil {
		s.log.Miss(history.Collected, "%v", err)
	}
	if s.catalogNow()[catalog.RestoredKey] != nil {
		s.expectOnlyForgotten()
		s.Administer("purging lost+found", func(c *client.Client) error { return c.PurgeFound(s.life) })
	}
	if s.work.Finish(); s.missed() {
		return
	}
	var left []string
	for deadline := time.Now().Add(slowest); time.Now().Before(deadline); time.Sleep(time.Second / 2) {
		if left = s.leftovers(buffers); len(left) == 0 {
			break
		}
	}
	if len(left) > 0 {
		s.log.Miss(history.Collected, "with everything dropped, these are left: %s", strings.Join(left, ", "))
	}
	ops, _ := s.log.Ops()
	for _, op := range ops {
		if op.Return-op.Call > slowest*time.Duration(1+s.Drawn) && op.Kind != history.Fault {
			s.log.Miss(history.Finishes, "this took too long: %s", op)
			return
		}
	}
}

func (s *stage) missed() bool {
	ops, _ := s.log.Ops()
	return slices.ContainsFunc(ops, func(op history.Op) bool { return op.Kind == history.Missed })
}

// needless lists the kinds of key that a cluster with no versions and no running jobs must not have.
var needless = []string{
	"job.active", "table.version", "table.holding", "table.common", "table.tail", "table.pin", "table.drop", "table.free", "table.freeing",
	"table.expiry", "table.trash", "table.trashed", "table.live", "table.unused", "table.hurt", "table.waiting", "table.audit", "table.note", "table.nameless",
	"table.unsealed", "table.spare", "table.sealing", "table.moving",
}

// leftovers names the files, keys and memory that nothing needs.
func (s *stage) leftovers(buffers int64) (left []string) {
	for _, n := range s.running() {
		for _, name := range s.files(n) {
			left = append(left, fmt.Sprint("file ", name, " on node ", n))
		}
	}
	keys := s.catalogNow()
	for key, value := range keys {
		// A load whose beginning was repeated is given up only after its hour. It has no files.
		if kindOf(key) == "table.live" && strings.Contains(string(value), `"load":true`) {
			maps.DeleteFunc(keys, func(other string, _ []byte) bool {
				return strings.Contains(other, path.Base(key)) && slices.Contains([]string{"table.live", "table.holding", "table.nameless"}, kindOf(other))
			})
		}
	}
	for key := range keys {
		if slices.Contains(needless, kindOf(key)) {
			left = append(left, "key "+key)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if held := memory.InUse() - buffers; held > 0 && !s.crashed { // a process that has ended need not have freed its own
		left = append(left, fmt.Sprint(held, " bytes of buffers"))
	}
	return left
}
