package segment_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// SQLite drops its log from a bad frame on. If the log has been merged already, the frames before that put old pages over new.
func TestAnIndexWhoseLogHasRottedListsEveryFileThatItCounts(t *testing.T) {
	const files, frame = 500, 24 + 4096
	dir := t.TempDir()
	s := open(segment.Dir(dir))
	for i := range uint64(files) {
		if err := write(t, s, segment.Name{Owner: 1, Serial: i}, noise(1)); err != nil {
			t.Fatal(err)
		}
	}
	label := func(i uint64, group string) {
		s.SetLabels(map[segment.Name]segment.Label{{Owner: 1, Serial: i}: {Group: group, Data: fmt.Sprintf("%060d", i)}})
	}
	for i := range uint64(files) {
		label(i*7%files, "a")
	}
	label(0, "b") // which merges the log
	paths := []string{filepath.Join(dir, "index"), filepath.Join(dir, "index-wal")}
	index, err1 := os.ReadFile(paths[0])
	log, err2 := os.ReadFile(paths[1])
	if err1 != nil || err2 != nil {
		t.Fatal(err1, err2)
	}
	for at := 100 + 90*frame; at < min(len(log), 130*frame); at += frame {
		log[at]++
		if err1, err2 := os.WriteFile(paths[0], index, 0o600), os.WriteFile(paths[1], log, 0o600); err1 != nil || err2 != nil {
			t.Fatal(err1, err2)
		}
		log[at]--
		s := open(segment.Dir(dir))
		listed := len(s.InGroup("a", segment.Range{}, segment.Name{}, 2*files)) + len(s.InGroup("b", segment.Range{}, segment.Name{}, 2*files))
		unlabelled := 0
		for _, e := range s.Entries(1) {
			if e.Label == (segment.Label{}) {
				unlabelled++
			}
		}
		if counted := s.Digest("a", segment.Range{}).Files + s.Digest("b", segment.Range{}).Files; listed != counted || listed+unlabelled != files {
			t.Fatalf("with byte %d rotten, %d files are counted, %d listed and %d unlabelled", at, counted, listed, unlabelled)
		}
	}
}
