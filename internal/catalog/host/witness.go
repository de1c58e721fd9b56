package host

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/errs"
)

const (
	// witnessPatience is how long a commit waits for a majority of the witnesses.
	witnessPatience = 8 * time.Second
	retryAfter      = 50 * time.Millisecond
)

func majority(of int) int { return of/2 + 1 }

// jury is how many witnesses share two with every majority, so that one may have an old disk.
// Of three, that is all: two alone cannot tell a restart from a rollback beside a laggard.
func jury(of int) int { return min(of, of-majority(of)+2) }

// receipt tells a committer whether its roster is out of date.
type receipt struct {
	Incarnation uint64 `json:"incarnation"`
	Version     int    `json:"version"`
}

func (h *Host) serveWitness(_ context.Context, mark catalog.Mark) (receipt, error) {
	r := h.Roster()
	return receipt{r.Incarnation, r.Version}, h.ledger.save(mark)
}

// witness returns once a majority of the seats have synced mark.
func (h *Host) witness(ctx context.Context, mark catalog.Mark) error {
	ctx, cancel := context.WithTimeout(ctx, witnessPatience)
	defer cancel()
	for first := true; ; first = false {
		r := h.Roster()
		if mark.Incarnation < r.Incarnation {
			return errs.Unavailable.Errorf("the catalog was restored from a backup during this commit: try again")
		}
		if len(r.Seats) == 1 && r.Version > 0 {
			return nil // a lone member has nobody to remember for it
		}
		err := h.tell(ctx, r, mark, first)
		if err == nil || !catalog.Pause(ctx, retryAfter) {
			return err
		}
	}
}

func (h *Host) tell(ctx context.Context, r Roster, mark catalog.Mark, skipSuspects bool) error {
	need, nodes := majority(len(r.Seats)), r.nodes()
	if sound := slices.DeleteFunc(r.nodes(), h.peers.Suspect); skipSuspects && len(sound) >= need {
		nodes = sound
	}
	_, err := poll(ctx, h, nodes, func(ctx context.Context, node int) (got receipt, err error) {
		if err := h.peers.Call(ctx, node, witnessPath, mark, &got); err != nil {
			return got, err
		}
		if r.before(Roster{Incarnation: got.Incarnation, Version: got.Version}) {
			_, err = h.greet(ctx, node)
		}
		return got, err
	}, func(got []receipt) bool { return len(got) >= need })
	if now := h.Roster(); r.Incarnation != now.Incarnation || !slices.Equal(r.Seats, now.Seats) {
		return errs.Unavailable.Errorf("the catalog's witnesses changed during this commit: try again")
	}
	if err != nil {
		return errs.Unavailable.Errorf("a commit needs %d of the catalog's witnesses, which are nodes %v (%w): start or reconnect them", need, r.nodes(), err)
	}
	return nil
}

// floor returns a mark at or past every acknowledged commit.
func (h *Host) floor(ctx context.Context, r Roster) (floor catalog.Mark, err error) {
	marks, err := poll(ctx, h, r.nodes(), func(ctx context.Context, node int) (catalog.Mark, error) {
		reply, err := h.greet(ctx, node)
		return reply.Witnessed, err
	}, func(marks []catalog.Mark) bool { return conclusive(marks, len(r.Seats)) })
	if err != nil {
		return floor, errs.Unavailable.Errorf("this member may lack commits until %d of the witnesses, nodes %v, say otherwise (%w): start them, even with empty disks",
			jury(len(r.Seats)), r.nodes(), err)
	}
	for _, mark := range marks {
		if floor.Before(mark) {
			floor = mark
		}
	}
	return floor, nil
}

// conclusive reports whether these answers include one from a witness of every commit.
// A blank witness has plainly forgotten, unless all are blank because the cluster is new.
func conclusive(marks []catalog.Mark, seats int) bool {
	remember := 0
	for _, mark := range marks {
		if mark != (catalog.Mark{}) {
			remember++
		}
	}
	return len(marks) == seats || len(marks) >= jury(seats) && (remember == 0 || remember > seats-majority(seats))
}

// poll asks all the nodes at once, and returns as soon as the answers are enough.
// Stragglers are left to finish, which keeps their connections and their memories current.
func poll[T any](ctx context.Context, h *Host, nodes []int, ask func(context.Context, int) (T, error), enough func([]T) bool) ([]T, error) {
	type answer struct {
		node  int
		value T
		err   error
	}
	answers := make(chan answer, len(nodes))
	missing := map[int]string{}
	for _, node := range nodes {
		missing[node] = fmt.Sprintf("node %d does not answer", node)
		go func() {
			ctx, cancel := context.WithTimeout(h.life, witnessPatience)
			defer cancel()
			value, err := ask(ctx, node)
			answers <- answer{node, value, err}
		}()
	}
	var values []T
	for i := 0; i < len(nodes) && ctx.Err() == nil; i++ {
		select {
		case <-ctx.Done():
		case a := <-answers:
			if a.err != nil {
				missing[a.node] += ": " + a.err.Error()
				continue
			}
			delete(missing, a.node)
			if values = append(values, a.value); enough(values) {
				return values, nil
			}
		}
	}
	return nil, errors.New(strings.Join(slices.Sorted(maps.Values(missing)), "; "))
}

// witnessOrphans covers the commits of nodes that died before they told the witnesses.
// Nobody was told that those were saved, but others have read them, and acted on them.
func (h *Host) witnessOrphans(ctx context.Context) {
	for witnessed := int64(0); catalog.Pause(ctx, stewardTick); {
		if _, rev, err := h.catalog.List(ctx, rosterKey, catalog.ListOptions{KeysOnly: true}); err == nil && rev != witnessed {
			witnessed, _ = h.catalog.Commit(ctx, nil) // 0 if it failed, and so tried again
		}
	}
}
