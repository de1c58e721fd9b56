package segment_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment/segmenttest"
)

func must(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// agrees checks every view of a segment's index against a model.
func agrees(t *testing.T, s *segment.Segment, model map[segment.Name]segment.Entry) {
	t.Helper()
	groups, unlabelled := map[string]segment.Digest{}, map[uint64]bool{}
	byOwner, byGroup := map[segment.Name]segment.Entry{}, map[segment.Name]segment.Entry{}
	for _, owner := range s.Owners() {
		for _, e := range s.Entries(owner) {
			byOwner[e.Name] = e
		}
	}
	add := func(d segment.Digest, e segment.Entry) segment.Digest {
		return segment.Digest{Files: d.Files + 1, Bytes: d.Bytes + e.Size, Room: d.Room + e.Room(), Hash: d.Hash + xxh3.HashString(e.Label.Data)}
	}
	for name, e := range model {
		if e.Label == (segment.Label{}) {
			unlabelled[name.Owner], byGroup[name] = true, e
		} else {
			groups[e.Label.Group] = add(groups[e.Label.Group], e)
		}
	}
	middle := segment.Label{Data: "5555555555555555555"}.Piece()
	for group := range groups {
		for _, names := range []segment.Range{{To: middle}, {From: middle}} {
			var want segment.Digest
			for _, e := range model {
				if e.Label.Group == group && names.Has(e.Label.Piece()) {
					want = add(want, e)
				}
			}
			if got := s.Digest(group, names); got != want || len(s.InGroup(group, names, segment.Name{}, len(model))) != want.Files {
				t.Fatalf("range %v has %+v, and should have %+v", names, got, want)
			}
		}
		for page := s.InGroup(group, segment.Range{}, segment.Name{}, 2); len(page) > 0; page = s.InGroup(group, segment.Range{}, page[len(page)-1].Name, 2) {
			for _, e := range page {
				byGroup[e.Name] = e
			}
		}
	}
	if !maps.Equal(byOwner, model) || !maps.Equal(byGroup, model) || !maps.Equal(s.Groups(), groups) || s.Status().Files != len(model) ||
		!slices.Equal(slices.Sorted(slices.Values(s.Unlabelled())), slices.Sorted(maps.Keys(unlabelled))) {
		t.Fatalf("the index has %v in groups %v, and %+v, but should have %v", byOwner, s.Groups(), s.Status(), model)
	}
}

func TestIndexFollowsTheDirectory(t *testing.T) {
	dir, random := filepath.Join(t.TempDir(), "odd ?#% name"), rand.New(rand.NewPCG(3, 3))
	must(t, os.Mkdir(dir, 0o700))
	s, model := open(segment.Dir(dir)), map[segment.Name]segment.Entry{}
	for range 300 {
		name := segment.Name{Owner: 1 + random.Uint64N(2)<<63, Serial: 1 + random.Uint64N(5)}
		size := int64(name.Serial) * 100
		e, known := model[name]
		switch step := random.IntN(16); {
		case step < 5:
			must(t, s.Replace(t.Context(), segment.Job, name, size, bytes.NewReader(noise(size))))
			model[name] = segment.Entry{Name: name, Size: size, Label: e.Label}
		case step < 10:
			e.Label = segment.Label{Group: fmt.Sprint("\x00\xff", random.IntN(3)), Data: fmt.Sprint(random.Int())}
			if s.SetLabels(map[segment.Name]segment.Label{name: e.Label}); known {
				model[name] = e
			}
		case step < 12:
			if err := s.Link(name, 9); known {
				must(t, err, readAll(t, s, name.As(9), noise(size)))
				model[name.As(9)] = segment.Entry{Name: name.As(9), Size: size}
			} else if !errors.Is(err, errs.NotFound) {
				t.Fatalf("linking a missing file gave %v", err)
			}
		case step == 12:
			must(t, s.Remove(t.Context(), name))
			delete(model, name)
		case step == 13: // while the node is down
			must(t, os.RemoveAll(filepath.Join(dir, name.String())))
			delete(model, name)
			s = open(segment.Dir(dir))
		case step == 14 && !known: // just before a crash
			must(t, write(t, s, name, noise(size)))
			model[name] = segment.Entry{Name: name, Size: size}
			s = open(segment.Dir(dir))
		}
		agrees(t, s, model)
	}
}

func TestDamagedIndexCostsOnlyLabels(t *testing.T) {
	dir, name := t.TempDir(), segment.Name{Owner: 1}
	s := open(segment.Dir(dir))
	must(t, write(t, s, name, noise(10)))
	for _, data := range []string{"first label", "second label"} { // which has the log written back
		s.SetLabels(map[segment.Name]segment.Label{name: {Group: "g", Data: data}})
	}
	index, err := os.ReadFile(filepath.Join(dir, "index"))
	must(t, err, os.Remove(filepath.Join(dir, "index-wal")),
		os.WriteFile(filepath.Join(dir, "index"), bytes.ReplaceAll(index, []byte("second"), []byte("secand")), 0o600))
	agrees(t, open(segment.Dir(dir)), map[segment.Name]segment.Entry{name: {Name: name, Size: 10}})
}

// watched is a disk whose listings are counted, and wait for leave.
type watched struct {
	segment.Disk
	walks atomic.Int32
	leave chan struct{}
}

func (d *watched) Walk(dir string, visit func(string)) error {
	d.walks.Add(1)
	<-d.leave
	return d.Disk.Walk(dir, visit)
}

func TestSegmentServesBeforeItIsListed(t *testing.T) {
	disk, old, recent := segmenttest.NewDisk(), segment.Name{Owner: 1}, segment.Name{Owner: 2}
	must(t, write(t, open(disk), old, noise(10)))
	slow := &watched{Disk: disk, leave: make(chan struct{})}
	s := open(slow)
	must(t, readAll(t, s, old, noise(10)), write(t, s, recent, noise(20)))
	if !s.Status().Indexing || !s.Has(old, 10) {
		t.Errorf("%+v", s.Status())
	}
	time.AfterFunc(10*time.Millisecond, func() { close(slow.leave) })
	agrees(t, s, map[segment.Name]segment.Entry{old: {Name: old, Size: 10}, recent: {Name: recent, Size: 20}})
}

func TestReadOnlyDiskIsReadButNeverListed(t *testing.T) {
	disk, name := segmenttest.NewDisk(), segment.Name{Owner: 1}
	must(t, write(t, open(disk), name, noise(10)))
	disk.Intercept(func(op string) error { return map[string]error{"create": syscall.EROFS}[op] })
	counted := &watched{Disk: disk, leave: make(chan struct{})}
	close(counted.leave)
	s := open(counted)
	if s.Probe() || len(s.Owners()) > 0 || s.Status().Failure == nil || counted.walks.Load() > 0 || readAll(t, s, name, noise(10)) != nil {
		t.Errorf("%d listings, and %+v", counted.walks.Load(), s.Status())
	}
}

func TestOldDirectoryThatReturnsAfterARestoreIsSorted(t *testing.T) {
	const restore = 5
	newer, older, unknown := segment.Dir(t.TempDir()), segment.Dir(t.TempDir()), segment.Name{Owner: 1}
	sort := func(s *segment.Segment) {
		for range 3 {
			owners, err := s.Unsorted(restore)
			must(t, err)
			for _, owner := range owners {
				must(t, s.Sort(t.Context(), owner, func(segment.Name) bool { return false }))
			}
		}
	}
	must(t, write(t, open(older), unknown, noise(10)))
	sort(open(newer))
	both := open(segment.Union(newer, older))
	sort(both)
	must(t, both.Discard(t.Context(), unknown, restore))
	if lost := both.Files(segment.Unclaimed); lost[unknown.As(segment.Unclaimed)] != 10 || len(both.Owners()) > 1 || !both.Sorted(restore) {
		t.Errorf("it has set aside %v, and has files of %v", lost, both.Owners())
	}
}

// sized is a disk of 100 GB with some room left.
type sized struct {
	segment.Disk
	free atomic.Int64
}

func (d *sized) Space() (free, total int64, err error) { return d.free.Load(), 100e9, nil }

func TestLastRoomGoesToIngestAndThenToTheCatalog(t *testing.T) {
	disk := &sized{Disk: segmenttest.NewDisk()}
	s := open(disk)
	const reserve = 1 << 30
	for serial, c := range []struct {
		free         int64
		catalog      bool
		job, ingests bool
	}{{2 * reserve, true, true, true}, {reserve * 1.125, false, true, true}, {reserve * 1.125, true, false, true}, {reserve * 1.03125, false, false, true}, {reserve * 1.03125, true, false, false}} {
		disk.free.Store(c.free)
		s.HostCatalog(c.catalog, 0)
		for class, want := range map[segment.Class]bool{segment.Job: c.job, segment.Interactive: c.ingests, segment.Background: c.ingests} {
			err := s.Write(t.Context(), class, segment.Name{Owner: uint64(class), Serial: uint64(serial)}, 1, bytes.NewReader([]byte{1}))
			if status := s.Status(); want && err != nil || !want && !errors.Is(err, errs.Overloaded) || status.Full == c.ingests || status.Reserved == c.job {
				t.Errorf("%+v, class %d: %v, %+v", c, class, err, status)
			}
		}
	}
}

func TestTheCatalogsRoomDoesNotCountAsFree(t *testing.T) {
	disk := &sized{Disk: segmenttest.NewDisk()}
	disk.free.Store(50e9)
	s := open(disk)
	s.HostCatalog(true, 0)
	if s.Probe(); s.Status().Free != 45e9 {
		t.Errorf("%d bytes are free", s.Status().Free)
	}
}

// BenchmarkLargeSegment times a start, and then each query, with labelled files that are links to one.
func BenchmarkLargeSegment(b *testing.B) {
	for _, files := range []uint64{17_000, 170_000, 1_700_000} {
		b.Run(fmt.Sprint(files), func(b *testing.B) {
			dir, labels := b.TempDir(), map[segment.Name]segment.Label{}
			s, first := open(segment.Dir(dir)), segment.Name{}
			for i := range files {
				name := segment.Name{Owner: xxh3.HashString(fmt.Sprint(i / 2)), Serial: i}
				if labels[name] = (segment.Label{Group: fmt.Sprintf("%010d", i%600), Data: fmt.Sprintf("%050d", i)}); i%50_000 == 0 {
					first = name
					must(b, write(b, s, name, noise(10)))
				} else {
					must(b, os.Link(filepath.Join(dir, first.String()), filepath.Join(dir, name.String())))
				}
			}
			timed := func(what string, op func()) {
				began := time.Now()
				op()
				b.ReportMetric(time.Since(began).Seconds()*1e3, what+"-ms")
			}
			timed("rebuild", func() { s = open(segment.Dir(dir)); s.Groups() })
			s.SetLabels(labels)
			timed("open", func() { s = open(segment.Dir(dir)) })
			timed("indexed", func() { s.Groups() })
			timed("groups", func() { s.Groups() })
			timed("owner", func() { s.Entries(first.Owner) })
			timed("page", func() { s.InGroup("0000000007", segment.Range{}, segment.Name{}, 1000) })
			timed("remove", func() { must(b, s.Remove(b.Context(), first)) })
			if status := s.Status(); status.Files != int(files)-1 || len(s.Unlabelled()) > 0 {
				b.Fatalf("%+v", status)
			}
		})
	}
}

// Only what the index lists is ever collected, or offered to the other home of its group.
func TestFileThatCannotBeReadIsStillListed(t *testing.T) {
	disk, name := segmenttest.NewDisk(), segment.Name{Owner: 1, Serial: 1}
	must(t, write(t, open(disk), name, noise(100)))
	disk.Intercept(func(op string) error {
		if op == "open" {
			return syscall.EIO
		}
		return nil
	})
	s := open(disk)
	if s.Link(name, 2) == nil {
		t.Error("a link that can't be read was taken for sound")
	}
	if owners := slices.Sorted(slices.Values(s.Owners())); !slices.Equal(owners, []uint64{1, 2}) {
		t.Errorf("the owners of a file and of its link are listed as %v", owners)
	}
}
