package api

import (
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// Migration is how far an upgrade has got. Until it ends, the cluster serves only administration.
type Migration struct {
	Name string `json:"name"`
	// Step is its place among all Steps, from 1.
	Step  int `json:"step"`
	Steps int `json:"steps"`
	// Records counts those that it has been through.
	Records int64 `json:"records"`
	// Problem is why its last try failed, if it did.
	Problem string `json:"problem,omitempty"`
}

func (m *Migration) String() string {
	text := fmt.Sprintf("migration %d of %d, %s, has been through %d records", m.Step, m.Steps, m.Name, m.Records)
	if m.Problem != "" {
		text += ", and is being tried again after this: " + m.Problem
	}
	return text
}

// Refusal is the answer to a call that has to wait.
func (m *Migration) Refusal() error {
	return errs.Unavailable.Errorf("the cluster is being upgraded (%s): try again when `chirpdb cluster status` shows that it has finished", m)
}
