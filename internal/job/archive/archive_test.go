package archive_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
	"github.com/kestrel-ridge/chirpdb/internal/job/archive"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newArchive(t testing.TB) archive.Archive {
	return archive.Archive{Catalog: catalogtest.Client(t, 0, catalogtest.Start(t))}
}

func idOf(n int) string { return fmt.Sprintf("%09s%06d", strconv.FormatInt(int64(n), 36), n%1e6) }

// jobOf makes up job n, with as many unlike figures as a real one of four stages.
func jobOf(n int) api.Job {
	r := rand.New(rand.NewPCG(1, uint64(n)))
	seconds := func() float64 { return time.Duration(r.Int64N(5e9)).Seconds() }
	input := fmt.Sprint("observation-", r.IntN(1000))
	job := api.Job{
		ID: idOf(n), User: fmt.Sprint("user", r.IntN(60)), State: api.Done, Submitted: time.Unix(int64(n), r.Int64N(1e9)).UTC(),
		Request:   api.JobRequest{Input: input, Key: fmt.Sprintf("%x%x", r.Uint64(), r.Uint64())},
		JobResult: api.JobResult{Signal: fmt.Sprint(input, ".dm", r.IntN(500)), Version: 1, Samples: r.Int64N(1 << 33)},
		Method:    "subbands", Seconds: seconds(), QueuedSeconds: seconds(), PlanSeconds: seconds(), CommitSeconds: seconds(),
		PredictedSeconds: r.Float64(), WireBytes: r.Int64N(1e10), Nodes: r.IntN(75), Tasks: r.IntN(5000),
	}
	job.Results = []api.JobResult{job.JobResult}
	for _, name := range []string{"edge pass", "edge filter", "split", "filter and join"} {
		job.Stages = append(job.Stages, api.JobStage{Name: name, Tasks: r.IntN(2000), Seconds: r.Float64(), PredictedSeconds: r.Float64(), WireBytes: r.Int64N(1e10)})
	}
	return job
}

func listed(t testing.TB, a archive.Archive, user string, most int) (ids []string) {
	for job, err := range a.Latest(t.Context(), 0, user) {
		check(t, err)
		if ids = append(ids, job.ID); len(ids) == most {
			break
		}
	}
	return ids
}

func TestJobsAddedInAnyOrderAndTwiceAreFoundOnce(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const jobs = 600
		ctx, a, random := t.Context(), newArchive(t), rand.New(rand.NewPCG(1, 2))
		batches := make([][]api.Job, 12)
		var all, ofOne []string
		for n := range jobs {
			job, batch := jobOf(n), n*len(batches)/jobs
			job.Request.Into = strings.Repeat("long", 2000) // for many pages
			if random.IntN(10) == 0 {
				batch = random.IntN(len(batches))
			}
			batches[batch], all = append(batches[batch], job), append(all, job.ID)
			if job.User == "user7" {
				ofOne = append(ofOne, job.ID)
			}
		}
		for _, batch := range append(batches, batches[3]) {
			check(t, a.Add(ctx, batch))
		}
		slices.Reverse(all)
		slices.Reverse(ofOne)
		if !slices.Equal(listed(t, a, "", 0), all) || !slices.Equal(listed(t, a, "user7", 0), ofOne) {
			t.Fatal("the listings differ from what was added")
		}
		for n := 0; n < jobs; n += 7 {
			want := jobOf(n)
			id, _, err := a.Key(ctx, want.User, want.Request.Key)
			check(t, err)
			if got, err := a.Get(ctx, id); err != nil || got.ID != want.ID || got.Seconds != want.Seconds {
				t.Fatalf("the key of %s gave %s, %v", want.ID, id, err)
			}
		}
		for _, id := range []string{"", "\x00", "é", idOf(jobs), idOf(3) + "0", "zzz"} {
			if _, err := a.Get(ctx, id); !errors.Is(err, errs.NotFound) {
				t.Errorf("job %q gave %v", id, err)
			}
		}

		check(t, a.Trim(ctx, idOf(jobs/2), archive.Budget))
		if left := listed(t, a, "", 0); len(left) < jobs/2 || len(left) == jobs || !slices.Equal(left, all[:len(left)]) {
			t.Errorf("with the older half expired, %d jobs are left", len(left))
		}
		const budget = 30 << 10
		check(t, a.Trim(ctx, "", budget))
		if size := bytesUnder(t, a, "job/archive/page/"); size == 0 || size > budget {
			t.Errorf("the pages take %d bytes", size)
		}
	})
}

func bytesUnder(t testing.TB, a archive.Archive, prefix string) (size int) {
	for entry, err := range a.Catalog.All(t.Context(), prefix, catalog.ListOptions{}) {
		check(t, err)
		size += len(entry.Value)
	}
	return size
}

// BenchmarkHistory times queries in archives of growing size.
func BenchmarkHistory(b *testing.B) {
	ctx, a, added := b.Context(), newArchive(b), 0
	for _, size := range []int{1e4, 1e5, 1e6} {
		began, before := time.Now(), added
		for ; added < size; added += 250 {
			var batch []api.Job
			for n := added; n < added+250; n++ {
				batch = append(batch, jobOf(n))
			}
			check(b, a.Add(ctx, batch))
		}
		b.Logf("%d jobs: added %.0f a second; %d bytes each in pages, and %d in keys", size, float64(added-before)/time.Since(began).Seconds(),
			bytesUnder(b, a, "job/archive/page/")/size, bytesUnder(b, a, "job/archive/keys/")/size)
		run := func(name string, query func()) {
			b.Run(fmt.Sprint(size, "/", name), func(b *testing.B) {
				for b.Loop() {
					query()
				}
			})
		}
		run("one job", func() { _, _ = a.Get(ctx, idOf(size/2)) })
		run("one key", func() { _, _, _ = a.Key(ctx, "user1", "new") })
		run("100 jobs", func() { listed(b, a, "", 100) })
		run("100 of a user", func() { listed(b, a, "user7", 100) })
		run("a user with none", func() { listed(b, a, "nobody", 100) })
	}
}
