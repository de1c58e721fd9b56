package segment

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/migration"
)

// Each directory of a segment has a marker: a small file whose name gives the segment's number and its format, which is how many
// migrations the last build to mount it knew. Every release refuses a directory that has a marker, but not one that it knows for its own.
// So renaming the marker shuts out the earlier builds, which would delete the files that they don't understand.
const (
	markerPrefix = "segment-"
	formatInfix  = ".format"
	// migratedPrefix and a migration's name mark a directory that has been through its step for disks.
	migratedPrefix = "migrated-"
)

func (s *Segment) marker() string { return s.markerOf(len(migration.Known)) }

func (s *Segment) markerOf(format int) string {
	if format == 0 {
		return fmt.Sprint(markerPrefix, s.ID)
	}
	return fmt.Sprint(markerPrefix, s.ID, formatInfix, format)
}

// markerIn returns the marker that a directory has from this build or an earlier one.
func (s *Segment) markerIn(d Disk) (marker string, err error) {
	for format := len(migration.Known); format >= 0; format-- {
		marker = s.markerOf(format)
		if _, err = d.Size(marker); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return marker, err
}

// claimDir gives a directory this build's marker, unless it is another segment's or a later build's. It lists only one that is new to the segment.
func (s *Segment) claimDir(d Disk) error {
	if marker, err := s.markerIn(d); err == nil {
		if marker == s.marker() {
			return nil
		}
		if err := errors.Join(d.Move(marker, s.marker()), d.Sync()); !noSpace(err) { // a full disk must still be read
			return err
		}
		return nil
	}
	var refusal error // its files would look unneeded here, so they must not be indexed
	err := d.Walk("", func(name string) {
		var id int
		if _, err := fmt.Sscanf(name, markerPrefix+"%d", &id); err != nil {
			return
		}
		if id != s.ID {
			refusal = fmt.Errorf("%w segment %d: put each disk back in its own place", errHolds, id)
		} else if strings.Contains(name, formatInfix) && name != s.marker() {
			refusal = fmt.Errorf("%w the files of a later release: run that one", errHolds)
		}
	})
	if err := errors.Join(refusal, err); err != nil {
		return err
	}
	return touch(d, s.marker())
}

// errHolds begins the refusal of a directory whose files are not this segment's to touch.
var errHolds = errors.New("its directory holds")

// answering returns those of some of the segment's directories that are in their places.
func (s *Segment) answering(dirs []Disk) []Disk {
	return slices.DeleteFunc(slices.Clone(dirs), func(d Disk) bool {
		_, err := s.markerIn(d)
		return err != nil && !shortage(err)
	})
}

// mounted returns the directories that worked at the last mount.
func (s *Segment) mounted() []Disk { return append(directories(s.disk)[:1:1], s.olderDirs()...) }

// Migrated reports whether all the directories in use have been through a migration's step for disks.
func (s *Segment) Migrated(name string) bool {
	return s.unlessHung(func() (err error) {
		for _, d := range s.mounted() {
			_, unmarked := d.Size(migratedPrefix + name)
			err = errors.Join(err, unmarked)
		}
		return err
	}) == nil
}

// Migrate runs a migration's step for disks, unless the segment has Migrated. A failed one is left until it is mounted again.
func (s *Segment) Migrate(name string, step func() error) error {
	probe, dirs := s.probeName(), s.mounted()
	if s.Status().Failure != nil || s.Migrated(name) {
		return nil
	}
	if err := step(); err != nil {
		return err
	}
	if !s.Works() || s.probeName() != probe { // the step may have missed files
		return nil
	}
	return s.unlessHung(func() error {
		for _, d := range dirs {
			if err := d.Sync(); err != nil { // the step's changes must be durable before the mark is
				return err
			}
			if err := touch(d, migratedPrefix+name); err != nil && !errors.Is(err, fs.ErrExist) {
				return err
			}
		}
		return nil
	})
}
