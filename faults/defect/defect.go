// Package defect puts a flaw into a node by way of its environment, to show that a harness can fail.
package defect

import (
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/server/node"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// Defect is such a flaw.
type Defect string

// The defects.
const (
	None    Defect = ""
	OneCopy Defect = "one-copy" // a copy that another node sends is acknowledged, and not stored
	NoSync  Defect = "no-fsync" // files are never synced
)

// Check refuses a defect that does not exist.
func (d Defect) Check() error {
	if d != None && d != OneCopy && d != NoSync {
		return fmt.Errorf("there is no defect %q: use %s or %s", d, OneCopy, NoSync)
	}
	return nil
}

// In returns an environment, whose Disk must be set, with the defect whenever active says so.
func (d Defect) In(env node.Env, active func() bool) node.Env {
	sound := env
	switch d {
	case NoSync:
		env.Disk = func(dir string) segment.Disk { return unsyncedDisk{sound.Disk(dir), active} }
	case OneCopy:
		env.Intercept = func(next http.Handler) http.Handler {
			if sound.Intercept != nil {
				next = sound.Intercept(next)
			}
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodPut && strings.HasPrefix(r.URL.Path, rpc.Prefix) && active() {
					_, _ = io.Copy(io.Discard, r.Body) // if the sender has gone, so has the copy
					_, _ = w.Write(make([]byte, 8))    // the receipt of a durable one
					return
				}
				next.ServeHTTP(w, r)
			})
		}
	case None:
	}
	return env
}

type unsyncedDisk struct {
	segment.Disk
	active func() bool
}

func (d unsyncedDisk) Create(name string, size int64) (segment.File, error) {
	f, err := d.Disk.Create(name, size)
	if d.active() {
		f = unsyncedFile{f}
	}
	return f, err
}

type unsyncedFile struct{ segment.File }

func (unsyncedFile) Sync() error { return nil }
