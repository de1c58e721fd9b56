package safety

import (
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/repair"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

const rollCallPath = "/node/maintain/roll-call"

// doubts lists all that is in doubt: the nodes and disks that can't be shown to have the files that they should. Every answer in this package starts from it.
//
// Invariant: a committed file is on every home of its group, unless that home or the file's owner is listed here, or its version is marked as degraded.
// A doubt ends only by evidence: the node answers, its groups are compared, or a census marks what is missing.
// So a caller must read the marks after the doubts.
type doubts struct {
	roster *replica.Roster
	// present has the answers to the roll call.
	present map[int]presence
	// down is the nodes that have no lease or did not answer, and failed the segments whose disks don't work. Neither has any of a removed node.
	down, failed []int
	// removed is the removed nodes that some group still has as a home.
	removed []int
	// auditing is the nodes whose groups are being compared after a start, or are about to be.
	auditing []int
	// empty and uncompared are the stamps under EmptyPrefix and UncomparedPrefix.
	empty, uncompared []catalog.Entry
	// census is the last.
	census censusRecord
	// starts has the revision of each node's last start, or return of a disk.
	starts map[int]int64
	// maintained is the nodes under maintenance, no two of which have copies of one file.
	maintained []int
	// unclaimed says that some node has files that are in no holding yet, but are to be in lost+found.
	unclaimed bool
	// damaged is the owners of files that reads have found missing or rotten, and that have yet to be mended or marked.
	damaged []uint64
	// unconverted is a version of an earlier release, if any is left. Its files are in no group, so any disk may have them.
	unconverted *signal.Ref
	// margins is only for showing, since it is up to a tick old.
	margins repair.Margins
}

// presence is a node's answer to a roll call. It is newer than anything that the catalog says of the node.
type presence struct {
	Boot      string         `json:"boot"`
	Failed    []int          `json:"failed,omitempty"`
	Removed   []int          `json:"removed,omitempty"`
	Unclaimed bool           `json:"unclaimed,omitempty"`
	Damaged   []uint64       `json:"damaged,omitempty"`
	Margins   repair.Margins `json:"margins"`
}

func (chk *Checker) presenceHere(context.Context, struct{}) (presence, error) {
	p := presence{Boot: chk.versions.Members.OwnBoot(), Margins: chk.repairer.Margins()}
	roster := chk.files.Roster()
	for _, status := range chk.repairer.Statuses() {
		for _, home := range status.Place.Homes.All() {
			if roster.Is(home.Node, member.Removed) && !slices.Contains(p.Removed, home.Node) {
				p.Removed = append(p.Removed, home.Node)
			}
		}
	}
	for id, seg := range chk.files.Local() {
		if seg.Status().Failure != nil {
			p.Failed = append(p.Failed, id)
		} else if seg.AnyUnclaimed() {
			p.Unclaimed = true
		}
	}
	for name := range chk.files.Damaged() {
		p.Damaged = append(p.Damaged, name.Owner)
	}
	p.Damaged = upkeep.Union(p.Damaged)
	return p, nil
}

// doubts gathers them: it takes a roll call of the nodes, and then reads the catalog.
func (chk *Checker) doubts(ctx context.Context) (*doubts, error) {
	unconverted, err := chk.Unconverted(ctx, 1) // first, so that one which is converted meanwhile is in groups when the nodes are asked
	if err != nil {
		return nil, err
	}
	roster := chk.files.Roster()
	present, silent := upkeep.AskAll[presence](ctx, chk.env, rollCallPath, struct{}{})
	d, err := chk.recordedDoubts(ctx, roster, present)
	if err != nil {
		return nil, err
	}
	d.down = upkeep.Union(d.down, silent)
	if len(unconverted) > 0 {
		d.unconverted = &unconverted[0].Ref
	}
	return d, nil
}

// recordedDoubts combines the answers to a roll call, if any, with what the catalog says.
func (chk *Checker) recordedDoubts(ctx context.Context, roster *replica.Roster, present map[int]presence) (*doubts, error) {
	lists, err := chk.versions.Catalog.ListMany(ctx, version.AuditPrefix, askedPrefix, upkeep.EmptyPrefix, upkeep.UncomparedPrefix, censusKey, version.StartPrefix)
	if err != nil {
		return nil, err
	}
	d := &doubts{roster: roster, present: present, auditing: nodesIn(lists[0]), empty: lists[2], uncompared: lists[3]}
	for node, n := range roster.Nodes {
		if n.State == member.Removed {
			continue
		}
		d.failed, d.removed = slices.Concat(d.failed, n.Failed, present[node].Failed), append(d.removed, present[node].Removed...)
		d.unclaimed = d.unclaimed || present[node].Unclaimed
		d.margins.Add(present[node].Margins)
		d.damaged = append(d.damaged, present[node].Damaged...)
		if !roster.IsLive(node) {
			d.down = append(d.down, node)
		}
		if chk.files.Maintained(roster, node) {
			d.maintained = append(d.maintained, node)
		}
	}
	for _, e := range lists[1] { // asking for an audit takes as long as a node's disks or the catalog do
		node := version.NumberIn(e.Key)
		boot := chk.versions.Members.Boot(node)
		if p, ok := present[node]; ok {
			boot = p.Boot
		}
		if boot != "" && boot != string(e.Value) {
			d.auditing = append(d.auditing, node)
		}
	}
	d.failed, d.removed, d.auditing, d.damaged = upkeep.Union(d.failed), upkeep.Union(d.removed), upkeep.Union(d.auditing), upkeep.Union(d.damaged)
	for _, e := range lists[4] {
		d.census = censusIn(e)
	}
	d.starts = map[int]int64{}
	for _, e := range lists[5] {
		d.starts[version.NumberIn(e.Key)] = e.Rev
	}
	return d, nil
}

// out returns the nodes that are down or have a failed disk, and so can't say all that they hold.
func (d *doubts) out() []int {
	out := map[int]bool{}
	for node, n := range d.roster.Nodes {
		if slices.ContainsFunc(n.Segments, func(id int) bool { return slices.Contains(d.failed, id) }) {
			out[node] = true
		}
	}
	return upkeep.Union(d.down, slices.Collect(maps.Keys(out)))
}

// unproven returns the nodes that answer, but may lack files without knowing it, as after a start.
func (d *doubts) unproven() []int {
	return upkeep.Without(upkeep.Union(d.auditing, nodesIn(d.empty), nodesIn(d.uncompared)), d.down...)
}

// exposure returns the question that finds the files with a home in doubt.
func (d *doubts) exposure() exposure {
	return exposure{Nodes: upkeep.Union(d.down, d.removed, d.unproven()), Segments: d.failed}
}

// blind reports whether some files may be known to no node that answers: one of their homes is out, and the other is out or unproven.
// Only a walk of the manifests can then find them.
func (d *doubts) blind() bool {
	out := slices.DeleteFunc(d.out(), d.isRebuilt)
	doubted := upkeep.Union(out, d.unproven())
	apart := len(upkeep.Without(doubted, d.maintained...))
	if apart < len(doubted) {
		apart++
	}
	return len(out) > 0 && apart > replica.LeastMargin
}

// isRebuilt reports whether a node's loss no longer matters: the last census found that nothing depends on it, or on its failed disks, and nothing has changed since.
func (d *doubts) isRebuilt(node int) bool {
	was, ok := d.census.Rebuilt[node]
	if !ok || was.Start != d.starts[node] {
		return false
	}
	if was.Lost {
		return !d.roster.IsLive(node) // the janitor forgets one that returns
	}
	working := upkeep.Without(d.roster.Nodes[node].Segments, was.Failed...)
	return !slices.Contains(d.down, node) && len(upkeep.Without(working, d.failed...)) == len(working)
}

// nodesIn returns the nodes that end some keys.
func nodesIn(entries []catalog.Entry) (nodes []int) {
	for _, e := range entries {
		nodes = append(nodes, version.NumberIn(e.Key))
	}
	return nodes
}

// degraded yields the versions that may lack copies even if all their homes are sound: those in which a read has just found damage, and those that are marked.
func (chk *Checker) degraded(ctx context.Context, d *doubts) iter.Seq2[signal.Ref, error] {
	return func(yield func(signal.Ref, error) bool) {
		//guard:hurt-unmarked d.damaged => d.damaged[:0]
		for ids := range slices.Chunk(d.damaged, upkeep.OwnersAtOnce) {
			refs, err := chk.usersOfOwners(ctx, ids)
			if err != nil {
				yield(signal.Ref{}, err)
				return
			}
			for _, ref := range refs {
				if !yield(ref, nil) {
					return
				}
			}
		}
		chk.versions.RefsUnder(ctx, version.DegradedPrefix)(yield)
	}
}

// usersOfOwners returns the versions that use any of some owners' holdings.
func (chk *Checker) usersOfOwners(ctx context.Context, ids []uint64) (refs []signal.Ref, _ error) {
	owners, err := chk.versions.Owners(ctx, ids, false)
	for _, o := range owners {
		for _, h := range o.Holdings {
			users, err := chk.versions.Users(ctx, h, upkeep.VersionsAtOnce)
			if err != nil {
				return nil, err
			}
			refs = append(refs, users...)
		}
	}
	return refs, err
}

// IsCatchingUp reports whether files may yet turn up by themselves: a node that is up is being audited, or lost+found has files to adopt.
func (chk *Checker) IsCatchingUp(ctx context.Context) (bool, error) {
	if d, err := chk.doubts(ctx); err != nil || d.unclaimed || len(upkeep.Without(d.auditing, d.down...)) > 0 {
		return true, err
	}
	unknown, err := chk.lostFound.Adoption(ctx)
	return unknown.Pending(), err
}
