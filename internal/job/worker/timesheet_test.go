package worker

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
)

func TestIdleCoresAreChargedToWhatTasksWaitFor(t *testing.T) {
	for tasks, want := range map[activity]api.Spent{
		{}:                                     {Unassigned: 2},
		{Computing: 2, Storing: 3, Queued: 1}:  {Computing: 2},
		{Computing: 3}:                         {Computing: 2},
		{Computing: 1, Storing: 3, Reading: 1}: {Computing: 1, Storing: 0.75, Reading: 0.25},
		{Fetching: 1}:                          {Fetching: 1, Unassigned: 1},
	} {
		if got := coreUse(2, tasks); got != want {
			t.Errorf("with tasks %#v, two cores spend each second as %#v", tasks, got)
		}
	}
}
