package upgrade

import (
	"cmp"
	"context"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// progressKey holds an api.Migration. It is only for show: nothing resumes from it.
const progressKey = catalog.OwnPrefix + "migrating"

// progress is that of the migration which this node is running. Only the goroutine of Step uses it.
type progress struct {
	api.Migration
	saved time.Time
}

// begin starts the count again. The last try's problem stays on show, unless it was another migration's.
func (p *progress) begin(name string) {
	if p.Name != name {
		p.Problem = ""
	}
	p.Name, p.Records, p.saved = name, 0, monotonic.Now()
}

// advance counts a record that the migration has reached.
func (u *Upgrader) advance(ctx context.Context) {
	if u.progress.Records++; time.Since(u.progress.saved) >= time.Second {
		u.saveProgress(ctx)
	}
}

func (u *Upgrader) reportFailure(ctx context.Context, err error) {
	u.progress.Problem = err.Error()
	u.saveProgress(ctx)
}

func (u *Upgrader) saveProgress(ctx context.Context) {
	_, _ = u.versions.Catalog.Commit(ctx, []catalog.Cond{u.fence}, catalog.PutJSON(progressKey, u.progress.Migration)) // the migration's own commits meet any error
	u.progress.saved = monotonic.Now()
}

// Progress describes the first migration that is not done. It returns nil if there is none.
func (u *Upgrader) Progress(ctx context.Context) (*api.Migration, error) {
	pending, err := u.pending(ctx)
	if len(pending) == 0 {
		return nil, err
	}
	var m api.Migration
	saved, err := u.versions.Catalog.Get(ctx, progressKey)
	if err = cmp.Or(err, saved.Decode(&m)); m.Name != pending[0].Name {
		m = api.Migration{Name: pending[0].Name}
	}
	m.Step, m.Steps = len(u.table)-len(pending)+1, len(u.table)
	return &m, err
}
