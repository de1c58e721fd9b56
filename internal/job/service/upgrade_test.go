package service

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
	"github.com/kestrel-ridge/chirpdb/internal/job/plan"
	"github.com/kestrel-ridge/chirpdb/internal/job/worker"
)

func TestAJobThatRanUnderTheLastReleaseIsPlannedAgainOnce(t *testing.T) {
	r, err := decodeRecord(catalog.Entry{Rev: 1, Value: []byte(`{"run":1,"epoch":1,"plan":{"method":"blocks"}}`)})
	if err != nil || !r.needsPlan() {
		t.Fatalf("the old plan would be run: %+v, %v", r, err)
	}
	r.setPlan(plan.Choice{}, &worker.Problem{}, nil)
	if r.needsPlan() || r.args().Definition != recipe.FirstDefinition {
		t.Errorf("once planned, the record is %+v", r)
	}
}
