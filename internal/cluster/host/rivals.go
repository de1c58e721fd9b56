package host

import (
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

// If every node is set up afresh with its disks unmounted, nothing tells that from a first start, and a second catalog may be founded.
// The copy of the roster in a home says which catalog its logs are of.
//
// Invariant: a node neither reads, changes nor deletes the files of a rival to its catalog, and does not run beside them.

// use runs f on a home, unless that is a rival's. The node then stops, and chooses between them when it next starts.
func (d *disks) use(h *home, f func() error) error {
	own := d.host.Roster()
	return h.do(d.limit(), func() error {
		if other, err := h.readRoster(); err != nil || !own.Rivals(other) {
			return f()
		}
		err := errs.Conflict.Errorf(`%s is of another catalog than this node has been running: start the node again, and see "Two catalogs" in docs/catalog.md`, h.dir)
		if !h.readOnly {
			d.host.refuse(err)
		}
		return err
	})
}

// The claims that a catalog has on a node, weakest first.
const (
	// unused is that of a catalog whose logs here show that nothing was ever done in it.
	unused = iota
	// unknown is that of one that has no log here.
	unknown
	used
)

// settleRivals sets aside the files of every catalog but one, unless something was done in two.
// If none has the better claim, the node keeps neither, and follows the others.
func (c Config) settleRivals() (kept []rosterCopy, _ error) {
	copies := c.rosterCopies()
	var losers []*home
	for _, own := range copies {
		loses := false
		for _, other := range copies {
			if !own.Rivals(other.Roster) {
				continue
			}
			ours, theirs := c.claim(own.Roster, copies), c.claim(other.Roster, copies)
			if ours == used && theirs == used {
				return nil, errs.Conflict.Errorf(`this node has the files of two catalogs, in %s and %s, and both have been used: see "Two catalogs" in docs/catalog.md`, own.home.dir, other.home.dir)
			}
			loses = loses || ours <= theirs
		}
		if !loses {
			kept = append(kept, own)
		} else if !own.home.readOnly {
			losers = append(losers, own.home)
		}
	}
	for _, h := range losers {
		slog.Warn("setting aside the files of a second catalog", "dir", h.dir, "into", asideDir)
		if err := c.setAside(h); err != nil {
			return nil, err
		}
	}
	return kept, nil
}

// claim takes a catalog for used if in any doubt, as of one from before release 0.4.0.
func (c Config) claim(of recovery.Roster, copies []rosterCopy) int {
	claim := unknown
	for _, kept := range slices.DeleteFunc(slices.Clone(copies), func(r rosterCopy) bool { return r.Founding != of.Founding || !r.IsFounded() }) {
		logs, err := kept.home.logs()
		if err != nil {
			return used
		}
		for _, l := range logs {
			log, err := c.Members.ReadLog(l.dir)
			if errors.Is(err, fs.ErrNotExist) {
				continue
			}
			if err != nil || of.Founding == 0 || slices.ContainsFunc(c.SignsOfUse, log.MayHave) {
				return used
			}
			claim = unused
		}
	}
	return claim
}

// setAside takes the roster last, so that a crash leaves no log that seems to be another catalog's.
func (c Config) setAside(h *home) error {
	floors := []string{h.dir}
	if h.dir == c.Dir {
		floors = append(floors, c.fixed())
	}
	for _, dir := range floors {
		if err := os.RemoveAll(filepath.Join(dir, floorFile)); err != nil {
			return err
		}
	}
	if err := errors.Join(h.prune("", math.MaxUint64), disk.SyncDir(h.dir)); err != nil {
		return err
	}
	return os.RemoveAll(filepath.Join(h.dir, rosterFile))
}
