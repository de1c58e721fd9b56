package upkeep

import (
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Surveyed is a chunk of a survey: some pieces as their manifest lists them, the same with their copies located, and the condition of each copy.
type Surveyed struct {
	Listed, Pieces []replica.Piece
	Found          [][]replica.Condition
}

// Surveyor locates some pieces of a manifest and checks their copies. One may look only on the homes, and another on the further homes too.
type Surveyor func(context.Context, *placement.Groups, []replica.Piece, replica.Depth) ([]replica.Piece, [][]replica.Condition, error)

// Survey checks the copies of some pieces on their homes, and calls each with every chunk.
func (env *Env) Survey(ctx context.Context, groups *placement.Groups, pieces iter.Seq2[replica.Piece, error], d replica.Depth, each func(Surveyed) error) error {
	return Surveyor(env.versions.SurveyHomes).All(ctx, groups, pieces, d, each)
}

// All surveys pieces a chunk at a time, and calls each with every chunk. It ends at the first error.
func (look Surveyor) All(ctx context.Context, groups *placement.Groups, pieces iter.Seq2[replica.Piece, error], d replica.Depth, each func(Surveyed) error) error {
	for listed, err := range manifest.Chunks(pieces, version.Chunk) {
		if err != nil {
			return err
		}
		chunk := Surveyed{Listed: listed}
		if chunk.Pieces, chunk.Found, err = look(ctx, groups, listed, d); err != nil {
			return err
		}
		if err := each(chunk); err != nil {
			return err
		}
	}
	return nil
}

// ErrEnough ends a survey early, once it has found what it was looking for.
var ErrEnough = errors.New("the survey has reached its limit")

// ConditionsOf checks every copy of some pieces, and of the other files in their stripes.
func (env *Env) ConditionsOf(ctx context.Context, pieces []replica.Piece) (map[replica.Copy]replica.Condition, error) {
	conditions := map[replica.Copy]replica.Condition{}
	var files []replica.Piece
	for _, p := range pieces {
		for _, file := range append(SiblingsOf(p), p) {
			if _, listed := conditions[file.Copies[0]]; !listed {
				file.Stripe, conditions[file.Copies[0]] = nil, replica.Away
				files = append(files, file)
			}
		}
	}
	found, err := env.files.Survey(ctx, files, replica.ByName, replica.EveryNode)
	for i, file := range files {
		for j, c := range file.Copies {
			conditions[c] = found[i][j]
		}
	}
	return conditions, err
}

// IsLostForGood reports whether no disk can have a file. It looks beyond the homes, since the group may have left the last sound copy on a dead node.
func (env *Env) IsLostForGood(ctx context.Context, groups *placement.Groups, listed replica.Piece) bool {
	found, err := env.files.Survey(ctx, []replica.Piece{groups.Everywhere(env.files.Roster(), listed)}, replica.ByName, replica.EveryNode)
	return err == nil && replica.LostForGood(found[0])
}

// IsInReach reports whether every row of a version can be read now.
func (env *Env) IsInReach(ctx context.Context, v *version.Version) bool {
	for pieces, err := range manifest.Chunks(v.All().All(env.versions.Opener(ctx, segment.Background, v.Groups)), version.Chunk) {
		found, unasked := env.files.Survey(ctx, v.Groups.LocateAll(pieces), replica.ByName, replica.EveryNode)
		if err != nil || unasked != nil || slices.ContainsFunc(found, func(copies []replica.Condition) bool { return replica.ReadableCopies(copies) == 0 }) {
			return false
		}
	}
	return true
}

// PlacesOf returns the copies of a piece, and those of the other files in any stripe that it is in.
func PlacesOf(p replica.Piece) []replica.Copy {
	places := slices.Clone(p.Copies)
	for _, file := range SiblingsOf(p) {
		places = append(places, file.Copies...)
	}
	return places
}

// SiblingsOf describes the other files of a piece's stripe, each as plain bytes that no decoding gives.
func SiblingsOf(p replica.Piece) (files []replica.Piece) {
	for role := 0; p.Stripe != nil && role < len(p.Stripe.Members); role++ {
		if role != p.Role {
			file := p.Stripe.File(role)
			file.Copies, file.Stripe = p.Stripe.CopiesOf(role), nil
			files = append(files, file)
		}
	}
	return files
}
