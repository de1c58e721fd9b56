package config

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

const (
	// disksFile is in a node's directory, once the node has run.
	disksFile     = "disks.json"
	segmentPrefix = "segment-"
)

// diskRecord is what a node last saw of its disks. It never decides where a segment is,
// only what to do about one that is nowhere.
type diskRecord struct {
	header
	// Segments has the disk of each segment. The node's own directory is "".
	Segments map[int]string `json:"segments"`
	// Mounts has the mount point that each disk was on.
	Mounts map[string]string `json:"mounts"`
	// DataDirs has each data directory that may hold the node's latest catalog, and where the node's directory was when it last used that one.
	// Earlier releases left it nil.
	DataDirs map[string]string `json:"data_dirs"`
}

// Disks is where a node's segments are.
//
// A segment is the directory of its name, on whichever disk has it. One that is on none
// is made only if it is new, or if an empty disk has taken the place of its own.
type Disks struct {
	// Dirs has each segment's directory. That of a segment whose disk is not mounted does
	// not exist, and must not be made. It is "" if the disk is not listed, or hangs.
	Dirs map[int]string
	// Duplicates has the other directories of a segment that is on several disks.
	Duplicates map[int][]string
	// Missing says why a segment has no directory, where that is known.
	Missing map[int]error

	given   []string // the disks that the options name
	hung    []string // those that did not answer
	node    *NodeDir
	user    string // the node's directory, as DataDirs names it
	dataDir string
	// recording is held by the methods that use record once the node runs.
	recording sync.Mutex
	record    diskRecord
	listed    []*survey // the disks that may be given segments
	grows     bool      // whether a spare disk gets a new segment
}

// survey is what one disk holds.
type survey struct {
	path     string
	mount    string
	own      fs.FileInfo // the node's directory there, or nil
	segments []int
	others   []int // the cluster's other nodes that have segments there
	exists   bool
	hasLog   bool // of the catalog, as a data directory would
	moved    bool // it has segments that were last seen at another path
	// problem says why no segment may be made there.
	problem error
}

var errHung = errors.New("it does not answer")

// FindDisks looks for the node's segments on segmentDirs, in dataDir and in the node's directory. It changes nothing.
func (d *NodeDir) FindDisks(dataDir string, segmentDirs []string) (*Disks, error) {
	ds := &Disks{Dirs: map[int]string{}, Duplicates: map[int][]string{}, Missing: map[int]error{}, node: d, grows: len(segmentDirs) > 0}
	ds.record = diskRecord{header: header{format}, Segments: map[int]string{}, Mounts: map[string]string{}}
	if err := readSettings(filepath.Join(d.Dir, disksFile), &ds.record); err != nil && !errors.Is(err, errs.NotFound) {
		return nil, err
	}
	paths := slices.Concat(segmentDirs, []string{dataDir, ""})
	surveys, err := d.surveyAll(paths)
	if err != nil {
		return nil, err
	}
	ds.given = paths
	if err := ds.noteDataDir(surveys[len(segmentDirs)]); err != nil {
		return nil, err
	}
	if !ds.Used() {
		ds.presumeMounts(surveys[:len(segmentDirs)])
	}
	for _, s := range surveys {
		if err := ds.checkOwner(s); err != nil {
			return nil, err
		}
	}
	for i, s := range surveys {
		isData := i == len(segmentDirs)
		ds.checkMounted(s, isData)
		if isData && s.problem != nil {
			return nil, errs.Unavailable.Errorf("the data directory %s cannot be used: %w", d.Under(s.path), s.problem)
		}
		if slices.ContainsFunc(surveys[:i], s.same) {
			continue
		}
		if i < max(1, len(segmentDirs)) {
			ds.listed = append(ds.listed, s)
		}
		if errors.Is(s.problem, errHung) {
			ds.hung = append(ds.hung, s.path)
		}
		if s.problem != nil {
			slog.Warn("a disk cannot be used", "disk", s.path, "error", s.problem)
		} else if s.own != nil || isData {
			ds.record.Mounts[s.path] = s.mount
		}
		for _, id := range s.segments {
			was, seen := ds.record.Segments[id]
			if s.moved = s.moved || seen && was != s.path; ds.Dirs[id] == "" {
				ds.note(id, s)
			} else {
				ds.Duplicates[id] = append(ds.Duplicates[id], ds.dir(id, s))
			}
		}
	}
	return ds, nil
}

// surveyAll looks at the disks together, and gives up on those that hang.
func (d *NodeDir) surveyAll(paths []string) (surveys []*survey, err error) {
	var answers []chan *survey
	for i := range paths {
		if paths[i] != "" {
			if paths[i], err = filepath.Abs(paths[i]); err != nil {
				return nil, err
			}
		}
		answer := make(chan *survey, 1)
		answers = append(answers, answer)
		go func() { answer <- d.survey(paths[i]) }()
	}
	for i, answer := range answers {
		s, ended := sleep.Await(answer, new(2*disk.HangLimit)) // it may have to spin up
		if !ended {
			s = &survey{path: paths[i], problem: errHung}
		}
		surveys = append(surveys, s)
	}
	return surveys, nil
}

func (d *NodeDir) survey(path string) *survey {
	s := &survey{path: path, exists: true}
	s.own, _ = os.Stat(d.Under(path)) // an error shows in the listing
	var errMount, errOwn, errOthers error
	s.mount, errMount = disk.MountPoint(d.Under(path))
	s.segments, errOwn = numbered(d.Under(path), segmentPrefix)
	if path != "" {
		_, err := os.Stat(path)
		logs, _ := fs.Glob(os.DirFS(d.CatalogDir(path)), "*/member") // the pattern is sound
		s.exists, s.hasLog = err == nil, len(logs) > 0
		var nodes []int
		nodes, errOthers = numbered(path, d.nodePrefix())
		s.others = slices.DeleteFunc(nodes, func(node int) bool {
			held, err := numbered(filepath.Join(path, d.nodePrefix()+strconv.Itoa(node)), segmentPrefix)
			return node == d.ID || len(held) == 0 && err == nil
		})
	}
	if errors.Is(errOthers, fs.ErrPermission) { // a disk's top need not be readable
		errOthers = nil
	}
	s.problem = errors.Join(errMount, errOwn, errOthers)
	return s
}

// numbered returns the numbers that follow prefix in the names of a directory, which need not exist.
func numbered(dir, prefix string) (numbers []int, err error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, e := range entries {
		if n, err := strconv.Atoi(strings.TrimPrefix(e.Name(), prefix)); err == nil && n >= 0 && e.Name() == prefix+strconv.Itoa(n) {
			numbers = append(numbers, n)
		}
	}
	return numbers, err
}

func (s *survey) unusable() error {
	return fmt.Errorf("the disk %s cannot be used: %w", s.path, s.problem)
}

func (s *survey) same(other *survey) bool {
	return s.path == other.path || s.own != nil && other.own != nil && os.SameFile(s.own, other.own)
}

// checkOwner refuses a disk with another node's segments, unless this node has a place on it too.
// Nodes on one machine may share a disk from their first start.
func (ds *Disks) checkOwner(s *survey) error {
	d := ds.node
	firstStart := !ds.Used() && d.Self().Generation == 0
	for _, other := range s.others {
		neighbour := other < len(d.Nodes) && d.Nodes[other].Address.machine() == d.Self().Address.machine()
		if len(s.segments) == 0 && (!firstStart || !neighbour) {
			return errs.Conflict.Errorf("%s holds segments of node %d, and this is node %d: give each node its own disks, or if node %d has been removed, delete %s",
				s.path, other, d.ID, other, filepath.Join(s.path, d.nodePrefix()+strconv.Itoa(other)))
		}
	}
	return nil
}

// presumeMounts stands in for the record of a node that has segments but lacks some. An empty
// directory on the file system that another disk is mounted on is taken for a bare mount point.
func (ds *Disks) presumeMounts(surveys []*survey) {
	found := 0
	for _, s := range surveys {
		found += len(s.segments)
	}
	for _, s := range surveys {
		below := func(o *survey) bool {
			return len(o.segments) > 0 && o.mount != s.mount && disk.Within(o.mount, s.mount)
		}
		if found < len(ds.node.Self().Segments) && len(s.segments) == 0 && s.path != s.mount && slices.ContainsFunc(surveys, below) {
			ds.record.Mounts[s.path] = s.path
		}
	}
}

// checkMounted notes the problem of a disk that is not mounted. Its path is then gone, or is on the parent file system.
func (ds *Disks) checkMounted(s *survey, isData bool) {
	was, known := ds.record.Mounts[s.path]
	if !known {
		was = disk.IntendedMountPoint(s.path)
	}
	switch {
	case was == "" || s.problem != nil || len(s.segments) > 0 || isData && s.own != nil:
	case was != s.mount && disk.Within(was, s.mount):
		s.problem = fmt.Errorf("nothing is mounted on %s: mount the disk, or an empty one in its place", was)
	case known && !s.exists && !isData: // the data directory is the node's to make
		s.problem = errors.New("it is not there: mount the disk, or make the directory on an empty one")
	}
}

func (ds *Disks) dir(segment int, s *survey) string {
	return filepath.Join(ds.node.Under(s.path), segmentPrefix+strconv.Itoa(segment))
}

func (ds *Disks) note(segment int, s *survey) {
	ds.Dirs[segment], ds.record.Segments[segment] = ds.dir(segment, s), s.path
	if s.problem == nil {
		ds.record.Mounts[s.path] = s.mount
	}
}

// Used reports whether the node has ever had a segment.
func (ds *Disks) Used() bool { return len(ds.record.Segments) > 0 }

// Segments returns the numbers of the node's segments, in order.
func (ds *Disks) Segments() []int { return slices.Sorted(maps.Keys(ds.Dirs)) }

// Paths returns the segments' directories, in order.
func (ds *Disks) Paths() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Values(ds.Dirs)), func(dir string) bool { return dir == "" })
}

// Places returns every directory on the given disks under which the node may have kept the catalog, with any options that it has run with.
func (ds *Disks) Places() []string {
	places := append(ds.Paths(), ds.node.Dir)
	for _, duplicates := range ds.Duplicates {
		places = append(places, duplicates...)
	}
	for path := range ds.record.Mounts {
		if slices.Contains(ds.given, path) && !slices.Contains(ds.hung, path) {
			places = append(places, ds.node.Under(path))
		}
	}
	return places
}

// Spare returns how many of the segment directories are sound, and have no segment.
func (ds *Disks) Spare() int {
	if !ds.grows {
		return 0
	}
	return len(ds.empty())
}

func (ds *Disks) empty() []*survey {
	return slices.DeleteFunc(slices.Clone(ds.listed), func(s *survey) bool { return s.problem != nil || len(s.segments) > 0 })
}

// Place gives a directory to each of the node's segments that has none, and makes it if that is safe.
func (ds *Disks) Place(segments []int) error {
	ds.recording.Lock()
	defer ds.recording.Unlock()
	made := map[int]*survey{}
	var unseen []int
	for _, id := range slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(segments), maps.Keys(ds.record.Segments))))) {
		if _, placed := ds.Dirs[id]; placed {
			continue
		}
		ds.Dirs[id] = ""
		path, seen := ds.record.Segments[id]
		i := slices.IndexFunc(ds.listed, func(s *survey) bool { return s.path == path })
		switch {
		case !seen:
			unseen = append(unseen, id)
		case i < 0:
		case ds.listed[i].problem != nil:
			ds.Missing[id] = ds.listed[i].unusable()
			if !errors.Is(ds.listed[i].problem, errHung) {
				ds.note(id, ds.listed[i]) // it comes back if the disk is mounted
			}
		case !ds.listed[i].moved:
			made[id] = ds.listed[i]
		}
	}
	ds.take(made)
	// Without a record, a missing segment may be on a disk that was left out. So none joins others on a disk, if the node has several.
	targets := ds.empty()
	if !ds.grows {
		targets = ds.listed
	}
	broken := slices.IndexFunc(ds.listed, func(s *survey) bool { return s.problem != nil })
	for i, id := range unseen {
		if len(targets) > 0 {
			made[id] = targets[i%len(targets)]
		} else if broken >= 0 {
			ds.Missing[id] = ds.listed[broken].unusable()
		}
	}
	ds.take(made)

	// With the record first, a crash leaves what looks like an empty disk in the right place.
	if err := ds.save(); err != nil {
		return err
	}
	for id := range made {
		if err := disk.MkdirAll(ds.Dirs[id], 0o700); err != nil {
			ds.Missing[id] = fmt.Errorf("its directory cannot be made: %w: put that right, and start the node again", err)
		}
	}
	return nil
}

// save writes the record only if it has changed, so that a node can start while its directory's disk is full.
func (ds *Disks) save() error {
	path := filepath.Join(ds.node.Dir, disksFile)
	var saved diskRecord
	read := readSettings(path, &saved) == nil
	if read && reflect.DeepEqual(saved, ds.record) {
		return nil
	}
	err := writeSettings(path, ds.record)
	if (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)) && read && ds.canKeep(saved) {
		return nil
	}
	return err
}

// canKeep reports whether a saved record would do, since it has the same disks and leads a later start to this one's catalog.
func (ds *Disks) canKeep(saved diskRecord) bool {
	leads := saved.DataDirs == nil || ds.dataDir == "" || saved.DataDirs[ds.dataDir] != ""
	return leads && maps.Equal(saved.Segments, ds.record.Segments) && maps.Equal(saved.Mounts, ds.record.Mounts)
}

// take notes the disks of segments that are about to be made.
func (ds *Disks) take(made map[int]*survey) {
	for id, s := range made {
		if ds.note(id, s); !slices.Contains(s.segments, id) {
			s.segments = append(s.segments, id)
		}
	}
}
