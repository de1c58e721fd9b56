package maintain

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

const exposedPath = "/node/maintain/exposed"

// One health report surveys at most maxAssessed versions, maxFiles files of each, and about maxSurveyed in all.
const (
	maxAssessed = 500
	maxFiles    = 16 * version.Chunk
	maxSurveyed = 128 * version.Chunk
)

// Health says which versions have rows with one copy within reach, or none. With
// every node up and audited it reads no version at all.
func (k *Keeper) Health(ctx context.Context) (api.StorageHealth, error) {
	roster := k.files.Roster()
	health := api.StorageHealth{
		AtRisk: []api.AtRisk{}, FailedSegments: slices.Sorted(maps.Keys(roster.Failed)), FullSegments: slices.Sorted(maps.Keys(roster.Full)),
	}
	auditing, err1 := k.auditing(ctx)
	hurt, _, err2 := k.versions.Catalog.List(ctx, version.HurtPrefix, catalog.ListOptions{KeysOnly: true, Limit: maxAssessed + 1})
	if err := cmp.Or(err1, err2); err != nil {
		return health, err
	}
	health.Auditing = auditing
	refs := map[signal.Ref]bool{}
	var sorted []signal.Ref // the hurt ones first, since only they can have lost both copies to one node's trouble
	for _, e := range hurt {
		refs[version.RefIn(e.Key)], sorted = true, append(sorted, version.RefIn(e.Key))
	}
	partial, err := k.addExposed(ctx, refs, health.Auditing)
	if err != nil {
		return health, err
	}
	for _, ref := range sorted {
		delete(refs, ref)
	}
	sorted = append(sorted, slices.SortedFunc(maps.Keys(refs), func(a, b signal.Ref) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Version, b.Version))
	})...)
	risks := make([]api.AtRisk, min(len(sorted), maxAssessed))
	var surveyed atomic.Int64
	var cut, hurtCut atomic.Bool
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(16)
	for i := range risks {
		if surveyed.Load() > maxSurveyed {
			cut.Store(true)
			hurtCut.CompareAndSwap(false, i < len(hurt))
			break
		}
		group.Go(func() (err error) {
			var files int
			risks[i], files, err = k.riskOf(ctx, sorted[i], maxFiles, false)
			surveyed.Add(int64(files))
			cut.CompareAndSwap(false, files >= maxFiles)
			hurtCut.CompareAndSwap(false, files >= maxFiles && i < len(hurt))
			return err
		})
	}
	err = group.Wait()
	health.Partial = partial || len(sorted) > maxAssessed || cut.Load()
	health.MayBeUnavailable = health.Partial && nodesOut(roster) >= replica.Copies || hurtCut.Load() || len(hurt) > maxAssessed
	health.AtRisk = append(health.AtRisk, slices.DeleteFunc(risks, func(r api.AtRisk) bool { return len(r.Nodes) == 0 })...)
	return health, err
}

// auditing returns the nodes whose audits have not ended. That includes one that has started
// and has yet to ask for its audit, which takes as long as its disks or the catalog do.
func (k *Keeper) auditing(ctx context.Context) (nodes []int, _ error) {
	lists, err := k.versions.Catalog.ListMany(ctx, auditPrefix, askedPrefix)
	if err != nil {
		return nil, err
	}
	for _, e := range lists[0] {
		nodes = append(nodes, version.NumberIn(e.Key))
	}
	for _, e := range lists[1] {
		if node := version.NumberIn(e.Key); k.versions.Members.Live(node) && k.versions.Members.Boot(node) != string(e.Value) {
			nodes = append(nodes, node)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes), nil
}

// addExposed adds the versions that may have a copy on a node that is down or being audited, or on a failed segment.
func (k *Keeper) addExposed(ctx context.Context, refs map[signal.Ref]bool, auditing []int) (partial bool, _ error) {
	roster := k.files.Roster()
	question := exposure{Nodes: slices.Clone(auditing), Segments: slices.Collect(maps.Keys(roster.Failed))}
	for node, n := range roster.Nodes {
		if n.State != member.Removed && !roster.IsLive(node) {
			question.Nodes = append(question.Nodes, node)
		}
	}
	if len(question.Nodes)+len(question.Segments) == 0 {
		return false, nil
	}
	replies, _ := askAll[exposed](ctx, k, exposedPath, question)
	ids := map[version.HoldingID]bool{}
	for _, reply := range replies {
		for _, id := range reply.Holdings {
			if partial = partial || reply.Partial || len(ids) > maxAssessed; len(ids) <= maxAssessed {
				ids[id] = true
			}
		}
	}
	holdings, err := k.versions.Holdings(ctx, slices.Collect(maps.Keys(ids)))
	if err != nil {
		return false, err
	}
	for _, h := range holdings {
		if len(refs) > maxAssessed {
			return true, nil
		}
		users, err := k.versions.Users(ctx, h, maxAssessed)
		if err != nil {
			return false, err
		}
		for _, ref := range users {
			refs[ref] = true
		}
	}
	if nodesOut(roster) < replica.Copies {
		return partial, nil
	}
	for r, err := range k.versions.Records(ctx, "") { // no node knows of a group with both homes out
		if err != nil || len(refs) > maxAssessed {
			return true, err
		}
		refs[r.Ref()] = true
	}
	return partial, nil
}

// nodesOut counts the nodes that can't say all that they hold.
func nodesOut(roster *replica.Roster) (out int) {
	for node, n := range roster.Nodes {
		if n.State != member.Removed && (!roster.IsLive(node) || len(n.Failed) > 0) {
			out++
		}
	}
	return out
}

// exposure asks which of a node's files have a home on some nodes or segments.
type exposure struct {
	Nodes    []int `json:"nodes"`
	Segments []int `json:"segments,omitempty"`
	// Any also counts the files that are on those nodes or on their way there, and allows no file to be unlabelled.
	Any bool `json:"any,omitempty"`
}

type exposed struct {
	Holdings []version.HoldingID `json:"holdings"`
	Partial  bool                `json:"partial,omitempty"`
}

func (k *Keeper) exposedHere(ctx context.Context, q exposure) (reply exposed, _ error) {
	groups, err := k.versions.Groups(ctx)
	if err != nil {
		return reply, err
	}
	if err := k.labelAll(ctx); err != nil && q.Any {
		return reply, err
	}
	asked := func(site replica.Site) bool {
		return slices.Contains(q.Nodes, site.Node) || slices.Contains(q.Segments, site.Segment)
	}
	ids, looked := map[version.HoldingID]bool{}, 0
	for sh := range k.shares() {
		place := groups.Of(sh.group)
		sites := place.Homes[:]
		if goal := place.Goal(); q.Any {
			sites = append(append(goal[:], sites...), k.site(sh.segment))
		}
		if !slices.ContainsFunc(sites, asked) {
			continue
		}
		if len(ids) > maxAssessed || looked >= maxFiles {
			break
		}
		for _, e := range k.files.Local()[sh.segment].InGroup(sh.group.String(), segment.Name{}, maxFiles-looked) {
			l, _ := parseLabel(e.Label)
			ids[l.holding()], looked = true, looked+1
		}
	}
	all := slices.Collect(maps.Keys(ids))
	return exposed{all[:min(len(all), maxAssessed)], len(ids) > maxAssessed || looked >= maxFiles}, nil
}

var errEnough = errors.New("the survey has reached its limit")

// riskOf surveys about limit files of a version, and returns how many. Its rows are only as safe as its pages.
func (k *Keeper) riskOf(ctx context.Context, ref signal.Ref, limit int, trashToo bool) (risk api.AtRisk, files int, _ error) {
	v, err := k.versions.LoadIfUpgraded(ctx, ref)
	if errors.Is(err, errs.NotFound) || err == nil && (v == nil || v.Dropped && (!trashToo || !v.InTrash)) {
		return risk, 0, nil
	} else if err != nil {
		return risk, 0, err
	}
	risk.Ref = ref
	add := func(pieces []replica.Piece, found [][]replica.Condition) api.AtRisk {
		some := replica.Assess(ref, pieces, found)
		risk.Nodes = slices.Compact(slices.Sorted(slices.Values(append(risk.Nodes, some.Nodes...))))
		return some
	}
	open := k.versions.Opener(ctx, segment.Background, v.Groups)
	var underSingle int64 // the most rows under a page with one copy
	pages := func(c *manifest.Child) bool {
		file := []replica.Piece{v.Groups.Locate(c.File)}
		found, err := k.files.Survey(ctx, file, replica.ByName, replica.EveryNode)
		if err != nil {
			return false
		}
		switch page := add(file, found); {
		case page.UnavailableRows > 0:
			risk.UnavailableRows += c.Rows
			return false
		case page.SingleRows > 0:
			underSingle = max(underSingle, c.Rows)
		}
		return true
	}
	err = k.survey(ctx, v.Groups, v.All().Under(open, pages), replica.ByName, func(chunk surveyed) error {
		some := add(chunk.pieces, chunk.found)
		risk.SingleRows, risk.UnavailableRows = risk.SingleRows+some.SingleRows, risk.UnavailableRows+some.UnavailableRows
		if files += len(chunk.pieces); files >= limit {
			return errEnough
		}
		return nil
	})
	if err != nil && !errors.Is(err, errEnough) { // a page that is there but can't be read
		if len(v.All().Children) == 0 { // there is no such page, so the survey itself failed
			return risk, files, err
		}
		page := v.Groups.Locate(v.All().Children[0].File)
		risk.SingleRows, risk.UnavailableRows = 0, v.All().Totals().Rows
		add([]replica.Piece{page}, [][]replica.Condition{{replica.Gone, replica.Gone}})
	}
	if risk.SingleRows == 0 && risk.UnavailableRows == 0 {
		risk.SingleRows = underSingle
	}
	return risk, files, ctx.Err()
}

// Drained reports whether no version has a copy on a node that is draining, so
// that it can be removed without anything being left with one copy.
func (k *Keeper) Drained(ctx context.Context, node int) (bool, error) {
	// The first look spares commits in flight a new epoch at every poll.
	if vacant, err := k.vacant(ctx, node); !vacant {
		return false, err
	}
	if err := k.versions.Commit(ctx, nil, version.NewEpoch()); err != nil {
		return false, err
	}
	return k.vacant(ctx, node)
}

func (k *Keeper) vacant(ctx context.Context, node int) (bool, error) {
	if done, err := k.versions.Upgraded(ctx); !done {
		return false, err
	}
	replies, silent := askAll[exposed](ctx, k, exposedPath, exposure{Nodes: []int{node}, Any: true})
	for _, reply := range replies {
		if len(reply.Holdings) > 0 {
			return false, nil
		}
	}
	for id, n := range k.files.Roster().Nodes {
		if len(n.Failed) > 0 && n.State != member.Removed {
			silent = append(silent, id)
		}
	}
	if !slices.Contains(silent, node) {
		return true, nil
	}
	// The others can't report the files that they have lost themselves. Those versions are
	// marked as hurt, unless the loss is too recent for that: then all must be looked at.
	doubts, err := k.versions.Catalog.ListMany(ctx, auditPrefix, emptyPrefix, uncomparedPrefix)
	if err != nil {
		return false, err
	}
	for _, e := range slices.Concat(doubts...) {
		silent = append(silent, version.NumberIn(e.Key))
	}
	prefix := version.HurtPrefix
	if slices.ContainsFunc(silent, func(other int) bool { return other != node }) {
		prefix = version.RecordPrefix
	}
	for e, err := range k.versions.Walk(ctx, prefix, maxAssessed, maxAssessed) {
		if err != nil {
			return false, err
		}
		if uses, err := k.uses(ctx, version.RefIn(e.Key), node); uses || err != nil {
			return false, err
		}
	}
	return true, nil
}

// uses reports whether a version may have a copy on a node: as a home, or as a former one that has the last copy.
func (k *Keeper) uses(ctx context.Context, ref signal.Ref, node int) (bool, error) {
	v, err := k.versions.Load(ctx, ref)
	if errors.Is(err, errs.NotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	err = k.survey(ctx, v.Groups, k.filesOf(ctx, v), replica.ByName, func(chunk surveyed) error {
		for i, p := range chunk.listed {
			place := v.Groups.Of(placement.GroupOf(p))
			last := replica.AllGone(chunk.found[i]) && replica.OnNode(v.Groups.Anywhere(p).Copies, node)
			if last || place.Homes.HasNode(node) || place.Goal().HasNode(node) {
				return errEnough
			}
		}
		return nil
	})
	return err != nil, nil // a page that can't be read may list anything
}
