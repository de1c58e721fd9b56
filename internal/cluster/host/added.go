package host

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
)

// addedFile lists the nodes that are newer than this node's settings. They may be
// newer than a backup too, and a catalog restored without them would not find their rows.
const (
	addedFile   = "added.json"
	addedFormat = 1
)

type added struct {
	Format int           `json:"format"`
	Nodes  []member.Node `json:"nodes"`
}

// addedPaths returns where the list is kept. One copy is beside the catalog's directory, since it matters most when that is lost.
func (c Config) addedPaths() []string {
	paths := []string{filepath.Join(c.Dir, addedFile)}
	if c.Fixed != "" {
		paths = append(paths, filepath.Join(filepath.Dir(c.Fixed), addedFile))
	}
	return paths
}

// noteAdded keeps addedFile up to date.
func (h *Host) noteAdded(ctx context.Context, view *member.View) {
	same := func(a, b member.Node) bool {
		return a.Addrs == b.Addrs && a.State == b.State && a.Generation == b.Generation
	}
	for noted := []member.Node(nil); sleep.For(ctx, reconcileTick); {
		nodes := view.Nodes()
		if nodes = nodes[min(len(nodes), len(h.cfg.Nodes)):]; slices.EqualFunc(nodes, noted, same) {
			continue
		}
		text, err := checkedJSON(added{addedFormat, nodes})
		if err == nil {
			for _, path := range h.cfg.addedPaths() {
				err = errors.Join(err, disk.WriteFile(path, text))
			}
		}
		if err != nil {
			slog.Warn("noting the nodes that have been added", "error", err)
			sleep.For(ctx, lostAfter)
			continue
		}
		noted = nodes
	}
}

// known returns every node that this one has heard of.
func (c Config) known() []member.Node {
	nodes := slices.Clone(c.Nodes)
	for _, path := range c.addedPaths() {
		var a added
		if err := readChecked(path, &a); err != nil && !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("ignoring an unreadable list of added nodes", "error", err)
			continue
		}
		for _, n := range a.Nodes {
			if n.ID == len(nodes) {
				nodes = append(nodes, n)
			}
		}
	}
	return nodes
}
