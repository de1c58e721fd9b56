package dispatch

import (
	"maps"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

// backups is which tiles of Backed stages have yet to be copied. Both maps are by holder.
type backups struct {
	waiting  map[int][]*worker.Report
	underWay map[int]backup
}

// backup is a BackUp that has not been answered.
type backup struct {
	node    int
	joined  time.Duration // when that node last had
	reports []*worker.Report
}

// backUp has those tiles copied, by one call at a time for each holder. Nothing waits for that, and a call that fails is not repeated.
func (r *Run) backUp() {
	if len(r.backups.waiting) == 0 {
		return
	}
	for _, holder := range slices.Sorted(maps.Keys(r.backups.waiting)) {
		if _, busy := r.backups.underWay[holder]; busy {
			continue
		}
		reports := r.backups.waiting[holder]
		delete(r.backups.waiting, holder)
		order, tasks := worker.Backup{Run: r.config.Run, Epoch: r.config.Epoch, Serial: r.history.nextSerial(), Holder: holder}, make([]flow.Task, len(reports))
		for i, report := range reports {
			order.Reports, tasks[i] = append(order.Reports, *report), report.Task
		}
		if node := r.schedule.BeginBackup(holder, tasks); node != schedule.Nobody {
			r.backups.underWay[holder] = backup{node, r.joined[node], reports}
			r.emit(BackUp{node, order})
		}
	}
}

// backedUp counts the copies, unless their node has joined again or their tasks have run again.
func (r *Run) backedUp(e BackedUp) {
	b := r.backups.underWay[e.Holder]
	delete(r.backups.underWay, e.Holder)
	for _, report := range b.reports {
		if e.Err == nil && r.joined[b.node] == b.joined && r.reports.Of(report.Task) == report {
			r.schedule.EndBackup(report.Task, b.node)
		}
	}
}

// BackingUp reports whether any tiles have yet to be copied.
func (r *Run) BackingUp() bool { return len(r.backups.waiting)+len(r.backups.underWay) > 0 }
