package transpose

import (
	"context"
	"slices"
	"sort"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method/fine"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/packed"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// channeller is the stages that make fine channels from the voltages that the last
// phase keeps. For each result it runs a program of package fine, whose input is
// those voltages.
//
// A stage holds the same stage of every such program, one after another. If some
// have fewer stages than others, their last is still in the last.
type channeller struct {
	*program
	first int // stage
	// frugal says that a task fetches voltages a little at a time as it reads them, and not all at first.
	frugal   bool
	programs []flow.Program
	voltages []int // the number of each program's, among the recipe's results
	stages   []flow.Stage
	before   [][]int // by stage: the tasks before each program's, and then all
}

// channelled reports whether the voltages go on to fine channels.
func (p *program) channelled() bool {
	return p.recipe.Args.Output.Detected() && p.recipe.Results[0].Detection == nil
}

// withChannels appends the channeller's stages, if the job needs them.
func (p *program) withChannels(shape flow.Shape) (flow.Program, error) {
	if !p.channelled() {
		return p, nil
	}
	c := &channeller{program: p, first: len(p.stages), frugal: shape.Frugal}
	whole, _ := p.recipe.Whole()
	shape.Stored, shape.Tasks = nil, fft.CeilDiv(max(1, shape.Tasks), len(whole.Results))
	for result := range whole.Results {
		program, err := c.fit(whole.Channelling(result), shape)
		if err != nil {
			return nil, err
		}
		c.programs, c.voltages = append(c.programs, program), append(c.voltages, whole.VoltagesOf(result))
		for len(c.stages) < len(program.Stages()) {
			c.stages, c.before = append(c.stages, flow.Stage{}), append(c.before, make([]int, len(whole.Results)+1))
		}
	}
	for result, program := range c.programs {
		for i, s := range program.Stages() {
			if i == 0 {
				s = c.firstStage(program)
			}
			stage := c.stageOf(result, i)
			c.before[stage][result+1] = s.Tasks
			c.stages[stage] = together(c.stages[stage], s)
		}
	}
	for _, before := range c.before {
		for i := range c.programs {
			before[i+1] += before[i]
		}
	}
	p.channeller, p.stages = c, append(p.stages, c.stages...)
	return p, nil
}

// fit returns a program that leaves its tasks room for the voltages that they fetch.
func (c *channeller) fit(r *recipe.Recipe, shape flow.Shape) (flow.Program, error) {
	const mostTasks = 1 << 24
	memory := shape.TaskMemory
	if !c.frugal {
		shape.Tasks = max(shape.Tasks, int(8*r.Length*int64(r.Input.Streams())/(memory/8+1)))
	}
	for ; ; shape.TaskMemory, shape.Tasks = shape.TaskMemory/4*3, min(2*shape.Tasks, mostTasks) {
		program, err := fine.New(r, shape)
		if err != nil {
			return nil, errs.Invalid.Errorf("a task that makes these channels needs more than the %d MiB that it may have: give the nodes more memory, or ask for fewer --channels", memory>>20)
		}
		if c.firstStage(program).Memory <= memory {
			return program, nil
		}
	}
}

// firstStage describes that of a program, which fetches what it would have read.
func (c *channeller) firstStage(program flow.Program) flow.Stage {
	s := program.Stages()[0]
	s.ReadBytes, s.Reach = 0, 1
	var most int64
	for index, count := range representatives(s.Tasks, 16) {
		var bytes int64
		for _, read := range program.Reads(flow.Task{Index: index}) {
			bytes += int64(read.Box.Streams) * c.fetchedBytes(read.Box.Len())
		}
		s.FetchBytes, most = s.FetchBytes+bytes*int64(count), max(most, bytes)
	}
	if c.frugal {
		most = min(most, c.fetchedBytes(frugalSamples))
	}
	s.Memory += most
	return s
}

// frugalSamples is the most that a frugal task fetches at a time.
const frugalSamples = 1 << 17

// fetchedBytes bounds the blocks that hold some consecutive samples of a stream.
func (c *channeller) fetchedBytes(samples int64) int64 {
	parts := int64(c.stripes.parts())
	return keptBytes(min(samples/keptBlock+2*parts, c.recipe.Length/keptBlock+parts) * keptBlock)
}

// together describes a stage that has the tasks of two.
func together(a, b flow.Stage) flow.Stage {
	if a.Tasks == 0 {
		return b
	}
	return flow.Stage{
		Name: a.Name, Tasks: a.Tasks + b.Tasks, Seconds: a.Seconds + b.Seconds, Memory: max(a.Memory, b.Memory),
		FetchBytes: a.FetchBytes + b.FetchBytes, KeepBytes: a.KeepBytes + b.KeepBytes, StoreBytes: a.StoreBytes + b.StoreBytes,
	}
}

// stageOf returns which of the channeller's stages holds one of a result's program.
func (c *channeller) stageOf(result, stage int) int {
	if stage == len(c.programs[result].Stages())-1 {
		return len(c.stages) - 1
	}
	return stage
}

// outer returns the job's name for a task of a result's program, and inner undoes that.
func (c *channeller) outer(result int, task flow.Task) flow.Task {
	stage := c.stageOf(result, task.Stage)
	return flow.Task{Stage: c.first + stage, Index: c.before[stage][result] + task.Index}
}

func (c *channeller) inner(task flow.Task) (result int, _ flow.Task) {
	stage := task.Stage - c.first
	result = sort.SearchInts(c.before[stage], task.Index+1) - 1
	return result, flow.Task{Stage: min(stage, len(c.programs[result].Stages())-1), Index: task.Index - c.before[stage][result]}
}

func (c *channeller) needs(id flow.Task) []flow.Need {
	result, task := c.inner(id)
	needs := slices.Clone(c.programs[result].Needs(task))
	for i, need := range needs {
		first := c.outer(result, flow.Task{Stage: need.Stage, Index: need.From})
		needs[i].Stage, needs[i].From, needs[i].To = first.Stage, first.Index, first.Index+need.To-need.From
	}
	if reads := c.programs[result].Reads(task); len(reads) > 0 { // all are of the same streams
		box := reads[0].Box
		first, _ := c.keeper(box.Stream, 0)
		last, _ := c.keeper(box.Stream+box.Streams-1, c.stripes.parts()-1)
		needs = append(needs, flow.Need{Stage: first.Stage, From: first.Index, To: last.Index + 1, Tile: c.voltages[result]})
	}
	return needs
}

func (c *channeller) run(ctx context.Context, id flow.Task, env flow.Env) (flow.Proof, error) {
	result, task := c.inner(id)
	if c.frugal && task.Stage == 0 {
		frugal := &frugalEnv{channelEnv: channelEnv{env, c, result, nil}}
		defer frugal.Free()
		return c.programs[result].Run(ctx, task, frugal)
	}
	voltages, err := c.fetchKept(ctx, env, c.voltages[result], c.programs[result].Reads(task))
	if err != nil {
		return nil, err
	}
	return c.programs[result].Run(ctx, task, channelEnv{env, c, result, voltages})
}

func (c *channeller) check(proofs [][]flow.Proof) error {
	for result, program := range c.programs {
		var own [][]flow.Proof
		for stage, s := range program.Stages() {
			first := c.outer(result, flow.Task{Stage: stage})
			own = append(own, proofs[first.Stage][first.Index:][:s.Tasks])
		}
		if err := program.Check(own); err != nil {
			return err
		}
	}
	return nil
}

// channelEnv is the world of a task of one result's program.
type channelEnv struct {
	flow.Env
	channeller *channeller
	result     int
	voltages   *fetchedVoltages
}

func (e channelEnv) Read(_ context.Context, read flow.Read, dst []byte) error {
	return e.voltages.read(read.Box, dst)
}

// frugalEnv frees the voltages after each fetch. That frees the outer task's scratch too, so it has its own.
type frugalEnv struct {
	channelEnv
	scratch []*memory.Buffer
}

func (e *frugalEnv) Scratch(bytes int) []byte {
	e.scratch = append(e.scratch, memory.Get(bytes))
	return e.scratch[len(e.scratch)-1].Bytes
}

func (e *frugalEnv) Free() {
	for _, buffer := range e.scratch {
		buffer.Release()
	}
}

func (e *frugalEnv) Read(ctx context.Context, read flow.Read, dst []byte) error {
	for stream := range read.Box.Streams {
		for from := read.Box.From; from < read.Box.To; from += frugalSamples {
			box := signal.Box{Stream: read.Box.Stream + stream, Streams: 1, From: from, To: min(from+frugalSamples, read.Box.To)}
			voltages, err := e.channeller.fetchKept(ctx, e.Env, e.channeller.voltages[e.result], []flow.Read{{Box: box}})
			if err != nil {
				return err
			}
			if err := voltages.read(box, dst); err != nil {
				return err
			}
			e.Env.Free()
			dst = dst[8*box.Len():]
		}
	}
	return nil
}

func (e channelEnv) Fetch(ctx context.Context, parts []flow.Part) ([][]byte, error) {
	parts = slices.Clone(parts)
	for i := range parts {
		parts[i].Task = e.channeller.outer(e.result, parts[i].Task)
	}
	return e.Env.Fetch(ctx, parts)
}

func (e channelEnv) Store(ctx context.Context, _ int, box signal.Box, data []byte) error {
	return e.Env.Store(ctx, e.result, box, data)
}

func (e channelEnv) Stream(ctx context.Context, _ int, box signal.Box, form packed.Form) (flow.Writer, error) {
	return e.Env.Stream(ctx, e.result, box, form)
}
