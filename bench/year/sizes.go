package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// What a hundredth of a year holds.
const (
	versionsPerScale = 10_000
	jobsPerScale     = 10_000
	filesPerScale    = 2_070 // on each segment
	piecesPerScale   = 6_866 // of 8 MiB, in the longest recording
)

// commands are split at "|". HOUR has batches of 64 MiB, PIPED and OPEN of 8 MiB, and NAME has ten versions.
var commands = []string{
	"cluster|status", "catalog|status", "user|quota|admin", "info|small", "info|NAME", "info|HOUR", "info|PIPED", "info|OPEN",
	"list|NAME", "list|--versions|NAME", "list|OPEN", "list|--trash", "jobs|--limit=1", "jobs|--active", "jobs|--user=nobody", "job|JOB",
	"check|small", "export|small|-o|small.npy", "dedisperse|small|--dm=1|--into=again",
	"dedisperse|HOUR|--dm=10|--from=0.01|--duration=0.05|--explain", "dedisperse|PIPED|--dm=10|--from=0.01|--duration=0.05|--explain",
	"dedisperse|HOUR|--dm=10|--output=filterbank|--channels=256|--explain",
	"sql|SELECT * FROM signals WHERE name = 'NAME'", "sql|SELECT * FROM signals LIMIT 1", "sql|SELECT * FROM versions WHERE name = 'NAME' AND version = 1",
	"sql|SELECT * FROM skew WHERE name = 'PIPED'", "sql|SELECT * FROM trash", "sql|SELECT * FROM segments", "sql|SELECT * FROM nodes", "sql|SELECT * FROM quotas",
	"sql|SELECT * FROM jobs LIMIT 1", "sql|SELECT * FROM queue", "sql|SELECT * FROM signal_rows('PIPED') LIMIT 1", "sql|SELECT * FROM gaps('PIPED', 0, 1000000)",
	"sql|SELECT count(*) FROM signals",
}

// sizes grows a cluster through some scales. The machine's load may vary, so each command is run in turn there and on
// one that is nearly empty. A directory that has reached a scale can be measured at it again.
func sizes(s *site, scales []string) {
	if len(scales) == 0 {
		scales = []string{"1", "10", "100"}
	}
	empty := start(s.program, filepath.Join(s.scratch, "empty"), len(s.Nodes))
	defer empty.run("cluster", "stop")
	both := pair{newFiller(empty), newFiller(s)}
	for _, text := range scales {
		fmt.Println("scale", text)
		text, fewer, _ := strings.Cut(text, "/")
		scale := must(strconv.Atoi(text))
		both[0].grow(0, 100)
		both[1].grow(scale, must(strconv.Atoi(cmp.Or(fewer, strconv.Itoa(scale*versionsPerScale)))))
		both.each(func(f *filler) { f.run("cluster", "stop") })
		both.compare("cluster|start", 1)
		both.each((*filler).awaitIdle)
		for _, command := range commands {
			both.compare(command, 7)
		}
		both.compare("close|OPEN", 1)
		both.compare("drop|--purge|OPEN", 1)
		s.reportMemory()
		both.each(func(f *filler) { check(f.Stop(ctx, f.Nodes[2])) })
		time.Sleep(5 * time.Second) // for its lease to end
		fmt.Println("with a node down")
		both.compare("cluster|status", 5)
		both.compare("cluster|start", 1)
		s.awaitIdle()
		s.reportMemory()
	}
}

func (f *filler) grow(scale, versions int) {
	pieces, last := max(64, scale*piecesPerScale), f.scale
	f.scale, f.open = scale, fmt.Sprint("open", time.Now().UnixMilli())
	f.addRecording(f.open, pieces, 8<<20, true)
	if _, err := f.admin.Info(ctx, f.named("HOUR")); err == nil {
		return
	}
	var filling sync.WaitGroup
	filling.Go(func() { f.addJobs(max(1, scale*jobsPerScale)) })
	f.addVersions(versions, (scale-last)*filesPerScale*len(f.Nodes)/2)
	filling.Wait()
	f.addRecording(f.named("PIPED"), pieces, 8<<20, false)
	f.addRecording(f.named("HOUR"), pieces/8, 64<<20, false)
}

func (f *filler) named(command string) string {
	return strings.NewReplacer("NAME", "s000005", "HOUR", fmt.Sprintf("hour%d-", f.scale), "PIPED", fmt.Sprintf("piped%d-", f.scale), "OPEN", f.open, "JOB", f.job.ID).Replace(command)
}

// pair is the empty cluster and the full one.
type pair [2]*filler

func (p pair) each(do func(*filler)) {
	do(p[0])
	do(p[1])
}

// compare prints a command's median times over some runs, or over fewer if they are long.
func (p pair) compare(command string, runs int) {
	var times [2][]time.Duration
	var out string
	for began := time.Now(); len(times[0]) < runs && time.Since(began) < 5*time.Second; {
		for i, f := range p {
			times[i] = append(times[i], timed(func() { out = f.run(strings.Split(f.named(command), "|")...) }))
		}
	}
	empty, full := median(times[0]), median(times[1])
	fmt.Printf("%8v %8v %5.1f times, first %8v, %5d bytes: %s\n", empty, full, full.Seconds()/empty.Seconds(), median(times[1][:1]), len(out), strings.ReplaceAll(command, "|", " "))
}

// processes returns each node's process, and those of their catalog members.
func (s *site) processes() (nodes, members []procfs.Proc) {
	for _, n := range s.Nodes {
		pid := must(s.PID(n.ID))
		nodes = append(nodes, must(procfs.NewProc(pid)))
		for _, thread := range must(procfs.AllThreads(pid)) {
			children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/children", pid, thread.PID)) // the thread may have ended
			for child := range strings.FieldsSeq(string(children)) {
				members = append(members, must(procfs.NewProc(must(strconv.Atoi(child)))))
			}
		}
	}
	return nodes, members
}

func (s *site) reportMemory() {
	nodes, members := s.processes()
	for i, processes := range [][]procfs.Proc{nodes, members} {
		var peak, own uint64
		for _, p := range processes {
			status := must(p.NewStatus())
			peak, own = max(peak, status.VmHWM), max(own, status.RssAnon)
		}
		fmt.Printf("the largest %s has %d MiB besides mapped files, and has had %d MiB with them\n", []string{"node", "catalog member"}[i], own>>20, peak>>20)
	}
}

// awaitIdle returns when the nodes have used under a tenth of a core each for three seconds: they have labelled and compared their files.
func (s *site) awaitIdle() {
	const period = 3 * time.Second
	nodes, _ := s.processes()
	used := func() (seconds float64) {
		for _, p := range nodes {
			seconds += must(p.Stat()).CPUTime()
		}
		return seconds
	}
	for {
		before := used()
		if time.Sleep(period); used()-before < 0.1*period.Seconds()*float64(len(nodes)) {
			return
		}
	}
}
