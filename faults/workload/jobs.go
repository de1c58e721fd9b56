package workload

import (
	"fmt"
	"slices"
	"sync"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

// keptResults is how many versions a submitter keeps. It never drops its first.
const keptResults = 4

// submitter runs jobs on anyone's recordings. A user's submitters share their
// targets, and so race for version numbers.
type submitter struct {
	family     string
	rebalances bool // in every job
	count      int
	kept       []client.Ref
}

func (s *submitter) step(a *actor) {
	items, _ := a.stock.all()
	items = slices.DeleteFunc(items, func(it item) bool { return it.noise == history.Noise{} })
	if len(items) == 0 {
		return
	}
	input := pick(a, items...)
	s.count++
	request := a.request(input)
	if s.rebalances {
		request.Placement, request.SecondCopy = history.Rebalance, ""
	}
	request.Into, request.Key = s.family+"result", fmt.Sprint(a.name, " job ", s.count)
	for _, ref := range a.run(input, request, func() bool { return a.oneIn(6) }) {
		s.kept = append(s.kept, ref)
		a.stock.add(item{Ref: ref})
		if a.oneIn(6) {
			a.move(ref, a.distribution())
		}
		_ = a.readBack(ref, a.once) // the record has the error
	}
	for len(s.kept) > keptResults {
		i := 1 + a.IntN(len(s.kept)-1)
		a.dropResult(s.kept[i])
		s.kept = slices.Delete(s.kept, i, i+1)
	}
}

func (a *actor) request(input item) client.JobRequest {
	r := client.JobRequest{Input: input.String(), Placement: pick(a, "auto", "stay", "spread", "spread", "cache", history.Rebalance)}
	if a.oneIn(6) {
		r.Op = pick(a, client.FFT, client.IFFT)
		return r
	}
	r.Op, r.Method = client.Dedisperse, pick(a, "transpose", "subbands")
	r.DMs, r.Edges = pick(a, []float64{2}, []float64{2}, []float64{1, 3}), pick(a, "trim", "pad", "wrap")
	if r.Edges == "wrap" {
		r.Method = "auto" // blocks are refused for most lengths
	}
	if a.oneIn(4) {
		r.From, r.Band = pick(a, "", "0.0003"), pick(a, "", "1396:1404")
	}
	switch r.Output = pick(a, client.Voltage, client.Voltage, client.Filterbank, client.Profile); r.Output {
	case client.Voltage:
		if r.Placement == "spread" {
			r.SecondCopy = pick(a, "sent", "computed", "computed")
		}
	case client.Filterbank:
		r.Channels, r.Average = 16, 8
	case client.Profile:
		r.Period, r.Bins, r.Channels = 0.00157, 32, pick(a, 0, 16)
	}
	return r
}

// run submits a job, perhaps twice at once and perhaps to cancel it. Its end is
// asked for separately, as after --detach. It returns the job's results.
func (a *actor) run(input item, request client.JobRequest, cancels func() bool) []client.Ref {
	a.stock.orders.Store(request.Key, order{request.Args, input})
	began := a.log.Now()
	submit := func() (id string) {
		_ = a.settle(history.Op{Kind: history.Submit, Ref: input.Ref, Key: request.Key, Request: &request}, func(op *history.Op) error { // the record has the error
			job, err := a.c.Submit(a.life, request)
			op.Job, id = job.ID, job.ID
			return err
		})
		return id
	}
	var twin sync.WaitGroup
	var second string
	if a.oneIn(4) {
		twin.Go(func() { second = submit() })
	}
	id := submit()
	if twin.Wait(); id == "" {
		id = second
	}
	if id == "" {
		return nil
	}
	if cancels() {
		sleep.For(a.life, a.upTo(a.Think/2))
		_ = a.settle(history.Op{Kind: history.Cancel, Key: request.Key}, func(op *history.Op) error { // the record has the error
			job, err := a.c.Cancel(a.life, id)
			describe(op, job)
			return err
		})
	}
	var results []client.Ref
	a.jobsInHand.Add(1)
	_ = a.settle(history.Op{Kind: history.Job, Key: request.Key}, func(op *history.Op) error { // the record has the error
		job, err := a.c.Wait(a.life, id, nil)
		if op.Call = began; job.State == "" {
			return err
		}
		describe(op, job)
		op.Method, op.Redone, results = job.Method+", "+job.SecondCopy, job.TasksRedone, op.Results
		return nil
	})
	a.jobsInHand.Add(-1)
	if a.oneIn(4) {
		submit() // a key is remembered after its job has ended
	}
	return results
}

func describe(op *history.Op, job client.Job) {
	op.Job, op.State = job.ID, string(job.State)
	if job.Error != nil {
		op.Note = job.Error.Error()
	}
	if job.State == api.Done {
		for _, r := range job.Results {
			op.Results = append(op.Results, client.Ref{Name: r.Signal, Version: r.Version})
		}
	}
}
