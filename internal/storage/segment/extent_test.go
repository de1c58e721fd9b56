package segment_test

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment/segmenttest"
)

// timedDisk has one head, whose reads and syncs take some time.
type timedDisk struct {
	*segmenttest.Disk
	read, sync   atomic.Int64 // durations
	reads, syncs atomic.Int64 // counts
	head         chan struct{}
}

func newTimedDisk(read, sync time.Duration) *timedDisk {
	d := &timedDisk{Disk: segmenttest.NewDisk(), head: make(chan struct{}, 1)}
	d.read.Store(int64(read))
	d.sync.Store(int64(sync))
	d.Intercept(d.take)
	return d
}

func (d *timedDisk) take(op string) error {
	switch op {
	case "read":
		d.reads.Add(1)
		d.head <- struct{}{}
		time.Sleep(time.Duration(d.read.Load()))
		<-d.head
	case "sync", "syncdir":
		d.syncs.Add(1)
		time.Sleep(time.Duration(d.sync.Load()))
	}
	return nil
}

// pieces writes some files that have the same data.
func pieces(t *testing.T, s *segment.Segment, count int, data []byte) (names []segment.Name) {
	for i := range count {
		names = append(names, segment.Name{Owner: 1, Serial: uint64(i)})
		if err := write(t, s, names[i], data); err != nil {
			t.Fatal(err)
		}
	}
	return names
}

func readBack(t *testing.T, s *segment.Segment, c segment.Class, name segment.Name, data []byte, from, to int64) {
	var got bytes.Buffer
	if err := s.Read(t.Context(), c, name, int64(len(data)), []segment.Span{{From: from, To: to}}, &got); err != nil || !bytes.Equal(got.Bytes(), data[from:to]) {
		t.Errorf("bytes %d to %d of %s are wrong, or %v", from, to, name, err)
	}
}

func TestADiskThatSeeksReadsEachPieceOnceForAllOfAJobsTasks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, data := newTimedDisk(50*time.Millisecond, 30*time.Millisecond), noise(8<<20)
		s := open(disk)
		names, before := pieces(t, s, 3, data), disk.reads.Load()
		for range 2 {
			var tasks sync.WaitGroup
			for i := range int64(48) {
				tasks.Go(func() { readBack(t, s, segment.Job, names[i%3], data, i/3<<19, (i/3+1)<<19) })
			}
			tasks.Wait()
		}
		if reads := disk.reads.Load() - before; reads != 3 {
			t.Errorf("three pieces took %d reads", reads)
		}

		before = disk.reads.Load()
		if err := s.Reread(t.Context(), segment.Job, names[0], 8<<20, io.Discard); err != nil || disk.reads.Load() != before+1 {
			t.Errorf("a rereading reached the device %d times, and gave %v", disk.reads.Load()-before, err)
		}
		if err := s.Scrub(t.Context(), names[1], 8<<20); err != nil || disk.reads.Load() != before+2 {
			t.Errorf("a scrub reached the device %d times, and gave %v", disk.reads.Load()-before-1, err)
		}
	})
}

func TestASmallReadWaitsForOneLongReadAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const step = 50 * time.Millisecond
		disk, data := newTimedDisk(step, 30*time.Millisecond), noise(2<<20)
		s := open(disk)
		names := pieces(t, s, 7, data)
		var tasks sync.WaitGroup
		for _, name := range names[1:] {
			tasks.Go(func() { readBack(t, s, segment.Job, name, data, 0, 1<<20) })
		}
		synctest.Wait()
		began := time.Now()
		readBack(t, s, segment.Interactive, names[0], data, 0, 100)
		if took := time.Since(began); took > 2*step { // its own read takes as long here
			t.Errorf("it took %v", took)
		}
		if f, _ := disk.Open(names[0].String()); f.Cached(0, 2<<20) {
			t.Error("it loaded a whole piece")
		}
		tasks.Wait()
	})
}

func TestAPageCacheThatIsTooSmallDoesNotMultiplyReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, data, loads := newTimedDisk(50*time.Millisecond, 30*time.Millisecond), noise(4<<20), 0
		s := open(disk)
		name := pieces(t, s, 1, data)[0]
		for at := int64(0); at < 4<<20; at += 32 << 10 {
			readBack(t, s, segment.Job, name, data, at, at+32<<10)
			if f, _ := disk.Open(name.String()); f.Cached(0, 4<<20) {
				loads++
			}
			disk.Evict()
		}
		if loads != 2 {
			t.Errorf("the piece was loaded %d times", loads)
		}
	})
}

func TestASegmentLearnsWhetherItsDiskSeeks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Its syncs are slow, as a cheap solid-state disk's are, and its reads are slow only in that they wait for each other.
		disk, data := newTimedDisk(time.Millisecond, 30*time.Millisecond), noise(1<<20)
		s := open(disk)
		names := pieces(t, s, 24, data)
		for _, read := range []time.Duration{time.Millisecond, time.Millisecond, 10 * time.Millisecond, time.Millisecond} {
			disk.read.Store(int64(read))
			disk.Evict()
			var tasks sync.WaitGroup
			for _, name := range names {
				tasks.Go(func() { readBack(t, s, segment.Job, name, data, 0, 1<<20) })
			}
			if tasks.Wait(); s.Seeks() != (read > time.Millisecond) {
				t.Errorf("with reads of %v, it takes the disk to seek: %t", read, s.Seeks())
			}
			if rate, sync := s.Head(); s.Seeks() && (rate != 100<<20 || sync != 30*time.Millisecond) || !s.Seeks() && rate > 0 {
				t.Errorf("with reads of %v, its head moves %.0f bytes a second, and syncs in %v", read, rate, sync)
			}
		}
	})
}

func TestExtentsOfRealFilesReadBack(t *testing.T) {
	for _, size := range []int64{1, 300_001, 12<<20 + 5, 20<<20 + 16384} {
		s, data := open(slowToSync{segment.Dir(t.TempDir())}), noise(size)
		if !s.Seeks() {
			t.Fatal("the disk is not taken to seek")
		}
		name := segment.Name{Owner: 1}
		if err := write(t, s, name, data); err != nil {
			t.Fatal(err)
		}
		readBack(t, s, segment.Job, name, data, size/3, size)
		readBack(t, s, segment.Interactive, name, data, 0, size)
		if err := s.Scrub(t.Context(), name, size); err != nil {
			t.Error(err)
		}
	}
}

// slowToSync is a real directory whose syncs, and those of its files, take as long as a spinning disk's.
type slowToSync struct{ segment.Disk }

func (d slowToSync) Sync() error {
	time.Sleep(10 * time.Millisecond)
	return d.Disk.Sync()
}

func (d slowToSync) Create(name string, size int64) (segment.File, error) {
	f, err := d.Disk.Create(name, size)
	return slowFile{f}, err
}

type slowFile struct{ segment.File }

func (f slowFile) Sync() error {
	time.Sleep(10 * time.Millisecond)
	return f.File.Sync()
}

func (slowFile) InMemory() bool { return false }

func TestARepairGetsItsTurnAmongAJobsLongReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const step = 50 * time.Millisecond
		disk, data := newTimedDisk(step, 30*time.Millisecond), noise(1<<20)
		s := open(disk)
		names := pieces(t, s, 30, data)
		var tasks sync.WaitGroup
		for _, name := range names[1:] {
			tasks.Go(func() { readBack(t, s, segment.Job, name, data, 0, 1<<20) })
		}
		synctest.Wait()
		began := time.Now()
		if readBack(t, s, segment.Background, names[0], data, 0, 1<<20); time.Since(began) != 10*step { // one under way, eight that pass it, and its own
			t.Errorf("it took %v", time.Since(began))
		}
		tasks.Wait()
	})
}
