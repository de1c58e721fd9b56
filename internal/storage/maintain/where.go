package maintain

import (
	"context"
	"iter"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// The catalog can't say where a file in lost+found is: it may have moved in the history that was lost, or off a drained node since.
// So every node is asked for it by name.

const wherePath = "/node/maintain/where"

// anySize seeks a file at whatever size its holders have it.
const anySize = -1

// sought is a file to look for.
type sought struct {
	Name segment.Name `json:"name"`
	Size int64        `json:"size"`
}

// sighting is a whole copy of one of the files sought.
type sighting struct {
	replica.Site
	File int   `json:"file"`           // its place in the question
	Lost bool  `json:"lost,omitempty"` // it is in lost+found
	Size int64 `json:"size"`
}

func (k *Keeper) whereHere(_ context.Context, files []sought) (seen []sighting, _ error) {
	for id, seg := range k.files.Local() {
		for i, f := range files {
			if f.Size == anySize {
				if f.Size, _ = seg.Size(f.Name); f.Size == 0 {
					continue
				}
			}
			if seg.Has(f.Name, f.Size) {
				seen = append(seen, sighting{k.site(id), i, seg.IsLost(f.Name), f.Size})
			}
		}
	}
	return seen, nil
}

// where returns the copies of each of some files that are within reach.
func (k *Keeper) where(ctx context.Context, files []sought) [][]sighting {
	seen := make([][]sighting, len(files))
	if len(files) == 0 {
		return seen
	}
	replies, _ := askAll[[]sighting](ctx, k, wherePath, files)
	for _, reply := range replies {
		for _, s := range reply {
			seen[s.File] = append(seen[s.File], s)
		}
	}
	return seen
}

// locate leaves each piece with the copies of it that can be read, which may be none. It looks on their groups' homes first.
func (k *Keeper) locate(ctx context.Context, groups *placement.Groups, pieces []replica.Piece) error {
	for i, p := range pieces {
		pieces[i] = groups.Anywhere(p)
	}
	found, err := k.files.Survey(ctx, pieces, replica.ByName, replica.EveryNode)
	if err != nil {
		return err
	}
	var files []sought
	var of []*replica.Piece
	for i, p := range pieces {
		pieces[i].Copies = nil
		for j, c := range p.Copies {
			if f := (sought{c.File, p.Size}); found[i][j].Readable() {
				pieces[i].Copies = append(pieces[i].Copies, c)
			} else if replica.ReadableCopies(found[i]) == 0 && !slices.Contains(files[max(0, len(files)-len(p.Copies)):], f) {
				files, of = append(files, f), append(of, &pieces[i])
			}
		}
	}
	for i, seen := range k.where(ctx, files) {
		for _, s := range seen {
			of[i].Copies = append(of[i].Copies, replica.Copy{Site: s.Site, File: files[i].Name})
		}
	}
	return ctx.Err()
}

// openAnywhere reads pages wherever locate finds them.
func (k *Keeper) openAnywhere(ctx context.Context, groups *placement.Groups) manifest.Opener {
	return func(file replica.Piece) (*manifest.Page, error) {
		located := []replica.Piece{file}
		if err := k.locate(ctx, groups, located); err != nil {
			return nil, err
		}
		data, err := k.readWhole(ctx, located[0])
		if err != nil {
			return nil, err
		}
		return manifest.Decode(data)
	}
}

// piecesOf yields a source's pieces, as locate leaves them.
func (k *Keeper) piecesOf(ctx context.Context, src *source) iter.Seq2[replica.Piece, error] {
	return func(yield func(replica.Piece, error) bool) {
		for pieces, err := range manifest.Chunks(src.page.All(k.openAnywhere(ctx, src.groups)), version.Chunk) {
			if err == nil {
				err = k.locate(ctx, src.groups, pieces)
			}
			if err != nil {
				yield(replica.Piece{}, err)
				return
			}
			for _, p := range pieces {
				if !yield(p, nil) {
					return
				}
			}
		}
	}
}

func (k *Keeper) readWhole(ctx context.Context, file replica.Piece) ([]byte, error) {
	data := make([]byte, file.Size)
	return data, k.files.FetchRows(ctx, segment.Background, file, file, data)
}
