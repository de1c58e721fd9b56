package flow

import "math"

// Laned is a Program whose later stages fall into lanes that need nothing of each other, as the coherent DMs of a search do.
// Where a signal is too short to be cut in time, a section can take some lanes of it instead.
type Laned interface {
	Program
	Lanes() int
	// Lane returns that of a task, or NoLane for all the tasks of a stage that serves every lane. A task fetches
	// nothing from another lane, though its Needs may span those. Lanes recur at a fixed period in a stage's tasks.
	Lane(Task) int
}

// NoLane is the lane of the tasks that have none.
const NoLane = -1

// laneFilter says which tasks may be in a section. A nil one takes all.
type laneFilter func(Task) bool

// lanesOf returns the filter of the sections [first, end) of a pass.
func lanesOf(p Program, pass Pass, first, end int) laneFilter {
	if !pass.ByLanes {
		return nil
	}
	laned := p.(Laned)
	from, to := laned.Lanes()*first/pass.Sections, laned.Lanes()*end/pass.Sections
	return func(t Task) bool {
		lane := laned.Lane(t)
		return lane == NoLane || from <= lane && lane < to
	}
}

// laneTasks returns, by stage, all that must be made for the lanes of the sections [first, end) of a pass.
func laneTasks(p Program, earlier []Pass, pass Pass, first, end int) []taskSet {
	made, _ := closure(p, earlier, lanesOf(p, pass, first, end), Need{Stage: pass.Stage, To: p.Stages()[pass.Stage].Tasks})
	return made
}

// laneShares returns a section's own tasks: those of its lanes, and the shared ones that it is the first to need. The last has any that none needs.
func (s *Section) laneShares() []taskSet {
	own := make([]taskSet, len(s.whole.Stages()))
	lanes, last := lanesOf(s.whole, s.pass, s.number, s.number+1), s.number == s.pass.Sections-1
	before, needed := laneTasks(s.whole, s.earlier, s.pass, 0, s.number), laneTasks(s.whole, s.earlier, s.pass, s.number, s.number+1)
	for stage := s.firstStage(); stage <= s.pass.Stage; stage++ {
		mine := lanes
		if !hasLanes(s.whole, stage) {
			mine = func(t Task) bool { return !before[stage].has(t.Index) && (last || needed[stage].has(t.Index)) }
		}
		own[stage] = mine.keep(stage, taskSet{{To: s.whole.Stages()[stage].Tasks}})
	}
	return own
}

// keep returns the tasks of a stage's merged set that pass the filter.
func (f laneFilter) keep(stage int, set taskSet) (kept taskSet) {
	if f == nil {
		return set
	}
	for _, run := range set {
		for i := run.From; i < run.To; i++ {
			if f(Task{stage, i}) {
				kept.add(Need{From: i, To: i + 1})
			}
		}
	}
	return kept.merged()
}

func hasLanes(p Program, stage int) bool {
	laned, ok := p.(Laned)
	return ok && laned.Lanes() > 1 && laned.Lane(Task{Stage: stage}) != NoLane
}

// cutLanes is cutPasses for a program whose Along stages end in lanes. Each section repeats the shared tasks that its lanes
// need, so it makes fewer if those would add over some share to the work. It returns nil if it can't make two.
func cutLanes(p Program, each, mostRepeated float64) (passes []Pass, saved int64) {
	stages := p.Stages()
	var seconds float64
	var cut bool
	for s, stage := range stages {
		seconds += stage.Seconds
		if next := s + 1; next < len(stages) && stage.Along && stages[next].Along {
			continue
		}
		pass := Pass{Stage: s, Sections: min(max(1, int(math.Round(seconds/each))), stage.Tasks), ByLanes: hasLanes(p, s)}
		if pass.ByLanes {
			pass.Sections = min(pass.Sections, p.(Laned).Lanes())
			for pass.Sections > 1 && repeatedShare(p, passes, pass, seconds) > mostRepeated {
				pass.Sections = pass.Sections * 2 / 3
			}
			cut = cut || pass.Sections > 1
		}
		passes, saved, seconds = append(passes, pass), saved+stage.KeepBytes, 0
	}
	if !cut {
		return nil, 0
	}
	return passes, saved
}

// repeatedShare estimates what a pass's sections add to its seconds, from the shared tasks of the middle one.
func repeatedShare(p Program, earlier []Pass, pass Pass, seconds float64) float64 {
	var repeated float64
	for s, made := range laneTasks(p, earlier, pass, pass.Sections/2, pass.Sections/2+1) {
		if stage := p.Stages()[s]; made.len() > 0 && !hasLanes(p, s) {
			repeated += stage.Seconds * (float64(pass.Sections*made.len())/float64(stage.Tasks) - 1)
		}
	}
	return repeated / seconds
}
