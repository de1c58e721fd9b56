package service

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

func TestBlame(t *testing.T) {
	waiting := load.Strain{Work: 0.2, Starved: 0.05, Disk: 0.1, Network: 0.9}
	for _, c := range []struct {
		others, second load.Strain
		want           string
		widespread     bool
	}{
		{waiting, load.Strain{Work: 0.3, Starved: 0.6, Disk: 0.2}, api.HeldByCPU, false},
		{waiting, load.Strain{Starved: 0.3, Disk: 0.95}, api.HeldByDisk, false},
		{load.Strain{Network: 0.9, Far: []int{2, 77}}, load.Strain{Network: 0.8}, api.HeldByNetwork, false},
		{waiting, load.Strain{Work: 0.95}, api.HeldByWork, false},
		{load.Strain{Disk: 0.9, Network: 0.9}, load.Strain{Disk: 0.95}, api.HeldByDisk, true},
		{load.Strain{Work: 0.9}, load.Strain{Work: 0.95}, api.HeldByWork, true},
		{waiting, load.Strain{Network: 0.95}, api.HeldByNetwork, true},
		{load.Strain{Work: 0.1}, load.Strain{Disk: 0.1}, "", false},
	} {
		got := blame(map[int]load.Strain{0: c.others, 1: c.others, 2: c.second, 3: c.others}, true)
		if (got == nil) != (c.want == "") || got != nil && (got.Node != 2 || got.Resource != c.want || got.Widespread != c.widespread) {
			t.Errorf("node 2 with %+v, among %+v: %v", c.second, c.others, got)
		}
	}
}

// slowDisk takes a delay over each read and write.
type slowDisk struct {
	segment.Disk
	delay *atomic.Int64
}

type slowFile struct {
	segment.File
	delay *atomic.Int64
}

func (d slowDisk) Create(name string, size int64) (segment.File, error) {
	return d.slow(d.Disk.Create(name, size))
}

func (d slowDisk) Open(name string) (segment.File, error) { return d.slow(d.Disk.Open(name)) }

func (d slowDisk) slow(f segment.File, err error) (segment.File, error) {
	if err != nil || d.delay.Load() == 0 {
		return f, err
	}
	return slowFile{f, d.delay}, nil
}

func (f slowFile) ReadAt(data []byte, at int64) (int, error) {
	time.Sleep(time.Duration(f.delay.Load()))
	return f.File.ReadAt(data, at)
}

func (f slowFile) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(f.delay.Load()))
	return f.File.Write(data)
}

func TestASlowJobNamesTheDisk(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 64<<20)
		c.diskDelays[2].Store(int64(time.Second))
		// The job would get round the disk too soon to count as slow.
		c.on(worker.RunPath, func(_ int, w http.ResponseWriter, r *http.Request, next http.Handler) {
			time.Sleep(400 * time.Millisecond)
			next.ServeHTTP(w, r)
		})
		job, err := c.nodes[0].Submit(t.Context(), alice, c.request())
		c.must(err)
		job = c.wait(0, job.ID)
		c.verify(0, job)
		if h := job.Holdup; h == nil || h.Node != 2 || h.Resource != api.HeldByDisk || *h.Segment != 2 {
			t.Errorf("a job of %.1f s was held up by %v", job.Seconds, h)
		}
	})
}
