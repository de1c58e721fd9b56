package health

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

const ms = time.Millisecond

// machine is a node as it truly is.
type machine struct {
	answer, disk time.Duration
	link         [2]time.Duration // for a probe
	overslept    time.Duration
	deaf         bool
	Load
}

func alike(nodes int, scale time.Duration) []machine {
	return slices.Repeat([]machine{{answer: scale, disk: scale, link: [2]time.Duration{scale, scale}}}, nodes)
}

// reports returns what a ring of machines would say. Each has one segment, of its own number.
func reports(ring []machine) Neighbourhood {
	h := Neighbourhood{}
	for id, m := range ring {
		r := Report{Node: id, Load: m.Load, Overslept: m.overslept, Seen: map[int]Sighting{}, Disks: map[int][]time.Duration{id: slices.Repeat([]time.Duration{m.disk}, KeptDiskRounds)}}
		for k := 1; k <= min(Witnesses, len(ring)-1); k++ {
			other := (id + k) % len(ring)
			o := ring[other]
			r.Seen[other] = Sighting{
				Boot:  "first",
				Pings: slices.Repeat([]time.Duration{max(m.answer, o.answer)}, KeptPings),
				Probe: [2]time.Duration{max(m.link[Out], o.link[In]), max(m.link[In], o.link[Out])},
			}
			if o.deaf {
				r.Seen[other] = Sighting{Silent: true}
			}
		}
		h[id] = r
	}
	return h
}

var epoch = time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC)

func evidence(h Neighbourhood, node int) Evidence {
	return Evidence{At: epoch, Node: node, Segments: []int{node}, Standing: Standing{Live: true}, Boot: "first", Reports: h}
}

func judgeAll(h Neighbourhood) (found []string) {
	for node := range len(h) {
		_, verdicts := Judge(History{}, evidence(h, node))
		for _, v := range verdicts {
			found = append(found, fmt.Sprint(v.Node, " ", v.Part, " ", v.State))
		}
	}
	return found
}

func TestOnlyThePartAtFaultIsMarked(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(*machine)
		want  []string
	}{
		"a slow link":                 {func(m *machine) { m.link = [2]time.Duration{50 * ms, 50 * ms} }, []string{"2 link slow"}},
		"a slow link with full queue": {func(m *machine) { m.link[In], m.answer, m.Carried[In] = 400*ms, 100*ms, 1.2e6 }, []string{"2 link slow"}},
		"slow in, and busy out":       {func(m *machine) { m.link[In], m.Carried[Out] = 100*ms, 100e6 }, []string{"2 link slow"}},
		"a slow link on a busy node":  {func(m *machine) { m.link[Out], m.Computing = 50*ms, true }, []string{"2 link slow"}},
		"a slow disk":                 {func(m *machine) { m.disk = 200 * ms }, []string{"2 disk slow"}},
		"a stutter":                   {func(m *machine) { m.answer, m.disk = 150*ms, 150*ms }, []string{"2 node slow"}},
		"a stutter with much traffic": {func(m *machine) { m.answer, m.overslept, m.Carried[In] = 150*ms, 150*ms, 50e6 }, []string{"2 node slow"}},
		"a node that takes no calls":  {func(m *machine) { m.deaf = true }, []string{"2 link down"}},
		"a full link": {func(m *machine) {
			m.link, m.answer, m.Carried[In] = [2]time.Duration{900 * ms, 300 * ms}, 100*ms, 120e6
		}, nil},
		"a full link with fair queue": {func(m *machine) { m.link[In], m.Carried[In] = 80*ms, 120e6 }, nil},
		"hard work":                   {func(m *machine) { m.link, m.answer, m.Computing = [2]time.Duration{300 * ms, 300 * ms}, 100*ms, true }, nil},
		"processor hogs":              {func(m *machine) { m.link, m.answer, m.disk = [2]time.Duration{20 * ms, 20 * ms}, 30*ms, 30*ms }, nil},
		"a hard disk among quick":     {func(m *machine) { m.disk = 15 * ms }, nil},
	} {
		for _, nodes := range []int{3, 4, 12} {
			ring := alike(nodes, ms/2)
			c.fault(&ring[2])
			if got := judgeAll(reports(ring)); !slices.Equal(got, c.want) {
				t.Errorf("%s, of %d nodes: got %q, want %q", name, nodes, got, c.want)
			}
		}
	}
}

func TestAClusterThatIsSlowAllOverMarksNobody(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		ring, scale := alike(2+random.IntN(12), 0), ms<<random.IntN(12)
		draw := func() time.Duration { return scale + time.Duration(random.Int64N(int64(4*scale))) }
		for i := range ring {
			ring[i] = machine{answer: draw(), disk: draw(), link: [2]time.Duration{draw(), draw()}}
		}
		if got := judgeAll(reports(ring)); got != nil {
			t.Fatalf("%+v gave %q", ring, got)
		}
	}
}

func TestNoOneReportCondemnsAnotherNode(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 500 {
		h := reports(alike(2+random.IntN(8), ms/2))
		for other := range h[0].Seen {
			late := ms << random.IntN(14)
			h[0].Seen[other] = Sighting{Pings: slices.Repeat([]time.Duration{ms << random.IntN(14)}, KeptPings), Probe: [2]time.Duration{late, late}}
			if random.IntN(3) == 0 {
				h[0].Seen[other] = Sighting{Silent: true}
			}
		}
		for node := 1; node < len(h); node++ {
			for _, heard := range []Neighbourhood{h, {0: h[0]}, {0: h[0], node: h[node]}} {
				if _, got := Judge(History{}, evidence(heard, node)); got != nil {
					t.Fatalf("%+v gave %v", heard, got)
				}
			}
		}
	}
}

// watch judges node 2 once a second.
type watch struct {
	history History
	Evidence
	changes int
}

func newWatch() *watch { return &watch{Evidence: evidence(reports(alike(6, ms/2)), 2)} }

// pass returns for how many of some seconds the node had a verdict.
func (w *watch) pass(seconds int) (marked int) {
	for range seconds {
		before := w.Verdicts
		w.At = w.At.Add(time.Second)
		w.history, w.Verdicts = Judge(w.history, w.Evidence)
		if marked += min(1, len(w.Verdicts)); !slices.Equal(before, w.Verdicts) {
			w.changes++
		}
	}
	return marked
}

func (w *watch) setDisk(took time.Duration) {
	w.Reports[2].Disks[2] = slices.Repeat([]time.Duration{took}, KeptDiskRounds)
}

// sight sets what every witness has seen.
func (w *watch) sight(s Sighting) {
	for _, r := range w.Reports {
		if _, watches := r.Seen[w.Node]; watches {
			r.Seen[w.Node] = s
		}
	}
}

// restart has a new process take the node's place, and answer.
func (w *watch) restart() {
	w.Live, w.Boot = true, w.At.String()
	w.sight(Sighting{Boot: w.Boot})
}

func (w *watch) outage(down, up int) (marked int) {
	w.Live, w.Boot = false, ""
	marked = w.pass(down)
	w.restart()
	return marked + w.pass(up)
}

func TestEachRelapseDoublesTheWaitToReturn(t *testing.T) {
	w := newWatch()
	for _, want := range []int{9, 19, 39, 79, 159, 319, 599, 9} {
		w.setDisk(200 * ms)
		w.pass(5)
		w.setDisk(ms)
		if got := w.pass(want + 5); got != want {
			t.Fatalf("it stayed marked for %d s, want %d", got, want)
		}
	}
}

func TestAPartNearTheLimitIsMarkedOnce(t *testing.T) {
	w := newWatch()
	for i := range 20 {
		w.setDisk([]time.Duration{30 * ms, 20 * ms, 60 * ms}[i%3])
		w.pass(60)
	}
	if w.changes != 1 {
		t.Errorf("the verdict changed %d times", w.changes)
	}
}

func TestANodeFlapsFromItsThirdOutageUntilItHasLongBeenUp(t *testing.T) {
	w := newWatch()
	if w.outage(300, 1)+w.outage(8, 12)+w.outage(8, 12) > 0 {
		t.Fatalf("a late start and two restarts gave %v", w.Verdicts)
	}
	if got := w.outage(8, 2) + w.outage(8, 2); got != 20 || w.Verdicts[0].State != Flapping || w.Verdicts[0].AwaySeconds != 29 {
		t.Fatalf("marked for %d s of 20, with %+v", got, w.Verdicts)
	}
	if got := w.pass(700); got < 110 || got > 120 {
		t.Errorf("it stayed marked for %d s", got)
	}
	if w.outage(8, 2) > 0 {
		t.Errorf("old outages still count: %v", w.Verdicts)
	}
}

func TestANodeThatGoesAgainAtOnceIsFlapping(t *testing.T) {
	w := newWatch()
	if w.pass(1)+w.outage(4, 2) != 0 || w.outage(4, 2) != 6 {
		t.Errorf("the verdicts are %v", w.Verdicts)
	}
}

func TestOneRestartIsOneOutageInWhateverOrderItShows(t *testing.T) {
	news := map[string]func(*watch){
		"silent":  func(w *watch) { w.sight(Sighting{Silent: true}) },
		"refuses": func(w *watch) { w.sight(Sighting{}) }, // as a process does while it waits for the catalog
		"answers": func(w *watch) { w.sight(Sighting{Boot: "second"}) },
		"lapses":  func(w *watch) { w.Live, w.Boot = false, "" },
		"joins":   func(w *watch) { w.Live, w.Boot = true, "second" },
	}
	for _, order := range []string{
		"silent lapses joins answers",
		"silent refuses lapses joins answers",
		"silent refuses joins answers",
		"silent answers joins",
		"joins silent answers",
	} {
		w := newWatch()
		marked := w.pass(1)
		for what := range strings.FieldsSeq(order) {
			news[what](w)
			w.pass(1)
		}
		if marked += w.pass(1); marked > 0 {
			t.Errorf("%s: the verdicts are %v", order, w.Verdicts)
		} else if w.outage(1, 1) == 0 {
			t.Errorf("%s: a second restart was not flapping", order)
		}
	}
}

func TestAnOutageBeforeANodesFirstAnswerCounts(t *testing.T) {
	w := newWatch()
	boot := w.Boot
	w.sight(Sighting{})
	for _, live := range []bool{false, true, false, true} { // the wait for its first start, and a cut
		w.Live = live
		w.pass(1)
	}
	w.sight(Sighting{Boot: boot})
	if w.pass(1) > 0 {
		t.Errorf("after one outage the verdicts are %v", w.Verdicts)
	} else if w.outage(1, 1) == 0 {
		t.Error("a second outage was not flapping")
	}
}

func TestANodeThatKeepsDyingBeforeItAnswersIsFlapping(t *testing.T) {
	w := newWatch()
	w.pass(1)
	w.sight(Sighting{})
	for range 5 {
		w.Live, w.Boot = false, ""
		w.pass(3)
		w.Live, w.Boot = true, w.At.String()
		w.pass(1)
	}
	if len(w.Verdicts) != 1 || w.Verdicts[0].State != Flapping || w.Verdicts[0].AwaySeconds < 14 {
		t.Errorf("the verdicts are %+v", w.Verdicts)
	}
}

func TestEveryKindOfOutageCountsButMaintenance(t *testing.T) {
	for name, c := range map[string]struct {
		toggle func(w *watch, away bool)
		want   []string
	}{
		"quick restarts": {func(w *watch, _ bool) { w.restart() }, []string{"node flapping"}},
		"short cuts": {func(w *watch, away bool) {
			ring := alike(6, ms/2)
			ring[2].deaf = away
			w.Reports = reports(ring)
		}, []string{"node flapping"}},
		"a loose disk": {func(w *watch, away bool) { w.Failed = map[bool][]int{true: {2}}[away] }, []string{"disk flapping"}},
		"maintenance":  {func(w *watch, away bool) { w.Live, w.Maintained = !away, true }, nil},
	} {
		w := newWatch()
		for i := range 7 {
			c.toggle(w, i%2 == 1)
			w.pass(2)
		}
		var got []string
		for _, v := range w.Verdicts {
			got = append(got, fmt.Sprint(v.Part, " ", v.State))
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestANewWitnessKeepsTheVerdictsThatStandAndThenLiftsThem(t *testing.T) {
	w := newWatch()
	w.setDisk(200 * ms)
	for range 4 {
		w.outage(3, 1)
	}
	standing := w.Verdicts
	w.setDisk(ms)
	w.history = History{}
	if w.pass(5); len(standing) != 2 || !slices.Equal(w.Verdicts, standing) {
		t.Errorf("%v became %v", standing, w.Verdicts)
	}
	if w.pass(60); w.Verdicts != nil {
		t.Errorf("%v still stands", w.Verdicts)
	}
}

func TestAPictureSetsAsideVerdictsAgainstMostNodes(t *testing.T) {
	nodes := slices.Repeat([]Standing{{Live: true}}, 5)
	nodes[4] = Standing{Failed: []int{9}}
	nodes[0].Verdicts = []Verdict{{Part: OfNode, State: Flapping}, {Part: OfLink, State: Slow}}
	nodes[1].Verdicts = []Verdict{{Node: 1, Part: OfDisk, Segment: 3, State: Slow}}
	states := func(p *Picture) string {
		return fmt.Sprintln(p.Node(0), p.Node(1), p.Sound(1), p.Disk(3), p.Node(4), p.Disk(9))
	}
	if got := states(NewPicture(nodes)); got != "flapping sound false slow down down\n" {
		t.Errorf("with two of four marked: %s", got)
	}
	nodes[2].Verdicts = nodes[0].Verdicts
	if got := states(NewPicture(nodes)); got != "sound sound true sound down down\n" {
		t.Errorf("with three of four marked: %s", got)
	}
}

func TestAProbeIsComparedOnlyWithProbes(t *testing.T) {
	for probe, slow := range map[time.Duration]bool{37 * time.Millisecond: false, 500 * time.Millisecond: true} {
		h := Neighbourhood{0: {Disks: map[int][]time.Duration{0: {probe, probe, probe}}, Probes: map[int]Probe{0: {probe, true}}}}
		for node := 1; node < 4; node++ { // these have lately removed files
			h[node] = Report{Disks: map[int][]time.Duration{node: {2 * time.Millisecond}}, Probes: map[int]Probe{node: {Took: 35 * time.Millisecond}}}
		}
		if f := h.disk(0, 0); f.slow != slow {
			t.Errorf("%+v", f)
		}
	}
}
