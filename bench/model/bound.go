package main

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// bound returns a time that no schedule of a job's plan can beat, on the machines as they truly are when it starts.
// It knows nothing of the scheduler or of other jobs. It is loose, since its tasks are divisible and wait for nothing.
func bound(j *job) float64 {
	// A node's stretch, and so the tiles that it need not fetch, is limited only once the job's time is.
	ceiling := 1.5 * fluidBound(j, giveUp)
	return overhead + max(criticalPath(j), min(ceiling, fluidBound(j, ceiling)))
}

// criticalPath is the time of one task of each stage that feeds the next, on the quickest core.
func criticalPath(j *job) float64 {
	quickest := slices.MaxFunc(j.machines, func(a, b *machine) int { return cmp.Compare(a.cpu.speed, b.cpu.speed) })
	path := make([]float64, len(j.stages))
	for k := range j.stages {
		path[k] = roundTrip + taskSeconds(&j.stages[k])/quickest.cpu.speed
		if source := j.tileSource(k); source >= 0 {
			path[k] += path[source]
		}
	}
	return slices.Max(path)
}

// fluid is a linear programme in which every processor, disk and link must do its part by the end.
// Most variables are parts of some work, counted in even shares among the job's nodes.
type fluid struct {
	*job
	programme
	width  float64
	use    map[*resource]terms // seconds at a speed of 1
	shares []map[int]variable  // by stage and node: the tasks that it runs
}

// fluidBound solves that programme for a job that ends within a ceiling.
func fluidBound(j *job, ceiling float64) float64 {
	f := &fluid{job: j, width: float64(len(j.choice.Nodes)), use: map[*resource]terms{}}
	for stage := range j.stages {
		d := demandsOf(j, stage)
		f.addTasks(&j.stages[stage], d)
		f.addSecondCopies(stage)
		f.addRows(stage, d)
		f.addTiles(stage, d, ceiling)
	}
	// The time is counted in predictions, which keeps the programme well scaled.
	end, unit := f.variable(), j.choice.Seconds
	within := func(r *resource, slowedBy, headStart float64) {
		if len(f.use[r]) == 0 {
			return
		}
		row := terms{end: -1 / slowedBy}
		for v, seconds := range f.use[r] {
			row[v] = seconds / (r.units * r.speed * unit)
		}
		f.atMost(row, headStart/unit)
	}
	for _, m := range j.machines {
		for _, r := range []*resource{&m.cpu, &m.disk, &m.in, &m.out} {
			within(r, 1, 0)
		}
		if m.hoggedLater {
			within(&m.cpu, hogged, (j.hogsAt-j.now)*(1-1.0/hogged))
		}
	}
	return unit * f.minimise(end)
}

// stageDemands is what a stage's tasks take in.
type stageDemands struct {
	pairs             [][2]int // of holders
	rows              map[[2]int]float64
	bytes             float64 // of all the rows
	reading, fetching float64 // the shares of the tasks that do
}

// demandsOf leaves out the rows of a plan with caches, which up to four nodes may have.
func demandsOf(j *job, stage int) stageDemands {
	d, tasks := stageDemands{rows: map[[2]int]float64{}}, j.stages[stage].Tasks
	for index := range tasks {
		t := flow.Task{Stage: stage, Index: index}
		if len(j.tileNeeds(t)) > 0 {
			d.fetching += 1 / float64(tasks)
		}
		reads := j.input.piecesOf(j.program.Reads(t)...)
		if len(reads) == 0 || len(j.choice.Homes) > 0 {
			continue
		}
		d.reading += 1 / float64(tasks)
		for _, read := range reads {
			pair := j.sources[read.piece]
			if d.rows[pair] == 0 {
				d.pairs = append(d.pairs, pair)
			}
			d.rows[pair], d.bytes = d.rows[pair]+read.bytes, d.bytes+read.bytes
		}
	}
	return d
}

// per charges a variable for its part of some work.
func (f *fluid) per(v variable) charge {
	return func(r *resource, seconds float64) {
		if f.use[r] == nil {
			f.use[r] = terms{}
		}
		f.use[r][v] += seconds / f.width
	}
}

// divide returns a variable for each of some nodes, which together are the whole of some work.
func (f *fluid) divide(nodes []int) map[int]variable {
	parts, sum := map[int]variable{}, terms{}
	for _, node := range slices.Compact(slices.Sorted(slices.Values(nodes))) {
		parts[node] = f.variable()
		sum[parts[node]] = 1
	}
	f.exactly(sum, f.width)
	return parts
}

func (f *fluid) addTasks(st *flow.Stage, d stageDemands) {
	nodes := slices.Clone(f.choice.Nodes)
	for _, pair := range d.pairs {
		if st.AtData {
			nodes = append(nodes, pair[:]...)
		}
	}
	shares := f.divide(nodes)
	for node, v := range shares {
		f.per(v)(&f.machines[node].cpu, arithmetic(st))
		f.per(v).disk(f.machines[node], stored(st), usual.Write)
	}
	f.shares = append(f.shares, shares)
}

// addSecondCopies lets any node take those that are sent.
func (f *fluid) addSecondCopies(stage int) {
	bytes := stored(&f.stages[stage])
	if bytes == 0 || f.stages[stage].Twins {
		return
	}
	sum := terms{}
	for node, m := range f.machines {
		taken := f.variable()
		sum[taken] = 1
		f.per(taken).link(m, &m.in, bytes)
		f.per(taken).disk(m, bytes, usual.Write)
		if share, runs := f.shares[stage][node]; runs {
			f.per(share).link(m, &m.out, bytes)
		}
	}
	f.exactly(sum, f.width)
}

// addRows has each pair of holders send its rows or use them, and each node take in no more than its tasks read.
func (f *fluid) addRows(stage int, d stageDemands) {
	if d.bytes == 0 {
		return
	}
	nodes, intake, all := slices.Sorted(maps.Keys(f.shares[stage])), map[int]terms{}, terms{}
	for _, node := range nodes {
		m, received := f.machines[node], f.variable()
		f.per(received).link(m, &m.in, d.bytes)
		intake[node], all[received] = terms{received: 1, f.shares[stage][node]: -1 / d.reading}, 1
	}
	for _, pair := range d.pairs {
		supply := terms{}
		for _, node := range pair {
			m, sent := f.machines[node], f.variable()
			f.per(sent).disk(m, d.bytes, usual.Read)
			f.per(sent).link(m, &m.out, d.bytes)
			if supply[sent] = 1; intake[node] != nil {
				used := f.variable()
				f.per(used).disk(m, d.bytes, usual.Read)
				supply[used], intake[node][used], all[used] = 1, 1, 1
			}
		}
		f.exactly(supply, f.width*d.rows[pair]/d.bytes)
	}
	for _, node := range nodes {
		f.atMost(intake[node], 0)
	}
	f.exactly(all, f.width)
}

// addTiles sends every tile, and then refunds those that a node can both make and use.
func (f *fluid) addTiles(stage int, d stageDemands, ceiling float64) {
	st, source := &f.stages[stage], f.tileSource(stage)
	if source < 0 {
		return
	}
	bytes := float64(st.FetchBytes) * (1 - st.Overlap) * d.fetching
	for node, m := range f.machines {
		used, uses := f.shares[stage][node]
		if uses {
			f.per(used).link(m, &m.in, bytes)
		}
		made, makes := f.shares[source][node]
		if makes {
			f.per(made).link(m, &m.out, bytes)
		}
		if uses && makes {
			kept, own := f.variable(), mostOwn(st, &f.stages[source], cores*m.cpu.speed*ceiling)
			f.per(kept).link(m, &m.in, -bytes)
			f.per(kept).link(m, &m.out, -bytes)
			f.atMost(terms{kept: 1, used: -1}, 0)
			f.atMost(terms{kept: 1, made: -1}, 0)
			f.atMost(terms{kept: 1, used: -own / 2, made: -own / 2}, 0)
		}
	}
}

// mostOwn returns how much of what a stage fetches can be a node's own, in the longest stretch that it can do in some core-seconds.
func mostOwn(st, source *flow.Stage, seconds float64) float64 {
	whole := min(taskSeconds(st)*float64(st.Tasks), taskSeconds(source)*float64(source.Tasks))
	stretch, reach := float64(min(st.Copies(), source.Copies()))*min(1, seconds/whole/2), 1.0
	if st.Along {
		reach = min(1, st.Reach)
	}
	if reach > 2*stretch {
		return stretch / reach
	}
	return 1 - reach/(4*stretch)
}
