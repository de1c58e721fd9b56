package version

import (
	"context"
	"crypto/rand"
	"errors"
	"strconv"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
)

// InEpoch holds while no group has moved since, and no disk has come into doubt. It is a condition
// of every transaction that commits files. So whoever rewrites the epoch and then looks at what has
// been committed misses nothing: a later commit has looked at its copies again.
func InEpoch(groups *placement.Groups) catalog.Cond {
	return catalog.Cond{Key: EpochKey, Rev: groups.Epoch}
}

// NewEpoch rewrites the epoch.
func NewEpoch() catalog.Op { return catalog.Put(EpochKey, nil) }

// Keys of the catalog that end with a node.
const (
	// StartPrefix is rewritten when a node starts or a disk returns. It begins as the epoch's key does, so one follower sees both.
	StartPrefix = EpochKey + "/"
	// AuditPrefix says that some of the node's groups have yet to be compared since.
	AuditPrefix = "table/audit/"
)

// StartKey returns a node's key under StartPrefix.
func StartKey(node int) string { return StartPrefix + strconv.Itoa(node) }

// Audit returns the changes that have every group with files on a node compared. They must be committed with a new epoch.
func Audit(node int) []catalog.Op {
	return []catalog.Op{catalog.Put(StartKey(node), nil), catalog.Put(AuditPrefix+strconv.Itoa(node), nil)}
}

// UntilCommitted is UntilSettled for a transaction that holds only InEpoch. Looking at copies can take longer than
// an epoch lasts, so after a few lost races it asks that the epoch be left alone until it is done.
func (s *Store) UntilCommitted(ctx context.Context, try func() error) error {
	const lossesBeforeAsking = 3
	key, losses := waitingPrefix+rand.Text(), 0
	err := UntilSettled(ctx, func() error {
		if losses == lossesBeforeAsking {
			if err := s.Commit(ctx, nil, catalog.Put(key, nil).InSession()); err != nil {
				return err
			}
		}
		err := try()
		if errors.Is(err, ErrRaced) {
			losses++
		}
		return err
	})
	if losses >= lossesBeforeAsking && s.Commit(ctx, nil, catalog.Delete(key)) != nil {
		s.deleteSoon(catalog.Delete(key))
	}
	return err
}

// epochGivesWay is the longest that a new epoch is put off, since repairs need new epochs.
const epochGivesWay = 30 * time.Second

// giveWay waits while a transaction has asked for that, but only for so long. Nothing's safety depends on it.
// In a rebuild every node's repairs wait here, so a node's callers share their reads, which are further apart in a large cluster.
func (s *Store) giveWay(ctx context.Context) error {
	poll := max(50*time.Millisecond, 5*s.Catalog.Rest())
	for start := monotonic.Now(); time.Since(start) < epochGivesWay; {
		look := s.givingWay.DoChan("", func() (any, error) {
			shared := catalog.ReadingAt(context.WithoutCancel(ctx), 0)
			waiting, _, err := s.Catalog.List(shared, waitingPrefix, catalog.ListOptions{Limit: 1, KeysOnly: true})
			if len(waiting) > 0 {
				sleep.For(ctx, poll)
			}
			return len(waiting) > 0, err
		})
		select {
		case <-ctx.Done():
			return ctx.Err()
		case asked := <-look:
			if !asked.Val.(bool) {
				return asked.Err
			}
		}
	}
	return nil
}
