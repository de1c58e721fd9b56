package client_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs/httperr"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// losingADelete returns an administrator's client whose first DELETE ends in doubt.
// lost is given a function that delivers that request all the same.
func losingADelete(t *testing.T, c *clustertest.Cluster, lost func(deliver func())) *client.Client {
	return losing(t, c, http.MethodDelete, lost)
}

// losing is losingADelete for any method. The request may be delivered at any later time.
func losing(t *testing.T, c *clustertest.Cluster, method string, lost func(deliver func())) *client.Client {
	return losingAs(t, c, c.Dir, method, lost)
}

// losingAs is losing for the user whose credential is in a directory.
func losingAs(t *testing.T, c *clustertest.Cluster, userDir, method string, lost func(deliver func())) *client.Client {
	credential, err := config.OpenCredential(userDir)
	expect(t, err, nil)
	node, err := config.OpenNode(c.NodeDir(0))
	expect(t, err, nil)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	expect(t, err, nil)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: credential.Nodes[0]})
	transport := &http.Transport{TLSClientConfig: credential.Identity.Client(trust.AnyNode)}
	proxy.Transport = transport
	t.Cleanup(transport.CloseIdleConnections)
	var met atomic.Bool
	routes := http.NewServeMux()
	routes.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if r.Method != method || met.Swap(true) {
			proxy.ServeHTTP(w, r)
			return
		}
		body, err := io.ReadAll(r.Body)
		if err != nil {
			t.Error(err)
		}
		kept := r.Clone(t.Context())
		kept.Body = io.NopCloser(bytes.NewReader(body))
		lost(func() { proxy.ServeHTTP(httptest.NewRecorder(), kept) })
		httperr.Write(w, errs.Unavailable.Errorf("the reply was lost"))
	})
	go rpc.Serve(t.Context(), listener, node.Identity, routes) //nolint:errcheck // the client's calls would fail

	credential.Nodes = []string{listener.Addr().String()}
	return openChanged(t, credential)
}

// openChanged returns a client with a credential's settings as they are in memory.
func openChanged(t *testing.T, credential *config.Credential) *client.Client {
	dir := t.TempDir()
	expect(t, os.CopyFS(dir, os.DirFS(credential.Dir)), nil)
	settings, err := json.Marshal(credential)
	expect(t, err, nil)
	expect(t, os.WriteFile(filepath.Join(dir, "client.json"), settings, 0o600), nil)
	opened, err := client.Open(dir)
	expect(t, err, nil)
	t.Cleanup(func() { opened.Close() })
	return opened
}

func whatNeverWasIsNotRemoved(t *testing.T, cluster *clustertest.Cluster) {
	undelivered := func(func()) {}
	if err := losingADelete(t, cluster, undelivered).RemoveUser(t.Context(), "misspelt"); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("removing nobody: %v", err)
	}
	newNoise(100, 13).ingest(t, cluster.Client(), "numbered")
	_, err := cluster.Client().Ingest(t.Context(), "numbered", newNoise(100, 14).source(), client.IngestOptions{Append: true})
	expect(t, err, nil)
	_, err = losingADelete(t, cluster, func(deliver func()) { deliver() }).Drop(t.Context(), "numbered@1")
	expect(t, err, nil)
	for _, name := range []string{"numbered@1", "numbered@3", "misspelt@2"} {
		if _, err := losingADelete(t, cluster, undelivered).Drop(t.Context(), name); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("dropping %s: %v", name, err)
		}
	}
	_, err = cluster.Client().Drop(t.Context(), "numbered@2")
	expect(t, err, nil)
}

func aRepeatedRemovalSparesAnother(t *testing.T, cluster *clustertest.Cluster) {
	cluster.User("ann")
	removed, added := make(chan struct{}), make(chan struct{})
	c := losingADelete(t, cluster, func(deliver func()) {
		deliver()
		close(removed)
		<-added
	})
	outcome := make(chan error, 1)
	go func() { outcome <- c.RemoveUser(t.Context(), "ann") }()
	<-removed
	renewed := cluster.User("ann")
	close(added)
	expect(t, <-outcome, nil)
	_, err := renewed.Users(t.Context())
	expect(t, err, nil)
}

func aLateRequestLetsNobodyIn(t *testing.T, cluster *clustertest.Cluster) {
	ctx, admin, outsider := t.Context(), cluster.Client(), cluster.User("outsider")
	_, err := admin.AddProject(ctx, "late")
	expect(t, err, nil)
	newNoise(100, 16).ingest(t, admin, "embargoed")
	setProject := func(c *client.Client, project string) {
		_, err := c.Set(ctx, client.SetRequest{Signal: "embargoed", Project: &project})
		expect(t, err, nil)
	}
	late := make(chan func(), 2)
	keep := func(deliver func()) { late <- deliver }
	setProject(losing(t, cluster, http.MethodPost, keep), "none")
	setProject(admin, "late")
	_, err = losing(t, cluster, http.MethodPut, keep).ChangeProject(ctx, client.ProjectChange{Name: "late", Add: []string{"outsider"}})
	expect(t, err, nil)
	_, err = admin.ChangeProject(ctx, client.ProjectChange{Name: "late", Remove: []string{"outsider"}})
	expect(t, err, nil)
	for range cap(late) {
		(<-late)()
		_, err = outsider.Check(ctx, "embargoed")
		expect(t, err, client.ErrDenied)
	}
	_, err = admin.Purge(ctx, "embargoed")
	expect(t, err, nil)
}

func equalSamplesMayFollowOn(t *testing.T, cluster *clustertest.Cluster) {
	c, n := cluster.Client(), newNoise(1600, 15)
	n.Start = client.Time{Unix: 1_700_000_000}
	n.ingest(t, c, "dropouts")
	clear(n.data)
	for version := int64(2); version <= 3; version++ {
		n.Start = n.Start.AddSamples(n.Samples, n.Rate)
		for range 2 { // the second is a repeat
			info, err := c.Ingest(t.Context(), "dropouts", n.source(), client.IngestOptions{Append: true})
			if err != nil || info.Version != version || info.Samples != version*n.Samples {
				t.Fatalf("append %d gave %s with %d samples: %v", version-1, info.Ref(), info.Samples, err)
			}
		}
	}
}

func equalSamplesNeedAStart(t *testing.T, cluster *clustertest.Cluster) {
	c, n := cluster.Client(), newNoise(1600, 17)
	n.ingest(t, c, "unclocked")
	clear(n.data)
	add := func() error {
		return second(c.Ingest(t.Context(), "unclocked", n.source(), client.IngestOptions{Append: true}))
	}
	expect(t, add(), nil)
	expect(t, add(), client.ErrExists)
}

func aRepeatHasTheFirstOutcome(t *testing.T, cluster *clustertest.Cluster) {
	ctx, admin := t.Context(), cluster.Client()
	unheard := func(method string) *client.Client {
		return losing(t, cluster, method, func(deliver func()) { deliver() })
	}
	newNoise(100, 18).ingest(t, admin, "twice")
	expectVersion := func(reply client.Dropped, err error) {
		t.Helper()
		if err != nil || len(reply.Versions) != 1 {
			t.Errorf("got %+v, %v; want one version", reply, err)
		}
	}
	expectVersion(unheard(http.MethodDelete).Drop(ctx, "twice"))
	expectVersion(unheard(http.MethodPost).UndropInto(ctx, "twice", "twice.copy"))
	expectVersion(unheard(http.MethodPost).Undrop(ctx, "twice"))
	expectVersion(unheard(http.MethodDelete).Purge(ctx, "twice"))

	// The repeat of a gift undoes nothing that has been done since.
	cluster.User("heir")
	giving := losing(t, cluster, http.MethodPost, func(deliver func()) {
		deliver()
		expect(t, second(admin.Set(ctx, client.SetRequest{Signal: "twice.copy", Owner: "admin"})), nil)
	})
	terms, err := giving.Set(ctx, client.SetRequest{Signal: "twice.copy", Owner: "heir"})
	expect(t, err, nil)
	if info, err := admin.Info(ctx, "twice.copy"); err != nil || terms.Owner != "heir" || info.Owner != "admin" {
		t.Errorf("it was given to %s, and belongs to %s: %v", terms.Owner, info.Owner, err)
	}

	// Nor is it denied to a user whose signal it no longer is.
	newNoise(100, 21).ingest(t, cluster.User("giver"), "gift")
	giving = losingAs(t, cluster, cluster.UserDir("giver"), http.MethodPost, func(deliver func()) { deliver() })
	expect(t, second(giving.Set(ctx, client.SetRequest{Signal: "gift", Owner: "heir"})), nil)

	expect(t, second(admin.AddProject(ctx, "twice")), nil)
	expect(t, unheard(http.MethodDelete).RemoveProject(ctx, "twice"), nil)
	expect(t, losingADelete(t, cluster, func(func()) {}).RemoveProject(ctx, "misspelt"), client.ErrNotFound)
}

func aLabelDropsOnlyOnesOwnResults(t *testing.T, cluster *clustertest.Cluster) {
	ctx, dot, hal := t.Context(), cluster.User("dot"), cluster.User("hal")
	newNoise(1<<16, 19).ingest(t, dot, "night")
	for name, by := range map[string]*client.Client{"night.own": dot, "night.given": hal} {
		job := dedisperse("night", 0.1, name)
		job.Label = "may1"
		expect(t, second(by.Run(ctx, job, nil)), nil)
	}
	expect(t, second(hal.Set(ctx, client.SetRequest{Signal: "night.given", Owner: "dot"})), nil)
	var dump bytes.Buffer
	expect(t, second(dot.Dump(ctx, "night.own", &dump, nil)), nil)
	expect(t, second(dot.Load(ctx, &dump, client.LoadOptions{Name: "night.loaded"}, nil)), nil)
	if dropped, err := dot.DropLabel(ctx, "may1"); err != nil || len(dropped) != 1 || dropped[0].Name != "night.own" {
		t.Errorf("dropped %v: %v", dropped, err)
	}
	for name, want := range map[string]error{"night.own": client.ErrNotFound, "night.given": nil, "night.loaded": nil} {
		expect(t, second(dot.Info(ctx, name)), want)
	}
}
