package schedule

import (
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/ledger"
)

const (
	// A node is judged by as much past work as window times what it has left, so that a moment's stall moves little.
	window = 0.5
	// priorTasks is how many results the planner's expectation counts for.
	priorTasks = 2
	// leastDiskTime is the seconds of a disk that the expectation counts for at least. The kernel may pause a thread for as long.
	leastDiskTime = 0.01
	// silent times as long as expected without a result shows that a node has all but stopped.
	silent = 3
	// Sending goes before arithmetic, and so excuses silence, up to this part of it.
	mostExcused = 0.75
)

// meters time a node's processors and disks by what its tasks report. Unlike its pace, they leave out all
// waits for other nodes, so a slow node's neighbours do not seem slow too.
type meters struct {
	cpu, disk record
	// believed is its slowness at the last snapshot, and sending the seconds that it then needed to send what others will fetch.
	believed ledger.Slowness
	sending  float64
	lateness float64 // its end over the mean, likewise
	stalled  float64 // see ledger.Node
	// handled is the usual core-seconds of moving bytes that no result has yet been credited with.
	handled float64
	// served is the seconds of sending that it has been asked for since lastResult.
	served     float64
	lastResult time.Duration
}

// meter enters a finished attempt in its node's meters.
func (s *Schedule) meter(a *Attempt) {
	w, st := a.worker, &s.stages[a.Stage]
	p, since := &st.advice.Prices, s.now-w.lastResult
	w.lastResult, w.served = s.now, 0
	if a.OnCore == 0 || p.Core == 0 || s.isEmpty(a.Task) {
		return
	}
	// Bytes that moved while its tasks were on the cores slowed them, and do not show that the node is slow.
	spent := a.OnCore.Seconds()
	busy := min(1, spent/float64(w.Cores)/max(leastUsual, since.Seconds()))
	share := w.handled / float64(1+len(w.running))
	earned := p.Core + min(busy*share, spent)
	w.handled -= share
	st.metered++
	st.scale += (spent/earned/w.Slow.CPU - st.scale) / float64(min(st.metered, 2*w.Slots*len(s.order)))

	var left ledger.Usage
	for i := range w.queues {
		left.Add(window*float64(w.queues[i].idle), &s.stages[i].advice.Prices.Own)
	}
	w.cpu.spent += spent / st.scale
	w.cpu.earn(earned, max(float64(w.Slots)*earned, left.CPU))
	if usual := p.Own.Disk + a.read*p.Read.Disk; usual > 0 && a.OnDisk > 0 {
		w.disk.spent += a.OnDisk.Seconds()
		w.disk.earn(usual, max(float64(w.Slots)*usual, left.Disk))
	}
}

// isEmpty reports whether a task is known to have nothing to do.
func (s *Schedule) isEmpty(t flow.Task) bool {
	l := s.stages[t.Stage].lane
	return l.graph != nil && l.graph.Task(int(s.task(t).entry)).Empty
}

// creditTraffic notes at both ends the bytes that a new attempt will move. They move even if it is beaten.
func (s *Schedule) creditTraffic(a *Attempt) {
	w, st := a.worker, &s.stages[a.Stage]
	l, p := st.lane, &st.advice.Prices
	if s.isEmpty(a.Task) {
		return
	}
	w.handled += p.Own.CPU - p.Core + p.Copy.CPU*float64(len(s.order))
	if l.solution == nil {
		a.read = float64(st.ReadBytes) / float64(st.Tasks)
		return
	}
	carry := func(node int32, bytes float64) {
		if from := s.workers[int(node)]; from != nil && from != w {
			credit(from, w, bytes, p)
		}
	}
	entry := int(s.task(a.Task).entry)
	for k, rows := range l.graph.Task(entry).Rows {
		if slices.Contains(rows.Nodes[:], w.Node) {
			a.read += rows.Bytes
		} else {
			carry(l.solution.Sources.Of(l.graph, entry)[k], rows.Bytes)
		}
	}
	for _, tile := range l.graph.Task(entry).Tiles {
		carry(int32(s.HolderFor(l.tasks[tile.Task], w.Node)), float64(tile.Bytes))
	}
}

// credit notes at both ends some bytes that will move.
func credit(from, to *worker, bytes float64, p *ledger.Prices) {
	from.handled, to.handled = from.handled+bytes*p.Send.CPU, to.handled+bytes*p.Receive.CPU
	from.served += bytes * max(p.Send.Out*from.believed.Link, p.Send.CPU)
}

// judge sets each worker's believed slowness: what the planner expected, as corrected by its tasks.
func (s *Schedule) judge(l *lane) {
	var disks, silences []float64
	// A few short reads that were preempted must not make all of a node's writes seem slow.
	diskPrior := max(leastDiskTime, s.stages[l.stages[len(l.stages)-1]].advice.Prices.Own.Disk)
	diskSlowness := func(w *worker) float64 { return (w.disk.spent + w.Slow.Disk*diskPrior) / (w.disk.earned + diskPrior) }
	for _, w := range s.order {
		if len(w.running) > 0 {
			silences = append(silences, s.silence(w, l))
		}
		if w.disk.earned > 0 {
			disks = append(disks, diskSlowness(w))
		}
	}
	usualDisk, usualSilence := lowerMedian(disks, 1), max(1, lowerMedian(append(silences, 1), 1))
	prior := priorTasks * s.stages[l.stages[0]].prices().Own.CPU
	for _, w := range s.order {
		slow := w.Slow
		slow.CPU = (w.cpu.spent + slow.CPU*prior) / (w.cpu.earned + prior)
		// A disk's times are too scattered to show less than plain slowness.
		if disk := diskSlowness(w); w.disk.earned > 0 && disk > slowFactor*usualDisk {
			slow.Disk = max(1, disk)
		}
		// A node that has all but stopped reports nothing, so only its silence shows it.
		w.stalled = 0
		if silence := s.silence(w, l); silence > silent*max(slow.Most(), usualSilence) {
			w.stalled = silence / usualSilence / slow.CPU
		}
		w.believed = s.withAilments(w.Node, slow)
	}
}

// withAilments raises a node's slowness to that of its ailing parts. Nothing else shows a link that slows in mid-job.
func (s *Schedule) withAilments(node int, slow ledger.Slowness) ledger.Slowness {
	if s.graph.Ailing == nil {
		return slow
	}
	ailing := s.graph.Ailing(node)
	return ledger.Slowness{CPU: max(slow.CPU, ailing.CPU), Disk: max(slow.Disk, ailing.Disk), Link: max(slow.Link, ailing.Link)}
}

// silence returns how long a node has given no result, over the time of as many of a lane's longest tasks as it is running.
func (s *Schedule) silence(w *worker, l *lane) float64 {
	if len(w.running) == 0 {
		return 0
	}
	oldest := &s.stages[w.running[0].Stage]
	usual := oldest.usual
	if oldest.results == 0 {
		if usual = misjudged * oldest.advice.Work.Seconds(); usual == 0 {
			return 0
		}
	}
	for _, i := range l.stages {
		usual = max(usual, s.stages[i].usual, s.stages[i].advice.Work.Seconds())
	}
	seconds := (s.now - max(w.lastResult, w.running[0].Start)).Seconds()
	return (seconds - min(w.served, mostExcused*seconds)) / (w.sharers() * usual)
}

// lowerMedian sorts some values and returns their median, or none if there are none.
func lowerMedian(values []float64, none float64) float64 {
	if slices.Sort(values); len(values) == 0 {
		return none
	}
	return values[(len(values)-1)/2]
}
