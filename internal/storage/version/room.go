package version

import (
	"context"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// errUncaching has a client send its request again, as it would after any passing fault.
var errUncaching = errs.Unavailable.Errorf("the disks are full, and cached or third copies are being deleted to make room: try again")

func disksFull(outcome error) bool {
	return errors.Is(outcome, errs.Overloaded) && !errors.Is(outcome, catalog.ErrFull)
}

// Uncache takes the outcome of something that needs room on the disks. If they were full, it empties the caches, and returns
// a passing error while room may come of that. After that the refusal stands.
func (s *Store) Uncache(ctx context.Context, outcome error) error {
	if disksFull(outcome) && s.Files.EmptyCaches(ctx) {
		return errUncaching
	}
	return outcome
}

// MakeRoom is Uncache with a refusal that says what the trash holds. Only its owners may give that up.
func (s *Store) MakeRoom(ctx context.Context, outcome error) error {
	if outcome = s.Uncache(ctx, outcome); !disksFull(outcome) {
		return outcome
	}
	// Many batches are refused together.
	held, err, _ := s.sizingTrash.Do("", func() (any, error) { return s.trashBytes(ctx) })
	if err != nil || held == int64(0) {
		return outcome
	}
	return fmt.Errorf("%w. The trash holds %s of recordings: `chirpdb list --trash` shows them, and `chirpdb drop NAME@VERSION --purge` deletes one for good",
		outcome, humanize.IBytes(uint64(held.(int64))))
}

// trashBytes returns the size of the recordings in the trash. A name counts as its largest version, since appends share rows.
func (s *Store) trashBytes(ctx context.Context) (sum int64, err error) {
	largest := map[string]int64{}
	for request := (api.ListRequest{Trash: true}); ; {
		page, err := s.List(ctx, request)
		if err != nil {
			return 0, err
		}
		for _, v := range page.Signals {
			if v.IsJoin() {
				continue
			}
			sum += max(0, v.Bytes-largest[v.Name])
			largest[v.Name] = max(largest[v.Name], v.Bytes)
		}
		if request.After = page.Next; page.Next == "" {
			return sum, nil
		}
	}
}
