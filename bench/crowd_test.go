package bench

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
)

func TestEverySeedBringsACrowdOfAboutTheSameWork(t *testing.T) {
	var loads []float64
	for seed := range uint64(8) {
		draw := func() []Offer {
			return NewCrowd(seed, 75, []int{26, 30, 33}, 12, 0.2).Offers(60, 1.25, 160*time.Second, 16*time.Second)
		}
		offers := draw()
		if len(offers) != 200 || !reflect.DeepEqual(offers, draw()) {
			t.Fatalf("seed %d gives %d jobs, or others each time", seed, len(offers))
		}
		var samples float64
		kinds, busiest := map[string]int{}, 0
		for i, o := range offers {
			samples += float64(o.Input.Samples) * float64(o.Input.NChan*o.Input.NPol)
			for kind, is := range map[string]bool{
				"fold": o.Output == client.Profile, "filter": o.Op == client.Filter, "large": o.Input.Log2 == 33, "many channels": o.Input.NChan >= 100,
				"packed": len(o.Input.Holders) > 0, "hogged": slices.ContainsFunc(o.Input.Holders, Hogged),
			} {
				if is {
					kinds[kind]++
				}
			}
			busiest = max(busiest, len(slices.DeleteFunc(slices.Clone(offers[i:]), func(later Offer) bool { return later.At > o.At+burstLength })))
		}
		if len(kinds) < 6 || kinds["packed"] < 170 || kinds["hogged"] < 120 || busiest < 9 {
			t.Errorf("seed %d has %v, and at most %d jobs together", seed, kinds, busiest)
		}
		loads = append(loads, samples)
	}
	if slices.Max(loads) > 1.25*slices.Min(loads) {
		t.Errorf("the seeds bring %.3g samples", loads)
	}
}

func TestALargeRecordingLeavesTheOthersTheirSizes(t *testing.T) {
	for _, r := range NewCrowd(1, 75, []int{24, 27, 33}, 12, 0.2).signals {
		if r.Log2 < 24 || r.Log2 > 27 && r.Log2 != 33 {
			t.Errorf("there is a recording of %v", r)
		}
	}
}

func TestStagesTellALateNodeFromTheRest(t *testing.T) {
	var timeline []client.Span
	for node := range 10 {
		span := client.Span{Node: node, Start: 1, End: 2 + float64(node)/10}
		span.Spent.Computing = 1
		timeline = append(timeline, span, client.Span{Node: node, End: 9, Wasted: true})
	}
	slow := client.Span{Node: 9, Start: 2.9, End: 6}
	slow.Spent.Queued = 3
	timeline = append(timeline, slow)
	job := client.Job{Stages: make([]api.JobStage, 2)} // the second has no tasks
	stages := Stages(job, timeline)
	s := stages[0]
	if len(stages) != 1 || s.Began != 1 || s.Half != 2.4 || s.Most != 2.8 || s.Last != 6 || s.Spent.Queued != 0 {
		t.Errorf("the stages are %+v", stages)
	}
	if math.Abs(s.Usual.Tasks-1) > 1e-9 || s.Late.Tasks != 2 || s.Late.Spent.Queued != 3 {
		t.Errorf("a usual node %v; a late one %v", s.Usual, s.Late)
	}
	if path := CriticalPath(timeline); path.Queued != 3 || path.Computing != 1 {
		t.Errorf("the critical path is %+v", path)
	}
}
