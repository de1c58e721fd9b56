package node

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAThousandNodesShareSurveys(t *testing.T) {
	for took, most := range map[time.Duration]int64{time.Millisecond: 60, 800 * time.Millisecond: 7, 10 * time.Second: 3} {
		synctest.Test(t, func(t *testing.T) {
			var taken atomic.Int64
			v := &surveyor{take: func(context.Context) (survey, error) {
				taken.Add(1)
				time.Sleep(took)
				return survey{}, nil
			}}
			var nodes sync.WaitGroup
			for node := range 1000 { // each is scraped every 15 s for a minute
				nodes.Go(func() {
					time.Sleep(time.Duration(node) * 15 * time.Millisecond)
					for round := range 4 {
						asked := time.Now()
						got, err := v.latest(t.Context(), time.Second)
						if time.Since(asked) > time.Second || round > 0 && (err != nil || got.Age > (2*took+longestRest+time.Second).Seconds()) {
							t.Errorf("after %v, a survey of age %g s: %v", time.Since(asked), got.Age, err)
						}
						time.Sleep(15*time.Second - time.Since(asked))
					}
				})
			}
			if nodes.Wait(); taken.Load() > most {
				t.Errorf("%d surveys of %v each in a minute", taken.Load(), took)
			}
		})
	}
}
