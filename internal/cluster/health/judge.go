package health

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// A slow part stays marked for leastHold after it was last found slow. Each relapse within memory doubles that.
	leastHold = 10 * time.Second
	// memory is how long an outage or a slow spell counts against a part, and the longest hold.
	memory = 10 * time.Minute
	// A part is flapping from the flapOutages-th outage in a run, or from one that comes within leastHold of a return.
	// That lasts until it has been up for flapHold times as long as it was away.
	flapOutages, flapHold = 3, 4
	// A part that is up works off its time away, at 1/forgiveness of the pace at which that grew.
	forgiveness = 10
)

// Evidence is all that is known of one node at a moment.
type Evidence struct {
	At       time.Time
	Node     int
	Segments []int
	Standing
	// Boot identifies its process, if it is Live.
	Boot string
	// Maintained says that it is under maintenance, so that an outage does not count against it.
	Maintained bool
	Reports    Neighbourhood
	// Distant has the Load.DiskPerMiB of the witness's Distant nodes, or 0 where that is not known.
	Distant [DistantNodes]time.Duration
}

// History is what a witness remembers of a node. It is immutable. The zero History is that of a new witness.
type History struct {
	at    time.Time
	boot  string // of the last process that was live
	parts []part
}

// part is the history of a process, a link or a disk.
type part struct {
	name Verdict // with no state

	slow     finding // the one by which it is marked, if it is
	lastSlow time.Time
	hold     time.Duration

	down     bool
	lastDown time.Time
	outages  int
	relapsed bool // the last outage came within leastHold of a return
	begun    bool // a new process has begun in this outage. If another does, that one has gone too
	// away is its time down in this run of outages, and told is what that was when it last went or came.
	away, told time.Duration
}

// Judge adds a moment's evidence to a node's history, and returns the verdicts against its parts.
// A new witness begins from the verdicts that stand.
//
// Invariants:
//  1. A part is slow only beside its peers: if all take equally long, none is marked, however long that is.
//  2. No one node's report can mark another's process or link.
//  3. A link that carries much, or a process that computes hard, is not marked for the delay that this causes.
//  4. A slow part stays marked until it is found quick, and at least leastHold after it was last found slow.
//  5. The verdicts change only when a state does, a flapping part goes or comes, or a slow one becomes much slower.
//  6. A node's outage lasts until the process that has its place in the catalog answers a ping. So a restart is one outage,
//     in whatever order the pings and the catalog tell of it.
func Judge(before History, e Evidence) (after History, verdicts []Verdict) {
	after = History{at: e.At, boot: cmp.Or(e.Boot, before.boot)}
	elapsed := e.At.Sub(before.at)
	judge := func(name Verdict, f finding, down, restarted bool) {
		p := before.part(name, e)
		p.noteSpeed(f, e.At)
		p.notePresence(down && !e.Maintained, restarted && !e.Maintained, e.At, elapsed)
		after.parts = append(after.parts, p)
		if v := p.verdict(e.At); v.State == Flapping || v.State == Slow && e.Live && !down {
			verdicts = append(verdicts, v)
		}
	}

	link, process := e.Reports.link(e.Node), e.Reports.process(e.Node)
	sync, wake := e.Reports.lag(e.Node)
	if wake.slow {
		process = wake
	}
	linkName, silent := Verdict{Node: e.Node, Part: OfLink, Segment: NoSegment}, e.Live && e.Reports.silent(e.Node)
	judge(linkName, link, false, false)
	if len(verdicts) > 0 { // a slow link delays small calls too
		process = finding{quick: true}
	}
	if silent {
		linkName.State, linkName.Evidence = Down, "it keeps its place in the catalog, but the nodes that watch it can't call it"
		verdicts = []Verdict{linkName}
	}
	// From outside, a link that comes and goes looks like a process that does.
	nodeName, restarted := Verdict{Node: e.Node, Part: OfNode, Segment: NoSegment}, e.Live && before.boot != "" && e.Boot != before.boot
	awaited := (restarted || before.part(nodeName, e).inOutage()) && !e.Reports.answered(e.Node, e.Boot)
	judge(nodeName, process, !e.Live || silent || awaited, restarted)
	judge(Verdict{Node: e.Node, Part: OfCatalog, Segment: NoSegment}, sync, false, false)
	judge(Verdict{Node: e.Node, Part: OfThroughput, Segment: NoSegment}, e.Reports.throughput(e.Node, e.Distant), false, false)
	for _, segment := range e.Segments {
		judge(Verdict{Node: e.Node, Part: OfDisk, Segment: segment}, e.Reports.disk(e.Node, segment), slices.Contains(e.Failed, segment), false)
	}
	return after, verdicts
}

func samePart(a, b Verdict) bool { return a.Part == b.Part && a.Segment == b.Segment }

// part returns the history of a part. If there is none, it makes one up that explains any verdict that stands.
func (h History) part(name Verdict, e Evidence) part {
	if i := slices.IndexFunc(h.parts, func(p part) bool { return samePart(p.name, name) }); i >= 0 {
		return h.parts[i]
	}
	// An outage that is under way may be the wait for a first start.
	p := part{name: name, down: name.Part == OfNode && !e.Live}
	for _, v := range e.Verdicts {
		if samePart(v, name) && v.State == Slow {
			p.noteSpeed(finding{slow: true, factor: v.Factor, evidence: v.Evidence}, e.At)
		} else if samePart(v, name) && v.State == Flapping {
			p.away = time.Duration(v.AwaySeconds * float64(time.Second))
			p.outages, p.lastDown, p.told = flapOutages, e.At, p.away
		}
	}
	return p
}

// inOutage reports whether it is down, and not merely awaiting its first start.
func (p part) inOutage() bool { return p.down && p.outages > 0 }

func (p *part) noteSpeed(f finding, now time.Time) {
	since := now.Sub(p.lastSlow)
	if !f.slow {
		if f.quick && since >= p.hold {
			p.slow = finding{}
		}
		return
	}
	if since > memory {
		p.hold = leastHold
	} else if !p.slow.slow {
		p.hold = min(2*p.hold, memory)
	}
	if f.factor > 4*p.slow.factor {
		p.slow = f
	}
	p.lastSlow = now
}

func (p *part) notePresence(down, restarted bool, now time.Time, elapsed time.Duration) {
	switch {
	case p.inOutage():
		p.away += elapsed
	case now.Sub(p.lastDown) > memory:
		p.outages, p.relapsed, p.away = 0, false, 0
	default:
		p.away = max(0, p.away-elapsed/forgiveness)
	}
	if !p.down && down || restarted && (!p.down || p.begun) {
		p.relapsed = p.outages > 0 && now.Sub(p.lastDown) < leastHold
		p.outages++
	}
	if down != p.down || restarted {
		p.told = p.away
	}
	if down || p.down || restarted {
		p.lastDown = now
	}
	p.down, p.begun = down, down && (p.begun || restarted)
}

func (p *part) verdict(now time.Time) Verdict {
	v := p.name
	switch {
	case (p.outages >= flapOutages || p.relapsed) && now.Sub(p.lastDown) < max(leastHold, flapHold*p.told):
		v.State, v.AwaySeconds = Flapping, math.Round(p.told.Seconds())
		v.Evidence = fmt.Sprintf("it has lately gone away %d times, for %.0f s in all", p.outages, v.AwaySeconds)
	case p.slow.slow:
		v.State, v.Factor, v.Evidence = Slow, math.Round(p.slow.factor), p.slow.evidence
	default:
		v.State = Sound
	}
	return v
}
