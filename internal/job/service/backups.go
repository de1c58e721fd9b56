package service

import (
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/job/schedule"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

// backups is which tiles of Backed stages have yet to be copied. Both maps are by holder.
type backups struct {
	waiting  map[int][]*worker.Report
	underWay map[int]bool
}

// backUp has those tiles copied, by one call at a time for each holder. Nothing waits for that, and a call that fails is not repeated.
func (r *run) backUp() {
	for holder, reports := range r.backups.waiting {
		if r.backups.underWay[holder] {
			continue
		}
		delete(r.backups.waiting, holder)
		r.serial++
		order, tasks := worker.Backup{Run: r.record.run(), Epoch: r.epoch, Serial: r.serial, Holder: holder}, make([]flow.Task, len(reports))
		for i, report := range reports {
			order.Reports, tasks[i] = append(order.Reports, *report), report.Task
		}
		node := r.schedule.BeginBackup(holder, tasks)
		if node == schedule.Nobody {
			continue
		}
		joined := r.joined[node]
		r.backups.underWay[holder] = true
		go func() {
			err := r.Peers.Call(r.ctx, node, worker.BackupPath, order, nil)
			r.post(func() error {
				delete(r.backups.underWay, holder)
				for _, report := range reports {
					if err == nil && r.joined[node] == joined && r.reports.of(report.Task) == report {
						r.schedule.EndBackup(report.Task, node)
					}
				}
				return nil
			})
		}()
	}
}
