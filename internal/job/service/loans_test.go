package service

import (
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/method"
	"github.com/kestrel-ridge/chirpdb/internal/job/admit"
	"github.com/kestrel-ridge/chirpdb/internal/job/dispatch"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

// A job starts on two slow nodes, and is lent all the others. Some node dies once a lent one has finished a task.
func TestAJobThatWasLentNodesSurvivesTheLossOfOneOrOfItsDriver(t *testing.T) {
	const nodes = 5
	for name, alter := range map[string]func(*api.JobRequest){
		"transpose": func(r *api.JobRequest) { r.Method = method.Transpose },
		"twins":     func(r *api.JobRequest) { r.SecondCopy = plan.Computed },
	} {
		for _, role := range []string{"lent", "driver"} {
			t.Run(fmt.Sprint(name, "/", role), func(t *testing.T) {
				memnet.Test(t, func(t *testing.T) {
					c := newCluster(t, nodes, smallMemory)
					request := c.request()
					request.Method, request.DMs, request.Width = method.Subbands, []float64{1}, 2
					alter(&request)
					var own sync.Map
					planned, borrowed := make(chan struct{}), make(chan int, 1)
					c.on("", func(node int, w http.ResponseWriter, r *http.Request, next http.Handler) {
						switch r.URL.Path {
						case reportPath:
							_ = json.NewEncoder(w).Encode(dispatch.Advised{Loan: admit.Loan{Lent: []int{0, 1, 2, 3, 4}, Due: time.Now().Add(time.Hour)}})
						case worker.RunPath:
							<-planned
							if _, slow := own.Load(node); slow {
								time.Sleep(time.Second)
								next.ServeHTTP(w, r)
								return
							}
							stage := orderIn(r).Task.Stage
							if next.ServeHTTP(w, r); stage > 0 { // the first may run on any holder
								select {
								case borrowed <- node:
								default:
								}
							}
						default:
							next.ServeHTTP(w, r)
						}
					})
					job := c.submit(request)
					victims := map[string]int{"driver": c.driving(job.ID).Peers.Self()}
					r, err := c.nodes[0].active(t.Context(), job.ID)
					c.must(err)
					for _, node := range r.Plan.Nodes {
						own.Store(node, true)
					}
					close(planned)
					select {
					case victims["lent"] = <-borrowed:
					case <-time.After(time.Minute):
						t.Fatal("no lent node was given a task")
					}
					time.Sleep(10 * time.Millisecond)
					c.kill(victims[role])
					via := (victims[role] + 1) % nodes
					c.verify(via, c.wait(via, job.ID))
				})
			})
		}
	}
}
