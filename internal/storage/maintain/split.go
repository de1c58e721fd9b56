package maintain

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

const roomPath = "/node/maintain/room"

// splitter is the janitor's last resort in a rebuild or drain. A group can only move whole, so if it fits on no disk, its
// versions leave it: each keeps its sound copies and gets the others on several disks, as in a redistribute.
// That changes the version's files, so it waits until nothing else is left to do.
type splitter struct {
	*Keeper
	ticks int
	// stuck is the moves that were last found to lack room, and since when that has been so.
	stuck moves
	since time.Time
	tries map[string]splitTry // by signal
}

// moves has the revision of the place of each of some groups.
type moves map[placement.Group]int64

type splitTry struct {
	due      time.Time
	failures int  // of moves that had begun
	refused  bool // the last try could not begin, and the log has said why
}

func (s *splitter) step(ctx context.Context) error {
	if s.ticks++; s.ticks%checkPaces != 0 {
		return nil
	}
	stuck, err := s.stuckMoves(ctx)
	if err != nil || len(stuck) == 0 {
		return err
	}
	if !maps.Equal(stuck, s.stuck) {
		s.stuck, s.since, s.tries = stuck, monotonic.Now(), map[string]splitTry{}
	}
	if time.Since(s.since) < retryPaces*s.versions.Pace { // room may be coming, from caches or from files that are being deleted
		return nil
	}
	firsts, err := s.dependents(ctx)
	if err != nil {
		return err
	}
	for _, first := range firsts {
		try := s.tries[first.Name]
		if monotonic.Now().Before(try.due) {
			continue
		}
		began, err := s.split(ctx, first)
		if err != nil && began { // its copies are wasted, and took room meanwhile
			try.failures++
		}
		if err != nil && (began || !try.refused) && ctx.Err() == nil {
			slog.Warn("a signal's group fits on no disk, and its rows can't be spread over several yet", "signal", first.Name, "error", err)
		}
		try.refused = err != nil && !began
		try.due = monotonic.Now().Add(time.Duration(min(retryPaces<<min(try.failures, 8), reviewPaces)) * s.versions.Pace)
		if began && err == nil { // only a try that gets nowhere is followed by a pause
			try.due = time.Time{}
		}
		s.tries[first.Name] = try
		if !began {
			continue
		}
		if now, err := s.stuckMoves(ctx); !maps.Equal(now, stuck) { // what is left of a group may fit
			return err
		}
	}
	return nil
}

// stuckMoves returns the moves off unfit or full homes for which no disk has room. It returns none while any other may be under way.
func (s *splitter) stuckMoves(ctx context.Context) (moves, error) {
	roster, stuck := s.files.Roster(), moves{}
	if len(s.troubled())+len(roster.Full) == 0 {
		return stuck, nil
	}
	groups, err := s.versions.Groups(ctx)
	if err != nil {
		return nil, err
	}
	for g, place := range groups.Moved {
		mustLeave := func(home replica.Site) bool {
			return s.versions.Unfit(roster, home) || roster.Full[home.Segment] && !place.Next.Has(home)
		}
		if place.Next == nil || !slices.ContainsFunc(place.Homes[:], mustLeave) {
			continue
		}
		try, _, err := s.attemptAt(ctx, place)
		if err != nil {
			return nil, err
		}
		if _, err := s.givenByHomes(ctx, g, place, try); errors.Is(err, errNoRoom) {
			stuck[g] = place.Rev
		} else if err != nil && !errors.Is(err, errStopped) {
			return moves{}, nil //nolint:nilerr // the homes report their own failures
		}
	}
	return stuck, nil
}

// dependents returns the first version of each of some signals that have files in the stuck groups, the largest first.
func (s *splitter) dependents(ctx context.Context) ([]signal.Ref, error) {
	q := exposure{Groups: slices.Collect(maps.Keys(s.stuck))}
	holdings, err := s.versions.Holdings(ctx, s.exposedAnywhere(ctx, &doubts{}, q).Holdings)
	firsts, bytes := map[string]signal.Ref{}, map[string]int64{}
	for _, h := range holdings {
		if first, ok := firsts[h.Ref.Name]; !ok || h.Ref.Version < first.Version {
			firsts[h.Ref.Name] = h.Ref
		}
		bytes[h.Ref.Name] = max(bytes[h.Ref.Name], ancestor{shared: h}.sharedTotals().Bytes)
	}
	return slices.SortedFunc(maps.Values(firsts), func(a, b signal.Ref) int { return cmp.Compare(bytes[b.Name], bytes[a.Name]) }), err
}

// split moves the versions of a signal that lack copies, from the newest back to first, each with those that it was appended to.
// Each begins only if the disks have the room, and the same moves are still stuck. began is of the last one that it looked at.
// An earlier version never goes first, since its appends would follow, room or not.
func (s *splitter) split(ctx context.Context, first signal.Ref) (began bool, _ error) {
	refs := []signal.Ref{first}
	for ref, err := range s.versions.After(ctx, first) {
		if err != nil {
			return false, err
		}
		refs = append(refs, ref)
	}
	moved := map[signal.Ref]bool{}
	for _, ref := range slices.Backward(refs) {
		if moved[ref] {
			continue
		}
		v, err := s.versions.Load(ctx, ref)
		if errors.Is(err, errs.NotFound) || err == nil && v.Dropped && (!v.InTrash || v.Open) {
			continue // an open one can't be closed in the trash, so its base does not wait for it
		} else if err != nil {
			return false, err
		}
		var lacks shortfall
		switch err := s.addLacking(ctx, &lacks, v, s.filesOf(ctx, v)); {
		case err != nil:
			return false, err
		case lacks.bytes == 0:
			continue
		case v.Open:
			return false, errOpen
		}
		chain, err := s.chainOf(ctx, v)
		if err != nil {
			return false, err
		}
		if need, err := s.roomToMove(ctx, chain); err != nil {
			return false, err
		} else if need.bytes+need.bytes/8 > s.spareRoom(ctx, need) {
			return false, errs.Unavailable.Errorf("all the disks together have too little room for %s", ref)
		}
		rows := rowMover{Keeper: s.Keeper, class: segment.Background, place: inPlace(v.OnSegments), moved: new(atomic.Int64), sameMirrors: true, keepsOldNames: true}
		if err := rows.rewrite(ctx, v, v.Distribution); err != nil {
			return true, err
		}
		if now, _ := s.stuckMoves(ctx); !maps.Equal(now, s.stuck) { // step asks again, and reports a failure
			return true, nil
		}
		for _, link := range chain {
			moved[link.Ref()] = true
		}
	}
	return false, nil
}

// shortfall is the copies that some files lack.
type shortfall struct {
	bytes int64
	// beside is the nodes that have those files' other copies. If a file needs both anew, that may come to be any node.
	beside  []int
	anyNode bool
}

// roomToMove returns the room that the new copies of a chain of versions would take. Rows count as the first version that has them lists them,
// since the later ones will share its files: a split that was interrupted has made some of those already.
func (s *splitter) roomToMove(ctx context.Context, chain []*version.Version) (need shortfall, _ error) {
	var from int64
	for _, v := range chain {
		if err := s.addLacking(ctx, &need, v, piecesFrom(v, s.versions.Opener(ctx, segment.Background, v.Groups), from)); err != nil {
			return need, err
		}
		from = v.Samples
	}
	return need, nil
}

// addLacking adds up the copies that some of a version's files lack. It fails if a copy may yet return to stay, or none can be read.
func (s *splitter) addLacking(ctx context.Context, sum *shortfall, v *version.Version, files iter.Seq2[replica.Piece, error]) error {
	return s.survey(ctx, v.Groups, files, replica.ByName, func(chunk surveyed) error {
		for i, p := range chunk.pieces {
			for role, found := range chunk.found[i] {
				awaited := found == replica.Away && !s.files.Roster().Is(p.Copies[role].Node, member.Draining)
				if awaited || replica.ReadableCopies(chunk.found[i]) == 0 {
					return errs.Unavailable.Errorf("some copies of %s are out of reach", v.Ref())
				}
				if found == replica.Sound {
					continue
				}
				sum.bytes += segment.ImageSize(p.Size) + blockSize
				if other := slices.Index(chunk.found[i], replica.Sound); other < 0 {
					sum.anyNode = true
				} else if node := p.Copies[other].Node; !slices.Contains(sum.beside, node) {
					sum.beside = append(sum.beside, node)
				}
			}
		}
		return nil
	})
}

// spareRoom returns the room on the active nodes, less that of the roomiest one that may have the other copies.
func (s *splitter) spareRoom(ctx context.Context, need shortfall) int64 {
	rooms, _ := askAll[int64](ctx, s.Keeper, roomPath, struct{}{})
	var all, most, nodes int64
	for node, room := range rooms {
		if room <= 0 || !s.files.Roster().Is(node, member.Active) {
			continue
		}
		all, nodes = all+room, nodes+1
		if need.anyNode || slices.Contains(need.beside, node) {
			most = max(most, room)
		}
	}
	if nodes < replica.Copies { // the manifest's new pages could not be stored
		return 0
	}
	return all - most
}

// roomHere returns how many more bytes this node's disks take.
func (k *Keeper) roomHere(context.Context, struct{}) (bytes int64, _ error) {
	disks := map[string]int64{}
	for id, seg := range k.files.Local() {
		if room, err := seg.Room(); err == nil {
			disks[k.files.DiskOf(id)] = max(disks[k.files.DiskOf(id)], room)
		}
	}
	for _, room := range disks {
		bytes += room
	}
	return bytes, nil
}
