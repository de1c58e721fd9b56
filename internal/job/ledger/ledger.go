// Package ledger shares tasks among nodes so that none sets the finish. It holds what each
// node's processors, disks and link have left to do, and makes whichever move most lowers
// the latest end. The planner prices plans by it, and the scheduler follows it (journal/skew.md).
//
// A task is charged to the node that runs it, and to each that sends it rows or tiles. A node's
// end is the 4-norm of its resources' times, since they hold each other up as they near their
// limits. The objective is the sum of the ends' eighth powers: the latest end rules it, but
// relieving one of two equally late nodes still counts.
//
// Solve is a pure function. Of its answer, for any State:
//
//  1. No Fixed task moves, and no task that had a node loses it.
//  2. A task moves only to a node that Takes tasks, and never to its twin's Domain.
//  3. Each move lowers the objective, and the steps are bounded by a multiple of the tasks.
package ledger

// None stands for no node, or no task.
const None = -1

// Rows is some stored bytes, and the nodes of their two copies.
type Rows struct {
	Nodes [2]int
	Bytes float64
}

// AddRows adds some bytes to a list that has one entry for each pair of nodes.
func AddRows(rows []Rows, nodes [2]int, bytes float64) []Rows {
	for i := range rows {
		if rows[i].Nodes == nodes {
			rows[i].Bytes += bytes
			return rows
		}
	}
	return append(rows, Rows{nodes, bytes})
}

// Tile is some bytes that pass between one task and another.
type Tile struct {
	Task  int32
	Bytes float32
}

// Task is what does not change about a task.
type Task struct {
	Stage int // an index into State.Prices
	// Twin is the task that stores the other copy of its result, or None.
	Twin  int
	Rows  []Rows
	Tiles []Tile // that it fetches
	Empty bool   // it has nothing to do
}

// Graph is the tasks that are balanced together, in order along the signal. It is never changed.
type Graph struct {
	tasks    []Task
	takers   [][]Tile        // by task: those that fetch from it
	readers  map[int][]int32 // by node: the tasks with rows there, ascending
	firstRow []int32         // by task: where its Rows begin in Sources
}

// NewGraph indexes some tasks.
func NewGraph(tasks []Task) *Graph {
	g := &Graph{tasks: tasks, takers: make([][]Tile, len(tasks)), readers: map[int][]int32{}, firstRow: make([]int32, len(tasks)+1)}
	for i, t := range tasks {
		g.firstRow[i+1] = g.firstRow[i] + int32(len(t.Rows))
		for _, tile := range t.Tiles {
			g.takers[tile.Task] = append(g.takers[tile.Task], Tile{int32(i), tile.Bytes})
		}
		for _, rows := range t.Rows {
			for _, node := range rows.Nodes {
				if list := g.readers[node]; len(list) == 0 || list[len(list)-1] != int32(i) {
					g.readers[node] = append(list, int32(i))
				}
			}
		}
	}
	return g
}

// Task returns one of the tasks, which must not be changed.
func (g *Graph) Task(i int) *Task { return &g.tasks[i] }

// Node is a node's part of a State.
type Node struct {
	ID, Cores int
	// Domain is the same for nodes that must not store both copies of a result.
	Domain int
	Slow   Slowness
	// Stalled is how many more times over its own tasks take, for no known reason. It may still send as before.
	Stalled float64
	// Takes says that it may be given tasks, and Mirrors that it gets second copies.
	Takes, Mirrors bool
	// Before is other work that it must do first.
	Before Usage
}

// Freedom says whether a task may move.
type Freedom uint8

// The freedoms.
const (
	Fixed     Freedom = iota // it may not
	Idle                     // it may
	Remakable                // it has finished, and may be done again for the Idle tasks that fetch from it
)

// Place is a task's part of a State.
type Place struct {
	// Node runs it, will run it or has its tiles. It may be None.
	Node int32
	// Left is the part of it that is still to do there.
	Left float32
	Freedom
	// Also lists other nodes that have its tiles, for their own use.
	Also []int
}

// Sources has the node from which each of each task's Rows are read.
type Sources []int32

// Of returns the sources of one task's Rows.
func (s Sources) Of(g *Graph, task int) []int32 { return s[g.firstRow[task]:g.firstRow[task+1]] }

// State is a job at one moment.
type State struct {
	Prices []Prices // by stage
	Nodes  []Node   // by ascending ID
	Places []Place  // by task
	// Sources are those of the last solution, if any. The tasks that have begun keep them.
	Sources Sources
	// Crowding is the delay to other users from a second's work on each of the nodes.
	Crowding float64
}

// Solution says where each task should run.
type Solution struct {
	Nodes   []int32 // by task
	Sources Sources
	// Feeds marks the tasks whose tiles other nodes wait for.
	Feeds []bool
	// Sends has the bytes of rows and tiles that each of the State's nodes will send.
	Sends []float64
	// Ends has the seconds until each of them ends.
	Ends []float64
	// End is the seconds until the last node ends, and Mean the mean over those that take tasks.
	End, Mean float64
	// Steps counts the entries that were made in finding it, of a few nanoseconds each.
	Steps int
}
