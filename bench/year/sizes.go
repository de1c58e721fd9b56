package main

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// What a hundredth of a year holds.
const (
	versionsPerScale = 10_000
	jobsPerScale     = 10_000
	filesPerScale    = 2_070 // on each segment
	piecesPerScale   = 6_866 // of 8 MiB, in the longest recording
)

// commands are split at "|". HOUR has batches of 64 MiB, PIPED and OPEN of 8 MiB, and NAME and JOB are old ones.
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

// sizes grows one cluster through some scales, of which 0 is nearly empty.
func sizes(s *site, scales []string) {
	if len(scales) == 0 {
		scales = []string{"0", "1", "10", "100"}
	}
	must(s.admin.Ingest(ctx, "small", noise(4<<20), client.IngestOptions{}))
	f := newFiller(s, must(s.admin.Run(ctx, client.JobRequest{Args: client.Args{Op: client.FFT}, Input: "small"}, nil)))
	defer f.catalog.Close()
	f.commit(catalog.DeletePrefix("table/empty/")) // a new cluster's empty disks would start a census, which would miss the listed pieces
	last := 0
	for _, text := range scales {
		scale := must(strconv.Atoi(text))
		pieces := max(64, scale*piecesPerScale)
		fmt.Println("scale", scale, "filled in", timed(func() {
			var filling sync.WaitGroup
			filling.Go(func() { f.addJobs(max(1, scale*jobsPerScale)) })
			f.addVersions(max(100, scale*versionsPerScale), (scale-last)*filesPerScale*len(s.Nodes)/2)
			f.addRecording("hour"+text+"-", pieces/8, 64<<20, false)
			f.addRecording("piped"+text+"-", pieces, 8<<20, false)
			f.addRecording("open"+text+"-", pieces, 8<<20, true)
			filling.Wait()
		}).Round(time.Second))
		last = scale
		s.run("cluster", "stop")
		s.report("start all nodes", "cluster", "start")
		s.awaitIdle()
		s.measure(strings.NewReplacer("NAME", "s000005", "HOUR", "hour"+text+"-", "PIPED", "piped"+text+"-", "OPEN", "open"+text+"-", "JOB", f.job.ID))
	}
}

func (s *site) measure(names *strings.Replacer) {
	for _, command := range commands {
		s.reportMedian(strings.ReplaceAll(command, "|", " "), strings.Split(names.Replace(command), "|")...)
	}
	s.report("close OPEN", "close", names.Replace("OPEN"))
	s.report("drop OPEN", "drop", "--purge", names.Replace("OPEN"))
	s.reportMemory()
	check(s.Stop(ctx, s.Nodes[2]))
	time.Sleep(5 * time.Second) // for its lease to end
	s.reportMedian("cluster status, with a node down", "cluster", "status")
	s.report("start one node", "cluster", "start")
	fmt.Println("idle again after", timed(s.awaitIdle).Round(time.Second))
	s.reportMemory()
}

func (s *site) report(what string, args ...string) {
	fmt.Printf("%10v  %s\n", timed(func() { s.run(args...) }).Round(100*time.Microsecond), what)
}

// reportMedian gives the median of five runs, or of fewer if they are long, and the first.
func (s *site) reportMedian(what string, args ...string) {
	var times []time.Duration
	var out string
	var err error
	for began := time.Now(); len(times) < 5 && time.Since(began) < 5*time.Second; {
		times = append(times, timed(func() { out, err = s.try(args...) }))
	}
	fmt.Printf("%10v  first %-8v %6d bytes  %s\n", median(times), median(times[:1]), len(out), what)
	if err != nil {
		fmt.Println("           ", err)
	}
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
