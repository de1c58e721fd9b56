package repair

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/storage/label"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/upkeep"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Each abandoned move leaves files on its target disk, as a stray shard. Strays are deleted when the group's move ends, but they may have
// taken the very room that it needs to end. So while a group has nowhere to go, its strays delete the files that have two copies elsewhere.
//
// Invariant: such a file is deleted only once two other nodes have read theirs from the device, and one of them as a home.
// A shard vouches for nothing while it is deleting files, so no two strays each count on the other.

const vouchPath = "/node/maintain/vouch"

// vouchRequest asks which of some files of a group a segment has, under either name.
type vouchRequest struct {
	Segment int             `json:"segment"`
	Group   placement.Group `json:"group"`
	Files   []label.Label   `json:"files"`
	Reread  bool            `json:"reread,omitempty"`
}

// dropSurplus deletes those files of a stray shard that have two sound copies elsewhere. No file of a stripe has that.
func (rep *Repairer) dropSurplus(ctx context.Context, sh upkeep.Shard) placement.Outcome {
	if sh.Group.K > 0 {
		return placement.Outcome{}
	}
	return rep.whileLeaving(ctx, sh, func(place placement.Place, discard func([]upkeep.File) error) placement.Outcome {
		witnesses := rep.witnessesOf(ctx, sh, place)
		for entries := range rep.env.BatchesOf(sh) {
			files, _, _, err := rep.stillHeld(ctx, rep.files.Local()[sh.Segment], entries, place)
			if err != nil {
				return failed(err)
			}
			files = slices.DeleteFunc(files, func(f upkeep.File) bool { return rep.isFurtherCopy(f, place) })
			//guard:surplus-reread true
			for _, reread := range []bool{false, true} { // so that no try reads the files that must stay
				files = rep.surplus(ctx, sh.Group, place.Homes, witnesses, files, reread)
			}
			if err := discard(files); err != nil {
				return failed(err)
			}
		}
		return placement.Outcome{}
	})
}

// startAgain calls off a move that is stuck for room on this segment, if the unfinished copy here has files that both homes have too.
// It deletes those, so that the next move has their room for the files that lack a copy. It returns ErrRaced if it has done so.
func (rep *Repairer) startAgain(ctx context.Context, sh upkeep.Shard, place placement.Place) error {
	here, view := rep.env.Site(sh.Segment), rep.versions.View(rep.files.Roster())
	if sh.Group.K > 0 || place.Homes.Has(here) || !place.Goal().Has(here) || place.Homes.Any(view.Unfit) || place.Homes.Any(view.Out) {
		return nil
	}
	size, short := rep.sizeOfGroup(ctx, sh, place.Homes, 0)
	if reply, err := rep.askRoom(ctx, here, roomRequest{Group: sh.Group, Room: size.Room}); err != nil || reply.Granted || !short {
		return err
	}
	for entries := range rep.env.BatchesOf(sh) {
		files, _, _, err := rep.stillHeld(ctx, rep.files.Local()[sh.Segment], entries, place)
		if err != nil {
			return err
		} else if len(rep.surplus(ctx, sh.Group, place.Homes, place.Homes.Sites(), files, false)) == 0 {
			continue
		}
		place.Next = new(place.Homes)
		if err := rep.versions.SetPlace(ctx, sh.Group, place); err != nil {
			return err
		}
		return cmp.Or(rep.dropSurplus(ctx, sh).Err, version.ErrRaced) // at once, before the homes choose this site again
	}
	return nil
}

// witnessesOf returns the other sites that have files of a shard's group: the homes, then the future homes, and then the strays.
func (rep *Repairer) witnessesOf(ctx context.Context, sh upkeep.Shard, place placement.Place) []replica.Site {
	holders := rep.findHolders(ctx, sh.Group).Segments
	var homes, coming, strays []replica.Site
	for _, node := range slices.Sorted(maps.Keys(holders)) {
		for _, id := range holders[node] {
			switch site := (replica.Site{Segment: id, Node: node}); {
			case place.Homes.Has(site):
				homes = append(homes, site)
			case place.Goal().Has(site):
				coming = append(coming, site)
			case site != rep.env.Site(sh.Segment):
				strays = append(strays, site)
			}
		}
	}
	return slices.Concat(homes, coming, strays)
}

// surplus returns those of some files that a home and a witness on another node both say they have. With reread, they must have read them back.
func (rep *Repairer) surplus(ctx context.Context, g placement.Group, homes placement.Slots, witnesses []replica.Site, files []upkeep.File, reread bool) (extra []upkeep.File) {
	nodes := make([][]int, len(files)) // that have vouched
	for _, site := range witnesses {
		request := vouchRequest{Segment: site.Segment, Group: g, Reread: reread}
		var at []int
		for i, f := range files {
			//guard:surplus-home homes.Has(site) => true
			//guard:surplus-other-node !slices.Contains(nodes[i], site.Node) => true
			if len(nodes[i]) == 0 && homes.Has(site) || 0 < len(nodes[i]) && len(nodes[i]) < homes.Len() && !slices.Contains(nodes[i], site.Node) {
				l, _ := label.Parse(f.Label)
				request.Files, at = append(request.Files, l), append(at, i)
			}
		}
		var has []bool
		if len(at) == 0 || rep.peers.Call(ctx, site.Node, vouchPath, request, &has) != nil || len(has) != len(at) {
			continue
		}
		for n, i := range at {
			if has[n] {
				nodes[i] = append(nodes[i], site.Node)
			}
		}
	}
	for i, f := range files {
		//guard:surplus-two len(nodes[i]) == homes.Len() => len(nodes[i]) > 0
		if len(nodes[i]) == homes.Len() {
			extra = append(extra, f)
		}
	}
	return extra
}

// vouchHere answers a vouchRequest.
func (rep *Repairer) vouchHere(ctx context.Context, r vouchRequest) ([]bool, error) {
	//guard:vouch-leaving r.Group => placement.Group{}
	seg, err := rep.staying(upkeep.Shard{Segment: r.Segment, Group: r.Group})
	if err != nil {
		return nil, err
	}
	has := make([]bool, len(r.Files))
	for i, l := range r.Files {
		has[i] = slices.ContainsFunc(l.Names[:], func(name segment.Name) bool {
			return seg.Has(name, l.Size) && (!r.Reread || replica.ReadsRight(ctx, seg, name, l.FileIn(0, nil)))
		})
	}
	return has, nil
}
