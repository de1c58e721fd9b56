package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// restore crashes whichever nodes run, deletes the catalog's files on some, and takes the steps of a restore.
func (s *site) restore(backup string, emptied ...int) {
	s.t.Helper()
	s.reopen()
	for _, n := range s.Members() {
		s.Kill(n.ID)
	}
	for _, node := range emptied {
		succeed(s.t, os.RemoveAll(filepath.Join(s.NodeDir(node), "catalog")))
	}
	s.run(true, "catalog", "restore", backup, "--users", "*")
}

// reopen reads the cluster's directory again, after a command has changed it.
func (s *site) reopen() {
	dir, err := config.Open(s.Dir)
	succeed(s.t, err)
	s.Cluster.Cluster = dir
}

func (s *site) missing(name string) {
	s.t.Helper()
	if _, err := s.admin.Info(s.t.Context(), name); !errors.Is(err, errs.NotFound) {
		s.t.Errorf("%s should not exist: %v", name, err)
	}
}

func TestARestoreLosesNothingWhileEnoughLogsSurvive(t *testing.T) {
	t.Parallel()
	s, ctx, plain := newSite(t, 3), t.Context(), client.IngestOptions{}
	eve := s.User("eve")
	s.ingest("grown", 1, plain)
	s.ingest("dropped", 2, plain)
	jobs, _ := s.unfinishedJobs("older.gz")

	s.run(true, "user", "remove", "eve")
	ada := s.User("ada")
	s.ingest("grown", 3, client.IngestOptions{Append: true})
	s.run(true, "drop", "dropped")
	s.ingest("twice", 4, plain)
	s.run(true, "catalog", "backup", "newer.gz")
	s.run(true, "drop", "twice")
	late, err := s.admin.Run(ctx, client.JobRequest{Args: client.Args{Op: client.FFT}, Input: "grown", Into: "late", Key: "late"}, nil)
	succeed(t, err)
	jobs = append(jobs, late)
	s.leaveOpen("piped")
	piped := s.read("piped")
	contents := s.listing()

	s.restore("older.gz", 0)
	s.Restart()
	if now := s.listing(); !slices.Equal(now, contents) {
		t.Errorf("the versions were\n%v\nand are\n%v", contents, now)
	}
	for _, was := range jobs {
		if now, err := s.admin.Submit(ctx, was.Request); err != nil || now.ID != was.ID || now.State != was.State || now.Version != was.Version {
			t.Errorf("job %s was %s, and its key gives %s, which is %s: %v", was.ID, was.State, now.ID, now.State, err)
		}
	}
	if !bytes.Equal(s.read("piped"), piped) {
		t.Error("the open ingest's acknowledged batches have changed")
	}
	s.missing("dropped")
	if _, err := eve.Info(ctx, "grown"); !errors.Is(err, errs.Denied) {
		t.Errorf("a user removed since the backup: %v", err)
	}
	_, err = ada.Info(ctx, "grown")
	succeed(t, err)

	// A second restore, of a backup that lists the name's first version.
	if again := s.ingest("twice", 5, plain); again.Version != 2 {
		t.Errorf("the name's second version is number %d", again.Version)
	}
	second := s.read("twice")
	s.restore("newer.gz")
	s.Restart()
	if s.missing("twice@1"); !bytes.Equal(s.read("twice"), second) {
		t.Error("the second version has changed")
	}
	if lost := s.files(true); len(lost) > 0 {
		t.Errorf("lost+found has %v", lost)
	}
}

// leaveOpen ingests the first batch of a pipe, which then breaks.
func (s *site) leaveOpen(name string) {
	source, _ := recording(9, 1<<22)
	whole, saved := source.Read, make(chan struct{})
	source.Read = func(dst []byte, from, to int64) (int64, []client.Gap, error) {
		if from == 0 {
			return whole(dst, from, to)
		}
		<-saved
		return 0, nil, errs.Invalid.Errorf("the pipe broke")
	}
	if _, err := s.admin.Ingest(s.t.Context(), name, source, client.IngestOptions{Saved: func(client.Batch) { close(saved) }}); err == nil {
		s.t.Fatal("the ingest should be left open")
	}
}

func (s *site) listing() (versions []string) {
	s.t.Helper()
	for v, err := range s.admin.List(s.t.Context(), client.ListRequest{Versions: true}) {
		succeed(s.t, err)
		versions = append(versions, fmt.Sprint(v.Ref(), " ", v.Samples, " ", v.Checksum, " ", v.Open))
	}
	return versions
}

func TestARestoreKeepsEachResultOfJobsThatRacedForAName(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.ingest("raw", 1, client.IngestOptions{})
	s.run(true, "catalog", "backup", "backup.gz")
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	const racers, before = 12, 20
	done := make(chan client.Job, racers)
	var racing sync.WaitGroup
	for range racers {
		racing.Go(func() {
			for ctx.Err() == nil {
				if job, err := s.admin.Run(ctx, client.JobRequest{Args: client.Args{Op: client.FFT}, Input: "raw", Into: "out"}, nil); err == nil {
					done <- job
				}
			}
		})
	}
	var acknowledged []client.Job
	for job := range done {
		if acknowledged = append(acknowledged, job); len(acknowledged) == before {
			s.restore("backup.gz", 1)
			stop()
			go func() { racing.Wait(); close(done) }()
		}
	}
	s.Restart()
	for _, job := range acknowledged {
		info, err := s.admin.Info(t.Context(), fmt.Sprint("out@", job.Version))
		if succeed(t, err); info.Made.Job != job.ID {
			t.Errorf("%s was the result of job %s, and is that of %s", info.Ref(), job.ID, info.Made.Job)
		}
	}
}

// Since the backup, two nodes have been added and one has moved.
func TestARestoreKnowsTheNodesAsTheyAreNow(t *testing.T) {
	t.Parallel()
	s, ctx := newSite(t, 3), t.Context()
	s.ingest("x", 1, client.IngestOptions{})
	s.run(true, "catalog", "backup", "backup.gz")
	s.run(true, "cluster", "add")
	s.run(true, "cluster", "add")
	s.reopen()
	s.awaitMembers(5)
	s.Kill(2)
	s.eventually(func() error {
		if nodes, err := s.admin.Nodes(ctx); err != nil || nodes[2].Up {
			return errors.Join(errors.New("node 2 is still up"), err)
		}
		return nil
	})
	first := netip.MustParseAddrPort(string(s.Nodes[0].Address))
	s.run(true, "cluster", "replace", "2", "--host", netip.AddrPortFrom(first.Addr(), first.Port()+60).String()) // the test holds these ports
	s.admin = s.Client()
	s.ingest("x", 2, client.IngestOptions{Append: true})
	s.ingest("new", 3, client.IngestOptions{Distribution: client.Distribution{OnSegments: []int{3, 4}}})
	x, fresh := s.read("x"), s.read("new")
	s.awaitMembers(5)

	// With a node still down, no read gives what the backup has.
	s.restore("backup.gz", 0)
	succeed(t, s.Start(ctx, clustertest.Binary(t), s.Nodes[:4]...))
	if !bytes.Equal(s.read("x"), x) || !bytes.Equal(s.read("new"), fresh) {
		t.Error("with a node down, the versions are not as they were")
	}

	// The backup alone knows nothing of these nodes.
	s.Restart()
	s.loseEveryLog()
	s.acceptLoss("backup.gz")
	found := s.found().Versions
	i := slices.IndexFunc(found, func(v client.FoundVersion) bool { return v.Signal.Name == "new" })
	if i < 0 {
		t.Fatalf("only %+v were found", found)
	}
	if s.run(true, "catalog", "found", found[i].ID, "--into", "new"); !bytes.Equal(s.read("new"), fresh) {
		t.Error("the version on the new nodes came back changed")
	}
}

func TestAcceptedLossFromALogKeepsOnlyTheUsersNamed(t *testing.T) {
	t.Parallel()
	s, ctx := newSite(t, 3), t.Context()
	ada, eve := s.User("ada"), s.User("eve")
	s.run(true, "catalog", "backup", "backup.gz")
	s.ingest("later", 1, client.IngestOptions{})
	s.awaitMembers(3)
	later := s.read("later")
	s.Kill(0)
	s.User("joe") // which can't be committed until node 2's log has all that came before
	s.Restart()
	s.restore("backup.gz", 0, 1)
	s.run(true, "catalog", "restore", "backup.gz", "--accept-loss", "--users", "admin,ada")
	s.Restart()
	if !bytes.Equal(s.read("later"), later) {
		t.Error("the surviving log's version has changed")
	}
	_, err := ada.Info(ctx, "later")
	succeed(t, err)
	if _, err := eve.Info(ctx, "later"); !errors.Is(err, errs.Denied) {
		t.Errorf("a user who was not named: %v", err)
	}
}

func (s *site) awaitMembers(n int) {
	s.t.Helper()
	s.eventually(func() error {
		status, err := s.admin.CatalogStatus(s.t.Context())
		if voting := slices.DeleteFunc(status.Seats, func(seat client.CatalogSeat) bool { return !seat.Votes }); err == nil && len(voting) != n {
			err = fmt.Errorf("the voters are %v", voting)
		}
		return err
	})
}
