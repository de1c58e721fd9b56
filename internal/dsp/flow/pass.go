package flow

import (
	"cmp"
	"math"
	"slices"
)

const (
	// MostSectionTasks bounds what a driver and its workers must remember at once.
	MostSectionTasks = 1 << 16
	// leastTargets is how many tasks of its last stage a section should have room for. Neighbouring
	// sections both make the tiles that the tasks at their ends need, which is then little.
	leastTargets = 8
	// fewTargets is that for a short signal whose Transient tiles would otherwise be saved, which costs more.
	fewTargets = 2
	// savedPerSecond is the bytes that are worth saving for each second of a core's arithmetic. Storing them takes a few percent of that.
	savedPerSecond = 16 << 20
	// Sections of lanes may add usualRepeats to the work, or mostRepeats if the job could otherwise have none.
	usualRepeats, mostRepeats = 0.1, 0.5
)

// Pass is a run of a long program's stages, from the one after the pass before up to Stage.
// It is done in consecutive sections, each of which saves the tiles that it makes in Stage.
type Pass struct {
	Stage    int `json:"stage"`
	Sections int `json:"sections"`
	// ByLanes says that each section has the whole signal, in some of the lanes of a Laned program.
	ByLanes bool `json:"by_lanes,omitempty"`
}

// Passes cuts a program into about some number of sections of equal work, or into more if
// they would have too many tasks. It makes fewer if so many would save more than the job
// reads and stores. If any cut would, as in a search of a short signal, it may also save in proportion
// to its arithmetic, up to spare bytes. It saves Transient tiles only if no cut, in time or into lanes, can do without.
// It returns nil if the program is best run whole.
func Passes(p Program, sections int, spare int64) []Pass {
	stages := p.Stages()
	var seconds float64
	var tasks int
	var affordable, lasting int64
	for _, s := range stages {
		seconds, tasks, affordable = seconds+s.Seconds, tasks+s.Tasks, affordable+s.ReadBytes/2+s.StoreBytes*3/2
		if !s.Transient {
			lasting += s.KeepBytes
		}
	}
	most := max(sections, tasks/MostSectionTasks)
	inTime := func(targets float64, mostSaved int64) func() []Pass {
		return func() []Pass {
			for n := most; n > 1; n /= 2 {
				if passes, saved := cutPasses(p, seconds/float64(n), targets); saved <= mostSaved {
					return passes
				}
			}
			return nil
		}
	}
	inLanes := func(repeats float64) func() []Pass {
		return func() []Pass {
			if passes, saved := cutLanes(p, seconds/float64(most), repeats); saved <= affordable {
				return passes
			}
			return nil
		}
	}
	attempts := []func() []Pass{
		inLanes(usualRepeats), inTime(leastTargets, affordable), inLanes(mostRepeats), inTime(leastTargets, affordable+min(spare, int64(seconds*savedPerSecond))),
	}
	if slices.ContainsFunc(stages, func(s Stage) bool { return s.Transient }) {
		attempts = slices.Insert(attempts, 0, inTime(leastTargets, min(lasting, affordable)), inTime(fewTargets, min(lasting, affordable)))
	}
	for _, attempt := range attempts {
		if passes := attempt(); passes != nil {
			return passes
		}
	}
	return nil
}

// cutPasses makes sections of about so many seconds of arithmetic, and returns the bytes that they save.
// A pass goes on while each stage needs only close neighbours in the one before.
func cutPasses(p Program, each, targets float64) (passes []Pass, saved int64) {
	stages := p.Stages()
	var seconds float64
	var tasks int
	for s, stage := range stages {
		seconds, tasks = seconds+stage.Seconds, tasks+stage.Tasks
		if next := s + 1; next < len(stages) && stage.Along && stages[next].Along {
			middle := Need{Stage: next, From: stages[next].Tasks / 2, To: stages[next].Tasks/2 + 1}
			if made, _ := closure(p, passes, nil, middle); secondsOf(stages, made) <= each/targets {
				continue
			}
		}
		sections := max(int(math.Round(seconds/each)), (tasks-1)/MostSectionTasks+1)
		passes, saved = append(passes, Pass{Stage: s, Sections: min(sections, stage.Tasks)}), saved+stage.KeepBytes
		seconds, tasks = 0, 0
	}
	return passes, saved
}

func secondsOf(stages []Stage, sets []taskSet) (seconds float64) {
	for s, set := range sets {
		seconds += stages[s].Seconds * float64(set.len()) / float64(stages[s].Tasks)
	}
	return seconds
}

// closure returns, by stage, some tasks with all that must be made for them, and the
// tasks whose tiles they take from earlier passes.
func closure(p Program, earlier []Pass, lanes laneFilter, tasks ...Need) (made, taken []taskSet) {
	made, taken = make([]taskSet, len(p.Stages())), make([]taskSet, len(p.Stages()))
	for _, need := range tasks {
		made[need.Stage].add(need)
	}
	for s := range slices.Backward(made) {
		made[s], taken[s] = lanes.keep(s, made[s].merged()), taken[s].merged()
		for _, run := range made[s] {
			for i := run.From; i < run.To; i++ {
				for _, need := range p.Needs(Task{s, i}) {
					if ends(earlier, need.Stage) {
						taken[need.Stage].add(need)
					} else {
						made[need.Stage].add(need)
					}
				}
			}
		}
	}
	return made, taken
}

// ends reports whether a stage is the last of some pass.
func ends(passes []Pass, stage int) bool {
	return slices.ContainsFunc(passes, func(p Pass) bool { return p.Stage == stage })
}

// taskSet has some tasks of one stage. Once merged, its runs are in order and apart.
type taskSet []taskRun

// taskRun is the tasks [From, To), after so many others in its set.
type taskRun struct{ From, To, before int }

func (s *taskSet) add(n Need) {
	if last := len(*s) - 1; last >= 0 && (*s)[last].From <= n.From && n.From <= (*s)[last].To {
		(*s)[last].To = max((*s)[last].To, n.To)
	} else if n.From < n.To {
		*s = append(*s, taskRun{From: n.From, To: n.To})
	}
}

func (s taskSet) merged() (out taskSet) {
	slices.SortFunc(s, func(a, b taskRun) int { return cmp.Compare(a.From, b.From) })
	for _, run := range s {
		out.add(Need{From: run.From, To: run.To})
	}
	for i := 1; i < len(out); i++ {
		out[i].before = out[:i].len()
	}
	return out
}

func (s taskSet) len() int {
	if len(s) == 0 {
		return 0
	}
	last := s[len(s)-1]
	return last.before + last.To - last.From
}

// at returns the set's task number i.
func (s taskSet) at(i int) int {
	k, _ := slices.BinarySearchFunc(s, i+1, func(r taskRun, i int) int { return cmp.Compare(r.before, i) })
	return s[k-1].From + i - s[k-1].before
}

// rank counts the set's tasks before some task. It is the inverse of at.
func (s taskSet) rank(task int) int {
	k, _ := slices.BinarySearchFunc(s, task+1, func(r taskRun, task int) int { return cmp.Compare(r.From, task) })
	if k == 0 {
		return 0
	}
	return s[k-1].before + min(task, s[k-1].To) - s[k-1].From
}

func (s taskSet) has(task int) bool { return s.rank(task+1) > s.rank(task) }
