package main

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

const (
	messyDir = storedDir + "/messy"
	// Each messy cluster has ports of its own, below storedPort.
	firstMessyPort, messyPorts = 32021, 30
	// interruptedResult is what the job with a checkpoint makes. Its last bits depend on the machine, so no record has it.
	interruptedResult = "long.filterbank"
)

// messyRecord is what the build that made a messy cluster gave for it.
type messyRecord struct {
	Port int
	// HasPrivacy is false for release 0.2.0, which also had no trash, dumps, checkpoints or lost+found.
	HasPrivacy bool
	// HasStripes is true from release 0.4.0.dev0, which also brought joins, searches and narrow voltages.
	HasStripes bool `json:",omitempty"`
	// Job was running, and had a checkpoint.
	Job    string `json:",omitempty"`
	Stored messySurvey
	// Recovered has the latest version of each name after recoverAll.
	Recovered map[string]messyVersion
}

// messySurvey has versions by NAME@VERSION.
type messySurvey struct{ Listed, Trash, Found map[string]messyVersion }

type messyVersion struct {
	Owner      string
	Project    string    `json:",omitempty"`
	PublicFrom time.Time `json:",omitzero"`
	Expires    time.Time `json:",omitzero"`
	Open       bool      `json:",omitempty"`
	Samples    int64
	Rows       int64
	Missing    int64 `json:",omitempty"` // rows of a found version
	Checksum   string
	Seal       api.Seal `json:",omitzero"`
	Values     string   `json:",omitempty"` // the SHA-256 of what each reader gets
	Readers    string   `json:",omitempty"` // every other user is denied
}

// corrections gives, by archive and by a record's key, the readers that rightly differ from the record's.
var corrections = map[string]map[string]string{
	// This build let whoever was given one copy read the original, its other copies and all their results.
	"0.3.0.dev0-73ec1df.tar.zst": {
		"binned.copy@1": "admin ada bob", "binned.copy": "admin ada bob", "binned.f": "admin ada bob",
		"undropped.binned.1": "admin ada bob", "undropped.binned.2": "admin ada bob", "binned.f@1": "admin ada bob",
	},
}

// untraced has, by archive, the results of deleted inputs whose own origin that release did not record. They become private to their owners.
var untraced = map[string][]string{"0.2.0-993240f.tar.zst": {"belated.f", "binned.f", "purged.f.i", "reused.first.f", "reused.second.f"}}

// sealedAs gives, by archive, the amendments that that release listed without the seals of their recordings.
var sealedAs = map[string]map[string]string{"0.4.0.dev0-7ae9a93a.tar.zst": {"low@2": "low@1", "low": "low@1"}}

// unconfirmed has, by archive, a copy from lost+found whose project only its page gives. It comes back private to its owner.
var unconfirmed = map[string]string{"0.3.0-c9599387.tar.zst": "recovered.lost.private.1"}

// expectNotices checks that the upgrade lists every stored version whose readers differ from the record's, and that the status says so.
func (m messyCluster) expectNotices(got map[string]messyVersion) {
	notices := execute(m.t, m.program, "sql", "SELECT name || '@' || version, detail FROM events WHERE action = 'restrict'", "--cluster", m.dir)
	for ref, was := range m.Stored.Listed {
		if got[ref].Readers != was.Readers && !strings.Contains(notices, ref) {
			m.t.Errorf("the upgrade does not list %s: %s", ref, notices)
		}
	}
	if status := execute(m.t, m.program, "cluster", "status", "--cluster", m.dir); strings.Contains(status, "restricted") != strings.Contains(notices, "@") {
		m.t.Errorf("the upgrade lists %s, and the status is %s", notices, status)
	}
}

func (r *messyRecord) correct(archive string) {
	for _, versions := range []map[string]messyVersion{r.Stored.Listed, r.Recovered} {
		for key, v := range versions {
			v.Readers = cmp.Or(corrections[archive][key], v.Readers)
			if slices.Contains(untraced[archive], strings.TrimSuffix(key, "@1")) {
				v.Project, v.Readers = api.OwnerOnly, "admin "+v.Owner
			}
			if key == unconfirmed[archive] {
				v.Project, v.Readers = "lost+found", "admin "+v.Owner
			}
			if member, amended := sealedAs[archive][key]; amended {
				v.Seal = r.Stored.Listed[member].Seal
			}
			versions[key] = v
		}
	}
}

func summarize(s api.Signal) messyVersion {
	return messyVersion{
		Owner: s.Owner, Project: s.Project, PublicFrom: s.PublicFrom.UTC(), Expires: s.Expires.UTC(),
		Open: s.Open, Samples: s.Samples, Rows: s.Rows, Checksum: s.Checksum, Seal: *cmp.Or(s.Seal, new(api.Seal)),
	}
}

// TestStoredClustersKeepTheirMess holds this build to what each earlier one gave for a cluster with a long history.
func TestStoredClustersKeepTheirMess(t *testing.T) {
	t.Parallel()
	if (*store || *storeWith != "") && !t.Run("store", storeMessyCluster) {
		return
	}
	archives := archivesIn(messyDir)
	if len(archives) == 0 {
		t.Fatal("there is no messy cluster")
	}
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			t.Parallel()
			t.Run("upgraded", func(t *testing.T) { openMessy(t, archive, false) })
			t.Run("restored", func(t *testing.T) { openMessy(t, archive, true) })
		})
	}
}

func recordOf(archive string) string { return strings.TrimSuffix(archive, ".tar.zst") + ".json" }

func openMessy(t *testing.T, archive string, fromBackup bool) {
	text, err := os.ReadFile(recordOf(archive))
	succeed(t, err)
	m := messyCluster{t, clustertest.Binary(t), t.TempDir(), new(messyRecord)}
	succeed(t, json.Unmarshal(text, m.messyRecord))
	takeTurnAtPorts(t, m.Port)
	unpack(t, archive, m.dir)
	if fromBackup {
		m.restore(backupFile, true)
	}
	opened, err := config.Open(m.dir)
	succeed(t, err)
	c := clustertest.Run(t, opened)
	admin := c.Client()
	if fromBackup {
		succeed(t, admin.Reopen(t.Context()))
	}
	if m.HasStripes {
		m.awaitProofs(admin)
	}

	got := m.survey()
	m.expectNotices(got.Listed)
	m.correct(filepath.Base(archive))
	for ref, v := range m.Stored.Trash {
		if fromBackup { // a restore gives the trash another week
			v.Expires = got.Trash[ref].Expires
			m.Stored.Trash[ref] = v
		} else if time.Until(v.Expires) < time.Hour {
			delete(m.Stored.Trash, ref)
			delete(got.Trash, ref)
			delete(m.Recovered, copyName("undropped", ref))
		}
	}
	for _, live := range []map[string]messyVersion{m.Stored.Listed, m.Recovered} {
		for key, v := range live {
			if fromBackup { // a restore with loss calls off every expiry
				v.Expires = time.Time{}
				live[key] = v
			}
		}
	}
	expectVersions(t, "listed", got.Listed, m.Stored.Listed)
	expectVersions(t, "in the trash", got.Trash, m.Stored.Trash)
	expectVersions(t, "found", got.Found, m.Stored.Found)
	expectVersions(t, "after recovery", m.recoverAll(got), m.Recovered)

	if m.Job != "" && !fromBackup {
		m.play("ada job --wait " + m.Job + "\nada verify " + interruptedResult)
	}
	for s, err := range admin.List(t.Context(), client.ListRequest{Versions: true}) {
		succeed(t, err)
		if check, err := admin.Check(t.Context(), s.Ref().String()); err != nil || check.Checksum != s.Checksum || check.SingleRows+check.ShortRows != 0 {
			t.Errorf("%s has checksum %s, but the disks give %+v and %v", s.Ref(), s.Checksum, check, err)
		}
	}
	awaitThirdCopies(t, c)
	if m.HasStripes {
		m.expectParityToServe(c)
	}
}

// awaitProofs waits for the janitor to seal the recordings that had two copies, and to check all stripes. None counts as proven just after an upgrade.
func (m messyCluster) awaitProofs(c *client.Client) {
	m.await("the seals", func() bool {
		health, err := c.Health(m.t.Context())
		appended, unread := c.Info(m.t.Context(), "spared")
		return err == nil && unread == nil && health.Unsealed.Versions == 0 && appended.Seal != nil
	})
	for _, trash := range []bool{false, true} {
		m.await("the proofs of the stripes", func() bool {
			for s, err := range c.List(m.t.Context(), client.ListRequest{Versions: true, Trash: trash}) {
				if err != nil || s.Seal != nil && !s.Seal.Proven {
					return false
				}
			}
			return true
		})
	}
}

// expectParityToServe stops two nodes that have pieces of a recording with no spare, so that those must be decoded.
func (m messyCluster) expectParityToServe(c *clustertest.Cluster) {
	info, err := c.Client().Info(m.t.Context(), "sealed")
	succeed(m.t, err)
	holders := slices.DeleteFunc(slices.Clone(c.Nodes[1:]), func(n config.Node) bool { // node 0 takes the requests
		return !slices.ContainsFunc(info.Segments, func(s api.SegmentRows) bool { return s.Node == n.ID })
	})
	succeed(m.t, c.Stop(m.t.Context(), holders[:2]...))
	if got, want := m.read(info.Signal), m.Stored.Listed["sealed@1"]; got != want {
		m.t.Errorf("with two nodes down, sealed@1 is\n%+v, and was\n%+v", got, want)
	}
}

func unpack(t *testing.T, archive, dir string) {
	packed, err := os.ReadFile(archive)
	succeed(t, err)
	plain, err := zstd.NewReader(bytes.NewReader(packed))
	succeed(t, err)
	defer plain.Close()
	tar := exec.Command("tar", "-C", dir, "-xf", "-")
	tar.Stdin = plain
	succeed(t, tar.Run())
}

func expectVersions(t *testing.T, where string, got, want map[string]messyVersion) {
	t.Helper()
	for key, v := range want {
		if due := v.Seal.SpareUntil; !due.IsZero() && time.Until(due) < time.Hour { // the spare may have been freed
			v.Seal.SpareUntil = got[key].Seal.SpareUntil
		} else if v.Seal == (api.Seal{}) { // it may have been sealed since
			v.Seal = got[key].Seal
		}
		if got[key] != v {
			t.Errorf("%s, %s is\n%+v, and was\n%+v", where, key, got[key], v)
		}
	}
	for key := range got {
		if _, ok := want[key]; !ok {
			t.Errorf("%s, %s is new", where, key)
		}
	}
}

// messyCluster drives any release, and so uses only the command and HTTP.
type messyCluster struct {
	t            *testing.T
	program, dir string
	*messyRecord
}

var recordingSpec = regexp.MustCompile(`^\d+:\d+`)

// play runs commands, each on a line after its user's name. What follows a | needs HasPrivacy. DIR is the cluster's
// directory, FOUND:NAME@VERSION the ID of a found version, and SEED:SAMPLES[@FIRST] a recording.
func (m messyCluster) play(script string) {
	m.t.Helper()
	for line := range strings.Lines(script) {
		line, later, _ := strings.Cut(line, "|")
		if m.HasPrivacy {
			line += later
		}
		words := strings.Fields(line)
		if len(words) == 0 || words[0] == "#" {
			continue
		}
		for i, word := range words {
			if name, ok := strings.CutPrefix(word, "FOUND:"); ok {
				words[i] = m.found()[name].ID
			} else if name, ok := strings.CutPrefix(word, "DIR/"); ok {
				words[i] = filepath.Join(m.dir, name)
			} else if recordingSpec.MatchString(word) {
				words[i] = writeRecording(m.t, word)
			}
		}
		credentials := m.dir
		if words[0] != "admin" {
			credentials = filepath.Join(m.dir, "users", words[0])
		}
		execute(m.t, m.program, append(words[1:], "--cluster", credentials)...)
	}
}

// restore puts a backup in the place of a stopped cluster's catalog.
func (m messyCluster) restore(backup string, acceptLoss bool) {
	catalogs, _ := filepath.Glob(filepath.Join(m.dir, "nodes", "*", "catalog"))
	for _, dir := range catalogs {
		succeed(m.t, os.RemoveAll(dir))
	}
	command := "admin catalog restore --users * DIR/" + backup
	if acceptLoss {
		command += " --accept-loss"
	}
	m.play(command)
}

// request asks node 0 as a user, and again while the node answers that it is unavailable.
func (m messyCluster) request(user, method, path string, body []byte) (status int, reply []byte) {
	m.t.Helper()
	dir := filepath.Join(m.dir, "users", user)
	certificate, err := tls.LoadX509KeyPair(filepath.Join(dir, "user.pem"), filepath.Join(dir, "user.key"))
	succeed(m.t, err)
	authority, err := os.ReadFile(filepath.Join(dir, "ca.pem"))
	succeed(m.t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	transport := http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{Certificates: []tls.Certificate{certificate}, RootCAs: roots}}
	m.await("an answer to "+path, func() bool {
		r, err := http.NewRequestWithContext(m.t.Context(), method, fmt.Sprint("https://127.0.0.1:", m.Port, path), bytes.NewReader(body))
		succeed(m.t, err)
		response, err := transport.RoundTrip(r)
		succeed(m.t, err)
		defer response.Body.Close()
		reply, err = io.ReadAll(response.Body)
		succeed(m.t, err)
		status = response.StatusCode
		return status != http.StatusServiceUnavailable
	})
	return status, reply
}

// call makes a request that must succeed, and decodes its reply unless into is nil.
func (m messyCluster) call(user, method, path string, body []byte, into any) {
	m.t.Helper()
	status, reply := m.request(user, method, path, body)
	if status != http.StatusOK {
		m.t.Fatalf("%s %s as %s: %s", method, path, user, reply)
	}
	if into != nil {
		succeed(m.t, json.Unmarshal(reply, into))
	}
}

func (m messyCluster) await(what string, done func() bool) {
	m.t.Helper()
	for began := time.Now(); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			m.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// found returns what `catalog found` lists once every node has been searched, by former NAME@VERSION.
func (m messyCluster) found() map[string]api.FoundVersion {
	if !m.HasPrivacy {
		return nil
	}
	var found api.Found
	m.await("every node to be searched", func() bool {
		found = api.Found{}
		m.call("admin", "GET", "/v1/catalog/found", nil, &found)
		return len(found.Unsearched) == 0
	})
	byRef := map[string]api.FoundVersion{}
	for _, v := range found.Versions {
		byRef[v.Signal.Ref().String()] = v
	}
	return byRef
}

func (m messyCluster) list(query string) []api.Signal {
	var list api.SignalList
	m.call("admin", "GET", "/v1/signals?"+query, nil, &list)
	return list.Signals
}

// read has each user try to read all of a version.
func (m messyCluster) read(s api.Signal) messyVersion {
	v := summarize(s)
	var readers []string
	for _, user := range []string{"admin", "ada", "bob", "cyd", "dan"} {
		status, reply := m.request(user, "GET", "/v1/samples?name="+url.QueryEscape(s.Ref().String()), nil)
		if status == http.StatusForbidden {
			continue
		} else if status != http.StatusOK {
			m.t.Fatalf("reading %s as %s: %s", s.Ref(), user, reply)
		}
		digest := fmt.Sprintf("%x", sha256.Sum256(reply))
		if len(readers) > 0 && digest != v.Values {
			m.t.Errorf("%s reads other samples of %s than %s", user, s.Ref(), readers)
		}
		v.Values, readers = digest, append(readers, user)
	}
	v.Readers = strings.Join(readers, " ")
	return v
}

func (m messyCluster) survey() messySurvey {
	s := messySurvey{map[string]messyVersion{}, map[string]messyVersion{}, map[string]messyVersion{}}
	for _, v := range m.list("versions=true") {
		s.Listed[v.Ref().String()] = m.read(v)
	}
	maps.DeleteFunc(s.Listed, func(ref string, _ messyVersion) bool { return strings.HasPrefix(ref, interruptedResult) })
	if m.HasPrivacy {
		for _, v := range m.list("versions=true&trash=true") {
			s.Trash[v.Ref().String()] = summarize(v)
		}
	}
	for ref, v := range m.found() {
		summary := summarize(v.Signal)
		summary.Missing = v.MissingRows
		s.Found[ref] = summary
	}
	return s
}

// beginIngest begins or resumes an ingest of unfinished(), which has two batches.
func (m messyCluster) beginIngest(name string) (begun api.Ingest) {
	source := unfinished()
	m.call("ada", "POST", "/v1/ingest", jsonLine(m.t, map[string]any{"name": name, "meta": source.Meta, "source": source.Fingerprint}), &begun)
	return begun
}

func (m messyCluster) sendBatch(in api.Ingest, index int64) {
	samples := make([]byte, 4*in.BatchSamples)
	n, _, err := unfinished().Read(samples, index*in.BatchSamples, (index+1)*in.BatchSamples)
	succeed(m.t, err)
	line := jsonLine(m.t, api.Batch{Ref: in.Ref, Index: index, Samples: n})
	m.call("ada", "POST", "/v1/ingest/batch", append(line, samples[:4*n]...), nil)
}

func copyName(prefix, ref string) string { return prefix + "." + strings.Replace(ref, "@", ".", 1) }

// recoverAll resumes the open ingest, copies all that is in the trash or found, loads the old dumps, and changes two
// embargoes that results must follow. It must stay as it is, since the records hold its outcome.
func (m messyCluster) recoverAll(s messySurvey) map[string]messyVersion {
	resumed := m.beginIngest("unfinished")
	if !slices.Equal(resumed.Saved, []int64{0}) {
		m.t.Errorf("the open ingest has kept batches %v", resumed.Saved)
	}
	m.sendBatch(resumed, 1)
	m.call("ada", "POST", "/v1/ingest/close", jsonLine(m.t, api.CloseIngest{Ref: resumed.Ref, Samples: unfinished().Meta.Samples}), nil)

	for ref := range s.Trash {
		m.play("admin undrop " + ref + " --into " + copyName("undropped", ref))
	}
	for ref, v := range m.found() {
		if v.MissingRows == 0 {
			m.play("admin catalog found " + v.ID + " --into " + copyName("recovered", ref))
		}
	}
	m.play(`
| ada load reloaded DIR/packed.dump
| bob load reloaded.result DIR/result.dump
| ada set public --project P
| bob set switched --project none`)
	m.await("the proofs of the stripes", func() bool { // a copy that is made just after a start is proven later
		return !slices.ContainsFunc(m.list(""), func(s api.Signal) bool { return s.Seal != nil && !s.Seal.Proven })
	})
	return m.latest()
}

// latest reads the latest version of each name.
func (m messyCluster) latest() map[string]messyVersion {
	latest := map[string]messyVersion{}
	for _, v := range m.list("") {
		latest[v.Name] = m.read(v)
	}
	delete(latest, interruptedResult)
	return latest
}
