package segment_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/kestrel-ridge/chirpdb/internal/base/migration"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment/segmenttest"
)

func markerOf(format int) string { return fmt.Sprint("segment-7.format", format) }

func diskWith(t *testing.T, names ...string) *segmenttest.Disk {
	d := segmenttest.NewDisk()
	for _, name := range names {
		f, err := d.Create(name, 0)
		if err != nil || errors.Join(f.Sync(), f.Close(), d.Sync()) != nil {
			t.Fatalf("making %s: %v", name, err)
		}
	}
	return d
}

// markersOn returns those that would outlast a power cut.
func markersOn(d *segmenttest.Disk) []string {
	names, _ := d.Crashed().List()
	return slices.Sorted(slices.Values(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "segment-") })))
}

func TestAMountShutsOutEarlierBuildsAndRefusesALaterOnesDirectory(t *testing.T) {
	const fence = "segment-of-a-later-release" // of 0.3.0
	now := len(migration.Known)
	for _, c := range []struct {
		before, after []string
		refusal       string
	}{
		{nil, []string{markerOf(now)}, ""},
		{[]string{"segment-7"}, []string{markerOf(now)}, ""},
		{[]string{"segment-7", fence}, []string{markerOf(now), fence}, ""},
		{[]string{markerOf(now - 1)}, []string{markerOf(now)}, ""},
		{[]string{markerOf(now + 1)}, []string{markerOf(now + 1)}, "a later release"},
		{[]string{"segment-71.format1"}, []string{"segment-71.format1"}, "segment 71:"},
	} {
		synctest.Test(t, func(t *testing.T) {
			d := diskWith(t, c.before...)
			s := open(d)
			synctest.Wait()
			failure := s.Status().Failure
			if (failure == nil) != (c.refusal == "") || !strings.Contains(fmt.Sprint(failure), c.refusal) || !slices.Equal(markersOn(d), c.after) {
				t.Errorf("%q became %q, and the mount gave %v", c.before, markersOn(d), failure)
			}
		})
	}
}

// crammedDisk has no room even for a longer name.
type crammedDisk struct{ segment.Disk }

func (crammedDisk) Move(string, string) error                  { return syscall.ENOSPC }
func (crammedDisk) Create(string, int64) (segment.File, error) { return nil, syscall.ENOSPC }

func TestAnEarlierBuildsDirectoryIsMountedThoughItIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(crammedDisk{diskWith(t, "segment-7")})
		if synctest.Wait(); !s.Works() {
			t.Error(s.Status().Failure)
		}
	})
}

func TestADisksStepRunsUntilItHasSucceededOnThatDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, runs := diskWith(t), 0
		earlier := d.Clone()
		expect := func(d segment.Disk, outcome error, wantRuns int) {
			t.Helper()
			s := open(d)
			err := s.Migrate("step", func() error { runs++; return outcome })
			if synctest.Wait(); !errors.Is(err, outcome) || runs != wantRuns || s.Migrated("step") != (outcome == nil) {
				t.Errorf("it has run %d times, and gave %v", runs, err)
			}
		}
		expect(d, syscall.EIO, 1)
		expect(d, nil, 2)
		expect(d.Crashed(), nil, 2)
		expect(earlier, nil, 3)
	})
}
