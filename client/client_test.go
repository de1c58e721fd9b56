package client_test

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

func expect(t testing.TB, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

// noise is a recording of two polarisations, in memory.
type noise struct {
	client.Meta
	data []byte
}

func newNoise(samples int64, seed byte) noise {
	n := noise{client.Meta{
		Kind: client.Voltage, Coding: client.ComplexInt8, Samples: samples, NChan: 1, NPol: 2, FreqMHz: 1400, BWMHz: 16, Rate: 16e6,
	}, make([]byte, 4*samples)}
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(n.data)
	return n
}

func (n noise) source() client.Source { return client.FromBytes(n.Meta, n.data) }

func (n noise) ingest(t testing.TB, c *client.Client, name string) client.Signal {
	t.Helper()
	info, err := c.Ingest(t.Context(), name, n.source(), client.IngestOptions{})
	expect(t, err, nil)
	return info.Signal
}

// matches fails unless a box of the stored signal is that of the recording.
func (n noise) matches(t testing.TB, c *client.Client, s client.Signal, box client.Box) {
	t.Helper()
	want := make([]byte, s.BoxBytes(box))
	signal.Copy(want, box, n.data, n.Range(0, n.Samples), 2)
	if !bytes.Equal(read(t, c, s, box), want) {
		t.Fatalf("%+v of %s is wrong", box, s.Ref())
	}
}

func read(t testing.TB, c *client.Client, s client.Signal, box client.Box) []byte {
	t.Helper()
	got := make([]byte, s.BoxBytes(box))
	expect(t, c.Read(t.Context(), s, box, got), nil)
	return got
}

// severalBatches is long enough for that, and is no multiple of a batch.
const severalBatches = 5<<20 + 1234

func dedisperse(input string, dm float64, into string) client.JobRequest {
	return client.JobRequest{Args: client.Args{Op: client.Dedisperse, DMs: []float64{dm}}, Input: input, Into: into}
}

func TestOnOneCluster(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 3, 2)
	for name, test := range map[string]func(*testing.T, *clustertest.Cluster){
		"any box reads back":                 anyBoxReadsBack,
		"an ingest resumes":                  anIngestResumes,
		"a damaged source is stored so far":  aDamagedSourceIsStoredUpToTheDamage,
		"a source of unknown length":         aSourceOfUnknownLength,
		"a striped result reads back":        aStripedResultReadsBack,
		"a key names one job":                aKeyNamesOneJob,
		"a dump comes back":                  aDumpComesBack,
		"dumps at the limits load":           dumpsAtTheLimitsLoad,
		"a loaded signal is as private":      aLoadedSignalIsAsPrivate,
		"a reader sees whole versions":       aReaderSeesWholeVersions,
		"the synthetic pulses":               theSyntheticPulses,
		"a real recording":                   aRealRecording,
		"a dropped version is never another": aDroppedVersionIsNeverAnother,
		"what never was is not removed":      whatNeverWasIsNotRemoved,
		"a repeated removal spares another":  aRepeatedRemovalSparesAnother,
		"a late request lets nobody in":      aLateRequestLetsNobodyIn,
		"equal samples may follow on":        equalSamplesMayFollowOn,
		"equal samples need a start":         equalSamplesNeedAStart,
		"a repeat has the first outcome":     aRepeatHasTheFirstOutcome,
		"a label drops only one's own":       aLabelDropsOnlyOnesOwnResults,
	} {
		t.Run(name, func(t *testing.T) { test(t, cluster) })
	}
}

func anyBoxReadsBack(t *testing.T, cluster *clustertest.Cluster) {
	c, n := cluster.Client(), newNoise(severalBatches, 1)
	s := n.ingest(t, c, "boxes")
	n.matches(t, c, s, s.Range(0, s.Samples))
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 20 {
		box := client.Box{Stream: random.IntN(2), Streams: 1, From: random.Int64N(s.Samples)}
		box.To = min(s.Samples, box.From+random.Int64N(1<<i))
		if i%2 == 1 {
			box.Stride = 1 + random.Int64N(5000)
			box.Run, box.Offset = 1+random.Int64N(box.Stride), random.Int64N(9999)-5000
		}
		n.matches(t, c, s, box)
	}
	expect(t, c.Read(t.Context(), s, s.Range(0, s.Samples+1), nil), client.ErrInvalid)
	expect(t, c.Read(t.Context(), s, s.Range(0, 10), make([]byte, 39)), client.ErrInvalid)
}

// Batches are not sent in order, so one that fails must not stop those before it.
func aDamagedSourceIsStoredUpToTheDamage(t *testing.T, cluster *clustertest.Cluster) {
	const sound = 1 << 22 // samples
	c, n, damage := cluster.Client(), newNoise(3<<21, 46), errors.New("a bad block")
	source := n.source()
	whole := source.Read
	source.Read = func(dst []byte, from, to int64) (int64, []client.Gap, error) {
		if from <= sound && sound < to {
			return 0, nil, damage
		}
		return whole(dst, from, to)
	}
	_, err := c.Ingest(t.Context(), "damaged", source, client.IngestOptions{})
	expect(t, err, damage)
	info, err := c.Info(t.Context(), "damaged")
	if expect(t, err, nil); !info.Open || info.Samples != sound {
		t.Fatalf("%d samples of the %d sound ones can be kept", info.Samples, sound)
	}
	n.matches(t, c, info.Signal, info.Range(0, sound))
}

func anIngestResumes(t *testing.T, cluster *clustertest.Cluster) {
	c, n := cluster.Client(), newNoise(severalBatches, 2)
	broken, firstSaved, unplugged := n.source(), make(chan client.Batch, 1), errors.New("unplugged")
	done, finish := context.WithCancel(t.Context())
	defer finish()
	broken.Read = func(dst []byte, from, to int64) (int64, []client.Gap, error) {
		if from == 0 {
			return n.source().Read(dst, from, to)
		}
		<-done.Done()
		return 0, nil, unplugged
	}
	_, err := c.Ingest(t.Context(), "resumed", broken, client.IngestOptions{Saved: func(b client.Batch) {
		firstSaved <- b
		finish()
	}})
	expect(t, err, unplugged)
	first := <-firstSaved
	open, err := c.Info(t.Context(), "resumed")
	if err != nil || !open.Open || open.Samples != first.To {
		t.Fatalf("after one batch: %+v, %v", open, err)
	}
	n.matches(t, c, open.Signal, open.Range(0, open.Samples))
	if _, err = c.Submit(t.Context(), dedisperse("resumed", 1, "")); err == nil {
		t.Error("a job took an open ingest")
	}
	_, err = c.Ingest(t.Context(), "resumed", newNoise(severalBatches, 3).source(), client.IngestOptions{})
	expect(t, err, client.ErrExists)

	var sent int64
	info, err := c.Ingest(t.Context(), "resumed", n.source(), client.IngestOptions{Saved: func(b client.Batch) {
		if !b.Earlier {
			sent += b.To - b.From
		}
	}})
	if err != nil || info.Open || info.Version != 1 || sent != n.Samples-first.To {
		t.Fatalf("resuming sent %d samples: %+v, %v", sent, info, err)
	}
	n.matches(t, c, info.Signal, info.Range(0, n.Samples))
}

func aSourceOfUnknownLength(t *testing.T, cluster *clustertest.Cluster) {
	c := cluster.Client()
	for name, samples := range map[string]int64{"pipe.short": 1001, "pipe.whole-batches": 4 << 20} {
		n := newNoise(samples, 4)
		pipe, next := n.source(), int64(0)
		inner := pipe.Read
		pipe.Meta.Samples, pipe.Fingerprint = 0, ""
		pipe.Read = func(dst []byte, from, to int64) (int64, []client.Gap, error) {
			if from != next {
				t.Errorf("read from %d after reaching %d", from, next)
			}
			next = to
			return inner(dst, from, to)
		}
		info, err := c.Ingest(t.Context(), name, pipe, client.IngestOptions{})
		if err != nil || info.Samples != samples {
			t.Fatalf("%+v, %v", info, err)
		}
		n.matches(t, c, info.Signal, info.Range(0, samples))
	}
}

func aStripedResultReadsBack(t *testing.T, cluster *clustertest.Cluster) {
	c := cluster.Client()
	newNoise(1<<21, 12).ingest(t, c, "striped.in")
	request := dedisperse("striped.in", 5, "striped")
	request.Method, request.Width = "transpose", 3 // with fewer tasks, each would take a whole stream
	_, err := c.Run(t.Context(), request, nil)
	expect(t, err, nil)
	info, err := c.Info(t.Context(), "striped")
	if err != nil || info.Stride == 0 {
		t.Fatalf("the result is not in stripes: %+v, %v", info.Signal, err)
	}
	byTime := info.Signal
	byTime.Stride = 0
	for _, box := range []client.Box{info.Range(0, info.Samples), {Stream: 1, Streams: 1, From: 12345, To: 700001}} {
		if !bytes.Equal(read(t, c, info.Signal, box), read(t, c, byTime, box)) {
			t.Errorf("%+v differs when cut along the stripes", box)
		}
	}
}

func aKeyNamesOneJob(t *testing.T, cluster *clustertest.Cluster) {
	newNoise(1<<15, 5).ingest(t, cluster.Client(), "keyed")
	request := dedisperse("keyed", 1, "keyed.out")
	request.Key = `it's "one" /key/ é`
	for node := range cluster.Nodes {
		if job, err := cluster.Client(node).Run(t.Context(), request, nil); err != nil || job.Version != 1 {
			t.Fatalf("through node %d: %+v, %v", node, job, err)
		}
	}
}

func aReaderSeesWholeVersions(t *testing.T, cluster *clustertest.Cluster) {
	c := cluster.Client()
	newNoise(1<<20, 6).ingest(t, c, "polled.in")
	newNoise(1<<12, 7).ingest(t, c, "polled.old")
	expect(t, second(c.Run(t.Context(), dedisperse("polled.old", 0.1, "polled"), nil)), nil)
	old, err := c.Info(t.Context(), "polled")
	expect(t, err, nil)
	job, err := c.Submit(t.Context(), dedisperse("polled.in", 5, "polled"))
	expect(t, err, nil)
	via := []*client.Client{cluster.Client(0), cluster.Client(1), cluster.Client(2)}
	for turn := 0; ; turn++ {
		job, err = c.Job(t.Context(), job.ID)
		expect(t, err, nil)
		info, err := via[turn%len(via)].Info(t.Context(), "polled")
		expect(t, err, nil)
		if info.Version != old.Version {
			found, err := via[(turn+1)%len(via)].Verify(t.Context(), info.Signal)
			expect(t, errors.Join(err, found.Err()), nil)
			return
		}
		if info.Checksum != old.Checksum || job.State.Ended() {
			t.Fatalf("the job is %s, and the signal is %+v", job.State, info)
		}
	}
}

func aDroppedVersionIsNeverAnother(t *testing.T, cluster *clustertest.Cluster) {
	c := cluster.Client()
	s := newNoise(100, 8).ingest(t, c, "reused")
	_, err := c.Drop(t.Context(), "reused")
	expect(t, err, nil)
	_, err = c.Drop(t.Context(), "reused")
	expect(t, err, client.ErrNotFound)
	newNoise(100, 9).ingest(t, c, "reused")
	expect(t, c.Read(t.Context(), s, s.Range(0, 100), make([]byte, 400)), client.ErrNotFound)
}

func TestWorkGoesOnPastAFailedNode(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 3, 1)
	ctx, c, n := t.Context(), cluster.Client(), newNoise(severalBatches, 10)

	// A node is paused while batches are on their way to it.
	var paused atomic.Bool
	source := n.source()
	inner := source.Read
	source.Read = func(dst []byte, from, to int64) (int64, []client.Gap, error) {
		if !paused.Swap(true) {
			cluster.Signal(1, syscall.SIGSTOP)
		}
		return inner(dst, from, to)
	}
	info, err := c.Ingest(ctx, "s", source, client.IngestOptions{})
	expect(t, err, nil)
	n.matches(t, c, info.Signal, info.Range(0, n.Samples))
	cluster.Signal(1, syscall.SIGCONT)
	cluster.Restart()

	// Another loses its process and its whole directory, just after taking a job.
	newNoise(1<<19, 11).ingest(t, c, "small")
	job, err := cluster.Client(0).Submit(ctx, dedisperse("small", 10, "out"))
	expect(t, err, nil)
	cluster.Kill(0)
	expect(t, os.RemoveAll(cluster.NodeDir(0)), nil)
	n.matches(t, c, info.Signal, info.Range(0, n.Samples))
	_, err = c.Wait(ctx, job.ID, nil)
	expect(t, err, nil)

	cluster.Restart()
	c = cluster.Client(0)
	out, err := c.Info(ctx, "out")
	expect(t, err, nil)
	found, err := c.Verify(ctx, out.Signal)
	expect(t, errors.Join(err, found.Err()), nil)
}
