package etcd

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

// tallyPath is where a member tells another its tally.
const tallyPath = "/chirpdb/tally"

// A comparer checks a member's tally against the others'. Each applies the log to its own database,
// so this shows whatever has made one go its own way in spite of its own checks.
type comparer struct {
	*guard
	client *http.Client
	// hear is given the header of each answer.
	hear func(from types.ID, answer http.Header)
}

func newComparer(g *guard, conns *connTable) *comparer {
	calls := &http.Transport{DialContext: (&net.Dialer{Timeout: conns.handshake}).DialContext}
	conns.secure(calls)
	return &comparer{g, &http.Client{Transport: calls, Timeout: electionOf(g.server)}, func(types.ID, http.Header) {}}
}

// ServeHTTP gives the tally of a revision, unless the caller means another member that has had this address.
func (g *guard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	rev, _ := strconv.ParseInt(r.FormValue("rev"), 10, 64) // there is no tally of revision 0
	if t, ok := g.tallyAt(rev); ok && r.FormValue("member") == g.server.MemberID().String() {
		_ = json.NewEncoder(w).Encode(t) // it fails only if the caller has gone
	} else {
		http.NotFound(w, r)
	}
}

func (c *comparer) ask(m *membership.Member, rev int64) (t tally, ok bool) {
	resp, err := c.client.Get(fmt.Sprintf("%s%s?member=%s&rev=%d", m.PeerURLs[0], tallyPath, m.ID, rev)) //nolint:noctx // the client has a timeout
	if err != nil {
		return t, false
	}
	defer resp.Body.Close()
	c.hear(m.ID, resp.Header)
	return t, resp.StatusCode == http.StatusOK && json.NewDecoder(resp.Body).Decode(&t) == nil
}

// compare counts the other voters that have the same tally, and those that have another. If
// there are any of those it asks for a scrub, and if they are a majority and agree it ends the member.
func (c *comparer) compare(own tally) (same, other int) {
	var mu sync.Mutex
	var asking sync.WaitGroup
	voters, votes := 0, map[tally]int{}
	for _, m := range c.server.Cluster().Members() {
		if m.IsLearner {
			continue
		}
		if voters++; m.ID != c.server.MemberID() {
			asking.Go(func() {
				if t, ok := c.ask(m, own.Rev); ok {
					mu.Lock()
					defer mu.Unlock()
					votes[t]++
				}
			})
		}
	}
	asking.Wait()
	for t, n := range votes {
		if t == own {
			same = n
		} else if other += n; n >= recovery.Majority(voters) {
			dieOfRot(fmt.Sprintf("most members have other records at revision %d", own.Rev))
		}
	}
	if other > 0 {
		c.doubt()
	}
	return same, other
}

// awaitAgreement returns once a member that joins has a verified copy of the catalog, which the others bear out.
func (c *comparer) awaitAgreement() {
	// An empty member has no cluster version until it has synced a snapshot, and read it.
	for c.server.ClusterVersion() == nil || c.current() == nil {
		time.Sleep(tick / 10)
	}
	for {
		if same, other := c.compare(c.state.Load().latest()); other == 0 || same > other {
			return
		}
		time.Sleep(electionOf(c.server))
	}
}

// keepComparing compares the tally in each election timeout in which it has changed.
func (c *comparer) keepComparing() {
	var agreed tally
	for differed := false; ; {
		own := c.state.Load().latest()
		if time.Sleep(electionOf(c.server)); own == agreed { // the others reach its revision meanwhile
			continue
		}
		_, other := c.compare(own)
		if other == 0 {
			agreed = own
		} else if !differed {
			slog.Warn("this member of the catalog has other records than some of the rest", "revision", own.Rev, "members", other)
		}
		differed = other > 0
	}
}
