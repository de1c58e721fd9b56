package maintain

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// Work is some of the files that a load or a job has saved so far. They are in no group, so whoever saved them keeps their two copies.
type Work struct {
	// Name is as a user would say it, such as "job 12".
	Name   string
	Pieces []replica.Piece
}

// Unfinished yields work under way, in as many parts as it likes. If some can't be listed, it yields that work's name with the error.
type Unfinished func(context.Context) iter.Seq2[Work, error]

// CountUnfinished has Health, Spare and Drained take some work into account. It must be called before Run, and before any of them.
func (k *Keeper) CountUnfinished(work Unfinished) { k.unfinished = append(k.unfinished, work) }

// unfinishedWith returns the names of the work that has a piece of which matches is true. With orUnlisted, it adds the work whose list can't be read.
func (k *Keeper) unfinishedWith(ctx context.Context, orUnlisted bool, matches func(replica.Piece, []replica.Condition) bool) (names []string, _ error) {
	for _, source := range k.unfinished {
		for work, err := range source(ctx) {
			if err != nil && !errors.Is(err, replica.ErrNoCopy) {
				return nil, err
			}
			if slices.Contains(names, work.Name) {
				continue
			}
			match := err != nil && orUnlisted
			found, err := k.files.Survey(ctx, work.Pieces, replica.ByName, replica.EveryNode)
			if err != nil {
				return nil, err
			}
			for i, p := range work.Pieces {
				match = match || matches(p, found[i])
			}
			if match {
				names = append(names, work.Name)
			}
		}
	}
	return names, nil
}

// loads is the Unfinished of loads.
func (k *Keeper) loads(ctx context.Context) iter.Seq2[Work, error] {
	return func(yield func(Work, error) bool) {
		loads, err := k.versions.Loads(ctx)
		if err != nil {
			yield(Work{}, err)
		}
		for _, l := range loads {
			for pieces, err := range manifest.Chunks(k.versions.LoadedFiles(ctx, l), version.Chunk) {
				if !yield(Work{"the load of " + l.Record.Name, pieces}, err) {
					return
				}
			}
		}
	}
}

// tendLoads keeps two copies of what loads have so far. It looks only while a node is in trouble, or after a disk has come into doubt.
func (j *janitor) tendLoads(ctx context.Context) error {
	if j.loadTicks++; j.loadTicks%checkPaces != 0 {
		return nil
	}
	loads, err := j.versions.Loads(ctx)
	if err != nil || len(loads) == 0 {
		return err
	}
	groups, err := j.versions.Groups(ctx)
	if err != nil || groups.Epoch == j.loadsSecured && len(j.troubled()) == 0 {
		return err
	}
	var failure error
	for _, l := range loads {
		if err := version.UntilSettled(ctx, func() error { return j.versions.SecureLoad(ctx, l) }); err != nil {
			failure = fmt.Errorf("the load of %s: %w", l.Record.Name, err)
		}
	}
	if failure == nil {
		j.loadsSecured = groups.Epoch
	}
	return failure
}
