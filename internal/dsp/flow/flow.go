// Package flow is the contract between the mathematics of a job and the
// machinery that runs it.
//
// A Program is a list of stages, each of independent tasks. A task reads
// stored samples, fetches parts of the tiles that tasks of earlier stages kept,
// and keeps tiles or stores result rows of its own. A program knows nothing of
// nodes, and the machinery knows nothing of Fourier transforms.
//
// There is no barrier between stages. A task is ready when the tasks that it
// Needs have finished. A task's tiles may be freed when all that need it have
// finished, and are made again if they are lost before then. They are so freed
// where they pass from one Along stage to neighbours in another.
//
// Two rules make recovery a matter of recomputation:
//
//  1. A program is a pure function of its recipe and its Shape, so every node
//     builds the same one.
//  2. A task is a pure function of what it reads and fetches. It may run any
//     number of times, anywhere, and at the same time as any other task.
//     Processors with the same kernels give the same bytes.
package flow

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/packed"
)

// Task names one task of a program.
type Task struct {
	Stage int `json:"stage"`
	Index int `json:"index"`
}

// Stage describes a stage to the scheduler and the cost model. Amounts are
// totals over its tasks, except Memory.
type Stage struct {
	Name  string `json:"name"`
	Tasks int    `json:"tasks"`
	// AtData asks that each task run on a node that holds what it Reads,
	// because it only cuts stored rows into tiles.
	AtData bool `json:"at_data,omitempty"`
	// Digests marks such a stage whose tasks read only within Digest.
	Digests bool `json:"digests,omitempty"`
	// Relay marks such a stage that runs on the job's own nodes instead, wherever the rows are.
	Relay bool `json:"relay,omitempty"`
	// Twins says that the second half of the tasks repeats the first, and that each
	// task stores one copy. Only Twice sets it.
	Twins bool `json:"twins,omitempty"`
	// Broadcast says that many tasks fetch the same small parts of the stage's tiles, so a node should keep those that it has fetched.
	Broadcast bool `json:"broadcast,omitempty"`
	// Backed says that the stage's tiles are small, and that to make one again would repeat many tasks of other nodes. So a second node keeps a copy.
	Backed bool `json:"-"`

	// Along says that the tasks lie in order along the signal, evenly spaced on an
	// axis from 0 to 1 that all such stages share. Each node gets one unbroken
	// stretch of that axis, so tasks that are close on it share a node.
	Along bool `json:"along,omitempty"`
	// Margins are the lengths of the axis before the first task and after the last,
	// for a stage that does not span it, such as one that makes only valid samples.
	Margins [2]float64 `json:"margins,omitzero"`
	// Reach is the length of the axis, centred on a task, over which the bytes that
	// it fetches from Along stages are spread: the sweep, over the signal's length.
	Reach float64 `json:"reach,omitempty"`
	// Overlap is the part of what a task fetches that the task before it fetches too, as Shared parts.
	// Prices leave out what that can save, since the planner would then cut finer than pays (journal/overlaps.md).
	Overlap float64 `json:"overlap,omitempty"`
	// Window is the length of the axis over which a node holds the stage's tiles, if they are freed as
	// the job goes on. It is 0 if they last until the end. Only MeasuredStages sets it.
	Window float64 `json:"-"`
	// Transient says that the stage's tiles grow with the signal, and that fewer sections are better than saving them.
	Transient bool `json:"transient,omitempty"`

	ReadBytes  int64 `json:"read_bytes"`  // stored samples read, at their recorded width
	FetchBytes int64 `json:"fetch_bytes"` // tiles fetched
	KeepBytes  int64 `json:"keep_bytes"`  // tiles kept
	StoreBytes int64 `json:"store_bytes"` // result rows, one copy
	// Tiles is about how many are kept, if each task has one for each of the next stage's.
	Tiles int64 `json:"tiles,omitempty"`
	// Seconds is the arithmetic, on one core with 512-bit vectors. Nodes learn
	// their own ratio to it.
	Seconds float64 `json:"seconds"`
	// Memory is the most that one task holds: scratch, fetched and kept tiles, and the whole of its streams.
	Memory int64 `json:"memory"`
	// Ahead is the part of that which is for rows that are read before the task asks for them.
	Ahead int64 `json:"ahead,omitempty"`
}

// SentCopies returns the bytes of second copies that the stage's tasks send.
func (s *Stage) SentCopies() int64 {
	if s.Twins {
		return 0
	}
	return s.StoreBytes
}

// Copies returns how many times the stage does each of the program's tasks.
func (s *Stage) Copies() int {
	if s.Twins {
		return 2
	}
	return 1
}

// Twin returns the task that repeats one of a stage of Twins.
func (s *Stage) Twin(index int) int { return (index + s.Tasks/2) % s.Tasks }

// Position returns where the middle of a task of an Along stage lies on the axis.
// The second half of a stage of Twins lies on a copy of the axis, from 1 to 2.
func (s *Stage) Position(index int) float64 {
	n := s.Tasks / s.Copies()
	span := 1 - s.Margins[0] - s.Margins[1]
	return float64(index/n) + s.Margins[0] + span*(float64(index%n)+0.5)/float64(n)
}

// Need names the tasks [From, To) of a stage.
type Need struct {
	Stage    int
	From, To int
	// Tile is the tile that FetchTiles takes from each. Nothing else looks at it.
	Tile int
}

// Has reports whether a task is one of those needed.
func (n Need) Has(t Task) bool { return t.Stage == n.Stage && n.From <= t.Index && t.Index < n.To }

// Rest is the Bytes of a Part that runs to the end of its tile.
const Rest = -1

// Part names some bytes of a tile that a task kept.
type Part struct {
	Task
	Tile          int
	Offset, Bytes int
	// Shared says that one other task, beside this one along the signal, asks for the very same part.
	// If they run on one node, it crosses the wire only once. Bytes must not be Rest.
	Shared bool
}

// Within returns the bounds of the part in a tile of some size, and whether it fits.
func (p Part) Within(size int) (from, to int, ok bool) {
	if from, to = p.Offset, p.Offset+p.Bytes; p.Bytes == Rest {
		to = size
	}
	return from, to, 0 <= from && from <= to && to <= size
}

// FetchTiles fetches the whole of tile number need.Tile from each task of a Need.
func FetchTiles(ctx context.Context, env Env, need Need) ([][]byte, error) {
	parts := make([]Part, need.To-need.From)
	for i := range parts {
		parts[i] = Part{Task: Task{need.Stage, need.From + i}, Tile: need.Tile, Bytes: Rest}
	}
	return env.Fetch(ctx, parts)
}

// Read names stored samples of one of the job's inputs. Input 0 is the signal,
// and input 1 a stored response.
type Read struct {
	Input int
	Box   signal.Box
}

// Proof is a task's part of the self-check: a few linear sums, in a form that
// only its program understands. It should stay under a kilobyte or so.
type Proof []byte

// Program is a job cut into tasks. Its methods are safe for concurrent use.
// Building one must take well under a millisecond for each thousand tasks,
// since the planner builds many; tables are made by the first task to run.
type Program interface {
	Stages() []Stage
	// Needs lists, in a few ranges, the tasks of earlier stages from which a task may
	// fetch. The scheduler calls it several times for each task, so it must be cheap.
	Needs(Task) []Need
	// Reads lists the stored samples that a task reads.
	Reads(Task) []Read
	// Run does one task on the calling goroutine. One that has Needs or Reads is given its
	// core by its first Fetch or Read, and should do little arithmetic before that.
	Run(context.Context, Task, Env) (Proof, error)
	// Check is given every task's proof, by stage and index; a stage whose proofs are all empty may
	// have none. It returns an errs.Corrupt error unless they show that the result is right.
	Check(proofs [][]Proof) error
}

// Env is the world of one running task. Every slice that it returns is valid
// until Run returns, and starts with arbitrary contents.
type Env interface {
	// Scratch returns memory, aligned to 64 bytes.
	Scratch(bytes int) []byte
	// Free gives back all that Scratch and Fetch have returned. A task calls it before it waits for
	// its writers, so that the next task works in the same pages: new ones can cost more than the arithmetic.
	Free()
	// Read fills dst with stored samples in their plain coding, gaps as zero.
	// The box must lie within the signal.
	Read(ctx context.Context, r Read, dst []byte) error
	// Fetch returns the bytes of each part, read-only. The parts must be of tasks that
	// this one Needs. Local parts cost no copy, and the others one request for each
	// holder, so ask for all at once. A part is aligned as its Offset is, up to 8 bytes.
	Fetch(context.Context, []Part) ([][]byte, error)
	// Keep returns the task's tiles, for it to fill. A task calls it at most
	// once. A tile may be empty, and may be fetched by any number of tasks.
	Keep(sizes []int) [][]byte
	// Store writes rows of one of the job's results, durably, in the result's
	// coding. Over all tasks, the boxes cover each result exactly once, and
	// may hold the weights of a filterbank or profile (signal.Meta.WeightsOf). Each
	// call makes a file, so a few large boxes are better than many small.
	Store(ctx context.Context, result int, box signal.Box, data []byte) error
	// Stream is Store for voltages, which may be made a little at a time. They are packed
	// in a form, summed and sent while still in cache. A task may have several streams open.
	Stream(ctx context.Context, result int, box signal.Box, form packed.Form) (Writer, error)
}

// Writer takes the rows of a box in order: all of its first stream, then the next.
// A task that fails need not close its writers.
type Writer interface {
	// Write takes the next samples, and has done with them when it returns.
	Write(samples []complex64) error
	// Close returns once the rows are durable. They must all have been written.
	// It gives up the task's core for good, so it comes after all the arithmetic.
	Close() error
}

// Shape is how the planner wants a job cut up. It changes a result only by
// rounding.
type Shape struct {
	// Tasks is the number of tasks to aim for in each stage.
	Tasks int `json:"tasks"`
	// TaskMemory bounds Stage.Memory, and wins over Tasks.
	TaskMemory int64 `json:"task_memory"`
	// Frugal lets tasks repeat each other's work to fit, and nothing is read ahead for them. It is a last resort.
	Frugal bool `json:"frugal,omitempty"`
	// Seed draws the self-check's bins, times and weights.
	Seed uint64 `json:"seed"`
	// Twice asks that the second copy of a result be computed, not sent.
	Twice bool `json:"twice,omitempty"`
	// Relay asks that a transpose's rows be cut up by the job's own nodes. They then
	// cross the wire once more, but in large reads that the driver can pace.
	Relay bool `json:"relay,omitempty"`
	// Stored lists the boxes in which each input is stored, in time order. A
	// task that reads one whole box can run where that box is.
	Stored [][]signal.Box `json:"-"`
	// Run is how many of the signal's boxes in a row are usually on one node. 0 stands for 1.
	Run int `json:"run,omitempty"`
	// PairedRuns is the number of those runs, if each has its second copies on one node too, and otherwise 0.
	PairedRuns int `json:"paired_runs,omitempty"`
	// Holders is how many nodes store the signal, and so share the work of serving its reads. 0 leaves that out.
	Holders int `json:"holders,omitempty"`
	// Layout counts those boxes once a plan is fixed, and 0 before. A move can
	// split them, and nodes that saw different ones would cut different tasks.
	Layout int `json:"layout,omitempty"`
	// Widths has, for each input, how many streams each of those boxes had then, compressed. It lets a node
	// put split boxes together again. It is nil for an input whose boxes no move changes.
	Widths [][]byte `json:"widths,omitempty"`
	// Passes, if set, cut a long job into sections. Methods ignore them.
	Passes []Pass `json:"passes,omitempty"`
}

// TileEntryBytes is the memory that a kept tile takes even once it has been spilled.
const TileEntryBytes = 8
