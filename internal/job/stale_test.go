package job

import (
	"reflect"
	"testing"
)

// An appointment can arrive after its job has ended: from a new admitter whose
// view is a moment old, or out of the socket of a node that was paused.
func TestALateDriverLeavesAFinishedJobAlone(t *testing.T) {
	c := newCluster(t, 3, smallMemory)
	job, release := c.holdLastStage()
	record, err := c.nodes[0].active(t.Context(), job.ID)
	c.must(err)
	first := c.nodes[job.Driver].driverOf(job.ID)
	release()
	<-first.done
	ended := c.wait(0, job.ID)

	// It has no watcher of its fence, as if it were quicker than that.
	late := &driver{Service: c.nodes[job.Driver], id: job.ID, epoch: record.Epoch, record: record}
	late.books.open(record.Job)
	late.finish(t.Context())
	if job = c.wait(0, job.ID); !reflect.DeepEqual(job, ended) || late.books.status().State.Ended() {
		t.Errorf("the job ended as %+v, and is now %+v", ended, job)
	}
	c.verify(0, job)
}
