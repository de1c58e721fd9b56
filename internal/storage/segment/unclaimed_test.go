package segment_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment/segmenttest"
)

// Links of one file all have one unclaimed name, but one of them may have been replaced since another rotted.
//
//proves:preserve-keeps-sound
func TestSettingAsideKeepsTheSoundOneOfTwoFilesOfOneName(t *testing.T) {
	first := segment.Name{Owner: 1, Serial: 7}
	for _, order := range [][]segment.Name{{first, first.As(2)}, {first.As(2), first}} {
		disk := segmenttest.NewDisk()
		s := open(disk)
		must(t, errors.Join(write(t, s, first, noise(10)), write(t, s, first.As(2), noise(10))))
		disk.Edit(first.String(), func(data []byte) { clear(data) })
		must(t, s.SetAside(t.Context(), order...))
		must(t, readAll(t, s, first.As(segment.Unclaimed), noise(10)))
		if !s.Has(first.As(segment.Unclaimed), 10) || len(s.Owners()) != 1 {
			t.Errorf("in the order %v, it is left with files of %v", order, s.Owners())
		}
	}
}

func TestAPowerCutLosesNoFileThatIsBeingTakenIn(t *testing.T) {
	name := segment.Name{Owner: 1, Serial: 7}
	for steps, done := 0, false; !done; steps++ {
		disk := segmenttest.NewDisk()
		must(t, write(t, open(disk), name, noise(10)))
		must(t, errors.Join(disk.Move(name.String(), "inner/"+name.String()), disk.Sync()))
		s := open(disk)
		var taken atomic.Int64
		disk.Intercept(func(string) error {
			if taken.Add(1) > int64(steps) {
				return syscall.EIO
			}
			return nil
		})
		done = s.TakeIn(t.Context(), "inner/") == nil
		for _, after := range []*segmenttest.Disk{disk.Crashed(), disk.Clone()} {
			again := open(after)
			must(t, again.TakeIn(t.Context(), "inner/"))
			must(t, errors.Join(readAll(t, again, name, noise(10)), readAll(t, again, name.As(segment.Unclaimed), noise(10))))
		}
	}
}

// Lost+found and the collector know only the files that are in the index.
func TestALinkIsIndexedWhicheverStepOfItsMakingFails(t *testing.T) {
	name := segment.Name{Owner: 1, Serial: 7}
	for owner, link := range map[uint64]func(*segment.Segment){
		2: func(s *segment.Segment) { _ = s.Link(name, 2) }, // a mover does not try again
		segment.Unclaimed: func(s *segment.Segment) {
			if s.SetAside(t.Context(), name) != nil {
				_ = s.SetAside(t.Context(), name) // the disk may have failed
			}
		},
	} {
		for step, met := int64(1), true; met; step++ {
			disk := segmenttest.NewDisk()
			s := open(disk)
			must(t, write(t, s, name, noise(10)))
			s.Owners() // waits for the index
			var taken atomic.Int64
			disk.Intercept(func(string) error {
				if taken.Add(1) == step {
					return syscall.EIO
				}
				return nil
			})
			link(s)
			met = taken.Swap(step) >= step
			if _, err := disk.Size(name.As(owner).String()); err == nil && s.Status().Failure == nil && len(s.Entries(owner)) == 0 {
				t.Errorf("after a failure at step %d, the index lacks %s", step, name.As(owner))
			}
		}
	}
}

func TestLinksCountOnce(t *testing.T) {
	disk, name := segment.Dir(t.TempDir()), segment.Name{Owner: 5, Serial: 7}
	s := open(disk)
	must(t, write(t, s, name, noise(100)), write(t, s, segment.Name{Owner: 6, Serial: 7}, noise(10)))
	names := []segment.Name{name, name.As(2), name.As(9)}
	must(t, s.Link(name, 9), s.Link(name, 2))
	for ; len(names) > 0; names = names[1:] {
		for _, mount := range []bool{false, true} {
			if mount {
				s = open(disk)
			}
			s.Owners() // waits for the index
			if bytes := s.Status().Bytes; bytes != 110 {
				t.Errorf("with %v, %d bytes count", names, bytes)
			}
		}
		if got := s.NamesOf(name.As(3), 100); !slices.Equal(got, names) {
			t.Errorf("its names are %v, not %v", got, names)
		}
		must(t, s.Remove(t.Context(), names[0]))
	}
	if s.Owners(); s.Status().Bytes != 10 {
		t.Errorf("%d bytes count at the end", s.Status().Bytes)
	}
}
