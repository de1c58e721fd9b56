package config

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// rack is a cluster's directory and some disks.
type rack struct {
	*testing.T
	cluster *Cluster
	root    string
}

func newRack(t *testing.T, hosts ...string) rack {
	r := rack{T: t, root: t.TempDir()}
	var err error
	r.cluster, err = Init(r.disk("D"), hosts, 4, nil)
	r.must(err)
	return r
}

func (r rack) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r rack) disk(name string) string { return filepath.Join(r.root, name) }

// try does what a node does with its disks when it starts.
func (r rack) try(node int, dataDir string, disks ...string) (*Disks, error) {
	d, err := OpenNode(r.cluster.NodeDir(node))
	r.must(err)
	var paths []string
	for _, name := range disks {
		paths = append(paths, r.disk(name))
	}
	ds, err := d.FindDisks(dataDir, paths)
	if err != nil {
		return nil, err
	}
	r.must(ds.Place(d.Self().Segments))
	for range ds.Spare() {
		r.must(ds.Place([]int{max(99, slices.Max(ds.Segments())) + 1}))
	}
	return ds, nil
}

// expect starts node 0, and compares the disk of each of its segments: "-" if there is no directory.
func (r rack) expect(want string, disks ...string) *Disks {
	r.Helper()
	ds, err := r.try(0, "", disks...)
	r.must(err)
	var got []string
	for _, id := range ds.Segments() {
		name := "-"
		if _, err := os.Stat(ds.Dirs[id]); err == nil {
			name, _, _ = strings.Cut(strings.TrimPrefix(ds.Dirs[id], r.root+"/"), "/")
		}
		got = append(got, name)
	}
	if strings.Join(got, " ") != want {
		r.Fatalf("with %v the segments are on %v, want %s", disks, got, want)
	}
	return ds
}

// unmount leaves a directory empty, as if it had been the mount point of a disk that is now away.
func (r rack) unmount(name string) {
	path := filepath.Join(r.cluster.NodeDir(0), disksFile)
	var record diskRecord
	r.must(readSettings(path, &record))
	record.Mounts[r.disk(name)] = r.disk(name)
	r.must(errors.Join(writeSettings(path, record), os.Rename(r.disk(name), r.disk("away")), os.Mkdir(r.disk(name), 0o700)))
}

func TestSegmentsAreFoundByName(t *testing.T) {
	r := newRack(t, "a", "b", "c")
	r.expect("p q p q", "p", "q")
	r.expect("p q p q", "q", "p", "p")
	r.expect("p q p q r", "p", "q", "r")
	r.expect("- q - q r", "q", "r")
	r.expect("- - - - -")
	r.must(errors.Join(os.Rename(r.disk("p"), r.disk("held")), os.Rename(r.disk("q"), r.disk("p"))))
	r.expect("- p - p r", "p", "r")
	r.expect("held p held p r", "p", "r", "held")

	r.must(os.Remove(filepath.Join(r.cluster.NodeDir(0), disksFile)))
	r.expect("- p - p r", "p", "r")
	r.expect("held p held p r", "r", "held", "p")
}

func TestSegmentsStayInTheNodesDirectoryWhenDisksAreAdded(t *testing.T) {
	r := newRack(t, "a", "b", "c")
	r.expect("D D D D")
	r.expect("D D D D p", "p")
}

func TestNoListOfDisksMakesASegmentTwice(t *testing.T) {
	r, draw := newRack(t, "a", "b", "c"), rand.New(rand.NewPCG(1, 2))
	for range 40 {
		var disks []string
		for _, i := range draw.Perm(6)[:draw.IntN(6)] {
			disks = append(disks, fmt.Sprint("disk", i))
		}
		ds, err := r.try(0, "", disks...)
		r.must(err)
		for id, dir := range ds.Dirs {
			made, _ := filepath.Glob(fmt.Sprint(r.root, "/disk?/*/segment-", id))
			home, _ := filepath.Glob(fmt.Sprint(r.cluster.NodeDir(0), "/segment-", id))
			if made = append(made, home...); len(made) != 1 || dir != "" && dir != made[0] {
				t.Fatalf("with %v, segment %d is given %q and is in %v", disks, id, dir, made)
			}
		}
	}
}

func TestAnEmptyDiskInPlaceOfAnotherTakesItsSegments(t *testing.T) {
	r := newRack(t, "a", "b", "c")
	r.expect("p q p q", "p", "q")
	r.must(os.Rename(r.disk("q"), r.disk("old")))
	r.expect("p - p -", "p", "q")
	r.must(os.Mkdir(r.disk("q"), 0o700))
	r.expect("p q p q", "p", "q")
	if ds := r.expect("p q p q", "p", "q", "old"); len(ds.Duplicates) != 2 {
		t.Errorf("the old disk's segments are not read: %v", ds.Duplicates)
	}
}

func TestNothingIsMadeUnderABareMountPoint(t *testing.T) {
	r := newRack(t, "a", "b", "c")
	r.expect("p q p q", "p", "q")
	r.unmount("q")
	r.expect("p - p -", "p", "q")
	r.expect("p - p -", "p", "q")
	if _, err := r.try(0, r.disk("q"), "p"); !errors.Is(err, errs.Unavailable) {
		t.Errorf("as the data directory: %v", err)
	}
	r.must(errors.Join(os.Remove(r.disk("q")), os.Rename(r.disk("away"), r.disk("q")))) // so it is still empty
	r.expect("p q p q", "p", "q")
}

func TestAnotherNodesDiskIsRefused(t *testing.T) {
	for _, hosts := range [][]string{{"a", "b", "c"}, {"localhost", "localhost", "localhost"}} {
		r := newRack(t, hosts...)
		r.expect("p p p p", "p")
		_, err := r.try(1, "", "q")
		r.must(err)
		for _, disks := range [][]string{{"p"}, {"q", "p"}} {
			if _, err := r.try(1, "", disks...); !errors.Is(err, errs.Conflict) || !strings.Contains(err.Error(), "of node 0, and this is node 1") {
				t.Errorf("with %v: %v", disks, err)
			}
		}
		for range 2 {
			if _, err := r.try(2, "", "p"); (err == nil) != (hosts[0] == "localhost") {
				t.Errorf("a new node on %s, sharing a disk: %v", hosts[2], err)
			}
		}
	}
}

func TestANameThatResolvesToLoopbackListensEverywhere(t *testing.T) {
	for _, c := range [][3]string{
		{"a:7400", "127.0.1.1", ":7400"}, {"a:7400", "127.0.0.1", ":7400"}, {"a:7400", "192.0.2.1", "a:7400"},
		{"localhost:7400", "127.0.0.1", "localhost:7400"}, {"127.0.1.1:7400", "127.0.1.1", "127.0.1.1:7400"},
	} {
		d := NodeDir{Nodes: []Node{{Address: Address(c[0])}}}
		if got := d.ListenAddress(func(string) ([]string, error) { return c[1:2], nil }); string(got) != c[2] {
			t.Errorf("%v gives %s", c, got)
		}
	}
}
