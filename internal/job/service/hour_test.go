package service

import (
	"fmt"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// repeatRaw commits a signal that lists the first piece of "raw" so many times over.
func (c *testCluster) repeatRaw(name string, times int64) {
	ctx, store := c.t.Context(), c.nodes[0].Store
	raw, err := store.Peek(ctx, "raw")
	c.must(err)
	c.must(store.AsMover(ctx, version.ToWrite(placement.Code{}), func(w *version.Mover) error {
		v := version.Record{Format: version.Format, Signal: raw.Signal}
		for piece, err := range raw.Pieces(ctx, 0, 1) {
			each := piece.Box.Len()
			v.Name, v.Samples = name, times*each
			for i := int64(0); i < times && err == nil; i++ {
				piece.Box = v.Range(i*each, (i+1)*each)
				err = w.Add(piece)
			}
			c.must(err)
		}
		return w.Publish(ctx, &v, nil, catalog.PutJSON("table/name/"+name, version.Head{Owner: v.Owner, Latest: 1, Last: 1}))
	}))
}

func TestAJobOnAnHourKeepsLittleInMind(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const pieces, most = 200_000, 1 << 17
		c, ctx := newCluster(t, 2, 8<<30), t.Context()
		c.repeatRaw("hour", pieces)
		request := c.longRequest()
		request.Input, request.Checkpoint = "hour", 0

		burst := request
		burst.From, burst.Duration = "1000", 0.05
		inputs, err := c.nodes[0].openInputs(ctx, api.Caller{}, request)
		c.must(err)
		problem, err := worker.NewProblem(ctx, burst.Args, inputs)
		c.must(err)
		if job := c.wait(0, c.submit(burst).ID); job.Err() != nil || job.TasksSaved > 0 || len(problem.Listed[0].Pieces) > 8 {
			t.Errorf("a burst lists %d pieces, and saves %d tasks: %v", len(problem.Listed[0].Pieces), job.TasksSaved, job.Err())
		}

		for _, output := range []recipe.Args{
			{},
			{Output: signal.Filterbank, Channels: 512, Average: 64},
			{Output: signal.Profile, Period: 0.089, Bins: 1024},
		} {
			request.Args = output
			request.Op, request.DMs = recipe.Dedisperse, []float64{500}
			problem, err := worker.NewProblem(ctx, request.Args, inputs)
			c.must(err)
			listed := problem.Listed[0]
			if all := listed.Scale * float64(len(listed.Pieces)); len(listed.Pieces) > most || all < 0.99*pieces || all > 1.01*pieces {
				t.Fatalf("%d pieces stand for %g", len(listed.Pieces), all)
			}
			shape := flow.Shape{Tasks: 512, TaskMemory: 256 << 20}
			whole, err := problem.Program(method.Subbands, shape)
			c.must(err)
			shape.Passes = flow.Passes(whole, 10, 0)
			for section := range flow.Sections(shape.Passes) {
				w, err := problem.Work(ctx, whole, shape, section)
				c.must(err)
				tasks, name := 0, fmt.Sprintf("section %d of %v", section, shape.Passes)
				for _, stage := range w.Program.Stages() {
					tasks += stage.Tasks
				}
				if tasks > 9*flow.MostSectionTasks/8 {
					t.Errorf("%s has %d tasks", name, tasks)
				}
				for _, read := range w.Program.Reads(flow.Task{Index: w.Program.Stages()[0].Tasks / 2}) {
					if read.Box.To = read.Box.From + 1; len(w.Problem.Near(read)) == 0 {
						t.Errorf("%s does not know where %+v is stored", name, read.Box)
					}
				}
			}
			if shape.Passes == nil {
				t.Errorf("%+v has no sections", output)
			}
		}
	})
}

func TestTheRoomForCheckpointsIsWhatPairsOfCopiesCanTake(t *testing.T) {
	for name, test := range map[string]struct {
		nodes []load.Report
		want  int64
	}{
		"even":       {[]load.Report{{DiskFree: 10}, {DiskFree: 10}, {DiskFree: 10}}, 30},
		"one full":   {[]load.Report{{DiskFree: 10}, {DiskFree: 10}, {}}, 20},
		"one roomy":  {[]load.Report{{DiskFree: 1000}, {DiskFree: 10}, {DiskFree: 10}}, 40},
		"two full":   {[]load.Report{{DiskFree: 1000}, {}, {}}, 0},
		"one shared": {[]load.Report{{DiskFree: 10, Machine: 1}, {DiskFree: 10, Machine: 1}, {DiskFree: 10, Machine: 1}}, 10},
	} {
		if got := pairedRoom(test.nodes); got != test.want {
			t.Errorf("%s: the room is %d, not %d", name, got, test.want)
		}
	}
}

func TestALongSearchOfAShortSignalIsCutIntoSectionsIfTheDisksHaveRoom(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, ctx := newCluster(t, 2, 1<<30), t.Context()
		c.repeatRaw("short", 128)
		request := c.longRequest()
		request.Input, request.Output, request.Average, request.DMs = "short", signal.Filterbank, 4096, nil
		for dm := range 400 {
			request.DMs = append(request.DMs, float64(10+dm))
		}
		inputs, err := c.nodes[0].openInputs(ctx, api.Caller{}, request)
		c.must(err)
		problem, err := worker.NewProblem(ctx, request.Args, inputs)
		c.must(err)
		room := func(free ...int64) func() []load.Report {
			nodes := make([]load.Report, len(free))
			for i := range nodes {
				nodes[i].Node, nodes[i].DiskFree = i, free[i]
			}
			return func() []load.Report { return nodes }
		}
		choice := plan.Choice{Method: method.Subbands, Shape: flow.Shape{Tasks: 16, TaskMemory: 128 << 20}}
		choice.Seconds = 10 * plan.UsualCheckpoint
		if passes := cutSections(choice, problem, 0, room(30<<30, 30<<30, 30<<30)); flow.Sections(passes) < 10 {
			t.Errorf("with room, the passes are %v", passes)
		}
		if passes := cutSections(choice, problem, 0, room(30<<30, 30<<30, 1<<20)); flow.Sections(passes) < 10 {
			t.Errorf("with one node full, the passes are %v", passes)
		}
		if passes := cutSections(choice, problem, 0, room(100<<30, 100<<20, 100<<20)); passes != nil {
			t.Errorf("its 100 MB of edge series would take most of the small disks, in passes %v", passes)
		}
	})
}
