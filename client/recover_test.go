package client_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment/segmenttest"
)

func TestNothingIsLostOrStranded(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 4, 1)
	c := cluster.Client()
	t.Run("the trash", func(t *testing.T) { theTrash(t, cluster.User("ann"), cluster.User("bob")) })
	t.Run("closing at the prefix", func(t *testing.T) { closingAtThePrefix(t, c) })
	t.Run("a stream that was closed early", func(t *testing.T) { aStreamThatWasClosedEarly(t, c) })
	t.Run("a changed source", func(t *testing.T) { aChangedSource(t, c) })
	t.Run("a late append", func(t *testing.T) { aLateAppend(t, c) })
	t.Run("healing", func(t *testing.T) { healing(t, cluster) })
	t.Run("accepting a loss", func(t *testing.T) { acceptingALoss(t, cluster) })
	t.Run("a held version", func(t *testing.T) { aHeldVersion(t, c) })
	t.Run("an append after a drain", func(t *testing.T) { anAppendAfterADrain(t, c) }) // last, since it takes a node
}

func second[T any](_ T, err error) error { return err }

var epoch = client.Time{Unix: 1_700_000_000}

// at returns the recording as if it began so many samples after epoch.
func (n noise) at(sample int64) noise {
	n.Start = epoch.AddSamples(sample, n.Rate)
	return n
}

func (n noise) appendTo(t *testing.T, c *client.Client, name string) (client.SignalInfo, error) {
	return c.Ingest(t.Context(), name, n.source(), client.IngestOptions{Append: true})
}

// liesAt fails unless the signal has the recording from a sample on.
func (n noise) liesAt(t *testing.T, c *client.Client, s client.Signal, from int64) {
	t.Helper()
	if !bytes.Equal(read(t, c, s, s.Range(from, from+n.Samples)), n.data) {
		t.Fatalf("%s is wrong from sample %d", s.Ref(), from)
	}
}

func theTrash(t *testing.T, ann, bob *client.Client) {
	ctx, n := t.Context(), newNoise(100_000, 1)
	s := n.ingest(t, ann, "raw")
	expect(t, second(ann.Submit(ctx, dedisperse("raw", 1, "raw"))), client.ErrExists)
	dropped, err := ann.Drop(ctx, "raw")
	if left := time.Until(dropped.TrashUntil); err != nil || left < 167*time.Hour || left > 169*time.Hour {
		t.Fatalf("it is in the trash for %v: %v", left, err)
	}
	expect(t, second(ann.Info(ctx, "raw")), client.ErrNotFound)
	expect(t, second(bob.Undrop(ctx, "raw")), client.ErrDenied)
	expect(t, second(bob.Purge(ctx, "raw")), client.ErrDenied)

	newNoise(1000, 2).ingest(t, bob, "raw")
	expect(t, second(ann.Undrop(ctx, "raw")), client.ErrExists)
	expect(t, second(bob.UndropInto(ctx, "raw", "his")), client.ErrNotFound)
	expect(t, second(ann.UndropInto(ctx, "raw", "rescued")), nil)
	rescued, err := ann.Info(ctx, "rescued")
	expect(t, err, nil)
	n.liesAt(t, ann, rescued.Signal, 0)
	expect(t, second(bob.Purge(ctx, "raw")), nil) // which takes only his own
	back, err := ann.Undrop(ctx, "raw")
	if err != nil || !slices.Equal(back.Versions, []int64{1}) {
		t.Fatalf("%v came back: %v", back.Versions, err)
	}
	n.liesAt(t, ann, s, 0)
	expect(t, second(bob.Drop(ctx, "raw")), client.ErrDenied)
	expect(t, second(ann.Drop(ctx, "raw")), nil)
	expect(t, second(ann.Purge(ctx, "raw@1")), nil)
	expect(t, second(ann.Undrop(ctx, "raw")), client.ErrNotFound)
}

// ingestButTheThird saves the first, second and last of four batches, and leaves the ingest open.
func (n noise) ingestButTheThird(t *testing.T, c *client.Client, name string) {
	t.Helper()
	holed, broken := n.source(), errors.New("the tape broke")
	var others sync.WaitGroup
	others.Add(3)
	holed.Read = func(dst []byte, from, to int64) (int64, []client.Gap, error) {
		if from == 2*(to-from) {
			others.Wait()
			return 0, nil, broken
		}
		return n.source().Read(dst, from, to)
	}
	expect(t, second(c.Ingest(t.Context(), name, holed, client.IngestOptions{Saved: func(client.Batch) { others.Done() }})), broken)
}

func closingAtThePrefix(t *testing.T, c *client.Client) {
	const batch = 1 << 16
	ctx, n := t.Context(), newNoise(4*batch, 3)
	n.ingestButTheThird(t, c, "cut")
	expect(t, errors.Join(second(c.Drop(ctx, "cut")), second(c.Undrop(ctx, "cut"))), nil)
	closed, err := c.CloseIngestAndDiscard(ctx, "cut")
	if err != nil || closed.Open || closed.Samples != 2*batch || closed.Discarded != batch {
		t.Fatalf("got %+v, %v", closed, err)
	}
	n.matches(t, c, closed.Signal, closed.Range(0, 2*batch))
	expect(t, second(c.Submit(ctx, dedisperse("cut", 1, "cut.clean"))), nil)
	expect(t, second(c.Ingest(ctx, "cut", n.source(), client.IngestOptions{})), client.ErrExists) // not all of it is saved

	n.ingestButTheThird(t, c, "holed")
	expect(t, errors.Join(second(c.Drop(ctx, "holed")), second(c.UndropInto(ctx, "holed", "holed.copy")), second(c.Undrop(ctx, "holed"))), nil)
	closed, err = c.CloseIngest(ctx, "holed")
	if err != nil || closed.Open || closed.Samples != 4*batch || closed.Missing != batch || closed.Discarded != 0 {
		t.Fatalf("by default, got %+v, %v", closed, err)
	}
	n.matches(t, c, closed.Signal, closed.Range(3*batch, 4*batch))
	if copied, err := c.Info(ctx, "holed.copy"); err != nil || copied.Checksum != closed.Checksum || copied.GapSamples != closed.GapSamples {
		t.Errorf("its copy from the trash has %d samples, and %d in gaps: %v", copied.Samples, copied.GapSamples, err)
	}
}

func aStreamThatWasClosedEarly(t *testing.T, c *client.Client) {
	ctx, n, broken := t.Context(), newNoise(severalBatches, 20), errors.New("the tape broke")
	whole, saved := n.source(), make(chan struct{}, 1)
	whole.Meta.Samples = 0
	cut := whole
	cut.Read = func(dst []byte, from, to int64) (int64, []client.Gap, error) {
		if from > 0 {
			<-saved
			return 0, nil, broken
		}
		return whole.Read(dst, from, to)
	}
	expect(t, second(c.Ingest(ctx, "stream", cut, client.IngestOptions{Saved: func(client.Batch) { saved <- struct{}{} }})), broken)
	expect(t, second(c.CloseIngest(ctx, "stream")), nil)
	expect(t, second(c.Ingest(ctx, "stream", whole, client.IngestOptions{})), client.ErrExists)
	for range 2 {
		expect(t, second(c.Ingest(ctx, "stream.whole", whole, client.IngestOptions{})), nil)
	}
}

func aChangedSource(t *testing.T, c *client.Client) {
	n := newNoise(300_000, 4)
	source := n.source()
	n.ingest(t, c, "rewritten")
	n.data[len(n.data)-7]++ // under the same fingerprint
	expect(t, second(c.Ingest(t.Context(), "rewritten", source, client.IngestOptions{})), client.ErrExists)
}

func aLateAppend(t *testing.T, c *client.Client) {
	const length, missing = 100_001, 3<<20 + 5
	first, late := newNoise(length, 5).at(0), newNoise(length, 6).at(length+missing)
	expect(t, second(first.appendTo(t, c, "feed")), client.ErrNotFound)
	first.ingest(t, c, "feed")
	expect(t, second(late.at(length-9).appendTo(t, c, "feed")), client.ErrInvalid)
	expect(t, second(late.at(1<<40).appendTo(t, c, "feed")), client.ErrInvalid)
	for range 2 {
		info, err := late.appendTo(t, c, "feed")
		if err != nil || info.Version != 2 || info.GapSamples != 2*missing {
			t.Fatalf("got %+v, %v", info, err)
		}
		first.liesAt(t, c, info.Signal, 0)
		late.liesAt(t, c, info.Signal, length+missing)
	}
	expect(t, second(c.Check(t.Context(), "feed")), nil)
}

// copiesOf returns the two files that start with some bytes.
func copiesOf(t *testing.T, cluster *clustertest.Cluster, start []byte) []string {
	paths := filesStarting(t, cluster, start)
	if len(paths) != 2 {
		t.Fatalf("the copies are %v", paths)
	}
	return paths
}

func filesStarting(t *testing.T, cluster *clustertest.Cluster, start []byte) (paths []string) {
	expect(t, filepath.WalkDir(cluster.Dir, func(path string, e fs.DirEntry, err error) error {
		if err == nil && len(e.Name()) == len("0123456789abcdef-0123456789abcdef") {
			if data, _ := os.ReadFile(path); bytes.HasPrefix(data, start) {
				paths = append(paths, path)
			}
		}
		return nil
	}), nil)
	return paths
}

func healing(t *testing.T, cluster *clustertest.Cluster) {
	ctx, c := t.Context(), cluster.Client()
	first, next := newNoise(200_000, 7).at(0), newNoise(200_000, 8).at(200_000)
	first.ingest(t, c, "scan")
	latest, err := next.appendTo(t, c, "scan")
	expect(t, err, nil)
	for _, n := range []noise{first, next} {
		for _, path := range copiesOf(t, cluster, n.data[2<<16:][:64]) {
			expect(t, os.Remove(path), nil)
		}
	}
	expect(t, second(c.Ingest(ctx, "scan", newNoise(200_000, 9).at(0).source(), client.IngestOptions{})), client.ErrExists)
	fromTape := first.source()
	fromTape.Fingerprint = "another path and time"
	expect(t, errors.Join(second(c.Ingest(ctx, "scan", fromTape, client.IngestOptions{})), second(next.appendTo(t, c, "scan"))), nil)
	first.liesAt(t, c, latest.Signal, 0)
	next.liesAt(t, c, latest.Signal, 200_000)
	expect(t, errors.Join(second(c.Check(ctx, "scan@1")), second(c.Check(ctx, "scan@2"))), nil)
	if paths := filesStarting(t, cluster, first.data[2<<16:][:64]); len(paths) != 2 {
		t.Fatalf("the versions no longer share two copies: %v", paths)
	}
}

func acceptingALoss(t *testing.T, cluster *clustertest.Cluster) {
	const page = 16 << 10
	ctx, c, n := t.Context(), cluster.Client(), newNoise(200_000, 10)
	n.ingest(t, c, "rotten")
	for i, path := range copiesOf(t, cluster, n.data[:64]) {
		data, err := os.ReadFile(path)
		expect(t, err, nil)
		segmenttest.RuinParity(data)
		data[2*page+5]++
		data[(4+i)*page]++ // the other copy has this page
		expect(t, os.WriteFile(path, data, 0o600), nil)
	}
	expect(t, second(cluster.User("eve").AcceptLoss(ctx, "rotten")), client.ErrDenied)
	clear(n.data[2*page:][:page])
	for range 2 {
		info, err := c.AcceptLoss(ctx, "rotten")
		if err != nil || info.Version != 2 || info.GapSamples != page/2 {
			t.Fatalf("got %+v, %v", info, err)
		}
		n.liesAt(t, c, info.Signal, 0)
	}
	expect(t, second(c.Check(ctx, "rotten")), nil)
}

func aHeldVersion(t *testing.T, c *client.Client) {
	n := newNoise(100_000, 11)
	s, got := n.ingest(t, c, "held"), make([]byte, len(n.data))
	held, release, err := c.Hold(t.Context(), client.Ref{Name: s.Name})
	expect(t, errors.Join(err, second(c.Purge(held, "held"))), nil)
	time.Sleep(clustertest.RepairAfter / 4) // long enough for unheld files to go
	expect(t, c.Read(t.Context(), s, s.Range(0, s.Samples), got), client.ErrNotFound)
	if err := c.Read(held, s, s.Range(0, s.Samples), got); err != nil || !bytes.Equal(got, n.data) {
		t.Fatalf("the held read is wrong: %v", err)
	}
	release()
	held, cancel := context.WithTimeout(held, time.Minute)
	defer cancel()
	for ; err == nil; time.Sleep(50 * time.Millisecond) {
		err = c.Read(held, s, s.Range(0, 1), got)
	}
	expect(t, err, client.ErrNotFound)
}

func anAppendAfterADrain(t *testing.T, c *client.Client) {
	placed := client.IngestOptions{Distribution: client.Distribution{OnSegments: []int{0, 3}}}
	expect(t, second(c.Ingest(t.Context(), "placed", newNoise(1000, 12).source(), placed)), nil)
	expect(t, second(c.DrainNode(t.Context(), 3, true)), nil)
	time.Sleep(200 * time.Millisecond) // for every node to hear of it
	info, err := newNoise(1000, 13).appendTo(t, c, "placed")
	if err != nil || !slices.Equal(info.OnSegments, []int{0}) {
		t.Fatalf("got %+v, %v", info, err)
	}
}
