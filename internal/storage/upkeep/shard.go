package upkeep

import (
	"iter"

	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// Shard is one segment's files of one group. It is the unit of repair.
type Shard struct {
	Segment int
	Group   placement.Group
}

// BatchesOf yields a shard's files, up to FilesAtOnce at a time.
func (env *Env) BatchesOf(sh Shard) iter.Seq[[]segment.Entry] {
	return func(yield func([]segment.Entry) bool) {
		for after := (segment.Name{}); ; {
			entries := env.files.Local()[sh.Segment].InGroup(sh.Group.Whole().String(), sh.Group.Range, after, FilesAtOnce)
			if len(entries) == 0 {
				return
			}
			if after = entries[len(entries)-1].Name; !yield(entries) {
				return
			}
		}
	}
}

// DigestOf sums up a shard's files.
func (env *Env) DigestOf(sh Shard) segment.Digest { return env.DigestOfNeed(sh, segment.Undecided) }

// DigestOfNeed sums up those of a shard's files that have a given need of further copies. With any other need it sums up all.
func (env *Env) DigestOfNeed(sh Shard, need segment.Need) segment.Digest {
	return env.files.Local()[sh.Segment].FurtherDigest(need, sh.Group.Whole().String(), sh.Group.Range)
}

// ShardInfo is where a shard's group belongs, and a digest of the files that the shard has.
type ShardInfo struct {
	Place  placement.Place
	Digest segment.Digest
}

// Shards yields all the shards on this node, given the groups' places.
func (env *Env) Shards(groups *placement.Groups) iter.Seq2[Shard, ShardInfo] {
	return env.ShardsOfNeed(groups, segment.Undecided)
}

// ShardsOfNeed is like Shards, but counts only the files that have a given need of further copies.
func (env *Env) ShardsOfNeed(groups *placement.Groups, need segment.Need) iter.Seq2[Shard, ShardInfo] {
	return func(yield func(Shard, ShardInfo) bool) {
		for id, seg := range env.files.Local() {
			for text, digest := range seg.FurtherGroups(need) {
				whole, err := placement.ParseGroup(text)
				if err != nil {
					continue
				}
				for _, part := range groups.Parts(whole) {
					sh := Shard{id, part.Group}
					if part.Group != whole {
						digest = env.DigestOfNeed(sh, need)
					}
					if digest.Files > 0 && !yield(sh, ShardInfo{part.Place, digest}) {
						return
					}
				}
			}
		}
	}
}

// File is a file on this node, with its segment.
type File struct {
	segment.Entry
	Seg *segment.Segment
}
