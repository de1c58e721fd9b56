// Package flow is the contract between the mathematics of a job and the
// machinery that runs it.
//
// A Program is a list of stages, each of independent tasks. A task reads
// stored samples, fetches tiles that tasks of earlier stages kept, and keeps
// tiles or stores result rows of its own. A program knows nothing of nodes,
// and the machinery knows nothing of Fourier transforms.
//
// Two rules make recovery a matter of recomputation:
//
//  1. A program is a pure function of its recipe and its Shape, so every node
//     builds the same one.
//  2. A task is a pure function of what it reads and fetches. It may run any
//     number of times, anywhere, and at the same time as any other task.
package flow

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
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
	// Relay marks such a stage that runs on the job's own nodes instead, wherever the rows are.
	Relay bool `json:"relay,omitempty"`
	// Twins says that tasks 2i and 2i+1 are the same, and each stores one copy.
	Twins bool `json:"twins,omitempty"`

	ReadBytes  int64 `json:"read_bytes"`  // stored samples read, at their recorded width
	FetchBytes int64 `json:"fetch_bytes"` // tiles fetched
	KeepBytes  int64 `json:"keep_bytes"`  // tiles kept
	StoreBytes int64 `json:"store_bytes"` // result rows, one copy
	// Seconds is the arithmetic, on one core with 512-bit vectors. Nodes learn
	// their own ratio to it.
	Seconds float64 `json:"seconds"`
	// Memory is the most that one task holds: scratch, fetched and kept tiles.
	Memory int64 `json:"memory"`
}

// SentCopies returns the bytes of second copies that the stage's tasks send.
func (s *Stage) SentCopies() int64 {
	if s.Twins {
		return 0
	}
	return s.StoreBytes
}

// Need names tile number Tile of each of the tasks [From, To) of a stage.
type Need struct {
	Stage    int
	From, To int
	Tile     int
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
	// Needs lists the tiles that a task fetches, all from earlier stages.
	Needs(Task) []Need
	// Reads lists the stored samples that a task reads.
	Reads(Task) []Read
	// Run does one task on the calling goroutine.
	Run(context.Context, Task, Env) (Proof, error)
	// Check is given every task's proof, by stage and index. It returns an
	// errs.Corrupt error unless they show that the result is right.
	Check(proofs [][]Proof) error
}

// Env is the world of one running task. Every slice that it returns is valid
// until Run returns, and starts with arbitrary contents.
type Env interface {
	// Scratch returns memory, aligned to 64 bytes.
	Scratch(bytes int) []byte
	// Read fills dst with stored samples in their plain coding, gaps as zero.
	// The box must lie within the signal.
	Read(ctx context.Context, r Read, dst []byte) error
	// Fetch returns one read-only tile for each task of a Need that the task
	// declared. Tiles are aligned to 8 bytes.
	Fetch(context.Context, Need) ([][]byte, error)
	// Keep returns the task's tiles, for it to fill. A task calls it at most
	// once. A tile may be empty, and may be fetched by any number of tasks.
	Keep(sizes []int) [][]byte
	// Store writes rows of one of the job's results, durably, in the result's
	// coding. Over all tasks, the boxes cover each result exactly once, and
	// may hold the weights of a filterbank or profile (signal.Meta.WeightsOf). Each
	// call makes a file, so a few large boxes are better than many small.
	Store(ctx context.Context, result int, box signal.Box, data []byte) error
}

// Shape is how the planner wants a job cut up. It changes a result only by
// rounding.
type Shape struct {
	// Tasks is the number of tasks to aim for in each stage.
	Tasks int `json:"tasks"`
	// TaskMemory bounds Stage.Memory, and wins over Tasks.
	TaskMemory int64 `json:"task_memory"`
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
	// Layout counts those boxes once a plan is fixed, and 0 before. A move can
	// split them, and nodes that saw different ones would cut different tasks.
	Layout int `json:"layout,omitempty"`
}
