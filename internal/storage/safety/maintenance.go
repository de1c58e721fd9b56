package safety

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/member"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// trialTime is how long a mark lasts while it has yet to be confirmed.
const trialTime = time.Minute

// BeginMaintenance marks a node as under maintenance, if CheckSafeToStop and check allow that while the other marked nodes are away too.
//
// Until the mark is in force and a new epoch has begun, rows may still be committed to this node and one of those others.
// So it then checks again. Until that check passes the mark is only a trial, which lapses by itself if this call is cut off.
//
// The checks and commits take seconds while a node is out, so the last step is to see that no other has failed meanwhile.
func (chk *Checker) BeginMaintenance(ctx context.Context, id int, until time.Time, check func(others []int) error) error {
	s := chk.versions
	var before, marked time.Time
	var others []int
	last := &doubts{}
	safeToStop := func() (err error) {
		if last, err = chk.doubts(ctx); err != nil {
			return err
		}
		return chk.checkDespite(ctx, last, id, others)
	}
	err := s.Members.Maintain(ctx, id, func(nodes []member.Node) (time.Time, error) {
		before, marked, others = nodes[id].MaintainedUntil, until, nil
		if nodes[id].Maintained(s.Clock.Now) && !s.Members.Live(id) {
			return until, nil // it has been stopped already, and only the time changes
		}
		for _, n := range nodes {
			if n.ID != id && n.Maintained(s.Clock.Now) {
				others = append(others, n.ID)
			}
		}
		if err := check(others); err != nil {
			return before, err
		}
		err := safeToStop()
		if len(others) > 0 {
			if marked = s.Clock.Now().Add(trialTime); before.After(marked) {
				marked = before
			}
		}
		return marked, err
	})
	if err != nil {
		return err
	}
	if len(others) > 0 {
		//guard:maintain-epoch version.NewEpoch()
		if err = s.Commit(ctx, nil, version.NewEpoch()); err == nil {
			//guard:maintain-second-look safeToStop()
			err = safeToStop()
		}
	}
	if err == nil && len(others) > 0 {
		err = s.Members.Maintain(ctx, id, func(nodes []member.Node) (time.Time, error) {
			if n := nodes[id]; !n.MaintainedUntil.Equal(marked) || !n.Maintained(s.Clock.Now) {
				return marked, errs.Unavailable.Errorf("it took too long to check that node %d is safe to stop: try again", id)
			}
			return until, nil
		})
	}
	if err == nil {
		//guard:maintain-last-roll-call chk.stillPresent(ctx, last, id, others)
		err = chk.stillPresent(ctx, last, id, others)
	}
	if err != nil {
		return errors.Join(err, chk.setMaintenance(context.WithoutCancel(ctx), id, before))
	}
	return nil
}

// EndMaintenance ends a node's maintenance, if it is under any.
func (chk *Checker) EndMaintenance(ctx context.Context, id int) error {
	return chk.setMaintenance(ctx, id, time.Time{})
}

func (chk *Checker) setMaintenance(ctx context.Context, id int, until time.Time) error {
	return chk.versions.Members.Maintain(ctx, id, func([]member.Node) (time.Time, error) { return until, nil })
}
