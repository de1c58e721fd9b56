package service

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// queueBulky enters jobs of some bulk straight in the catalog of a node that admits none.
func queueBulky(t *testing.T, user string, jobs, bytes int) *Service {
	c := newCluster(t, 2, smallMemory)
	s := New(c.nodes[0].Config)
	for _, stop := range c.stops {
		stop()
	}
	c.await("no node admits jobs", func() bool { _, elected := s.Members.Leader(admission); return !elected })
	for i := range jobs {
		r := record{Job: api.Job{ID: fmt.Sprintf("%04d", i), User: user, State: api.Queued}}
		r.Request.ZapTime = strings.Repeat("1", bytes)
		_, err := s.Catalog.Commit(t.Context(), nil, catalog.PutJSON(activePrefix+r.ID, r))
		c.must(err)
	}
	return s
}

func TestTheQueueIsBoundedInBytes(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		s := queueBulky(t, alice.Name, 64, mostQueuedEach/64)
		request := api.JobRequest{Input: "raw"}
		request.Op, request.DMs = "dedisperse", []float64{1}
		bulky := request
		bulky.ZapTime = strings.Repeat("0.001000:0.001001,", 2000) + "0:1e-6"
		if _, err := s.Submit(t.Context(), alice, bulky); !errors.Is(err, errs.Overloaded) || errs.From(err).RetryAfter == 0 {
			t.Errorf("one more large job: got %v", err)
		}
		if _, err := s.Submit(t.Context(), alice, request); err != nil {
			t.Errorf("a small job: %v", err)
		}
		if _, err := s.Submit(t.Context(), api.Caller{Name: "bob"}, bulky); err != nil {
			t.Errorf("another user's large job: %v", err)
		}
		if err := (queuedBulk{"a": mostQueued}).check("b", 2*usualBulk); !errors.Is(err, errs.Overloaded) {
			t.Errorf("with the whole queue full: got %v", err)
		}
	})
}

func TestTheAdmittersCopyOfTheQueueComesOutOfItsBudget(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const memory, each, jobs = 128 << 20, 512 << 10, 8
		c := newCluster(t, 2, memory)
		c.on(drivePath, func(_ int, _ http.ResponseWriter, r *http.Request, _ http.Handler) { <-r.Context().Done() })
		var s *Service
		c.await("a node admits jobs", func() bool {
			for _, node := range c.nodes {
				if node.admitter.Load() != nil {
					s = node
				}
			}
			return s != nil
		})
		var deletes []catalog.Op
		for i := range jobs {
			r := record{Job: api.Job{ID: fmt.Sprintf("%04d", i), User: alice.Name, State: api.Running, Driver: 1 - s.Peers.Self()}}
			r.Request.ZapTime = strings.Repeat("1", each)
			c.must(s.save(t.Context(), &r))
			deletes = append(deletes, catalog.Delete(activePrefix+r.ID))
		}
		c.await("the records count as memory in use", func() bool { return s.Monitor.Report().MemoryUsed == 2*jobs*each })
		_, err := s.Catalog.Commit(t.Context(), nil, deletes...)
		c.must(err)
		c.await("the memory is given back", func() bool { return s.Monitor.Report().MemoryUsed == 0 })
	})
}

func TestOnlyOneLargeListingIsHeldAtATime(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const jobs = 40
		s := queueBulky(t, alice.Name, jobs, 256<<10)
		s.largeListing <- struct{}{}
		if few, err := s.List(t.Context(), api.JobFilter{User: alice.Name, Limit: 5}); err != nil || len(few) != 5 || few[0].ID != "0039" || few[4].ID != "0035" {
			t.Fatalf("the latest five are %d: %v", len(few), err)
		}
		soon, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if all, err := s.List(soon, api.JobFilter{Active: true}); err == nil {
			t.Errorf("%d jobs were listed beside another large listing", len(all))
		}
		<-s.largeListing
		if all, err := s.List(t.Context(), api.JobFilter{Active: true}); err != nil || len(all) != jobs {
			t.Errorf("%d jobs were listed: %v", len(all), err)
		}
		for page, err := range s.Catalog.Pages(t.Context(), activePrefix, catalog.ListOptions{}) {
			if err != nil || len(page.Entries) > 16 {
				t.Errorf("a page has %d large records: %v", len(page.Entries), err)
			}
		}
	})
}
