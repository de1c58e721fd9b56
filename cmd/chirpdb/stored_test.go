package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

var store = flag.Bool("store", false, "add a cluster made by this release to "+storedDir)

const (
	storedDir = "testdata/stored"
	// A catalog holds its members' addresses, so stored clusters can't move.
	// No other test draws ports from here, and nor do outgoing connections.
	storedPort = 32740
	storedUser = "ada"
	// These lie in a stored cluster's directory.
	contentsFile, backupFile = "contents.json", "backup.gz"
)

// contents is what a cluster's users can see of it.
type contents struct {
	Versions []storedVersion
	Users    []client.User
	Jobs     []client.Job
}

type storedVersion struct {
	Signal     client.Signal
	GapSamples int64
	Values     string // their SHA-256
}

// TestStoredClustersOpenWhole upgrades a cluster of each release to this one.
func TestStoredClustersOpenWhole(t *testing.T) {
	t.Parallel()
	takeTurnAtPorts(t, storedPort)
	if *store && !t.Run("store", storeCluster) {
		return
	}
	archives := archivesIn(storedDir)
	if len(archives) == 0 {
		t.Fatal("there is no stored cluster")
	}
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) { openStored(t, archive) })
	}
}

func archivesIn(dir string) []string {
	archives, _ := filepath.Glob(filepath.Join(dir, "*.tar.*"))
	return archives
}

// takeTurnAtPorts keeps apart runs of the test on one machine.
func takeTurnAtPorts(t *testing.T, first int) {
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		turn, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(first-1))
		if err == nil {
			t.Cleanup(func() { turn.Close() })
			return
		} else if time.Since(began) > 5*time.Minute {
			t.Fatal(err)
		}
	}
}

func openStored(t *testing.T, archive string) {
	dir := t.TempDir()
	execute(t, "tar", "-C", dir, "-xzf", archive)
	text, err := os.ReadFile(filepath.Join(dir, contentsFile))
	succeed(t, err)
	var want contents
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	succeed(t, decoder.Decode(&want))
	for i, v := range want.Versions {
		// Release 0.2.0 did not record this, and the upgrade works it out: fill's 8,192 samples, less the sweep's head and tail.
		if v.Signal.Kind == client.Profile && v.Signal.Folded == 0 {
			want.Versions[i].Signal.Folded = (8192 - 39 - 40) / 16e6
		}
	}
	want.traceInputs()
	opened, err := config.Open(dir)
	succeed(t, err)

	c := clustertest.Run(t, opened)
	user, err := client.Open(c.UserDir(storedUser))
	succeed(t, err)
	defer user.Close()
	want.expect(t, readContents(t, c.Client()))

	expectEarlierReleasesShutOut(t, c.Cluster)
	awaitThirdCopies(t, c)

	url, err := user.SQLURL(t.Context())
	succeed(t, err)
	session, err := pgx.Connect(t.Context(), url)
	succeed(t, err)
	succeed(t, session.Close(t.Context()))

	// The old catalog's backup serves as well as its files did.
	succeed(t, c.Stop(t.Context(), c.Nodes...))
	for _, n := range c.Nodes {
		succeed(t, os.RemoveAll(filepath.Join(c.NodeDir(n.ID), "catalog")))
	}
	execute(t, clustertest.Binary(t), "catalog", "restore", filepath.Join(dir, backupFile), "--dir", dir, "--users", "*", "--accept-loss")
	c.Restart()
	succeed(t, c.Client().Reopen(t.Context()))
	want.expect(t, readContents(t, c.Client()))

	// Work goes on from where the old release left it.
	earlier := 0
	resumed, err := user.Ingest(t.Context(), "unfinished", unfinished(), client.IngestOptions{Saved: func(b client.Batch) {
		if b.Earlier {
			earlier++
		}
	}})
	succeed(t, err)
	if earlier == 0 || !bytes.Equal(values(t, user, resumed.Signal), pattern(resumed.Meta)) {
		t.Errorf("the open ingest resumed wrongly, keeping %d batches", earlier)
	}
	job, err := user.Run(t.Context(), client.JobRequest{Args: client.Args{Op: client.FFT}, Input: "striped", Into: "striped"}, nil)
	succeed(t, err)
	if job.Version < 1e9 { // numbers jump to the clock after such a restore
		t.Errorf("a new result is version %d", job.Version)
	}
	for i, v := range readContents(t, c.Client()).Versions {
		var dump bytes.Buffer
		_, err := c.Client().Dump(t.Context(), v.Signal.Ref().String(), &dump, nil)
		succeed(t, err)
		back, err := c.Client().Load(t.Context(), &dump, client.LoadOptions{Name: fmt.Sprint("loaded", i)}, nil)
		if err != nil || fmt.Sprintf("%x", sha256.Sum256(values(t, c.Client(), back.Signal))) != v.Values {
			t.Errorf("%s did not come back from its dump: %v", v.Signal.Ref(), err)
		}
	}
}

// awaitThirdCopies waits until a top page for each closed version is on three nodes, and the recordings that were placed by hand have a margin of two.
// On three nodes they survive only one loss, as the catalog does.
func awaitThirdCopies(t *testing.T, cluster *clustertest.Cluster) {
	nodes := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(n config.Node) bool { return n.Removed })
	c, survives := cluster.Client(), min(2, len(nodes)-2)
	messyCluster{t: t}.await("the third copies", func() bool {
		byHand := map[string]int64{}
		for s, err := range c.List(t.Context(), client.ListRequest{Versions: true}) {
			if succeed(t, err); !s.Open && placement.ByHand(&s) {
				if info, err := c.Inspect(t.Context(), s.Ref().String()); err != nil || *info.Survives != survives {
					return false
				}
				byHand[s.Name] = max(byHand[s.Name], s.Bytes)
			}
		}
		health, err := c.Health(t.Context())
		thrice := health.BytesByMargin[2]
		for _, bytes := range byHand {
			thrice -= bytes
		}
		return err == nil && health.BytesShort == 0 && thrice >= 0 && haveThirdCopies(t, cluster, nodes)
	})
}

// haveThirdCopies looks on the nodes' disks for each closed version's top page, and for every file of those that were placed by hand.
func haveThirdCopies(t *testing.T, cluster *clustertest.Cluster, nodes []config.Node) bool {
	paths := map[string]map[int]string{} // by name and node
	for _, n := range nodes {
		_ = filepath.WalkDir(cluster.NodeDir(n.ID), func(path string, _ fs.DirEntry, _ error) error { // files come and go
			name := filepath.Base(path)
			if paths[name] == nil {
				paths[name] = map[int]string{}
			}
			paths[name][n.ID] = path
			return nil
		})
	}
	copiesOf := func(p replica.Piece) map[int]string {
		all := map[int]string{}
		for _, c := range p.Copies {
			maps.Copy(all, paths[c.File.String()])
		}
		return all
	}
	open := func(page replica.Piece) (*manifest.Page, error) {
		for _, path := range copiesOf(page) {
			if data, err := os.ReadFile(path); err == nil && int64(len(data)) >= page.Size {
				return manifest.Decode(data[:page.Size])
			}
		}
		return nil, fs.ErrNotExist
	}
	for _, r := range closedVersions(t, cluster.Client()) {
		top := manifest.Page{Children: []manifest.Child{r.Root}}
		for file, err := range top.Files(open, func(*manifest.Child) bool { return true }) {
			if err != nil || len(copiesOf(file)) < 3 {
				return false
			} else if !placement.ByHand(&r.Signal) {
				break
			}
		}
	}
	return true
}

// closedVersions reads the catalog's records by way of a backup.
func closedVersions(t *testing.T, admin *client.Client) (closed []version.Record) {
	var backup bytes.Buffer
	succeed(t, admin.BackUpCatalog(t.Context(), func(r io.Reader) error { _, err := backup.ReadFrom(r); return err }))
	_, entries, err := catalog.ReadBackup(&backup)
	succeed(t, err)
	for e, err := range entries {
		if succeed(t, err); !strings.HasPrefix(e.Key, version.RecordPrefix) {
			continue
		}
		var r version.Record
		if succeed(t, json.Unmarshal(e.Value, &r)); !r.Dropped && !r.Open {
			closed = append(closed, r)
		}
	}
	if len(closed) == 0 {
		t.Fatal("the catalog has no closed version")
	}
	return closed
}

// expectEarlierReleasesShutOut looks for what releases up to 0.3.0 refuse: settings of a format above 2, and a segment with a marker, but not the one that they wrote.
func expectEarlierReleasesShutOut(t *testing.T, c *config.Cluster) {
	for _, n := range c.Nodes {
		dir, err := config.OpenNode(c.NodeDir(n.ID))
		if succeed(t, err); dir.Format <= 2 {
			t.Errorf("0.3.0 could still run node %d, or restore a catalog on it", n.ID)
		}
		for _, segment := range n.Segments {
			markers, _ := filepath.Glob(fmt.Sprintf("%s/segment-%d/segment-*", dir.Dir, segment))
			if _, err := os.Stat(fmt.Sprintf("%s/segment-%d/segment-%[2]d", dir.Dir, segment)); err == nil || len(markers) == 0 {
				t.Errorf("an earlier release could still mount segment %d, and delete its files", segment)
			}
		}
	}
}

// traceInputs adds what the upgrade notes in a result of 0.2.0, so that its times depend on no other signal.
func (want contents) traceInputs() {
	for _, v := range want.Versions {
		for _, input := range want.Versions {
			if made := v.Signal.Made; made != nil && made.Input == input.Signal.Ref() {
				if made.InputChecksum, made.RecordingStart = input.Signal.Checksum, &input.Signal.Start; made.Request.Period != 0 {
					made.InputStart = &input.Signal.Start
				}
			}
		}
	}
}

// expect allows for jobs being forgotten after 30 days.
func (want contents) expect(t *testing.T, got contents) {
	t.Helper()
	old := func(j client.Job) bool { return time.Since(j.Submitted) > 29*24*time.Hour }
	want.Jobs, got.Jobs = slices.DeleteFunc(slices.Clone(want.Jobs), old), slices.DeleteFunc(got.Jobs, old)
	if a, b := got.text(t), want.text(t); !bytes.Equal(a, b) {
		t.Fatalf("the cluster holds\n%s\nand was stored with\n%s", a, b)
	}
}

func (want contents) text(t *testing.T) []byte {
	text, err := json.Marshal(want)
	succeed(t, err)
	return text
}

// readContents also checks both copies of every row, and works every result out again.
func readContents(t *testing.T, c *client.Client) (all contents) {
	t.Helper()
	for s, err := range c.List(t.Context(), client.ListRequest{Versions: true}) {
		succeed(t, err)
		info, err := c.Info(t.Context(), s.Ref().String())
		succeed(t, err)
		check, err := c.Check(t.Context(), s.Ref().String())
		succeed(t, err)
		if check.Checksum != info.Checksum || check.Rows != info.Rows || check.SingleRows != 0 {
			t.Errorf("%s has %d rows with checksum %s, but the disks have %+v", s.Ref(), info.Rows, info.Checksum, check)
		}
		if info.Made != nil {
			input, err := c.Info(t.Context(), info.Made.Input.String())
			succeed(t, err)
			report, err := c.Verify(t.Context(), info.Signal)
			// Release 0.2.0's finer channels were plain frames, which are no longer computed.
			if info.Made.Args().Definition > 1 || info.NChan <= input.NChan {
				succeed(t, errors.Join(err, report.Err()))
			} else if !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), "plain frames") {
				t.Errorf("verifying %s, of plain frames, gave %+v and %v", s.Ref(), report, err)
			}
		}
		digest := fmt.Sprintf("%x", sha256.Sum256(values(t, c, info.Signal)))
		all.Versions = append(all.Versions, storedVersion{info.Signal, info.GapSamples, digest})
	}
	var err error
	all.Users, err = c.Users(t.Context())
	succeed(t, err)
	all.Jobs, err = c.Jobs(t.Context(), client.JobFilter{})
	succeed(t, err)
	return all
}

func values(t *testing.T, c *client.Client, s client.Signal) []byte {
	t.Helper()
	box := s.Range(0, s.Samples)
	data := make([]byte, s.BoxBytes(box))
	succeed(t, c.Read(t.Context(), s, box, data))
	return data
}

func storeCluster(t *testing.T) {
	archive := filepath.Join(storedDir, api.Release+".tar.gz")
	if _, err := os.Stat(archive); err == nil {
		t.Fatalf("%s exists: set a new release's number first", archive)
	}
	made, err := config.InitLocal(t.TempDir(), 3, 2, storedPort, config.Local{Memory: clustertest.Memory, RepairAfter: clustertest.RepairAfter, Tick: clustertest.Tick})
	succeed(t, err)
	c := clustertest.Run(t, made)
	fill(t, c.User(storedUser))
	succeed(t, os.WriteFile(filepath.Join(c.Dir, contentsFile), readContents(t, c.Client()).text(t), 0o600))
	execute(t, clustertest.Binary(t), "catalog", "backup", filepath.Join(c.Dir, backupFile), "--cluster", c.Dir)
	succeed(t, c.Stop(t.Context(), c.Nodes...))
	pack(t, c.Dir, archive)
}

func pack(t *testing.T, dir, archive string) {
	// The catalog's files are mostly zeros, set aside for it to grow into.
	sparse := t.TempDir()
	execute(t, "cp", "-a", "--sparse=always", dir+"/.", sparse)
	execute(t, "tar", "-C", sparse, "--sparse", "--owner=0", "--group=0", "--numeric-owner", "--exclude=node.log", "-caf", archive, ".")
}

// fill makes one of each thing that is stored.
func fill(t *testing.T, c *client.Client) {
	first := voltages(4096)
	gapped := client.FromBytes(first, pattern(first))
	read := gapped.Read
	gapped.Read = func(dst []byte, from, to int64) (int64, []client.Gap, error) {
		n, _, err := read(dst, from, to)
		clear(dst[2*1000 : 2*1500])
		return n, []client.Gap{{Streams: 1, From: 1000, To: 1500}}, err
	}
	_, err := c.Ingest(t.Context(), "raw", gapped, client.IngestOptions{})
	succeed(t, err)
	second := voltages(1000)
	second.Start.Picos = 256e6 // where the first ends
	_, err = c.Ingest(t.Context(), "raw", client.FromBytes(second, pattern(second)), client.IngestOptions{Append: true})
	succeed(t, err)

	dedisperse := client.Args{Op: client.Dedisperse, DMs: []float64{0.1}}
	detect := dedisperse
	detect.Output, detect.Channels, detect.Average = client.Filterbank, 16, 4
	lower := voltages(8192)
	lower.BWMHz = -lower.BWMHz
	_, err = c.Ingest(t.Context(), "lower", client.FromBytes(lower, pattern(lower)), client.IngestOptions{})
	succeed(t, err)
	fold := dedisperse
	fold.Output, fold.Channels, fold.Products = client.Profile, 4, 4
	fold.Bins, fold.Period, fold.Subint = 16, 1e-4, 2.2e-4
	for _, r := range []client.JobRequest{
		{Args: dedisperse, Input: "raw@1", Into: "striped", Method: "transpose", Width: 3},
		{Args: detect, Input: "raw@2", Into: "filterbank"},
		{Args: fold, Input: "lower", Into: "profile"},
	} {
		_, err := c.Run(t.Context(), r, nil)
		succeed(t, err)
	}
	if info, err := c.Info(t.Context(), "striped"); err != nil || info.Stride == 0 {
		t.Fatalf("the result is not in stripes: %+v, %v", info.Signal, err)
	}

	// The source breaks once its first batch is saved.
	broken, saved, failure := unfinished(), make(chan struct{}), errors.New("the source broke")
	whole := broken.Read
	broken.Read = func(dst []byte, from, to int64) (int64, []client.Gap, error) {
		if from == 0 {
			return whole(dst, from, to)
		}
		<-saved
		return 0, nil, failure
	}
	if _, err := c.Ingest(t.Context(), "unfinished", broken, client.IngestOptions{Saved: func(client.Batch) { close(saved) }}); !errors.Is(err, failure) {
		t.Fatalf("the ingest was not broken off: %v", err)
	}
}

func voltages(samples int64) client.Meta {
	return client.Meta{
		Kind: client.Voltage, Coding: client.ComplexInt8, Samples: samples, NChan: 1, NPol: 2, FreqMHz: 1400, BWMHz: 16, Rate: 16e6,
		Start: client.Time{Unix: 1_700_000_000}, Header: map[string]string{"SOURCE": "B1937+21"},
	}
}

// unfinished must stay as it is, since stored clusters hold its beginning.
func unfinished() client.Source {
	meta := voltages(100_000)
	source := client.FromBytes(meta, pattern(meta))
	source.Fingerprint = "unfinished"
	return source
}

// pattern returns samples that repeat, so that they compress well.
func pattern(m client.Meta) []byte {
	data := make([]byte, int64(m.Streams())*m.Coding.Bytes(m.Samples))
	for i := range data {
		data[i] = byte((i % 1021) * (i % 1021) % 251)
	}
	return data
}

func execute(t *testing.T, program string, args ...string) string {
	t.Helper()
	out, err := exec.Command(program, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %q: %v\n%s", program, args, err, out)
	}
	return string(out)
}

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
