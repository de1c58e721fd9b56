package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// site is a cluster as its administrator sees it.
type site struct {
	*clustertest.Cluster
	t     *testing.T
	admin *client.Client
	dir   string // for backups
}

func newSite(t *testing.T, nodes int) *site {
	c := clustertest.Start(t, nodes, 1)
	return &site{c, t, c.Client(), t.TempDir()}
}

func (s *site) run(succeeds bool, args ...string) string {
	s.t.Helper()
	cmd := exec.Command(clustertest.Binary(s.t), append(args, "--cluster", s.Dir)...)
	cmd.Dir = s.dir
	out, err := cmd.CombinedOutput()
	if (err == nil) != succeeds {
		s.t.Fatalf("chirpdb %s: %v\n%s", strings.Join(args, " "), err, out)
	}
	return string(out)
}

func (s *site) eventually(complaint func() error) {
	s.t.Helper()
	for began := time.Now(); complaint() != nil; time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > 90*time.Second {
			succeed(s.t, complaint())
		}
	}
}

// recording returns samples that differ for each seed.
func recording(seed byte, samples int64) (client.Source, []byte) {
	meta := voltages(samples)
	meta.Start = client.Time{} // so that any may follow any other
	data := pattern(meta)
	for i := range data {
		data[i] += seed
	}
	return client.FromBytes(meta, data), data
}

func (s *site) ingest(name string, seed byte, o client.IngestOptions) client.Signal {
	s.t.Helper()
	source, _ := recording(seed, 50_000)
	info, err := s.admin.Ingest(s.t.Context(), name, source, o)
	succeed(s.t, err)
	return info.Signal
}

func (s *site) read(name string) []byte {
	s.t.Helper()
	info, err := s.admin.Info(s.t.Context(), name)
	succeed(s.t, err)
	return values(s.t, s.admin, info.Signal)
}

// files returns the paths of the stored files that are, or are not, links, each under the name that it was written with.
// Lost+found has only links, and the pages that list them. It leaves out notes, which linger for a tick after their ingests.
func (s *site) files(links bool) (names []string) {
	_ = filepath.WalkDir(s.Dir, func(path string, e fs.DirEntry, err error) error { // files go as it walks
		var name segment.Name
		if err == nil && name.UnmarshalText([]byte(e.Name())) == nil && !version.IsNote(name.First()) && (name.Origin != 0) == links {
			names = append(names, filepath.Join(filepath.Dir(path), name.First().String()))
		}
		return nil
	})
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// copiesAmong counts the copies of a file among some paths.
func copiesAmong(paths []string, file string) int {
	return len(slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return filepath.Base(path) != filepath.Base(file) }))
}

// found waits until every node has sorted its files.
func (s *site) found() (found client.Found) {
	s.t.Helper()
	s.eventually(func() (err error) {
		if found, err = s.admin.Found(s.t.Context()); err == nil && len(found.Unsearched) > 0 {
			err = fmt.Errorf("nodes %v are unsearched", found.Unsearched)
		}
		return err
	})
	return found
}

// loseEveryLog crashes the cluster, and deletes every copy of its catalog.
func (s *site) loseEveryLog() {
	for node := range s.Nodes {
		s.Kill(node)
		succeed(s.t, os.RemoveAll(filepath.Join(s.NodeDir(node), "catalog")))
	}
}

func (s *site) acceptLoss(backup string) {
	s.t.Helper()
	s.run(true, "catalog", "restore", backup, "--users", "*", "--accept-loss")
	s.Restart()
	s.admin = s.Client()
}

func TestAcceptedLossDeletesNothing(t *testing.T) {
	t.Parallel()
	s, ctx, plain := newSite(t, 3), t.Context(), client.IngestOptions{}
	s.ingest("dropped", 2, plain)
	doomed := s.files(false)
	s.ingest("grown", 1, plain)
	s.ingest("trashed", 2, plain)
	s.run(true, "drop", "trashed")
	s.run(true, "set", "grown", "--keep", "1h")
	others := s.files(false)
	s.ingest("moved", 3, client.IngestOptions{Distribution: client.Distribution{OnSegments: []int{0}}})
	isOldManifest := func(name string) bool { return copiesAmong(others, name) == 0 && name[len(name)-16] >= '8' }
	doomed = append(doomed, slices.DeleteFunc(s.files(false), func(name string) bool { return !isOldManifest(name) })...)
	piped, pipedData := recording(4, 1<<20)
	broken := piped
	broken.Read = func([]byte, int64, int64) (int64, []client.Gap, error) { return 0, nil, errs.Invalid }
	if _, err := s.admin.Ingest(ctx, "piped", broken, plain); err == nil {
		t.Fatal("the ingest should be left open")
	}
	s.run(true, "catalog", "backup", "backup.gz")
	known := s.files(false) // a repair may replace these

	s.ingest("grown", 5, client.IngestOptions{Append: true})
	s.run(true, "project", "add", "P")
	s.ingest("later", 6, client.IngestOptions{Access: client.Access{Project: "P"}})
	_, err := s.admin.Ingest(ctx, "piped", piped, plain)
	succeed(t, err)
	s.run(true, "redistribute", "moved")
	s.run(true, "drop", "dropped", "--purge")
	request := client.JobRequest{Args: client.Args{Op: client.FFT}, Input: "grown@1", Into: "result"}
	_, err = s.admin.Run(ctx, request, nil)
	succeed(t, err)
	lost := map[string][]byte{"piped@1": pipedData}
	for _, name := range []string{"grown@2", "later@1", "moved@1", "result@1"} {
		lost[name] = s.read(name)
	}
	kept := s.read("grown@1")
	s.eventually(func() error {
		if slices.ContainsFunc(s.files(false), func(name string) bool { return copiesAmong(doomed, name) > 0 }) {
			return errors.New("the dropped and moved versions' old files are still there")
		}
		return nil
	})
	s.loseEveryLog()
	before, lostAt := s.files(false), time.Now()
	s.acceptLoss("backup.gz")

	for v, err := range s.admin.List(ctx, client.ListRequest{Trash: true}) {
		if succeed(t, err); v.Expires.Before(lostAt.Add(7 * 24 * time.Hour)) {
			t.Errorf("%s leaves the trash at %s", v.Ref(), v.Expires)
		}
	}
	if grown, err := s.admin.Info(ctx, "grown@1"); err != nil || !grown.Expires.IsZero() {
		t.Errorf("a recording whose expiry may have been called off expires at %s: %v", grown.Expires, err)
	}
	s.run(true, "undrop", "trashed")
	if _, err := s.admin.Info(ctx, "later"); !errors.Is(err, errs.NotFound) {
		t.Errorf("a commit was inferred from files: %v", err)
	}
	eve := s.User("eve")
	if _, err := eve.Found(ctx); !errors.Is(err, errs.Denied) {
		t.Errorf("an ordinary user looked in lost+found: %v", err)
	}
	job, err := s.admin.Run(ctx, request, nil)
	succeed(t, err)
	if again := s.ingest("later", 7, plain); min(again.Version, job.Version) < 1e9 {
		t.Errorf("the numbers %d and %d did not jump to the clock", again.Version, job.Version)
	}

	var found client.Found
	s.eventually(func() (err error) {
		found, err = s.admin.Found(ctx)
		for was := range lost {
			if !slices.ContainsFunc(found.Versions, func(v client.FoundVersion) bool { return v.Signal.Ref().String() == was }) {
				err = errors.Join(err, fmt.Errorf("%s is not found", was))
			}
		}
		return err
	})
	listing := s.run(true, "catalog", "found")
	for _, v := range found.Versions {
		was := v.Signal.Ref().String()
		if lost[was] == nil {
			continue
		}
		if !strings.Contains(listing, v.ID) {
			t.Errorf("%s is not in\n%s", v.ID, listing)
		}
		if out := s.run(false, "catalog", "found", v.ID, "--into", "grown"); !strings.Contains(out, "exists") {
			t.Errorf("bringing %s back on top of a signal: %s", was, out)
		}
		into := "back." + v.Signal.Name
		if out := s.run(true, "sql", "SELECT id FROM lost_and_found WHERE missing_rows = 0"); !strings.Contains(out, v.ID) {
			t.Errorf("%s is not in\n%s", v.ID, out)
		}
		if was == "later@1" {
			s.run(true, "sql", fmt.Sprintf("UNDROP FOUND '%s' INTO by_sql", v.ID))
			if !bytes.Equal(s.read("by_sql"), lost[was]) {
				t.Errorf("SQL brought back other samples for %s", was)
			}
			if _, err := eve.Check(ctx, "by_sql"); !errors.Is(err, errs.Denied) {
				t.Errorf("a private recording came back public: %v", err)
			}
		}
		if first, again := s.run(true, "catalog", "found", v.ID, "--into", into), s.run(true, "catalog", "found", v.ID, "--into", into); first != again {
			t.Errorf("a repeat gave %s after %s", again, first)
		}
	}
	s.run(false, "catalog", "found", "../catalog", "--into", "x")
	s.run(false, "catalog", "found", "--into", "x")
	if !bytes.Equal(s.read("grown"), kept) {
		t.Error("the backup's version has changed")
	}
	s.ingest("back.grown", 8, client.IngestOptions{Append: true})
	after := slices.Concat(known, s.files(false), s.files(true))
	if i := slices.IndexFunc(before, func(name string) bool {
		return !slices.Contains(after, name) && copiesAmong(s.files(true), name) < max(2, copiesAmong(before, name))
	}); i >= 0 {
		t.Errorf("%s was deleted", before[i])
	}

	// A version whose files went after the backup is listed again, and can be dropped again.
	s.run(true, "drop", "dropped")
	s.run(true, "drop", "moved")

	// What has been brought back no longer needs lost+found.
	s.run(false, "catalog", "found", found.Versions[0].ID, "--purge")
	if err := eve.PurgeFound(ctx); !errors.Is(err, errs.Denied) {
		t.Errorf("an ordinary user purged lost+found: %v", err)
	}
	s.run(false, "catalog", "found", "--purge") // those two are in the trash, and lack rows
	s.run(true, "drop", "dropped", "--purge")
	s.run(true, "drop", "moved", "--purge")
	s.eventually(func() error { return s.admin.PurgeFound(ctx) })
	if s.run(true, "catalog", "found", "--purge"); len(s.found().Versions) > 0 {
		t.Errorf("after a purge, lost+found has %+v", s.found())
	}
	for was, want := range lost {
		name, _, _ := strings.Cut(was, "@")
		if got := s.read("back." + name); name != "grown" && !bytes.Equal(got, want) || len(got) < len(want) {
			t.Errorf("%s came back changed", was)
		}
		s.run(true, "check", "back."+name)
	}
}

// The newer backup lists files that the restore of the older one set aside.
func TestASecondRestoreLosesNeitherHistory(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.run(true, "catalog", "backup", "older.gz")
	first := s.ingest("x", 1, client.IngestOptions{})
	firstData := s.read("x")
	s.run(true, "catalog", "backup", "newer.gz")
	s.loseEveryLog()
	firstFiles := s.files(false)
	s.acceptLoss("older.gz")
	s.found()
	if lost := s.files(true); slices.ContainsFunc(slices.Concat(lost, firstFiles), func(name string) bool {
		return copiesAmong(lost, name) < copiesAmong(firstFiles, name) || copiesAmong(lost, name) < 2 || copiesAmong(firstFiles, name) == 0
	}) {
		t.Fatalf("lost+found has %v, and not %v", lost, firstFiles)
	}
	earlier := s.files(false)
	second := s.ingest("x", 2, client.IngestOptions{})
	secondData := s.read("x")

	s.loseEveryLog()
	secondFiles := slices.DeleteFunc(s.files(false), func(name string) bool { return copiesAmong(earlier, name) > 0 })
	s.acceptLoss("newer.gz")
	if !bytes.Equal(s.read("x"), firstData) {
		t.Error("the first x reads otherwise straight after the restore")
	}
	found := s.found().Versions
	s.eventually(func() error {
		kept := s.files(false)
		if slices.ContainsFunc(firstFiles, func(name string) bool { return copiesAmong(kept, name) < 2 }) {
			return fmt.Errorf("the segments have %v, and not %v", kept, firstFiles)
		}
		if slices.ContainsFunc(secondFiles, func(name string) bool { return copiesAmong(kept, name) > 0 }) {
			return fmt.Errorf("the segments have %v, though %v belong in lost+found", kept, secondFiles)
		}
		return nil
	})
	if check, err := s.admin.Check(t.Context(), "x"); err != nil || check.SingleRows > 0 || !bytes.Equal(s.read("x"), firstData) {
		t.Errorf("the first x is not whole: %+v, %v", check, err)
	}
	if len(found) != 1 || found[0].Signal.Ref() != second.Ref() {
		t.Fatalf("found %+v, and not %s", found, second.Ref())
	}
	s.run(true, "catalog", "found", found[0].ID, "--into", "y")
	if !bytes.Equal(s.read("y"), secondData) {
		t.Error("the second x came back changed")
	}
	third := s.ingest("x", 3, client.IngestOptions{Append: true})
	if first.Version >= second.Version || second.Version >= third.Version {
		t.Errorf("x was given the numbers %d, %d and %d", first.Version, second.Version, third.Version)
	}

	// Later rubbish is deleted as usual, and lost+found is left alone.
	lost := s.files(true)
	job, err := s.admin.Run(t.Context(), client.JobRequest{Args: client.Args{Op: client.FFT}, Input: "x", Into: "z"}, nil)
	succeed(t, err)
	with := len(s.files(false))
	s.run(true, "drop", job.Signal)
	s.eventually(func() error {
		if len(s.files(false)) >= with {
			return errors.New("a dropped result's files are still there")
		}
		return nil
	})
	if now := s.files(true); !slices.Equal(now, lost) {
		t.Errorf("lost+found went from %v to %v", lost, now)
	}
}

// unfinishedJobs backs up the catalog while some jobs are queued or running, cancels the
// last, and waits for the rest. It returns how they ended, and how many were unfinished.
func (s *site) unfinishedJobs(backup string) (ended []client.Job, unfinished int) {
	ctx := s.t.Context()
	source, _ := recording(1, 1<<20)
	_, err := s.admin.Ingest(ctx, "raw", source, client.IngestOptions{})
	succeed(s.t, err)
	for unfinished == 0 {
		var submits errgroup.Group
		jobs := make([]client.Job, 12)
		for i := range jobs {
			name := fmt.Sprint("out", len(ended)+i)
			submits.Go(func() (err error) {
				jobs[i], err = s.admin.Submit(ctx, client.JobRequest{Args: client.Args{Op: client.FFT}, Input: "raw", Into: name, Key: name})
				return err
			})
		}
		succeed(s.t, submits.Wait())
		ended = append(ended, jobs...)
		succeed(s.t, s.admin.BackUpCatalog(ctx, func(r io.Reader) error {
			data, err := io.ReadAll(r)
			return errors.Join(err, os.WriteFile(filepath.Join(s.dir, backup), data, 0o600))
		}))
		active, err := s.admin.Jobs(ctx, client.JobFilter{Active: true})
		succeed(s.t, err)
		unfinished = len(active)
	}
	_, _ = s.admin.Cancel(ctx, ended[len(ended)-1].ID) // it may have finished
	for i, job := range ended {
		_, _ = s.admin.Wait(ctx, job.ID, nil) // a cancelled job is an error
		ended[i], err = s.admin.Job(ctx, job.ID)
		succeed(s.t, err)
	}
	return ended, unfinished
}

func TestNoJobRunsAgainAfterAcceptedLoss(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	jobs, unfinished := s.unfinishedJobs("backup.gz")
	s.loseEveryLog()
	s.acceptLoss("backup.gz")
	for _, was := range jobs {
		now, err := s.admin.Submit(t.Context(), was.Request)
		succeed(t, err)
		switch {
		case now.ID != was.ID:
			t.Errorf("key %s made a second job", was.Request.Key)
		case now.State == api.Failed && strings.Contains(now.Error.Error(), "catalog found"):
			unfinished--
		case now.State != api.Done || now.Version != was.Version:
			t.Errorf("job %s was %s, and is %s", was.ID, was.State, now.State)
		}
	}
	if unfinished > 0 {
		t.Errorf("%d jobs that the backup had as unfinished have not failed", unfinished)
	}
}

// A restore can't know what was made private after its backup, nor who left a project.
func TestAcceptedLossMakesNothingPublic(t *testing.T) {
	t.Parallel()
	s, ctx := newSite(t, 3), t.Context()
	ann, eve := s.User("ann"), s.User("eve")
	s.User("gone")
	ingest := func(name string, access client.Access) {
		source, _ := recording(1, 4096)
		_, err := ann.Ingest(ctx, name, source, client.IngestOptions{Access: access})
		succeed(t, err)
	}
	transform := func(c *client.Client, input, into string) {
		_, err := c.Run(ctx, client.JobRequest{Args: client.Args{Op: client.FFT}, Input: input, Into: into}, nil)
		succeed(t, err)
	}
	expect := func(c *client.Client, want error, names ...string) {
		t.Helper()
		for _, name := range names {
			if _, err := c.Check(ctx, name); !errors.Is(err, want) {
				t.Errorf("reading %s gave %v, not %v", name, err, want)
			}
		}
	}
	s.run(true, "project", "add", "P", "--members", "eve,gone")
	ingest("public", client.Access{})
	ingest("hidden", client.Access{})
	ingest("shared", client.Access{Project: "P"})
	transform(eve, "hidden", "eves")
	s.run(true, "catalog", "backup", "backup.gz")

	ingest("later", client.Access{})
	s.run(true, "project", "set", "P", "--remove", "eve")
	s.run(true, "set", "hidden", "--project", "P")
	s.run(true, "set", "later", "--project", "P")
	s.loseEveryLog()
	s.run(true, "catalog", "restore", "backup.gz", "--users", "admin,ann,eve", "--accept-loss")
	s.Restart()

	expect(eve, errs.Denied, "hidden", "shared", "eves", "public")
	transform(ann, "hidden", "anns")
	expect(ann, nil, "hidden", "anns")
	if err := eve.Reopen(ctx); !errors.Is(err, errs.Denied) {
		t.Errorf("an ordinary user reopened the cluster: %v", err)
	}
	if out := s.run(true, "project", "list"); strings.Contains(out, "gone") {
		t.Errorf("a user who was not restored has left their name in a project:\n%s", out)
	}
	s.run(true, "project", "set", "P", "--remove", "eve")
	s.run(true, "set", "hidden", "--project", "P")
	s.run(true, "catalog", "reopen")
	expect(eve, errs.Denied, "hidden", "shared", "eves", "anns")
	expect(eve, nil, "public")

	s.eventually(func() error {
		for _, v := range s.found().Versions {
			if v.Signal.Name == "later" {
				_, err := s.admin.BringBack(ctx, v.ID, "later")
				return err
			}
		}
		return errors.New("later is not found")
	})
	expect(eve, errs.Denied, "later")
	expect(ann, nil, "later")
	s.run(true, "set", "later", "--project", "none")
	expect(eve, nil, "later")
}

// Only the dates of files show which batches go together, so this needs real disks.
func TestTheTriesAtAnIngestComeBackUnmixedAndInOrder(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	credential, err := config.OpenCredential(s.Dir)
	succeed(t, err)
	peers := rpc.NewPeers(-1, credential.Identity, func(n int) string { return credential.Nodes[n] }).Saying(api.ReleaseHeader, api.Release)
	defer peers.Close()
	var in api.Ingest
	meta := voltages(0)
	persist := func(call func() error) { // as any client would, while the nodes start
		err := call()
		for began := time.Now(); errors.Is(err, errs.Unavailable) && time.Since(began) < time.Minute; err = call() {
			time.Sleep(100 * time.Millisecond)
		}
		succeed(t, err)
	}
	persist(func() error {
		return peers.Call(t.Context(), 0, "/v1/ingest", api.IngestRequest{Name: "x", Meta: meta, Source: "one source"}, &in)
	})
	// send gives x some batches whose every byte is value. It does not resume the ingest, which would take the earlier try back.
	send := func(value byte, batches int64) {
		samples := bytes.Repeat([]byte{value}, meta.Streams()*int(meta.Coding.Bytes(in.BatchSamples)))
		for index := range batches {
			line := fmt.Appendf(nil, `{"name":"x","version":%d,"index":%d,"samples":%d}`+"\n", in.Version, index, in.BatchSamples)
			persist(func() error {
				reply, err := peers.Do(t.Context(), 0, http.MethodPost, "/v1/ingest/batch", line, samples)
				if err == nil {
					reply.Close()
				}
				return err
			})
		}
	}
	s.run(true, "catalog", "backup", "backup.gz")
	var found client.Found
	for try := range byte(2) {
		send(try+1, 6)
		s.loseEveryLog()
		s.acceptLoss("backup.gz")
		found = s.found()
	}
	if len(found.Versions) != 2 {
		t.Fatalf("the list has %d versions", len(found.Versions))
	}
	for try, v := range found.Versions {
		name := fmt.Sprint("back", try)
		s.run(true, "catalog", "found", v.ID, "--into", name)
		if got := s.read(name); len(got) == 0 || bytes.Count(got, []byte{byte(try + 1)}) != len(got) {
			t.Errorf("%s has samples that are not those of try %d", v.ID, try+1)
		}
	}
}
