package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

// healthScenarios leave a part slow or flapping.
var healthScenarios = map[string]scenario{
	"slow-link": beside(api.OfLink, api.Slow, 10*time.Second, (*stage).slowLink),
	"slow-disk": beside(api.OfDisk, api.Slow, 10*time.Second, (*stage).slowDisk),
	"flap":      beside(api.OfNode, api.Flapping, 11*time.Second, (*stage).flap),
}

// beside makes the scenario of work beside a part that is not sound. If no other fault is done, then after
// some time that part alone must be named, and be given no new rows. Once it is cured it must be trusted again.
func beside(part api.Component, state api.Condition, within time.Duration, afflict func(s *stage, node int) (cure func())) scenario {
	return func(s *stage) {
		old, victim := s.Ingest("old"), int(s.Seed)%s.nodes()
		s.begin()
		cure := afflict(s, victim)
		time.Sleep(within)
		if err := s.hasVerdicts(fmt.Sprint(victim, " ", part, " ", state)); err != nil {
			s.log.Miss(history.Finishes, "%v", err)
		}
		began := time.Now()
		fresh := s.Ingest("new")
		took := time.Since(began)
		s.ifUndisturbed(func(c *client.Client) error {
			info, err := c.Info(s.life, fresh.String())
			for _, share := range slices.Concat(info.Segments, info.MirrorSegments) {
				if share.Node == victim && len(info.OnSegments) == 0 || took > 2*time.Second {
					s.log.Miss(history.Finishes, "beside node %d, an ingest took %v, and put rows on node %d", victim, took, share.Node)
				}
			}
			return err
		})
		s.Job(old, dedisperse("auto", "auto", "", 2))
		cure()
		s.work.Await(history.Finishes, func() error { return s.hasVerdicts() })
	}
}

// ifUndisturbed counts one fault at a ping or a probe as none, since that must change no verdict.
func (s *stage) ifUndisturbed(look func(*client.Client) error) {
	if (s.Fault == "" || strings.HasPrefix(s.Step, "call:checkup.")) && s.Drawn == 0 {
		s.Administer("looking", look)
	}
}

func (s *stage) hasVerdicts(want ...string) (complaint error) {
	s.ifUndisturbed(func(c *client.Client) error {
		nodes, err := c.Nodes(s.life)
		var got []string
		for _, n := range nodes {
			for _, v := range n.Health {
				if v.State != api.Down { // as a flapping node's link is for a moment
					got = append(got, fmt.Sprint(v.Node, " ", v.Part, " ", v.State))
				}
			}
		}
		if err == nil && !slices.Equal(got, want) {
			complaint = fmt.Errorf("the verdicts are %q, and not %q", got, want)
		}
		return err
	})
	return complaint
}

func (s *stage) slowLink(node int) (cure func()) {
	s.network.Throttle(node, 200e3)
	return func() { s.network.Throttle(node, 0) }
}

func (s *stage) slowDisk(node int) (cure func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	m := s.machines[node]
	m.diskTime.Store(int64(200 * time.Millisecond))
	return func() { m.diskTime.Store(0) }
}

// flap cuts a node off for 4 s in every 6, which is never quite long enough for it to count as lost.
func (s *stage) flap(node int) (cure func()) {
	cured := make(chan struct{})
	s.tasks.Go(func() {
		for s.life.Err() == nil {
			heal := s.network.Cut(memnet.Cut{Machine: node})
			sleep.For(s.life, 4*time.Second)
			heal()
			select {
			case <-cured:
				return
			case <-time.After(2 * time.Second):
			}
		}
	})
	return func() { close(cured) }
}
