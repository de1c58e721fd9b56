package service

import (
	"errors"

	"github.com/dustin/go-humanize"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// This file says how much of the disks a running job has taken.

// spillLimit is how long a job waits for disks that its own tiles have filled. It gives up well before the jobs that it holds up.
const spillLimit = stallLimit / 3

// written returns the bytes of a plan's Disk that a job has taken for good, given how far its stages are.
func written(c *plan.Choice, stages []api.JobStage) (bytes int64) {
	moved, read := c.Disk-c.Spill, 0.0 // a rebalance has ended once the input is read
	for i, stage := range stages[:min(len(stages), len(c.Stages))] {
		stored, done := replica.Copies*c.Stages[i].StoreBytes, float64(stage.TasksDone)/float64(max(1, stage.Tasks))
		bytes, moved = bytes+int64(done*float64(stored)), moved-stored
		if c.Stages[i].ReadBytes > 0 {
			read = max(read, done)
		}
	}
	return bytes + int64(read*float64(moved))
}

// spilled returns the bytes of the job's tiles that were on disk when the last try began.
func (d *driver) spilled() (bytes int64) {
	for _, some := range d.history.Spills {
		bytes += some
	}
	return bytes
}

// blockedBySpill reports whether an error is for lack of room, most of which the job's own tiles have taken.
func (d *driver) blockedBySpill(err error) bool {
	return errors.Is(err, errs.Overloaded) && d.record.Plan.Room > 0 && d.spilled() > d.record.Plan.Room/2
}

// blameSpill returns the error with which a job fails.
func (d *driver) blameSpill(err error) error {
	if !d.blockedBySpill(err) {
		return err
	}
	return errs.Overloaded.Errorf("the job's own spill of %s has filled the disks; split the job, as by its DMs, or drop signals: %w", humanize.IBytes(uint64(d.spilled())), err)
}
