package safety

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/repair"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// askedPrefix, followed by a node, holds the boot of the last of its processes to have asked for an audit.
const askedPrefix = "table/asked/"

// AskAudit returns the changes that have every group with a home on a node compared.
func AskAudit(node int) []catalog.Op { return append(version.Audit(node), version.NewEpoch()) }

// diskWatch tells the cluster what becomes of this node's disks.
type diskWatch struct {
	versions *version.Store
	env      *upkeep.Env
	repairer *repair.Repairer

	// announce is set while the node's partners have yet to be asked to compare their groups with it.
	// Every start needs that, because a disk that was rolled back looks perfectly healthy from here.
	announce bool
	returned bool // a failed disk works again, and has yet to be audited
	empty    bool // a segment had no files when it was mounted
	looked   bool // at every segment, once its index was ready
}

func (w *diskWatch) step(ctx context.Context) error {
	err := w.versions.Files.WatchDisks(ctx, func(returned bool) error {
		if returned || !w.looked {
			w.look()
		}
		if w.returned = w.returned || returned; !w.returned {
			return nil
		}
		return w.askAudit(ctx) // before the disk is shown as sound, since it may lack files
	})
	if err != nil || !w.announce && !w.empty {
		return err
	}
	return w.askAudit(ctx)
}

func (w *diskWatch) askAudit(ctx context.Context) error {
	w.repairer.DiskMayHaveChanged()
	self := w.versions.Node
	ops := append(AskAudit(self), catalog.Put(askedPrefix+strconv.Itoa(self), []byte(w.versions.Members.OwnBoot())))
	entries, err := w.versions.Catalog.GetMany(ctx, censusKey, catalog.RestoredKey)
	if err != nil {
		return err
	}
	// Until the first census, and the first since a restore, nothing is known of files that both homes lack.
	if w.empty || entries[0].Rev == 0 || censusIn(entries[0]).Restore != catalog.LastRestore(entries[1]) {
		ops = append(ops, w.env.Stamp(upkeep.EmptyPrefix, self))
	}
	if err = w.versions.Commit(ctx, nil, ops...); err == nil {
		w.announce, w.returned, w.empty = false, false, false
	}
	return err
}

// look notes whether a segment is empty. One whose index is not ready counts no files yet. If it
// were taken for empty, a restart of two nodes with many files would start a census.
func (w *diskWatch) look() {
	w.looked = true
	for _, seg := range w.versions.Files.Local() {
		status := seg.Status()
		w.looked, w.empty = w.looked && !status.Indexing, w.empty || !status.Indexing && status.Files == 0
	}
}

// endAudits ends a node's audit once every live node has compared the groups that it has in common with that one.
// If some node or disk is out, the comparison is incomplete, so the audit gives way to a stamp. That goes after a comparison with nobody out.
func (chk *Checker) endAudits(ctx context.Context) error {
	lists, err := chk.versions.Catalog.ListMany(ctx, version.AuditPrefix, upkeep.UncomparedPrefix)
	if err != nil {
		return err
	}
	roster := chk.files.Roster()
	down := func(n member.Node) bool { return n.State != member.Removed && !roster.IsLive(n.ID) }
	out := slices.ContainsFunc(roster.Nodes, func(n member.Node) bool { return down(n) || n.State != member.Removed && len(n.Failed) > 0 })
	asked := lists[0]
	if !out {
		asked = slices.Concat(lists...)
	}
	// A node that is down may return without starting again, so its audit waits for it.
	asked = slices.DeleteFunc(asked, func(e catalog.Entry) bool {
		node := version.NumberIn(e.Key)
		return node < len(roster.Nodes) && down(roster.Nodes[node])
	})
	if len(asked) == 0 {
		return nil
	}
	backlogs, silent := chk.repairer.Backlogs(ctx)
	if slices.ContainsFunc(silent, roster.IsLive) {
		return nil
	}
	for some := range slices.Chunk(asked, auditsAtOnce) {
		if err := chk.endCompared(ctx, some, backlogs, out); err != nil {
			return err
		}
	}
	return nil
}

// auditsAtOnce is how many audits one commit may end. A start of the whole cluster leaves one for every node.
const auditsAtOnce = 64

// endCompared ends those of some audits and stamps that no backlog holds up. out says that some node or disk is.
func (chk *Checker) endCompared(ctx context.Context, asked []catalog.Entry, backlogs map[int]repair.Backlog, out bool) error {
	var keys []string
	for _, e := range asked {
		keys = append(keys, version.StartKey(version.NumberIn(e.Key)))
	}
	starts, err := chk.versions.Catalog.GetMany(ctx, keys...)
	if err != nil {
		return err
	}
	var conds []catalog.Cond
	var ops []catalog.Op
	for i, e := range asked {
		node, started := version.NumberIn(e.Key), starts[i]
		done, deferred := true, out
		for _, b := range backlogs {
			done = done && b.Seen >= started.Rev && !slices.Contains(b.Nodes, node)
			deferred = deferred || slices.Contains(b.Deferred, node) // that node's news of who is out may differ
		}
		audit := strings.HasPrefix(e.Key, version.AuditPrefix)
		if !done || deferred && !audit {
			continue
		}
		ops = append(ops, catalog.Delete(e.Key))
		if deferred {
			ops = append(ops, chk.env.Stamp(upkeep.UncomparedPrefix, node))
		}
		//guard:audit-end e.Same()
		conds = append(conds, e.Same())
	}
	if len(ops) == 0 {
		return nil
	}
	if err := chk.versions.Commit(ctx, conds, ops...); !errors.Is(err, version.ErrRaced) {
		return err
	}
	return nil // the next round tries again
}
