package table

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

const clockPath = "/node/table/clock"

func (s *Store) clockHere(context.Context, struct{}) (time.Time, error) { return s.clock(), nil }

// clocks returns the time here and on one other node, in order. A life runs from the later
// of two clocks to the earlier of two, so that no one wrong clock can drop a result early.
func (s *Store) clocks(ctx context.Context) (earlier, later time.Time, err error) {
	others := slices.DeleteFunc(s.workers(s.roster()), func(node int) bool { return node == s.self })
	if len(others) == 0 {
		return earlier, later, errs.Unavailable.Errorf("node %d can reach no other to check its clock: start or reconnect them", s.self)
	}
	err = s.peers.Call(ctx, others[rand.IntN(len(others))], clockPath, struct{}{}, &earlier)
	if later = s.clock(); later.Before(earlier) {
		earlier, later = later, earlier
	}
	return earlier, later, err
}
