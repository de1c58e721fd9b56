package segment_test

import (
	"bytes"
	"errors"
	"io"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

const syncTime = 30 * time.Millisecond

func writeResult(t *testing.T, s *segment.Segment, serial int) (segment.Name, segment.Receipt) {
	t.Helper()
	name := segment.Name{Owner: 2, Serial: uint64(serial)}
	receipt, err := s.WriteResult(t.Context(), name, 1000, bytes.NewReader(noise(1000)), false)
	if err != nil {
		t.Fatal(err)
	}
	return name, receipt
}

func survives(t *testing.T, disk *timedDisk, name segment.Name) bool {
	return open(disk.Crashed()).Reread(t.Context(), segment.Job, name, 1000, io.Discard) == nil
}

//proves:receipt-synced
//proves:receipt-names
func TestResultsShareOneSyncAndSurviveAPowerCutOnlyAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newTimedDisk(0, syncTime)
		s, names := open(disk), make([]segment.Name, 10)
		began := time.Now()
		var receipt segment.Receipt
		for i := range names {
			names[i], receipt = writeResult(t, s, i)
		}
		if receipt == 0 || survives(t, disk, names[0]) || !errors.Is(s.Check(names[0], 1000), errs.Unavailable) {
			t.Errorf("before the sync, the receipt is %d and the file is %v", receipt, s.Check(names[0], 1000))
		}
		if err := s.Sync(receipt); err != nil || time.Since(began) != syncTime {
			t.Errorf("it gave %v after %v", err, time.Since(began))
		}
		for _, name := range names {
			if !s.Has(name, 1000) || !survives(t, disk, name) {
				t.Errorf("%s is not durable", name)
			}
		}
	})
}

func TestAQuickDiskSyncsAResultAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newTimedDisk(0, time.Millisecond)
		if name, receipt := writeResult(t, open(disk), 0); receipt != 0 || !survives(t, disk, name) {
			t.Errorf("its receipt is %d", receipt)
		}
	})
}

func TestFewResultsAwaitASyncAndNotForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, waiting := newTimedDisk(0, syncTime), 0
		s, names := open(disk), make([]segment.Name, 200)
		for i := range names {
			var receipt segment.Receipt
			if names[i], receipt = writeResult(t, s, i); receipt == 0 && !s.Has(names[i], 1000) {
				t.Fatalf("file %d has no receipt, and is not durable", i)
			}
		}
		for _, name := range names {
			if !s.Has(name, 1000) {
				waiting++
			}
		}
		if time.Sleep(6 * time.Second); waiting > 48 || !survives(t, disk, names[199]) {
			t.Errorf("%d files waited, or the last still does", waiting)
		}
	})
}

// A lack of room fails no disk, so no mount follows it.
//
//proves:receipt-lapsed
//proves:receipt-sync-failed
//proves:receipt-names-failed
//proves:receipt-mount
func TestAReceiptLapsesIfItsFileMayHaveBeenLost(t *testing.T) {
	failOnce := func(disk *timedDisk, failing string, err error) {
		var failed atomic.Bool
		disk.Intercept(func(op string) error {
			if op == failing && !failed.Swap(true) {
				return err
			}
			return disk.take(op)
		})
	}
	for what, mishap := range map[string]func(*testing.T, *timedDisk, *segment.Segment) *segment.Segment{
		"a restart":   func(_ *testing.T, disk *timedDisk, _ *segment.Segment) *segment.Segment { return open(disk.Clone()) },
		"a power cut": func(_ *testing.T, disk *timedDisk, _ *segment.Segment) *segment.Segment { return open(disk.Crashed()) },
		"an earlier sync of it": func(_ *testing.T, disk *timedDisk, s *segment.Segment) *segment.Segment {
			failOnce(disk, "sync", syscall.ENOSPC)
			time.Sleep(6 * time.Second)
			return s
		},
		"another writer's sync of the directory": func(t *testing.T, disk *timedDisk, s *segment.Segment) *segment.Segment {
			failOnce(disk, "syncdir", syscall.ENOSPC)
			_ = write(t, s, segment.Name{Owner: 3}, noise(1))
			return s
		},
		"the sync of a note that another file is rotten": func(_ *testing.T, disk *timedDisk, s *segment.Segment) *segment.Segment {
			failOnce(disk, "syncdir", syscall.EIO)
			s.NoteWrong(segment.Name{Owner: 3})
			return s
		},
		"a disk that failed and returned": func(t *testing.T, disk *timedDisk, s *segment.Segment) *segment.Segment {
			failOnce(disk, "create", syscall.EIO)
			if write(t, s, segment.Name{Owner: 3}, noise(1)) == nil || !s.Probe() {
				t.Error("the disk did not fail and return")
			}
			return s
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			disk := newTimedDisk(0, syncTime)
			s := open(disk)
			_, receipt := writeResult(t, s, 0)
			s = mishap(t, disk, s)
			for range 2 {
				if err := s.Sync(receipt); !errors.Is(err, errs.NotFound) {
					t.Errorf("after %s, a sync gave %v", what, err)
				}
			}
		})
	}
}

func TestAResultThatIsRemovedSpoilsNoOthersReceipt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(newTimedDisk(0, syncTime))
		removed, _ := writeResult(t, s, 0)
		kept, receipt := writeResult(t, s, 1)
		if err := errors.Join(s.Remove(t.Context(), removed), s.Sync(receipt)); err != nil || len(s.Files(2)) != 1 || !s.Has(kept, 1000) {
			t.Errorf("it gave %v, and the files are %v", err, s.Files(2))
		}
	})
}
