package segment

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

var (
	errOlderHung = errors.New("an older directory does not answer")
	errNotThere  = fmt.Errorf("%w: %w", errOlderHung, fs.ErrNotExist)
)

// olderDir is a directory of a union other than the first. While its disk hangs it is as if gone, and the segment works on without it.
type olderDir struct {
	Disk
	trial   trial        // used only by watch
	changes atomic.Int64 // those under way, including any that were given up

	mu    sync.Mutex
	awake context.Context
	hang  context.CancelCauseFunc
}

func newOlderDir(d Disk) *olderDir {
	o := &olderDir{Disk: d, trial: trial{looked: monotonic.Now()}}
	o.awake, o.hang = context.WithCancelCause(context.Background())
	return o
}

// watch tries a write to the marker when one is due. A disk that wakes is used again only once no late change can take a file from it.
func (o *olderDir) watch(marker string) (justHung bool) {
	hung := o.trial.overdue(0, func() { _ = rewrite(o.Disk, marker) }) // it takes no new files, and need only not hang
	o.mu.Lock()
	defer o.mu.Unlock()
	if hung {
		justHung = o.awake.Err() == nil
		o.hang(errOlderHung)
	} else if o.awake.Err() != nil && o.changes.Load() == 0 {
		o.awake, o.hang = context.WithCancelCause(context.Background())
	}
	return justHung
}

func (o *olderDir) whileAwake() context.Context {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.awake
}

func (o *olderDir) Size(name string) (int64, error) {
	return until(o.whileAwake(), func() (int64, error) { return o.Disk.Size(name) })
}

func (o *olderDir) Create(name string, size int64) (File, error) {
	if err := context.Cause(o.whileAwake()); err != nil {
		return nil, err
	}
	return o.Disk.Create(name, size)
}

func (o *olderDir) Walk(dir string, visit func(name string)) error {
	if err := context.Cause(o.whileAwake()); err != nil {
		return err
	}
	return o.Disk.Walk(dir, visit)
}

func (o *olderDir) Remove(name string) error {
	return o.change(func() error { return o.Disk.Remove(name) })
}

func (o *olderDir) Move(from, to string) error {
	return o.change(func() error { return o.Disk.Move(from, to) })
}

func (o *olderDir) Link(from, to string) error {
	return o.change(func() error { return o.Disk.Link(from, to) })
}

func (o *olderDir) Patch(name string, size int64, data []byte, at int64) error {
	data = slices.Clone(data) // the write may outlive the call
	return o.change(func() error { return o.Disk.Patch(name, size, data, at) })
}

func (o *olderDir) Sync() error { return o.change(o.Disk.Sync) }

// change returns what op does, or that there is no such file once the disk is found hung.
func (o *olderDir) change(op func() error) error {
	awake := o.whileAwake()
	_, err := until(awake, func() (struct{}, error) {
		o.changes.Add(1)
		defer o.changes.Add(-1)
		if err := awake.Err(); err != nil {
			return struct{}{}, err
		}
		return struct{}{}, op()
	})
	if err != nil && awake.Err() != nil {
		return errNotThere
	}
	return err
}
