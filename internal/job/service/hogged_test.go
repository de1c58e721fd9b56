package service

import (
	"encoding/json"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
)

func TestAHoggedNodeDrivesNoJob(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, smallMemory)
		admitter := -1
		for ; admitter < 0; time.Sleep(time.Second) {
			admitter = slices.IndexFunc(c.nodes, func(s *Service) bool { return s.admitter.Load() != nil })
		}
		hogged, sound := (admitter+1)%4, (admitter+2)%4
		c.on("load/report", func(node int, w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			report := c.nodes[node].Monitor.Report()
			if node == hogged {
				report.CPU = 1.0 / 3
			}
			_ = json.NewEncoder(w).Encode(report)
		})
		time.Sleep(3 * time.Second) // on the virtual clock, for the admitter to hear
		for _, asker := range []int{hogged, sound} {
			job, err := c.nodes[asker].Submit(t.Context(), alice, c.request())
			c.must(err)
			if job = c.wait(asker, job.ID); job.Driver == hogged || asker == sound && job.Driver != sound {
				t.Errorf("node %d drove a job that came to node %d, while node %d was hogged", job.Driver, asker, hogged)
			}
		}
	})
}
