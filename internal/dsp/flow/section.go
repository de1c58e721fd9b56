package flow

import (
	"context"
	"slices"
)

// Section is a part of a long program that can be run as a program by itself. It has a share of
// the tasks of each stage of one Pass, and repeats those of its neighbours' that they need.
//
// Unless it is of the last pass, it ends with a stage that stores the pass's tiles in files,
// as rows of the result numbered Saved. Later sections read those. Tasks are the whole
// program's, so its results have the same bytes however it is cut.
type Section struct {
	whole Program
	// Read must be set before a task is run.
	Read SavedReader

	earlier []Pass
	pass    Pass
	number  int       // within the pass
	own     []taskSet // by the whole program's stage
	made    []taskSet
	taken   []taskSet
	stages  []Stage
	wholeOf []int // the whole program's number for each stage
	perFile int   // the tasks whose tiles are saved together; 0 in the last pass
}

// Sections returns how many there are in some passes.
func Sections(passes []Pass) (n int) {
	for _, pass := range passes {
		n += pass.Sections
	}
	return n
}

// NewSection returns one of a program's sections. They are numbered from 0, through all its passes.
func NewSection(whole Program, shape Shape, number int) *Section {
	passes, pass := shape.Passes, 0
	for ; number >= passes[pass].Sections; pass++ {
		number -= passes[pass].Sections
	}
	s := &Section{whole: whole, earlier: passes[:pass], pass: passes[pass], number: number}
	if s.pass.ByLanes {
		s.own = s.laneShares()
	} else {
		s.own = s.timeShares()
	}
	s.made, s.taken = closure(whole, s.earlier, lanesOf(whole, s.pass, number, number+1), s.Shares()...)
	for i, stage := range whole.Stages() {
		if s.made[i].len() > 0 {
			s.stages, s.wholeOf = append(s.stages, stage.scaled(s.made[i].len())), append(s.wholeOf, i)
		}
	}
	if !s.pass.ByLanes {
		s.stretchAxis()
	}
	if pass < len(passes)-1 {
		s.addSaving(shape.TaskMemory)
	}
	return s
}

// Shares lists the whole program's tasks that are this section's own. Each is in one section's list.
func (s *Section) Shares() (shares []Need) {
	for stage, own := range slices.Backward(s.own) {
		for _, run := range own {
			shares = append(shares, Need{Stage: stage, From: run.From, To: run.To})
		}
	}
	return shares
}

// firstStage returns that of the section's pass.
func (s *Section) firstStage() int {
	if len(s.earlier) == 0 {
		return 0
	}
	return s.earlier[len(s.earlier)-1].Stage + 1
}

// timeShares returns a section's own tasks, which are an equal run of each stage's.
func (s *Section) timeShares() []taskSet {
	own := make([]taskSet, len(s.whole.Stages()))
	for stage := s.firstStage(); stage <= s.pass.Stage; stage++ {
		tasks := s.whole.Stages()[stage].Tasks
		own[stage].add(Need{From: tasks * s.number / s.pass.Sections, To: tasks * (s.number + 1) / s.pass.Sections})
	}
	return own
}

// Left returns about what part of each of the whole program's stages is left to later sections.
func (s *Section) Left() []float64 {
	left := make([]float64, len(s.own))
	for stage := s.firstStage(); stage < len(left); stage++ {
		left[stage] = 1
		if stage <= s.pass.Stage {
			left[stage] -= float64(s.number+1) / float64(s.pass.Sections)
		}
	}
	return left
}

// scaled describes so many of a stage's tasks.
func (s Stage) scaled(tasks int) Stage {
	share := float64(tasks) / float64(s.Tasks)
	for _, bytes := range []*int64{&s.ReadBytes, &s.FetchBytes, &s.KeepBytes, &s.StoreBytes} {
		*bytes = int64(share * float64(*bytes))
	}
	s.Tasks, s.Seconds = tasks, share*s.Seconds
	return s
}

// stretchAxis makes the section's part of the axis run from 0 to 1. Each stage
// is placed by its longest run of tasks.
func (s *Section) stretchAxis() {
	spans := make([][2]float64, len(s.stages))
	from, to := 1.0, 0.0
	for i, number := range s.wholeOf {
		if stage := &s.whole.Stages()[number]; stage.Along {
			run := slices.MaxFunc(s.made[number], func(a, b taskRun) int { return a.To - a.From - (b.To - b.From) })
			half := (1 - stage.Margins[0] - stage.Margins[1]) / float64(2*stage.Tasks)
			spans[i] = [2]float64{stage.Position(run.From) - half, stage.Position(run.To-1) + half}
			from, to = min(from, spans[i][0]), max(to, spans[i][1])
		}
	}
	for i := range s.stages {
		if stage := &s.stages[i]; stage.Along && from < to {
			stage.Margins = [2]float64{(spans[i][0] - from) / (to - from), (to - spans[i][1]) / (to - from)}
			stage.Reach = min(1, stage.Reach/(to-from))
		}
	}
}

// Stages implements Program.
func (s *Section) Stages() []Stage { return s.stages }

// WholeStage returns the whole program's number for a stage. Saving counts as the stage that is saved.
func (s *Section) WholeStage(stage int) int { return s.wholeOf[min(stage, len(s.wholeOf)-1)] }

// Saves reports whether the section stores tiles, and not rows of the results.
func (s *Section) Saves() bool { return s.perFile > 0 }

func (s *Section) isSaving(t Task) bool { return t.Stage == len(s.wholeOf) }

// Whole returns the whole program's name for a task, and whether it is in the section's Shares.
// A task that saves goes by the first that it saves.
func (s *Section) Whole(t Task) (_ Task, own bool) {
	stage := s.WholeStage(t.Stage)
	if s.isSaving(t) {
		return Task{stage, s.made[stage].at(t.Index * s.perFile)}, false
	}
	t = Task{stage, s.made[stage].at(t.Index)}
	return t, s.own[stage].has(t.Index)
}

// Local is the inverse of Whole.
func (s *Section) Local(t Task) Task {
	return Task{slices.Index(s.wholeOf, t.Stage), s.made[t.Stage].rank(t.Index)}
}

// Needs implements Program.
func (s *Section) Needs(t Task) (needs []Need) {
	if s.isSaving(t) {
		return []Need{s.savedBy(t)}
	}
	t, _ = s.Whole(t)
	for _, need := range s.whole.Needs(t) {
		if need.From < need.To && !ends(s.earlier, need.Stage) {
			first, end := s.Local(Task{need.Stage, need.From}), s.Local(Task{need.Stage, need.To})
			needs = append(needs, Need{first.Stage, first.Index, end.Index, need.Tile})
		}
	}
	return needs
}

// Reads implements Program.
func (s *Section) Reads(t Task) []Read {
	if s.isSaving(t) {
		return nil
	}
	t, _ = s.Whole(t)
	return s.whole.Reads(t)
}

// Run implements Program.
func (s *Section) Run(ctx context.Context, t Task, env Env) (Proof, error) {
	if s.isSaving(t) {
		return nil, s.save(ctx, t, env)
	}
	t, _ = s.Whole(t)
	inner := &sectionEnv{Env: env, section: s, counted: s.Saves() && t.Stage == s.pass.Stage}
	proof, err := s.whole.Run(ctx, t, inner)
	if inner.counted && !inner.kept {
		inner.Keep(nil)
	}
	return proof, err
}

// Check finds nothing, since only the whole program's sums balance. Its Check
// must be given the proofs of every section's Shares.
func (s *Section) Check([][]Proof) error { return nil }

// sectionEnv gives a task the world of the whole program.
type sectionEnv struct {
	Env
	section *Section
	counted bool // its tiles are to be saved
	kept    bool
}

func (e *sectionEnv) Keep(sizes []int) [][]byte {
	if e.kept = true; e.counted {
		return keepCounted(e.Env, sizes)
	}
	return e.Env.Keep(sizes)
}

func (e *sectionEnv) Fetch(ctx context.Context, parts []Part) ([][]byte, error) {
	s := e.section
	var live, saved []Part
	for _, part := range parts {
		if ends(s.earlier, part.Stage) {
			saved = append(saved, part)
		} else {
			part.Task = s.Local(part.Task)
			live = append(live, part)
		}
	}
	if len(saved) == 0 {
		return e.Env.Fetch(ctx, live)
	}
	read, err := s.Read.fetch(ctx, e.Env, saved)
	if err != nil || len(live) == 0 {
		return read, err
	}
	fetched, err := e.Env.Fetch(ctx, live)
	if err != nil {
		return nil, err
	}
	all := make([][]byte, len(parts))
	for i, part := range parts {
		if ends(s.earlier, part.Stage) {
			all[i], read = read[0], read[1:]
		} else {
			all[i], fetched = fetched[0], fetched[1:]
		}
	}
	return all, nil
}
