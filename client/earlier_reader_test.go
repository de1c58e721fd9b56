package client_test

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// These tests store a file as an earlier release read it, and then give it as this one reads it.

// loseAllRows deletes every copy of every piece, and leaves the manifests, which are smaller.
func loseAllRows(t *testing.T, cluster *clustertest.Cluster) { loseFilesOver(t, cluster, 32<<10) }

func loseFilesOver(t *testing.T, cluster *clustertest.Cluster, size int64) {
	t.Helper()
	var paths []string
	_ = filepath.WalkDir(cluster.Dir, func(path string, _ os.DirEntry, _ error) error { // other files come and go meanwhile
		if info, err := os.Stat(path); err == nil && info.Size() > size && len(info.Name()) == len("0123456789abcdef-0123456789abcdef") && info.Name()[16] == '-' {
			paths = append(paths, path)
		}
		return nil
	})
	if len(paths) == 0 {
		t.Fatal("no rows were found")
	}
	for _, path := range paths {
		expect(t, os.RemoveAll(path), nil)
	}
}

// vdifSamples is a frame's length, which is no multiple of 8. A frame lasts a millisecond.
const vdifSamples = 500

// vdifFrames returns frames of 16 channels of real 2-bit samples.
func vdifFrames(count int, seed byte) (frames [][]byte) {
	random := rand.NewChaCha8([32]byte{seed})
	for i := range count {
		frame := make([]byte, 32+vdifSamples*4)
		for k, word := range []int{1000, 48<<24 | i, 1<<29 | 4<<24 | len(frame)/8, 1 << 26} {
			binary.LittleEndian.PutUint32(frame[4*k:], uint32(word))
		}
		_, _ = random.Read(frame[32:])
		frames = append(frames, frame)
	}
	return frames
}

func vdifSource(t *testing.T, frames [][]byte, invalid ...int) client.Source {
	t.Helper()
	return vdifFrom(t, func(path string, data []byte) error { return os.WriteFile(path, data, 0o600) }, frames, invalid...)
}

func pipeTo(path string, data []byte) error {
	err := syscall.Mkfifo(path, 0o600)
	go func() { _ = os.WriteFile(path, data, 0o600) }() // its reader would find it short
	return err
}

func vdifFrom(t *testing.T, write func(string, []byte) error, frames [][]byte, invalid ...int) client.Source {
	t.Helper()
	data, path := slices.Concat(frames...), filepath.Join(t.TempDir(), "scan.vdif")
	for _, i := range invalid {
		data[i*len(frames[0])+3] |= 0x80
	}
	expect(t, write(path, data), nil)
	r, err := client.OpenRecording([]string{path}, client.Overrides{FreqMHz: 1400, BWMHz: 4, NPol: 1, Rate: 1000 * vdifSamples})
	expect(t, err, nil)
	t.Cleanup(func() { _ = r.Close() })
	return client.FromRecording(r)
}

func TestAnOriginalRestoresAScanThatWasStoredWithoutItsInvalidEnds(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 3, 1)
	ctx, c := t.Context(), cluster.Client()
	ingest := func(source client.Source, o client.IngestOptions) error {
		return second(c.Ingest(ctx, "scan", source, o))
	}
	frames, other := vdifFrames(400, 1), vdifFrames(400, 2)
	expect(t, ingest(vdifSource(t, frames[3:198]), client.IngestOptions{}), nil)
	expect(t, ingest(vdifSource(t, frames[202:]), client.IngestOptions{Append: true}), nil)
	loseAllRows(t, cluster)

	expect(t, ingest(vdifSource(t, other[:200], 0, 1, 2, 198, 199), client.IngestOptions{}), client.ErrExists)
	expect(t, ingest(vdifSource(t, frames[:200], 0, 1, 198, 199), client.IngestOptions{}), client.ErrExists) // it has a frame that the signal lacks
	expect(t, ingest(vdifSource(t, frames[:200], 0, 1, 2, 198, 199), client.IngestOptions{}), nil)
	expect(t, ingest(vdifSource(t, frames[200:], 0, 1), client.IngestOptions{}), nil)
	expect(t, second(c.Check(ctx, "scan")), nil)
}

func TestAnIngestThatLeftOutInvalidEndsCanBeRepeated(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), clustertest.Start(t, 3, 1).Client()
	frames := vdifFrames(20, 1)
	whole := vdifSource(t, frames, 0, 1, 19)
	for range 2 {
		expect(t, second(c.Ingest(ctx, "new", whole, client.IngestOptions{})), nil)
	}
	expect(t, second(c.Ingest(ctx, "old", vdifSource(t, frames[2:19]), client.IngestOptions{})), nil)
	info, err := c.Ingest(ctx, "old", whole, client.IngestOptions{Saved: func(b client.Batch) {
		if !b.Earlier {
			t.Errorf("%+v is said to be new", b)
		}
	}})
	if expect(t, err, nil); info.Version != 1 {
		t.Errorf("the repeat made %s", info.Ref())
	}
	expect(t, second(c.Ingest(ctx, "old", vdifFrom(t, pipeTo, frames, 0, 1, 19), client.IngestOptions{})), nil)
	for _, other := range []client.Source{vdifFrom(t, pipeTo, frames, 0, 1), vdifSource(t, vdifFrames(20, 2), 0, 1, 19), vdifSource(t, frames, 0, 1), vdifSource(t, frames, 0, 19)} {
		expect(t, second(c.Ingest(ctx, "old", other, client.IngestOptions{})), client.ErrExists)
	}
	expect(t, second(c.Ingest(ctx, "old", whole, client.IngestOptions{Access: client.Access{Project: "@owner"}})), client.ErrExists)
}

func TestAnOriginalWithInvalidEndsReplacesALostManifest(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 3, 1)
	ctx, c, frames := t.Context(), cluster.Client(), vdifFrames(20, 1)
	stored, err := c.Ingest(ctx, "old", vdifSource(t, frames[3:19], 5), client.IngestOptions{})
	expect(t, err, nil)
	loseFilesOver(t, cluster, 0)
	again, err := c.Ingest(ctx, "old", vdifSource(t, frames, 0, 1, 2, 8, 19), client.IngestOptions{})
	if expect(t, err, nil); again.Version != 2 || again.Checksum != stored.Checksum || !slices.Equal(again.Gaps, stored.Gaps) {
		t.Errorf("it is stored again as %+v, and was %+v", again, stored)
	}
	expect(t, second(c.Check(ctx, "old")), nil)
}

func TestTheLastBitOfARateMakesNoOtherSignal(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 3, 1)
	ctx, c := t.Context(), cluster.Client()
	first, next := newNoise(1<<16, 1).at(0), newNoise(1<<16, 2).at(1<<16)
	first.ingest(t, c, "scan")
	loseAllRows(t, cluster)
	for _, step := range []struct {
		rate          float64
		restore, next error
	}{{first.Rate * (1 + 1e-12), client.ErrExists, client.ErrInvalid}, {math.Nextafter(first.Rate, 0), nil, nil}} {
		first.Rate, next.Rate = step.rate, step.rate
		source := first.source()
		source.Fingerprint = "read by another release"
		expect(t, second(c.Ingest(ctx, "scan", source, client.IngestOptions{})), step.restore)
		expect(t, second(next.appendTo(t, c, "scan")), step.next)
	}
	expect(t, second(c.Check(ctx, "scan")), nil)
}
