package checkup

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/health"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/timeouts"
)

const (
	// Prefix starts the paths of this package's calls.
	Prefix    = rpc.Prefix + "checkup/"
	pingPath  = Prefix + "ping"
	probePath = Prefix + "probe"
	loadPath  = Prefix + "load"

	// probeLasts is for how many rounds a probe counts.
	probeLasts = 2 * health.Witnesses
	// Where links are known to be slow, a probe is followed by a rest of probeRest times as long as it took.
	probeRest = 20
	// A probe that takes surprise times as long as the one before is repeated in the next round.
	surprise = 4
)

var padding [health.ProbeBytes]byte

// process is one run of a node.
type process struct {
	node int
	boot string
}

type sighting struct {
	health.Sighting
	latest [2]time.Duration // the last probe
	probed time.Time
}

// note takes in a probe. One that is slow counts only once the next has borne it out, since a
// moment's delay at a node spoils all the probes that are then under way, as all are at a start.
func (s *sighting) note(probe [2]time.Duration, at time.Time) {
	for direction, took := range probe {
		s.Probe[direction] = min(took, s.latest[direction])
	}
	s.latest, s.probed = probe, at
}

func bothWays(probe [2]time.Duration) time.Duration { return probe[health.In] + probe[health.Out] }

// Routes adds the calls that witnesses make.
func (c *Checkup) Routes(mux *http.ServeMux) {
	mux.Handle("POST "+pingPath, rpc.JSON(func(_ context.Context, r health.Report) (health.Report, error) {
		c.hear(r)
		return c.report(), nil
	}))
	mux.Handle("POST "+loadPath, rpc.JSON(func(context.Context, struct{}) (health.Load, error) {
		load, _ := c.Load()
		return load, nil
	}))
	mux.HandleFunc("PUT "+probePath, func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body) // or the caller has gone
	})
	mux.HandleFunc("GET "+probePath, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", strconv.Itoa(len(padding)))
		_, _ = w.Write(padding[:]) // or the caller has gone
	})
}

// watchOnly starts and stops watches, so that there is one for each of some nodes that is live.
func (c *Checkup) watchOnly(ctx context.Context, nodes []int, stops map[process]func()) {
	maps.DeleteFunc(stops, func(p process, stop func()) bool {
		over := !slices.Contains(nodes, p.node) || c.Members.Boot(p.node) != p.boot
		if over {
			stop()
		}
		return over
	})
	for _, node := range nodes {
		p := process{node, c.Members.Boot(node)}
		if p.boot == "" || stops[p] != nil {
			continue
		}
		watching, cancel := context.WithCancel(ctx)
		c.tasks.Go(func() { c.watch(watching, node) })
		stops[p] = func() {
			cancel()
			c.mu.Lock()
			defer c.mu.Unlock()
			delete(c.mu.seen, node)
		}
	}
}

// watch pings a node about once a round, at random moments, so that it can't keep time with a stutter.
func (c *Checkup) watch(ctx context.Context, node int) {
	var s sighting
	share := func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if ctx.Err() == nil {
			c.mu.seen[node] = s
		}
	}
	for next := monotonic.Now(); c.sleepTimed(ctx, time.Until(next)); {
		began := monotonic.Now()
		next = began.Add(c.round()/2 + rand.N(c.round()))
		boot, err := c.ping(ctx, node)
		if err != nil {
			s = sighting{Sighting: health.Sighting{Silent: errors.Is(err, rpc.ErrUnreachable) || errors.Is(err, context.Canceled)}}
			share()
			continue
		}
		s.Silent, s.Boot, s.Pings = false, boot, withLatest(s.Pings, time.Since(began), health.KeptPings)
		share()
		if time.Since(s.probed) >= c.probeGap(node, s) { // the ping has left a connection open, so the probe times no handshake
			s.note([2]time.Duration{health.In: c.probe(ctx, node, http.MethodPut, padding[:]), health.Out: c.probe(ctx, node, http.MethodGet, nil)}, began)
			share()
		}
	}
}

// sleepTimed is sleep.For, and notes how late it wakes.
func (c *Checkup) sleepTimed(ctx context.Context, d time.Duration) bool {
	began := monotonic.Now()
	if sleep.For(ctx, d) && d > 0 {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.mu.overslept = withLatest(c.mu.overslept, time.Since(began)-d, health.Witnesses*health.KeptPings)
	}
	return ctx.Err() == nil
}

// withLatest returns a new list of at most so many times, which ends with the latest.
func withLatest(times []time.Duration, latest time.Duration, most int) []time.Duration {
	return append(slices.Clone(times[max(0, len(times)+1-most):]), latest)
}

// probeGap returns the time between probes of a node. It keeps them from filling a slow link, at either end.
func (c *Checkup) probeGap(node int, last sighting) time.Duration {
	took := bothWays(last.Probe)
	if bothWays(last.latest) > surprise*took {
		return 0
	}
	if c.Members.Health().Node(node) == health.Sound {
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, s := range c.mu.seen {
			took = min(took, bothWays(s.Probe))
		}
	}
	return max(health.Witnesses*c.round()-c.round()/2, probeRest*took)
}

// ping swaps reports with a node, and returns which of its processes answered.
// Its time limit is counted in ticks, so that a witness which was itself paused blames nobody.
func (c *Checkup) ping(ctx context.Context, node int) (boot string, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for range timeouts.SilentTicks {
			sleep.For(ctx, c.Timeouts().Tick)
		}
	}()
	request, _ := json.Marshal(c.report()) // finite numbers
	reply, err := c.Peers.Do(ctx, node, http.MethodPost, pingPath, request)
	if err != nil {
		return "", err
	}
	defer reply.Close()
	text, err := io.ReadAll(reply)
	if err != nil {
		return "", err
	}
	var theirs health.Report
	if err = json.Unmarshal(text, &theirs); err == nil {
		c.hear(theirs)
	}
	return theirs.Boot, err
}

// probe times a transfer, for half a round at most. It returns 0 if that fails sooner.
func (c *Checkup) probe(ctx context.Context, node int, method string, body []byte) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, c.round()/2)
	defer cancel()
	began := monotonic.Now()
	reply, err := c.Peers.Do(ctx, node, method, probePath, body)
	if err == nil {
		defer reply.Close()
		_, err = io.Copy(io.Discard, reply)
	}
	if err != nil && ctx.Err() == nil {
		return 0
	}
	return max(time.Since(began), time.Microsecond)
}
