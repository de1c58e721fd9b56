package host

import (
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

func TestNoFlippedBitInASmallFileIsBelieved(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError))
	nodes := member.Layout([]member.Addrs{{Addr: "a:1"}, {Addr: "b:1"}, {Addr: "c:1"}}, 1)
	cfg := Config{Dir: t.TempDir(), Nodes: nodes[:2]}
	roster := founders(nodes)
	roster.Version = 3
	for name, file := range map[string]struct {
		content any
		read    func() any
	}{
		rosterFile:  {roster, func() any { return cfg.readRoster() }},
		addedFile:   {added{addedFormat, nodes[2:]}, func() any { return cfg.known() }},
		reachedFile: {reached{7}, func() any { backup, _, _ := readRestore(cfg.Dir); return backup }},
		restoreFile: {recovery.Restore{Without: map[int]int{1: 1}, Revision: 7}, func() any { _, order, _ := readRestore(cfg.Dir); return order }},
	} {
		path, absent := filepath.Join(cfg.Dir, name), file.read()
		readWith := func(text []byte) any {
			if err := os.WriteFile(path, text, 0o600); err != nil {
				t.Fatal(err)
			}
			defer os.Remove(path)
			return file.read()
		}
		text, err := checkedJSON(file.content)
		sound := readWith(text)
		if err != nil || reflect.DeepEqual(sound, absent) {
			t.Fatalf("%s is not read: %v", name, err)
		}
		for bit := range 8 * len(text) {
			rotten := slices.Clone(text)
			rotten[bit/8] ^= 1 << (bit % 8)
			if got := readWith(rotten); !reflect.DeepEqual(got, sound) && !reflect.DeepEqual(got, absent) {
				t.Fatalf("%s is believed as\n%s", name, rotten)
			}
		}
	}
}
