package host

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

const (
	// witnessPatience is how long a commit waits for a majority of the witnesses.
	witnessPatience = 8 * time.Second
	retryAfter      = 50 * time.Millisecond
)

var errLate = errors.New("a member has started since this term")

func majority(of int) int { return of/2 + 1 }

// jury is how many witnesses share two with every majority, so that one may have an old disk.
// Of three, that is all: two alone cannot tell a restart from a rollback beside a laggard.
func jury(of int) int { return min(of, of-majority(of)+2) }

// receipt tells a member whether its roster or its era is out of date.
type receipt struct {
	Incarnation uint64       `json:"incarnation"`
	Version     int          `json:"version"`
	Era         catalog.Mark `json:"era"`
}

// serveWitness reads the era after saving the mark, and serveGreeting does the reverse.
// So either a member that is starting learns of the mark, or its sender learns that it is late.
func (h *Host) serveWitness(_ context.Context, mark catalog.Mark) (receipt, error) {
	err := h.ledger.save(mark)
	r := h.Roster()
	return receipt{r.Incarnation, r.Version, h.era()}, err
}

// witness returns nil once a majority of the seats have synced mark, and know of no later era.
func (h *Host) witness(ctx context.Context, mark catalog.Mark) (err error) {
	for _, skipSuspects := range []bool{true, false} {
		r := h.Roster()
		if mark.Incarnation < r.Incarnation {
			return errs.Unavailable.Errorf("the catalog has been restored from a backup")
		}
		if len(r.Seats) == 1 && r.Version > 0 {
			return nil // a lone member has nobody to remember for it
		}
		if err = h.tell(ctx, r, mark, skipSuspects); err == nil {
			break
		}
	}
	return err
}

func (h *Host) tell(ctx context.Context, r Roster, mark catalog.Mark, skipSuspects bool) error {
	need, nodes := majority(len(r.Seats)), r.Nodes()
	if sound := slices.DeleteFunc(r.Nodes(), h.peers.Suspect); skipSuspects && len(sound) >= need {
		nodes = sound
	}
	_, err := poll(ctx, h, nodes, func(ctx context.Context, node int) (got receipt, err error) {
		if err := h.peers.Call(ctx, node, witnessPath, mark, &got); err != nil {
			return got, err
		}
		if r.before(Roster{Incarnation: got.Incarnation, Version: got.Version}) {
			_, err = h.greet(ctx, node)
		}
		if mark.Before(got.Era) {
			return got, errors.Join(errLate, h.noteEra(got.Era))
		}
		return got, err
	}, func(got []receipt) bool { return len(got) >= need })
	if now := h.Roster(); r.Incarnation != now.Incarnation || !slices.Equal(r.Seats, now.Seats) {
		return errs.Unavailable.Errorf("the catalog's witnesses have just changed")
	}
	if err != nil {
		return errs.Unavailable.Errorf("it needs %d of the witnesses, which are nodes %v (%w)", need, r.Nodes(), err)
	}
	return nil
}

// askJury greets the witnesses, and returns an era and a mark at or past all that a majority has been told.
func (h *Host) askJury(ctx context.Context, r Roster) (known greeting, err error) {
	replies, err := poll(ctx, h, r.Nodes(), h.greet, func(got []greeting) bool {
		var marks []catalog.Mark
		for _, reply := range got {
			marks = append(marks, reply.Witnessed)
		}
		return conclusive(marks, len(r.Seats))
	})
	if err != nil {
		return known, errs.Unavailable.Errorf("this member may lack commits until %d of the witnesses, nodes %v, say otherwise (%w): start them, even with empty disks",
			jury(len(r.Seats)), r.Nodes(), err)
	}
	for _, reply := range replies {
		known.Era, known.Witnessed = later(known.Era, reply.Era), later(known.Witnessed, reply.Witnessed)
	}
	return known, nil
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
