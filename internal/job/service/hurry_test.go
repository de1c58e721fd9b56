package service

import (
	"errors"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

func TestAShortJobDoesNotWaitForAVerdictOnASilentNode(t *testing.T) {
	for _, role := range []string{"worker", "worker in mid-task", "driver", "admitter"} {
		t.Run(role, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				c, admitter := newCluster(t, 4, 1<<30), -1
				c.await("there is an admitter", func() (ok bool) {
					admitter, ok = c.nodes[0].Members.Leader(admission)
					return ok && c.nodes[admitter].admitter.Load() != nil
				})
				for _, link := range c.links {
					for other := range c.links {
						c.must(link.Greet(t.Context(), other))
					}
				}
				driver, other, via := (admitter+1)%4, (admitter+2)%4, (admitter+3)%4
				deafenAtTask := func(silent, at int) {
					var once sync.Once
					c.on(worker.RunPath, func(node int, w http.ResponseWriter, r *http.Request, next http.Handler) {
						if node == at {
							once.Do(func() { c.links[silent].Deafen() })
						}
						next.ServeHTTP(w, r)
					})
				}
				switch role {
				case "worker":
					c.links[other].Deafen()
				case "worker in mid-task":
					deafenAtTask(other, other)
				case "driver":
					deafenAtTask(driver, other)
				case "admitter":
					c.links[admitter].Deafen()
				}
				began := time.Now()
				job, err := c.nodes[driver].Submit(t.Context(), alice, c.request())
				c.must(err)
				if job = c.wait(via, job.ID); time.Since(began) > time.Second {
					t.Errorf("the job took %v", time.Since(began))
				}
				c.verify(via, job)
			})
		})
	}
}

//proves:submit-key-new
func TestASubmissionThatTwoNodesTakeAtOnceMakesOneJob(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 1<<30)
		c.await("there is an admitter", func() bool {
			return slices.ContainsFunc(c.nodes, func(s *Service) bool { return s.admitter.Load() != nil })
		})
		request := c.request()
		request.Key = "hedged"
		slow, err := c.nodes[1].draft(t.Context(), alice, request, toQueue)
		c.must(err)
		job, err := c.nodes[2].Submit(t.Context(), alice, request)
		c.must(err)
		if err := c.nodes[1].enqueue(t.Context(), slow); !errors.Is(err, errs.Conflict) {
			t.Fatalf("the first node's commit gave %v", err)
		}
		c.verify(0, c.wait(0, job.ID))
	})
}
